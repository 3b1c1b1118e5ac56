"""An error reply that only a replica gives changes no verdict on later input."""

import contextlib

import pytest

from tests.system.execution_filters import wait_for_coverage
from tests.system.test_check_accuracy import (
    exchange_line,
    open_connection,
    run_session,
    send_trigger,
)
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from tests.system.test_replica_fidelity import assert_blocked_count

# flake8: noqa: F811
RECORD = b"\x12Hamburg depot west"
OVERFLOW = b"\x50" + b"A" * 80


@pytest.fixture
def host(start_toy):
    origin, peer = start_toy("record_store.c", "-fno-builtin", 2, skip_screening="never")
    assert run_session(peer.port, b"\2" + RECORD) == [b"\1OK"]
    send_trigger(origin, b"\2" + OVERFLOW)
    wait_for_coverage(peer)
    return peer


def test_record_that_a_replica_lacks_can_be_written_back(host):
    assert run_session(host.port, b"\1", b"\2" + RECORD) == [b"\1" + RECORD, b"\1OK"]


def test_variant_that_repeats_a_word_of_such_a_record_is_blocked(host):
    assert run_session(host.port, b"\1", b"\1") == [b"\1" + RECORD] * 2
    run_session(host.port, b"\4Hamburg depot" + OVERFLOW)
    assert_blocked_count(host, 1)


def start_ticket_host(start_toy, flags=""):
    """Return a protected host whose login reply is longer than its replicas'."""
    origin, peer = start_toy("ticket_log.c", f"-fno-builtin {flags}", 2, skip_screening="never")
    assert run_session(peer.port, b"\3") == [b"\x010"]
    send_trigger(origin, b"\4" + OVERFLOW)
    wait_for_coverage(peer)
    return peer


def send_with_ticket(host, text):
    with contextlib.suppress(ConnectionError), open_connection(host.port) as connection:
        ticket = exchange_line(connection, b"\1")[4:20]
        return exchange_line(connection, b"\2" + ticket + text)
    return None


def test_valid_ticket_is_served_if_only_an_invalid_one_reaches_the_bug(start_toy):
    host = start_ticket_host(start_toy, "-DLOGS_REFUSED_TEXT")
    assert send_with_ticket(host, OVERFLOW) == b"\x011"


def test_variant_behind_a_partly_checked_ticket_is_blocked(start_toy):
    host = start_ticket_host(start_toy)
    assert send_with_ticket(host, b"box") == b"\x011"
    send_with_ticket(host, OVERFLOW)
    assert_blocked_count(host, 1)

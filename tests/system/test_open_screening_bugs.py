"""Expected failures for the open bugs of screening. journal/ describes each."""

import shutil

import pytest

from tests.system.test_check_accuracy import run_session
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from tests.system.test_replica_fidelity import (
    VARIANT,
    assert_blocked_count,
    connect,
    open_handle,
    protect_host,
    send_request,
)
from tests.system.test_replica_fidelity import start_hosts as start_barcode_hosts
from tests.system.test_screening import Connection

# flake8: noqa: F811
pytestmark = pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")


@pytest.fixture
def hosts(create_cluster):
    if not shutil.which("node"):
        pytest.skip("Node.js is not installed")
    return start_barcode_hosts(create_cluster, host_count=2)


def assert_variant_is_blocked(hosts, path, **body):
    origin, host = hosts
    protect_host(origin)
    host.wait_for_filter_count()
    send_request(connect(host), path, text=VARIANT, **body)
    assert_blocked_count(host, 1)


def test_variant_behind_a_short_id_of_another_connection_is_blocked(hosts):
    assert_variant_is_blocked(hosts, "/use", handle=open_handle(connect(hosts[1]), is_skip=True))


def test_variant_behind_a_login_in_the_middle_of_a_long_session_is_blocked(hosts):
    connection = connect(hosts[1])
    tokens = [send_request(connection, "/login", password="toypassword") for _ in range(600)]
    assert_variant_is_blocked(hosts, "/private", token=tokens[300])


def test_variant_is_blocked_if_only_the_token_of_the_replica_needs_an_escape(hosts):
    token = send_request(connect(hosts[1]), "/query-login")
    assert_variant_is_blocked(hosts, "/query", query=f"token={token}")


def test_repeated_quantity_is_served_for_a_bug_without_an_execution_filter(start_toy):
    (host,) = start_toy("stock_printer.c", "-fno-asynchronous-unwind-tables -fno-unwind-tables")
    text = b"A" * 32 + b"BBBBBB\0\0"  # It ends with an unmapped address.
    run_session(host.port, b"PRINT 401 " + text)
    host.wait_for_filter_count()
    host.wait_until_serving()
    with Connection(host, "127.0.2.1") as connection:
        connection.send_request(b"STOCK")
        assert connection.send_request(b"PRINT 240 " + text) == b"OK 0\n"

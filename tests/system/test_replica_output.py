"""Screening of services whose replicas reply differently, or write to idle connections."""

import subprocess
import time

import pytest

from harness.cluster import TOY_DIRECTORY
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_check_accuracy import (
    exchange_line,
    open_connection,
    run_session,
    send_trigger,
)
from tests.system.test_daemon_outbreak import public_directory  # noqa: F401
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from tests.system.test_replica_fidelity import assert_blocked_count
from toys.postgresql_module import daemon as postgresql

# flake8: noqa: F811
# It replaces the return address with an unmapped one.
OVERFLOWING_TEXT = b"A" * 120
PGBENCH_SCHEMA = b"""GRANT ALL ON SCHEMA public TO clerk
SET ROLE clerk
CREATE TABLE pgbench_accounts(aid int PRIMARY KEY, bid int, abalance int, filler text)
CREATE TABLE pgbench_history(tid int, bid int, aid int, delta int, mtime timestamp, filler text)
CREATE TABLE pgbench_tellers(tid int PRIMARY KEY, bid int, tbalance int, filler text)
CREATE TABLE pgbench_branches(bid int PRIMARY KEY, bbalance int, filler text)
"""


@pytest.mark.parametrize("flags", ["", "-DPADS_POSITIVE_CODE"])
def test_record_is_served_if_a_replica_returned_a_status_code_for_it(start_toy, flags):
    origin, host = start_toy("record_reader.c", f"-fno-builtin {flags}", host_count=2)
    send_trigger(origin, b"\2\0\0\0%c%b" % (len(OVERFLOWING_TEXT), OVERFLOWING_TEXT))
    wait_for_coverage(host)
    with open_connection(host.port) as connection:
        record = exchange_line(connection, b"\1\0\0\0")[4:]
        assert exchange_line(connection, b"\2\0\0\0" + record) == b"OK"
    assert_blocked_count(host, 0)


@pytest.mark.parametrize("message_count, pause_seconds", [(120, 0), (480, 0), (480, 0.02)])
def test_variant_is_blocked_after_a_subscriber_has_received_megabytes(
    start_toy, message_count, pause_seconds
):
    origin, host = start_toy("feed.c", "-pthread", host_count=2, skip_screening="never")
    send_trigger(origin, b"LABEL " + OVERFLOWING_TEXT)
    wait_for_coverage(host)
    with open_connection(host.port) as subscriber:
        assert exchange_line(subscriber, b"SUBSCRIBE") == b"OK"
        with subscriber.makefile("rb") as feed:
            for _ in range(message_count):
                assert run_session(host.port, b"PUBLISH") == [b"OK"]
                assert len(feed.read(1 << 16)) == 1 << 16
                time.sleep(pause_seconds)
        send_trigger(host, b"RELABEL " + OVERFLOWING_TEXT)
        assert_blocked_count(host, 1)


def test_stream_to_an_idle_connection_is_not_drained_to_its_end(start_toy):
    """The toy ignores the variant once its stream of 128 MiB has ended."""
    origin, host = start_toy("feed.c", "-pthread", host_count=2, skip_screening="never")
    send_trigger(origin, b"LABEL " + OVERFLOWING_TEXT)
    wait_for_coverage(host)
    with open_connection(host.port) as subscriber, open_connection(host.port) as publisher:
        assert exchange_line(subscriber, b"SUBSCRIBE") == b"OK"
        assert exchange_line(publisher, b"STREAM") == b"OK"
        for _ in range(50):
            assert run_session(host.port, b"PING") == [b"OK"]
        send_trigger(host, b"RELABEL " + OVERFLOWING_TEXT)
        assert_blocked_count(host, 1)


@pytest.mark.parametrize("overrides", [{}, {"skip_screening": "never"}], ids=["default", "never"])
def test_pgbench_completes_its_transactions_after_an_alert(
    public_directory, create_cluster, overrides
):
    origin, host = cluster = create_cluster(2)
    for member in cluster:
        directory = public_directory / member.directory.name
        directory.mkdir()
        directory.chmod(0o777)
        settings = postgresql.create_instance(directory, TOY_DIRECTORY)
        member.add_service(listen=member.listen, **settings, **overrides)
        server = [*postgresql.USER_PREFIX, f"{postgresql.PROGRAM_DIRECTORY}/postgres", "--single"]
        for name in ("seed", "data"):
            command = [*server, "-F", "-D", name, "postgres"]
            subprocess.check_output(command, cwd=directory, input=PGBENCH_SCHEMA)
    cluster.start()

    def run_pgbench(options):
        address = f"postgresql://clerk:{postgresql.PASSWORD}@127.0.0.1:{host.port}/postgres"
        command = [f"{postgresql.PROGRAM_DIRECTORY}/pgbench", *options.split(), address]
        return subprocess.check_output(command, text=True, timeout=300)

    run_pgbench("--initialize --init-steps=g --scale=4")
    postgresql.send_trigger(origin.port)
    wait_for_coverage(host)
    for protocol in ("prepared", "simple"):
        report = run_pgbench(f"--no-vacuum --client=8 --transactions=400 --protocol={protocol}")
        assert "processed: 3200/3200" in report
    assert_blocked_count(host, 0)

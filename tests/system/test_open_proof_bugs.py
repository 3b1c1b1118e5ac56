"""Expected failures for the open bugs of proofs and replicas. journal/ describes each."""

import contextlib

import pytest

from harness.cluster import wait_until
from tests.system.alerts import BUFFER_OVERFLOW
from tests.system.test_check_accuracy import open_connection
from tests.system.test_local_access import SECRET, add_canary_service
from tests.system.test_proofs import submit_alert
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401

# flake8: noqa: F811
pytestmark = pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")


def test_heap_overflow_under_jemalloc_is_proved(start_toy):
    flags = "-DCONDITION=1 -DACTION=copy_name(line) -Wl,--no-as-needed -l:libjemalloc.so.2"
    (host,) = start_toy("program_runner.c", flags)
    assert "verified" in submit_alert(host, b"A" * 120, BUFFER_OVERFLOW)


def test_exploit_longer_than_max_session_bytes_gives_an_alert(start_toy):
    flags = "-DCONDITION=length>7000 -DACTION=copy_label(line+6900)"
    (host,) = start_toy("program_runner.c", flags, max_session_bytes=4096, max_frame_bytes=1024)
    with contextlib.suppress(TimeoutError), open_connection(host.port) as connection:
        connection.sendall(b"A" * 7100 + b"\n")
        wait_until(lambda: host.read_events("alert_raised") + host.read_events("crash_unexplained"))
    assert host.read_events("alert_raised")


def test_replica_gets_no_public_data_argument(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    path = tmp_path / "records.yaml"
    path.write_text(SECRET)
    add_canary_service(host, arguments=[path], replica={"probe_request": f"read {path}"})
    cluster.start()
    assert SECRET not in host.query("service", "test", "canary")["reply"]


def test_overflow_behind_a_memory_file_is_proved(start_toy):
    flags = "-DCONDITION=create_memory_file() -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags)
    assert "verified" in submit_alert(host, b"A" * 120, BUFFER_OVERFLOW)

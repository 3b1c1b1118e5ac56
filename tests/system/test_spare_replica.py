"""Screening of benign requests that end only a replica, because it lacks the live data."""

from pathlib import Path

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_check_accuracy import run_session, send_trigger
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from tests.system.test_replica_fidelity import assert_blocked_count
from tests.system.test_resources import list_helper_pids

# flake8: noqa: F811


def test_request_that_ends_a_replica_is_served_and_a_spare_replaces_it(start_toy):
    origin, host = start_toy("stored_item.c", host_count=2, skip_screening="never")
    send_trigger(origin, b"A" * 120)
    wait_for_coverage(host)
    for _ in range(10):
        assert run_session(host.port, b"GET", b"PING") == [b"item", b"OK"]
    assert_blocked_count(host, 0)

    def has_spare_replica():
        """A screener traces both its running replica and the spare."""
        tracer_ids = []
        for pid in list_helper_pids(host, "tocsin-screener"):
            try:
                lines = Path(f"/proc/{pid}/status").read_text().splitlines()
            except OSError:
                continue
            fields = dict(line.split(":\t", 1) for line in lines if ":\t" in line)
            if not fields["Name"].startswith("tocsin"):
                tracer_ids.append(fields["TracerPid"])
        return len(tracer_ids) > len(set(tracer_ids))

    assert run_session(host.port, b"GET") == [b"item"]
    wait_until(has_spare_replica)

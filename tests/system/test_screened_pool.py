"""Screening beside a connection pool that exceeds the budget."""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_check_accuracy import send_trigger
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from tests.system.test_replica_fidelity import assert_blocked_count
from tests.system.test_screening import Connection, get_guard_status, send_request

# flake8: noqa: F811
TEXT = b"parcel for the depot in hamburg " * 4
CONNECTION_COUNT = 8
LIGHT_REQUEST_COUNT = 32


def test_execution_filter_stops_a_variant_on_a_connection_that_skips(start_toy):
    origin, host = start_toy("slow_labels.c", "-pthread", 2, skip_screening="clean-clients")
    send_trigger(origin, b"A" * 120)
    wait_for_coverage(host)
    with Connection(host) as connection:
        while get_guard_status(host)["unscreened_frame_count"] == 0:
            assert connection.send_request(b"LABEL crate") == b"OK\n"
        assert connection.send_request(b"LABEL " + TEXT[:88]) == b""
    wait_until(lambda: host.get_service_status()["execution_hit_count"] == 1)
    assert not host.read_events("service_crashed")


def test_saturating_pool_skips_screening_and_a_variant_from_a_new_address_is_blocked(start_toy):
    origin, host = start_toy("slow_labels.c", "-pthread", host_count=2)
    send_trigger(origin, b"A" * 120)
    wait_for_coverage(host)
    for _ in range(LIGHT_REQUEST_COUNT):
        assert send_request(host, b"LABEL crate") == b"OK\n"
    assert get_guard_status(host)["unscreened_frame_count"] == 0
    is_stopped = threading.Event()

    def send_requests():
        with Connection(host) as connection:
            while not is_stopped.is_set():
                assert connection.send_request(b"LABEL " + TEXT[:60]) == b"OK\n"

    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        futures = [executor.submit(send_requests) for _ in range(CONNECTION_COUNT)]
        try:
            wait_until(lambda: get_guard_status(host)["unscreened_frame_count"] > 100)
            assert send_request(host, b"LABEL " + TEXT[:88], "127.0.66.1") == b""
        finally:
            is_stopped.set()
    for future in futures:
        future.result()
    assert_blocked_count(host, 1)

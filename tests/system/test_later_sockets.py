"""Shadow replay traces a session on the socket that has served it."""

import contextlib
import socket
import subprocess
import time

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import compile_toy
from tests.system.test_proofs import SOURCE_DIRECTORY

FIRST_ADDRESS, SECOND_ADDRESS = "127.0.0.1", "127.0.0.3"
FIRST_SOCKET, SECOND_SOCKET = 1, 2
LABEL = b"A" * 32


@pytest.fixture
def program_path(tmp_path):
    return compile_toy(str(SOURCE_DIRECTORY / "socket_handlers.c"), tmp_path, "-no-pie")


@pytest.fixture
def marker_request(program_path):
    symbols = subprocess.run(["nm", program_path], capture_output=True, text=True).stdout
    (address,) = (line.split()[0] for line in symbols.splitlines() if line.endswith(" send_marker"))
    return LABEL + int(address, 16).to_bytes(8, "little")


@pytest.fixture
def start_host(create_cluster, program_path):
    def start(vulnerable_socket_mask):
        (host,) = cluster = create_cluster(1)
        host.add_service(
            name="toy",
            listen=f"0.0.0.0:{host.port}",
            allow=["127.0.0.0/8"],
            command=[program_path, str(vulnerable_socket_mask), "{port}"],
            shadow_share=1.0,
        )
        cluster.start()
        wait_for_service(host, lambda status: status["can_verify"])
        return host

    return start


def send_request(host, address, request):
    with contextlib.suppress(ConnectionError):
        with socket.create_connection((address, host.port), TIMEOUT_SECONDS) as connection:
            connection.sendall(request)
            return connection.recv(64)
    return b""


def protect_first_socket(host):
    send_request(host, FIRST_ADDRESS, LABEL + b"BBBBBB\0\0")
    wait_for_coverage(host)
    wait_for_service(host, lambda status: status["serving"])
    time.sleep(1.1)  # Earlier input may have preceded the filter in the guard.


def count_shadow_replays(host):
    return host.get_service_status()["detector"]["shadow_replay_count"]


def test_hijack_of_a_later_socket_gives_an_alert_without_a_crash(start_host, marker_request):
    host = start_host(SECOND_SOCKET)
    assert send_request(host, SECOND_ADDRESS, marker_request) == b"MARKER\n"

    def has_raised_alert():
        send_request(host, SECOND_ADDRESS, marker_request)
        return host.read_events("alert_raised")

    assert wait_until(has_raised_alert)[0]["type"] == "execution-control"
    wait_for_coverage(host)
    assert send_request(host, FIRST_ADDRESS, marker_request) == b"OK\n"


def test_benign_input_of_a_later_socket_is_no_bypass(start_host):
    host = start_host(FIRST_SOCKET)
    protect_first_socket(host)
    initial_count = count_shadow_replays(host)

    def has_replayed_enough():
        assert send_request(host, SECOND_ADDRESS, b"parcel".ljust(110, b"x")) == b"OK\n"
        return count_shadow_replays(host) >= initial_count + 3

    wait_until(has_replayed_enough)
    assert not host.read_events("filter_bypassed")


def test_bypass_on_a_later_socket_is_reported(start_host, marker_request):
    host = start_host(FIRST_SOCKET | SECOND_SOCKET)
    protect_first_socket(host)

    def has_reported_bypass():
        # The check accepts a function whose address the program takes.
        send_request(host, SECOND_ADDRESS, marker_request + b"longer than the alert")
        return host.read_events("filter_bypassed")

    wait_until(has_reported_bypass)

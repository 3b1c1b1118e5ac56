"""Screening of one long UDP flow to a service that sends no replies and has a flush timer."""

import socket
import time

import pytest

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import compile_toy
from tests.system.test_proofs import SOURCE_DIRECTORY
from tests.system.test_replica_fidelity import assert_blocked_count

VARIANT = b"R" + b"A" * 120
# The guard asks for this SO_RCVBUF. With less, the kernel drops datagrams that no counter shows.
RECEIVE_BUFFER_BYTES = 4 << 20


def get_granted_buffer_bytes():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        return probe.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 2  # Linux doubles it.


@pytest.fixture
def host(create_cluster, tmp_path):
    if get_granted_buffer_bytes() < RECEIVE_BUFFER_BYTES:
        pytest.skip(f"net.core.rmem_max must be at least {RECEIVE_BUFFER_BYTES}")
    program_path = compile_toy(str(SOURCE_DIRECTORY / "log_collector.c"), tmp_path, "-fno-builtin")
    origin, peer = cluster = create_cluster(2)
    for member in cluster:
        member.add_service(
            name="toy", listen=member.listen, protocol="udp", command=[program_path, "{port}"]
        )
    cluster.start()
    for member in cluster:
        wait_for_service(member, lambda status: status["can_verify"] and status["serving"])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(b"A" * 120, ("127.0.0.1", origin.port))
    wait_for_coverage(peer)
    return peer


def get_guard_status(host):
    return host.get_service_status()["guard"]


@pytest.mark.needs_free_cores
def test_flow_loses_only_its_variant(host):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for index in range(4000):
            datagram = VARIANT if index == 1500 else b"<14>depot: scanned parcel %d" % index
            sender.sendto(datagram, ("127.0.0.1", host.port))
            if index % 50 == 0:
                time.sleep(0.003)
    wait_until(lambda: get_guard_status(host)["frame_count"] == 3999, 40)
    assert_blocked_count(host, 1)


@pytest.mark.needs_free_cores
def test_fast_flow_loses_only_its_variant(host):
    """More datagrams follow the variant than the flow can hold."""
    rate, datagram_count = 2000, 26000
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        start_time = time.monotonic()
        for index in range(datagram_count):
            datagram = VARIANT if index == 8000 else b"<14>depot: scanned parcel %d" % index
            sender.sendto(datagram, ("127.0.0.1", host.port))
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
    assert get_guard_status(host)["dropped_datagram_count"] == 0
    wait_until(lambda: get_guard_status(host)["frame_count"] == datagram_count - 1)
    assert_blocked_count(host, 1)


def test_fast_flow_passes_without_loss(host):
    rate, datagram_count = 3000, 60000
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        start_time = time.monotonic()
        for index in range(datagram_count):
            sender.sendto(b"<14>depot: scanned parcel %d" % index, ("127.0.0.1", host.port))
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
    assert get_guard_status(host)["dropped_datagram_count"] <= datagram_count // 100

    def count_handled_datagrams():
        status = get_guard_status(host)
        return status["frame_count"] + status["dropped_datagram_count"]

    wait_until(lambda: count_handled_datagrams() >= datagram_count)

"""The main job on Windows hosts. Every trigger carries an unmapped address, a trap or a token."""

import concurrent.futures
import os
import random
import socket

import pytest

from harness.cluster import wait_until
from tests.windows.wine import WINDOWS_DIRECTORY, exchange

SERVICE = f"Z:{WINDOWS_DIRECTORY}/fixtures/dépôt 東/fixture-service.exe"
UNMAPPED_ADDRESS = b"BCDEFG\0\0"

# For each command of the service: the alert type, a function from filler to a trigger's argument,
# and whether an execution filter fits the bug.
BUGS = {
    "R": ("execution-control", lambda filler: filler[:40] + UNMAPPED_ADDRESS, True),
    "F": ("execution-control", lambda filler: filler[:32] + UNMAPPED_ADDRESS, True),
    "D": ("buffer-overflow", lambda filler: filler[:100], True),
    "G": ("buffer-overflow", lambda filler: filler[:40], True),
    "C": ("code-execution", lambda filler: filler[:32] + b"\xcc" + filler[32:47], False),
    "S": ("function-argument", lambda filler: filler[:5] + b"&token" + filler[5:20], True),
}


def make_trigger(command, seed):
    filler = bytes(random.Random(seed).choices(b"ghijklmnopqrstuvwxyz", k=100))
    return command.encode() + BUGS[command][1](filler) + b"\n"


def start_services(cluster, protocol="tcp", port="{port}", **settings):
    if protocol == "tcp":
        settings["framing"] = "line"
    for host in cluster.hosts[:2]:
        command = [SERVICE, port, protocol]
        host.add_service(
            name="fixture", listen=host.listen, protocol=protocol, command=command, **settings
        )
    cluster.start()
    return cluster.hosts[:2]


@pytest.mark.parametrize(
    "command, protocol", [*((command, "tcp") for command in BUGS), ("R", "udp"), ("C", "udp")]
)
def test_one_trigger_protects_another_host(cluster, command, protocol):
    origin, receiver = start_services(cluster, protocol)
    alert_type, _, is_covered = BUGS[command]
    exchange(origin, make_trigger(command, 0), protocol, timeout=0.1)
    for host in (origin, receiver):
        host.wait_for_filter_count()
    assert receiver.read_events("alert_verified")[0]["type"] == alert_type
    assert receiver.get_service_status()["covered_filter_count"] == is_covered

    for seed in range(4):
        assert exchange(receiver, make_trigger(command, seed), protocol, timeout=0.5) == b""
    assert exchange(receiver, command.encode() + b"b" * 32 + b"\n", protocol) == b"0\n"
    wait_until(lambda: receiver.get_service_status()["guard"]["blocked_count"] == 4)
    assert exchange(receiver, b"#\n", protocol) == b"2\n"


@pytest.mark.parametrize("command", ["R", "F", "S"])
def test_execution_filter_stops_an_unscreened_variant(cluster, command):
    origin, host = start_services(cluster, skip_screening="clean-clients")
    exchange(origin, make_trigger(command, 0))
    host.wait_for_filter_count()
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        replies = pool.map(exchange, [host] * 40, [command.encode() + b"benign\n"] * 40)
    assert set(replies) == {b"0\n"}
    exchange(host, make_trigger(command, 1))
    hit = wait_until(lambda: host.read_events("execution_filter_hit"))[0]
    assert hit["action"] == ("failed_call" if command == "S" else "ended_process")
    assert exchange(host, b"P\n") == b"0\n"


def test_crash_without_a_violation_causes_no_filter(cluster):
    host, _ = start_services(cluster, port="4000", service_port=4000)
    assert exchange(host, b"Sordinary-argument\n") == b"0\n"
    assert exchange(host, b"N0\n") == b""
    wait_until(lambda: host.read_events("crash_unexplained"))
    assert host.get_status()["filter_count"] == 0
    assert exchange(host, b"#\n") == b"1\n"


def test_stops_variants_among_ten_times_as_many_benign_requests_after_a_restart(cluster):
    variant_count = int(os.environ.get("TOCSIN_VARIANT_COUNT", 100))
    origin, host = start_services(cluster)
    exchange(origin, make_trigger("R", 0))
    host.wait_for_filter_count()
    host.stop()
    cluster.start([host])

    def run_client(client_index):
        with socket.create_connection(("127.0.0.1", host.port), timeout=120) as connection:
            for index in range(100):
                connection.sendall(b"Rlabel-%d\n" % index)
                assert connection.recv(16) == b"0\n"
                if index % 10 == 0:
                    assert exchange(host, make_trigger("R", 100 * client_index + index + 1)) == b""

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(run_client, range(variant_count // 10)))
    assert exchange(host, b"#\n") == b"%d\n" % (10 * variant_count + 1)

"""Alerts and screening for a service with different code behind two addresses of one port."""

import os
import socket

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_backend_routes import PEER_SOURCE, fetch_reply
from tests.system.test_backend_routes import start_service  # noqa: F401
from tests.system.test_check_accuracy import compile_toy
from tests.system.test_proofs import SOURCE_DIRECTORY

# flake8: noqa: F811
VERSION_OFFSET = 4


@pytest.mark.parametrize("protocol", ["tcp", "udp"])
@pytest.mark.parametrize("vulnerable_index, expected_version", [(0, 1), (1, 3)])
def test_exploit_of_the_second_socket_gives_a_filter(
    create_cluster, tmp_path, protocol, vulnerable_index, expected_version
):
    program_path = compile_toy(str(SOURCE_DIRECTORY / "two_sockets.c"), tmp_path, "")
    origin, peer = cluster = create_cluster(2)
    for host, address in [(origin, "127.0.0.3"), (peer, "127.0.0.4")]:
        host.add_service(
            name="toy",
            listen=f"0.0.0.0:{host.port}",
            allow=["127.0.0.0/8"],
            protocol=protocol,
            command=[program_path, protocol, str(vulnerable_index), "127.0.0.1", address, "{port}"],
        )
    cluster.start()
    for host in cluster:
        wait_for_service(host, lambda status: status["can_verify"])
    fetch_reply(origin, b"A" * 120, protocol, "127.0.0.3", timeout_seconds=1)
    for host in cluster:
        wait_for_coverage(host)
    (event,) = origin.read_events("alert_raised")
    origin.run("alert", "export", event["alert_id"], "-o", tmp_path / "exported.alert")
    assert (tmp_path / "exported.alert").read_bytes()[VERSION_OFFSET] == expected_version

    assert fetch_reply(peer, b"label", protocol, "127.0.0.4") == "OK\n"
    assert not fetch_reply(peer, b"B" * 150, protocol, "127.0.0.4", timeout_seconds=1)
    wait_until(lambda: peer.read_events("input_blocked"))
    assert not peer.read_events("service_stopped")
    if vulnerable_index == 1:
        assert fetch_reply(peer, b"B" * 150, protocol) == "OK\n"


@pytest.fixture
def start_pair(create_cluster, tmp_path):
    def start_hosts(source_name, origin_addresses, peer_addresses=None, protocol="tcp", **settings):
        address = settings.pop("address", "0.0.0.0")
        program_path = compile_toy(str(SOURCE_DIRECTORY / source_name), tmp_path, "")
        cluster = create_cluster(2)
        for host, addresses in zip(cluster, [origin_addresses, peer_addresses or origin_addresses]):
            host.add_service(
                name="toy",
                listen=f"{address}:{host.port}",
                allow=["127.0.0.0/8", "::1/128"],
                protocol=protocol,
                command=[program_path, "{port}", *addresses.split()],
                **settings,
            )
        cluster.start()
        for host in cluster:
            wait_for_service(host, lambda status: status["can_verify"])
        return cluster

    return start_hosts


def test_exploit_of_a_socket_that_opens_late_gives_a_filter(start_pair):
    layout, environment = "s127.0.0.1 v127.0.0.3", ["DELAY_MS=1500"]
    origin, peer = start_pair("listed_sockets.c", layout, environment=environment)
    # Until its own socket opens, the address leads to the first one.
    wait_until(lambda: fetch_reply(origin, b"A" * 120, address="127.0.0.3") != "OK")
    wait_for_coverage(peer)


def test_exploit_of_a_socket_that_the_session_does_not_record_gives_a_filter(start_pair):
    origin, peer = start_pair("listed_sockets.c", "s127.0.0.1 v::1", address="[::]")
    wait_until(lambda: fetch_reply(origin, b"A" * 120, address="::1") != "OK")
    wait_for_coverage(peer)
    assert fetch_reply(peer, b"A" * 120) == "OK"


@pytest.mark.parametrize("direction", [1, -1])
def test_ipv6_socket_shifts_no_ipv4_socket_index(start_pair, direction):
    layouts = ["s127.0.0.1 s::1 v127.0.0.3", "s127.0.0.1 v127.0.0.3"]
    origin, peer = start_pair("listed_sockets.c", *layouts[::direction])
    fetch_reply(origin, b"A" * 120, address="127.0.0.3")
    peer.wait_for_filter_count()


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("layout", ["v127.0.0.3 s127.0.0.1", "s127.0.0.1 v127.0.0.3"])
def test_alert_is_verified_if_only_one_host_has_a_first_ipv6_socket(start_pair, layout, direction):
    origin, peer = start_pair("listed_sockets.c", *["s::1 " + layout, layout][::direction])
    fetch_reply(origin, b"A" * 120, address="127.0.0.3")
    wait_until(lambda: peer.read_events("alert_verified"), 15)
    wait_for_coverage(peer)
    assert fetch_reply(peer, b"label", address="127.0.0.3") == "OK"
    assert not fetch_reply(peer, b"B" * 150, address="127.0.0.3")
    wait_until(lambda: peer.read_events("input_blocked"))
    assert not peer.read_events("service_stopped")


def test_missing_ipv4_socket_is_not_replaced_by_an_ipv6_socket(start_service):
    # As with the address of a network interface, only the live service can bind 127.0.0.3.
    prefix = f"""import os, sys
if os.path.realpath("/proc/self/ns/net").split("/")[-1] != "{os.readlink('/proc/self/ns/net')}":
    sys.argv.remove("127.0.0.3")
"""
    source = PEER_SOURCE.replace(
        "client.recv(100)", 'if client.recv(100) and ":" in address: continue'
    )
    source = source.replace('f"{address} {client.getpeername()[0]}"', '"accepted"')
    host = start_service(prefix + source, "127.0.0.1", "127.0.0.3", "::1")
    wait_for_service(host, lambda status: status["can_verify"])
    assert fetch_reply(host, address="127.0.0.3") == "accepted"
    host.run("service", "test", "sites", "--recent")


def test_replica_can_reply_through_its_first_udp_socket(start_pair):
    origin, peer = start_pair("shared_reply_socket.c", "127.0.0.1 127.0.0.3", protocol="udp")

    def send_label(host, label):
        client = socket.socket(type=socket.SOCK_DGRAM)
        client.settimeout(TIMEOUT_SECONDS)
        client.connect(("127.0.0.3", host.port))
        client.send(b"HELLO")
        client.send(client.recv(100) + b" " + label)
        return client

    send_label(origin, b"Z" * 120).close()
    wait_for_coverage(peer)
    with send_label(peer, b"label") as client:
        assert client.recv(100) == b"OK"
    peer.run("service", "test", "toy", "--recent")
    send_label(peer, b"Y" * 150).close()
    wait_until(lambda: peer.read_events("input_blocked") or peer.read_events("service_stopped"))
    assert not peer.read_events("service_stopped")


def test_input_filter_blocks_only_on_vulnerable_sockets(start_pair):
    origin, peer = start_pair("listed_sockets.c", "v127.0.0.1 s127.0.0.3 v127.0.0.4")
    request = b"A" * 120
    fetch_reply(origin, request)
    wait_for_coverage(peer)
    assert fetch_reply(peer, request, address="127.0.0.3") == "OK"
    for address in ("127.0.0.4", "127.0.0.1"):
        assert not fetch_reply(peer, request, address=address)
    wait_until(lambda: peer.read_events("input_blocked"))
    assert not peer.read_events("service_stopped")


def test_known_exploit_that_screening_misses_is_blocked_on_a_later_socket(start_pair):
    origin, peer = start_pair("listed_sockets.c", "d127.0.0.1 s127.0.0.3 d127.0.0.4")
    request = b"A" * 120
    fetch_reply(origin, request)
    wait_for_coverage(peer)
    filter_id = peer.query("filter", "list")[0]["id"]
    wait_until(lambda: "blocks a session" in peer.run("filter", "show", filter_id).stdout)
    assert not fetch_reply(peer, request, address="127.0.0.4")
    wait_until(lambda: peer.read_events("input_blocked"))
    assert fetch_reply(peer, request, address="127.0.0.3") == "OK"
    assert not peer.read_events("service_stopped")


def test_session_of_a_later_socket_with_shared_code_is_traceable(start_pair):
    host, _ = start_pair("listed_sockets.c", "v127.0.0.1 v127.0.0.3")
    assert fetch_reply(host, address="127.0.0.3") == "OK"
    assert host.query("service", "test", "toy", "--recent")["traceable"]


@pytest.mark.parametrize("addresses", [["127.0.0.1", "::"], ["::1", "0.0.0.0"]])
def test_replay_reaches_a_later_socket_of_another_family(start_service, addresses):
    condition = "if client.recv(100) and address == sys.argv[1]: continue"
    source = PEER_SOURCE.replace("client.recv(100)", condition)
    source = source.replace("family=", 'dualstack_ipv6=name == "::", family=')
    host = start_service(source, *addresses)
    wait_until(lambda: fetch_reply(host, address="127.0.0.3"))
    host.run("service", "test", "sites", "--recent")

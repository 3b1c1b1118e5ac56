"""Clients and replays reach the socket that the client's destination selects."""

import contextlib
import socket

import pytest

from harness.cluster import wait_until
from tests.windows.test_service_patterns import make_overflow, wait_until_covered
from tests.windows.wine import WINDOWS_DIRECTORY

PROGRAM = f"Z:{WINDOWS_DIRECTORY}/fixtures/patterns/address-service.exe"
REPLY_TIMEOUT_SECONDS = 10


def start_service(cluster, sockets, protocol="tcp"):
    """`sockets` has pairs of a listener index and an address argument. Return the public ports."""
    host, unused_host, linux_host = cluster.hosts
    command = [PROGRAM]
    for listener_index, address in sockets:
        command += [f"{address},{protocol}", str(linux_host.port) if listener_index else "{port}"]
    host.add_service(
        name="fixture",
        listen=f"[::]:{host.port}",
        protocol=protocol,
        framing="line" if protocol == "tcp" else "datagram",
        command=command,
        allow=["127.0.0.0/8", "::1/128"],
    )
    if any(listener_index for listener_index, _ in sockets):
        host.append_config(
            f'[[service.listener]]\nlisten = "[::]:{unused_host.port}"\n'
            f'protocol = "{protocol}"\nbackend_port = {linux_host.port}\n'
        )
    cluster.start([host, linux_host])
    return host.port, unused_host.port


def fetch_reply(address, port, request=b"\n", protocol="tcp"):
    """Return "" if the connection is reset or times out."""
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    socket_type = socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM
    with socket.socket(family, socket_type) as connection:
        connection.settimeout(REPLY_TIMEOUT_SECONDS)
        connection.connect((address, port))
        connection.sendall(request)
        with contextlib.suppress(ConnectionResetError, TimeoutError):
            return connection.recv(64).decode()
    return ""


@pytest.mark.parametrize(
    "sockets, protocol",
    [
        ([(1, "0.0.0.0,closed"), (0, "::"), (1, "::")], "tcp"),
        ([(1, "0.0.0.0,closed"), (0, "::"), (1, "::")], "udp"),
        ([(0, "0.0.0.0,closed"), (0, "::"), (1, "::")], "tcp"),
        ([(0, "::,closed"), (0, "0.0.0.0"), (1, "0.0.0.0")], "tcp"),
    ],
    ids=["further-port", "udp", "first-port", "ipv6-probe"],
)
def test_socket_that_probed_a_port_gets_no_client(cluster, sockets, protocol):
    ports = start_service(cluster, sockets, protocol)
    for listener_index, address in sockets[1:]:
        assert fetch_reply("127.0.0.1", ports[listener_index], protocol=protocol) == address


@pytest.mark.parametrize("addresses", [["::1", "::"], ["127.0.0.1", "0.0.0.0"]], ids=["6", "4"])
def test_service_binds_two_addresses_that_it_has_probed(cluster, addresses):
    probes = [(0, f"{address},closed") for address in addresses]
    port, _ = start_service(cluster, probes + [(0, address) for address in addresses])
    wait_until(lambda: fetch_reply("127.0.0.3", port) == addresses[1])
    assert fetch_reply(addresses[0], port) == addresses[0]
    assert not cluster.hosts[0].read_events("service_stopped")


@pytest.mark.parametrize(
    "addresses, protocol, expected_replies",
    [
        (["0.0.0.0", "::,v6only"], "tcp", {"127.0.0.1": "0.0.0.0", "::1": "::"}),
        (["0.0.0.0,reuse", "::,v6only"], "udp", {"127.0.0.1": "0.0.0.0", "::1": "::"}),
        (["::1,reuse", "0.0.0.0"], "tcp", {"127.0.0.1": "0.0.0.0", "::1": "::1"}),
        (["::", "127.0.0.3"], "tcp", {"127.0.0.1": "::", "127.0.0.3": "127.0.0.3", "::1": "::"}),
    ],
    ids=["wildcards", "udp", "ipv6-first", "dual-stack"],
)
def test_client_reaches_the_socket_of_its_family(cluster, addresses, protocol, expected_replies):
    # A dual-stack socket that stays on the wildcard address shares no port under Wine.
    listener_indices = [0] if "::" in addresses else [0, 1]
    sockets = [(index, address) for index in listener_indices for address in addresses]
    ports = start_service(cluster, sockets, protocol)
    for index in listener_indices:
        for destination, expected in expected_replies.items():
            assert fetch_reply(destination, ports[index], protocol=protocol) == expected


def test_dual_stack_socket_of_a_further_port_serves_both_families(cluster):
    _, port = start_service(cluster, [(0, "0.0.0.0"), (1, "::")])
    assert [fetch_reply(address, port) for address in ("127.0.0.1", "::1")] == ["::", "::"]


@pytest.mark.parametrize("local_address, destination", [("::1", "127.0.0.1"), ("127.0.0.1", "::1")])
def test_local_socket_gets_no_client_of_a_dual_stack_one(cluster, local_address, destination):
    # Under Wine, only UDP sockets with SO_REUSEADDR share a port with a wildcard.
    sockets = [(0, "0.0.0.0"), (1, f"{local_address},reuse"), (1, "::,reuse")]
    _, port = start_service(cluster, sockets, "udp")
    assert fetch_reply(destination, port, protocol="udp") == "::"


def test_service_with_two_ipv6_sockets_on_a_port_starts(cluster):
    host = cluster.hosts[0]
    command = [PROGRAM, "::1", "{port}", "::ffff:127.0.0.3", "{port}"]
    host.add_service(name="fixture", listen=host.listen, command=command)
    host.start()
    host.wait_for_status(lambda status: status["services"])
    wait_until(lambda: host.read_events("service_started") + host.read_events("service_stopped"))
    assert not host.read_events("service_stopped")


@pytest.mark.parametrize(
    "sockets, protocol, expected_replies",
    [
        (["::,v6only", "::1,v6only"], "tcp", {"::1": "::1"}),
        (["::1,v6only", "::"], "udp", {"::1": "::1", "127.0.0.1": "::"}),
    ],
    ids=["ipv6-only", "udp"],
)
def test_client_reaches_a_second_ipv6_socket(cluster, sockets, protocol, expected_replies):
    port, _ = start_service(cluster, [(0, address) for address in sockets], protocol)
    for destination, expected in expected_replies.items():
        assert fetch_reply(destination, port, protocol=protocol) == expected


@pytest.mark.parametrize(
    "sockets, destination",
    [
        ([(0, "0.0.0.0"), (1, "::1"), (1, "127.0.0.3,overflow")], "127.0.0.3"),
        ([(0, "127.0.0.1"), (0, "::1"), (0, "127.0.0.3,overflow")], "127.0.0.3"),
        ([(0, "0.0.0.0"), (0, "::,v6only,overflow")], "::1"),
        ([(0, "127.0.0.3"), (0, "::,overflow")], "127.0.0.1"),
        ([(0, "::,v6only"), (0, "::1,v6only,overflow")], "::1"),
    ],
    ids=["after-ipv6", "ipv6-in-between", "ipv6", "dual-stack", "second-ipv6"],
)
def test_overflow_behind_a_port_with_both_families_is_proved(cluster, sockets, destination):
    host = cluster.hosts[0]
    listener_index, argument = sockets[-1]
    address = argument.split(",")[0]
    port = start_service(cluster, sockets)[listener_index]
    assert fetch_reply(destination, port, b"Rbenign\n") == address
    fetch_reply(destination, port, make_overflow(b"R"))
    wait_until(lambda: host.get_status()["filter_count"], 20)
    wait_until_covered(host)
    assert wait_until(lambda: fetch_reply(destination, port, b"Rbenign\n")) == address
    assert fetch_reply(destination, port, make_overflow(b"R", b"h")) == ""
    assert len(host.read_events("service_crashed")) == 1

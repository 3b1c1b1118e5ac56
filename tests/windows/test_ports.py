"""Guarding a port moves only the service's socket of that protocol."""

import contextlib
import socket

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.windows.test_main_job import SERVICE, make_trigger
from tests.windows.test_service_patterns import wait_until_covered
from tests.windows.wine import WINDOWS_DIRECTORY, exchange


def test_udp_socket_keeps_the_number_of_a_guarded_tcp_port(cluster):
    host = cluster.hosts[0]
    host.add_service(
        name="fixture",
        listen=host.listen,
        command=[SERVICE, str(host.port), "tcp"],
        service_port=host.port,
        environment=["ECHO_DATAGRAMS=1"],
    )
    cluster.start()
    assert exchange(host, b"P\n") == b"0\n"
    assert exchange(host, b"parcel", "udp") == b"parcel"
    wait_until(lambda: host.get_service_status()["can_verify"])


def test_client_reaches_the_second_socket_of_a_port(cluster):
    host = cluster.hosts[0]
    host.add_service(
        name="fixture",
        listen=f"127.0.0.3:{host.port}",
        command=[SERVICE, "{port}", "tcp"],
        environment=["FIRST_ADDRESS=127.0.0.1"],
    )
    cluster.start()
    with socket.create_connection(("127.0.0.3", host.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(b"P\n")
        assert connection.recv(64) == b"0\n"


def test_datagram_reaches_the_second_socket_of_a_port(cluster):
    host = cluster.hosts[0]
    host.add_service(
        name="fixture",
        listen=host.listen,
        protocol="udp",
        command=[SERVICE, "{port}", "udp"],
        environment=["FIRST_ADDRESS=127.0.0.3"],
    )
    cluster.start()
    assert exchange(host, b"P\n", "udp", timeout=5) == b"0\n"


@pytest.mark.parametrize(
    "first_address, further_addresses, environment",
    [
        ("0.0.0.0", ["127.0.0.1", "127.0.0.3"], []),
        ("::", ["0.0.0.0"], []),
        ("::", ["192.0.2.1"], []),
        ("::", ["0.0.0.0"], ["AWAITS_CLIENT=1"]),
    ],
)
def test_client_of_a_further_port_reaches_its_socket(
    cluster, first_address, further_addresses, environment
):
    host, unused_host, linux_host = cluster.hosts
    program_path = WINDOWS_DIRECTORY / "fixtures/patterns/address-service.exe"
    command = [f"Z:{program_path}", first_address, "{port}"]
    for address in further_addresses:
        command += [address, str(linux_host.port)]
    host.add_service(name="fixture", listen=host.listen, command=command, environment=environment)
    host.append_config(
        f'[[service.listener]]\nlisten = "127.0.0.3:{unused_host.port}"\n'
        f"backend_port = {linux_host.port}\n"
    )
    for member in (host, linux_host):
        member.start()
    host.wait_until_serving()
    assert exchange(host, b"\n") == first_address.encode()
    with socket.create_connection(("127.0.0.3", unused_host.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(b"\n")
        assert connection.recv(64) == further_addresses[-1].encode()


def fetch_reply(address, port, request):
    """Return b"" if the connection is reset or times out."""
    with socket.create_connection((address, port), TIMEOUT_SECONDS) as connection:
        connection.sendall(request)
        with contextlib.suppress(ConnectionResetError, TimeoutError):
            return connection.recv(64)
    return b""


def test_overflow_behind_the_second_socket_of_a_port_is_proved_and_screened(cluster):
    host, _, linux_host = cluster.hosts
    host.add_service(
        name="fixture",
        listen=f"127.0.0.3:{host.port}",
        framing="line",
        command=[SERVICE, "{port}", "tcp"],
        environment=["FIRST_ADDRESS=127.0.0.1"],
    )
    cluster.start([host, linux_host])
    fetch_reply("127.0.0.3", host.port, make_trigger("R", 0))
    wait_until_covered(host)
    assert wait_until(lambda: fetch_reply("127.0.0.3", host.port, b"#\n")) == b"1\n"
    assert fetch_reply("127.0.0.3", host.port, make_trigger("R", 1)) == b""
    assert fetch_reply("127.0.0.3", host.port, b"#\n") == b"2\n"

"""Each client reaches the socket of its destination, for both protocols and address families."""

import os

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.packaged_host import ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host
from tests.system.wrapped_units import wrap_unit

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

ADDRESS_SCRIPT = """
ip address add 192.0.2.3/24 dev server0
ip address add 2001:db8::1/64 dev server0 nodad
ip address add 2001:db8::3/64 dev server0 nodad
ip -n client address add 2001:db8::2/64 dev client0 nodad
"""
PUBLIC_ADDRESSES = [SERVER_ADDRESS, "192.0.2.3", "2001:db8::1", "2001:db8::3"]
# Each word of /opt/addresses gets a TCP and a UDP socket, which reply with that word and the port.
# "dual" stands for "::" without IPV6_V6ONLY.
SERVER_SOURCE = """
import select, socket
names = {}
for name in open("/opt/addresses").read().split():
    address = "::" if name == "dual" else name
    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        listener = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if ":" in address:
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, name != "dual")
        listener.bind((address, 7000))
        if kind == socket.SOCK_STREAM:
            listener.listen()
        names[listener] = name
while listener := select.select(names, [], [])[0][0]:
    reply = f"{names[listener]} {listener.getsockname()[1]}".encode()
    if listener.type == socket.SOCK_STREAM:
        with listener.accept()[0] as connection:
            connection.recv(1)
            connection.send(reply)
    else:
        listener.sendto(reply, listener.recvfrom(1)[1])
"""
CLIENT_SOURCE = """
import socket, sys
for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
    client = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET, kind)
    client.settimeout(float(sys.argv[2]))
    try:
        client.connect((sys.argv[1], 7000))
        client.send(b"?")
        print(client.recv(64).decode())
    except OSError:
        pass
"""
BROADCAST_CLIENT_SOURCE = """
import socket, sys
client = socket.socket(type=socket.SOCK_DGRAM)
client.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
client.settimeout(float(sys.argv[1]))
client.bind(("192.0.2.2", 0))
for address in sys.argv[2:]:
    client.sendto(b"?", (address, 7000))
    print(client.recv(64).decode())
"""
ALLOWED_NETWORKS = {"transparent": [], "plain": ["0.0.0.0/0", "::/0"]}


def fetch_replies(host, address, timeout_seconds=TIMEOUT_SECONDS):
    prefix = ON_CLIENT if address in PUBLIC_ADDRESSES else ""
    command = f"{prefix} python3 /opt/client.py {address} {timeout_seconds}"
    return host.run_shell(command).stdout.splitlines()


def assert_sockets(host, names_by_address):
    for address, name in names_by_address.items():
        assert fetch_replies(host, address) == [f"{name} 7000"] * 2


def restart_server(host, names):
    host.write_file("/opt/addresses", " ".join(names))
    host.run_shell("systemctl restart sites")
    host.wait_until_serving()


@pytest.fixture(params=ALLOWED_NETWORKS)
def mode(request):
    return request.param


@pytest.fixture
def host(package_path, tmp_path, mode):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.run_shell(ADDRESS_SCRIPT)
        systemd_host.write_file("/opt/server.py", SERVER_SOURCE)
        systemd_host.write_file("/opt/client.py", CLIENT_SOURCE)
        systemd_host.write_file("/opt/addresses", "dual")
        unit = "[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/server.py\n"
        systemd_host.write_file("/etc/systemd/system/sites.service", unit)
        systemd_host.start_unit("sites tocsin")
        wait_until(lambda: len(fetch_replies(systemd_host, SERVER_ADDRESS, 1)) == 2)
        wrap_unit(systemd_host, "sites", allow=ALLOWED_NETWORKS[mode])
        yield systemd_host


def test_each_address_of_both_families_reaches_its_own_socket(host):
    addresses = [*PUBLIC_ADDRESSES, "127.0.0.1", "::1"]
    restart_server(host, addresses)
    assert_sockets(host, {address: address for address in addresses})
    host.run("service", "restart", "sites", "--force")
    assert_sockets(host, {address: address for address in reversed(addresses)})


def test_client_of_an_unbound_address_reaches_no_socket(host):
    for names, bound_address, unbound_address in [
        (["127.0.0.1", "::"], "2001:db8::1", None),
        (["127.0.0.1", SERVER_ADDRESS], SERVER_ADDRESS, "192.0.2.3"),
        (["127.0.0.1", "::1", "2001:db8::3"], "2001:db8::3", "2001:db8::1"),
    ]:
        restart_server(host, names)
        if unbound_address:
            assert fetch_replies(host, unbound_address, 1) == []
        else:
            assert "127.0.0.1 7000" not in fetch_replies(host, SERVER_ADDRESS, 1)
        assert_sockets(host, {bound_address: names[-1], "127.0.0.1": "127.0.0.1"})


def test_wildcard_gets_the_clients_of_addresses_without_a_socket(host):
    restart_server(host, ["127.0.0.1", "dual"])
    assert_sockets(host, {"127.0.0.1": "127.0.0.1"} | dict.fromkeys(PUBLIC_ADDRESSES, "dual"))
    restart_server(host, ["127.0.0.1", "::1", "0.0.0.0", "::"])
    assert_sockets(host, {"::1": "::1"})
    assert_sockets(host, {"2001:db8::3": "::", "192.0.2.3": "0.0.0.0"})


def test_service_with_only_a_loopback_socket_gets_every_client(host):
    restart_server(host, ["127.0.0.1"])
    assert_sockets(host, {SERVER_ADDRESS: "127.0.0.1", "192.0.2.3": "127.0.0.1"})


def test_ipv6_client_reaches_the_ipv6_equivalent_of_a_first_ipv4_socket(host):
    for names, address in [(["127.0.0.1", "::1"], "::1"), (["0.0.0.0", "::"], "2001:db8::1")]:
        restart_server(host, names)
        assert_sockets(host, {address: names[1]})


def test_broadcast_reaches_the_socket_of_its_destination(host):
    host.write_file("/opt/broadcast.py", BROADCAST_CLIENT_SOURCE)
    destinations = ["192.0.2.255", SERVER_ADDRESS, "255.255.255.255"]
    command = f"{ON_CLIENT} python3 /opt/broadcast.py {TIMEOUT_SECONDS} "
    for names in (destinations[:1], destinations):
        restart_server(host, ["127.0.0.1", *names])
        replies = host.run_shell(command + " ".join(names)).stdout.splitlines()
        assert replies == [f"{name} 7000" for name in names]

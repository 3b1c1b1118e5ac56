"""Adoption and the examples keep serving IPv6 clients, which the service sees as they are."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import CLIENT_ADDRESS, ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host
from tests.system.wrapped_units import wrap_unit

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

ADDRESS_SCRIPT = """
ip address add 2001:db8::1/64 dev server0 nodad
ip address add fe80::1/64 dev server0 nodad
ip -n client address flush dev client0 scope link
ip -n client address add 2001:db8::2/64 dev client0 nodad
ip -n client address add fe80::2/64 dev client0 nodad
"""
CLIENT_ADDRESSES_BY_SERVER = {
    SERVER_ADDRESS: CLIENT_ADDRESS,
    "2001:db8::1": "2001:db8::2",
    "fe80::1%client0": "fe80::2",
}
# Answers TCP and UDP clients with their address. Each argument is an address to listen on.
SERVER_SOURCE = """
import select, socket, sys
listeners = []
for address in sys.argv[1:]:
    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        listener = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if ":" in address:
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, len(sys.argv) > 2)
        listener.bind((address, 7000))
        if kind == socket.SOCK_STREAM:
            listener.listen()
        listeners.append(listener)
while listener := select.select(listeners, [], [])[0][0]:
    if listener.type == socket.SOCK_STREAM:
        connection, peer = listener.accept()
        connection.recv(1)
        connection.send(peer[0].encode())
        connection.close()
    else:
        _, peer = listener.recvfrom(1)
        listener.sendto(peer[0].encode(), peer)
"""
CLIENT_SOURCE = """
import socket, sys
for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
    family, *_, address = socket.getaddrinfo(sys.argv[1], sys.argv[2], type=kind)[0]
    client = socket.socket(family, kind)
    client.settimeout(10)
    client.connect(address)
    client.send(b"?")
    print(client.recv(64).decode().removeprefix("::ffff:"))
"""


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.run_shell(ADDRESS_SCRIPT)
        yield systemd_host


def run_client(host, address, port=7000):
    return host.run_shell(f"{ON_CLIENT} python3 /opt/client.py {address} {port}", check=False)


def adopt_server(host, addresses):
    host.write_file("/opt/server.py", SERVER_SOURCE)
    host.write_file("/opt/client.py", CLIENT_SOURCE)
    unit = f"[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/server.py {addresses}\n"
    host.write_file("/etc/systemd/system/mirror.service", unit)
    host.start_unit("mirror tocsin")
    for address in CLIENT_ADDRESSES_BY_SERVER:
        wait_until(lambda: run_client(host, address).returncode == 0)

    wrap_unit(host, "mirror")
    host.wait_until_serving()


@pytest.mark.parametrize("addresses", ["::", ":: 0.0.0.0", "0.0.0.0 ::"])
def test_adopted_service_sees_the_clients_of_both_families(host, addresses):
    adopt_server(host, addresses)
    private_port = host.get_service_status()["backend"].rpartition(":")[2]
    for address, expected_address in CLIENT_ADDRESSES_BY_SERVER.items():
        result = run_client(host, address)
        assert result.stdout.split() == [expected_address] * 2, result.stderr
        assert "ConnectionRefusedError" in run_client(host, address, private_port).stderr


@pytest.mark.parametrize("addresses", ["::", ":: 0.0.0.0"])
def test_routing_rules_of_version_0_4_0_keep_serving_ipv4_clients(host, addresses):
    adopt_server(host, addresses)
    host.run_shell("for family in -4 -6; do ip $family rule delete oif lo table 17400; done")
    host.run_shell("ip route replace local 0.0.0.0/0 dev lo table 17400")
    host.run_shell("systemctl restart mirror")
    wait_until(lambda: host.get_service_status()["running"])
    assert run_client(host, SERVER_ADDRESS).stdout.split() == [CLIENT_ADDRESS] * 2
    listener_error = host.get_service_status()["listener_error"]
    if addresses == "::":
        assert "oif lo" in listener_error
    else:
        assert listener_error == ""
        assert run_client(host, "2001:db8::1").stdout.split() == ["2001:db8::2"] * 2


def test_listener_error_lasts_from_a_late_interface_rule_to_the_restart(host):
    adopt_server(host, "::")
    host.run_shell("ip rule delete oif lo table 17400")
    host.run_shell("systemctl restart mirror")
    assert run_client(host, SERVER_ADDRESS).stdout.split() == [CLIENT_ADDRESS] * 2
    host.run_shell("ip rule add oif lo table 17400")
    assert "restart the service" in host.get_service_status()["listener_error"]
    host.run_shell("systemctl restart mirror")
    assert run_client(host, "2001:db8::1").stdout.split() == ["2001:db8::2"] * 2
    assert host.get_service_status()["listener_error"] == ""


def test_missing_ipv6_interface_rule_is_a_listener_error(host):
    adopt_server(host, "::")
    host.run_shell("ip -6 rule delete oif lo table 17400")
    assert "oif lo" in host.get_service_status()["listener_error"]


def test_clients_of_both_families_follow_a_rebind_to_a_dual_stack_socket(host):
    adopt_server(host, "::")
    first_socket = 'import socket; socket.create_server(("127.0.0.1", 7000)).close()'
    host.write_file("/opt/server.py", first_socket + SERVER_SOURCE)
    host.run_shell("systemctl restart mirror")
    host.wait_until_serving()
    for address, expected_address in CLIENT_ADDRESSES_BY_SERVER.items():
        assert run_client(host, address).stdout.split() == [expected_address] * 2


def test_apache_example_serves_an_ipv6_client(host):
    host.install_example("apache")
    host.start_unit("apache2")
    host.wait_until_serving()
    assert "</html>" in host.run_shell(f"{ON_CLIENT} curl -sS 'http://[2001:db8::1]'").stdout
    wait_until(lambda: "2001:db8::2" in host.run_shell("cat /var/log/apache2/access.log").stdout)

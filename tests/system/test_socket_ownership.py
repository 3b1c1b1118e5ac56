"""An attachment covers exactly the service's sockets, and leaves the host's firewall usable."""

import json
import socket

import pytest

from harness.cluster import wait_until
from tests.system.test_adopt import host, pytestmark  # noqa: F401
from tests.system.test_unit_sockets import Client, adopt_server, list_ports
from tests.system.test_unit_templates import INETD_SETTINGS, start_socket

# flake8: noqa: F811


def test_gate_follows_a_changed_port_of_a_socket_unit(host):
    start_socket(host, INETD_SETTINGS)
    host.run("service", "adopt", "depot-label@", "--apply", "--mode", "enforce")
    host.run_shell(
        """sed -i s/7000/7001/ /etc/systemd/system/depot-label.socket
        systemctl daemon-reload; systemctl restart depot-label.socket"""
    )
    wait_until(lambda: list_ports(host) == ["[::]:7001"])

    def is_captured():
        assert Client(host, port=7001, request="box\n").read_reply() == "OK 3 Hull\n"
        return host.get_service_status()["guard"]["input_bytes"] > 0

    wait_until(is_captured)
    host.close_gates()
    client = Client(host, port=7001, request="box\n")
    assert client.read_reply(0.5) == ""
    host.start_unit("tocsin")
    assert client.read_reply() == "OK 3 Hull\n"


@pytest.mark.xfail(raises=TimeoutError, reason="the firewall holds a broadcast for all receivers")
def test_closed_gate_holds_no_broadcast_of_another_program(host):
    host.write_file(
        "/etc/systemd/system/box.service",
        "[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/box.py\n",
    )
    host.write_file(
        "/opt/box.py",
        """import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
server.bind(("", 7000))
while True:
    server.sendto(*server.recvfrom(64))
""",
    )
    host.start_unit("box")
    host.add_service(name="box", unit="box")
    host.run("config", "reload")
    host.wait_until_serving()
    host.close_gates()
    with host.enter_network(), socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        receiver.bind(("", 7000))
        receiver.sendto(b"hello", ("127.255.255.255", 7000))
        receiver.settimeout(1)
        assert receiver.recv(64) == b"hello"


@pytest.mark.xfail(raises=AssertionError, reason="replicas lack a port that a request has opened")
def test_port_of_a_control_command_becomes_a_screened_listener(host):
    adopt_server(host, "tcp,,7000", replica={"startup_timeout": "2s"})
    Client(host, request="tcp,,7001").read_reply()
    wait_until(lambda: "7001" in str([host.get_status()["warnings"], list_ports(host)]))
    assert "0.0.0.0:7001" in list_ports(host)


def test_nft_lists_the_tables(host):
    adopt_server(host, "tcp,,7000")
    listing = host.run_shell("nft list ruleset")
    assert "chain find_socket" in listing.stdout and "Error" not in listing.stderr


@pytest.mark.xfail(
    raises=json.JSONDecodeError,
    reason="nft 1.0.6 usually cannot print the flag `owner`",
    strict=False,
)
def test_nft_lists_the_tables_as_json(host):
    adopt_server(host, "tcp,,7000")
    for _ in range(3):
        json.loads(host.run_shell("nft -j list ruleset", check=False).stdout)


@pytest.mark.xfail(raises=AssertionError, reason="nft cannot write the rules of Tocsin's tables")
def test_saved_ruleset_loads_again(host):
    adopt_server(host, "tcp,,7000")
    assert host.run_shell("nft list ruleset | unshare --net nft -f -", check=False).returncode == 0

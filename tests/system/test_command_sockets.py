"""What a `command` service and its remote clients observe of their sockets, on each data path."""

import contextlib
import os
import select
import socket
from pathlib import Path

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.packaged_host import CLIENT_ADDRESS, ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host, join_network

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")
on_each_path = pytest.mark.parametrize("data_path", ["proxy", "kernel"])

TCP, UDP = KINDS = (socket.SOCK_STREAM, socket.SOCK_DGRAM)
PORT = 7000
COLLECTOR_PORT = 7001
ADDRESS_SCRIPT = """
ip address add 192.0.2.3/24 dev server0
for name in 2001:db8::1 2001:db8::3 fe80::1; do ip address add $name/64 dev server0 nodad; done
ip -n client address flush dev client0 scope link
for address in 2001:db8::2 fe80::2; do ip -n client address add $address/64 dev client0 nodad; done
ip -n client route add 224.0.0.0/4 dev client0
"""
PUBLIC_ADDRESSES = [SERVER_ADDRESS, "192.0.2.3", "2001:db8::1", "2001:db8::3"]
# The table for the kernel path is that of a transparent proxy in version 0.5.0.
SETTINGS_BY_PATH = {
    "proxy": {"allow": ["0.0.0.0/0", "::/0"]},
    "kernel": {"client_address": "transparent"},
}
UDP_LISTENER = f'[[service.listener]]\nprotocol = "udp"\nlisten = "[::]:{PORT}"\n'


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.run_shell(ADDRESS_SCRIPT)
        source = Path(__file__).with_name("socket_service.py").read_text()
        systemd_host.write_file("/opt/service.py", source)
        yield systemd_host


def start_service(host, data_path, *names, listeners=UDP_LISTENER, **settings):
    command = ["/usr/bin/python3", "/opt/service.py", *names]
    settings = {"listen": f"[::]:{PORT}", "service_port": PORT, **settings}
    host.add_service(name="sites", command=command, **SETTINGS_BY_PATH[data_path], **settings)
    host.append_config(listeners)
    host.start_unit("tocsin")
    host.wait_until_serving()
    assert host.get_service_status()["data_path"] == data_path


@contextlib.contextmanager
def open_client(host, address, kind=TCP, port=PORT, timeout_seconds=TIMEOUT_SECONDS):
    """Yield a socket, on the host for a loopback address and otherwise remote, and its target."""
    with host.enter_network():
        if not address.startswith("127.") and address != "::1":
            with open(host.root / "run/netns/client") as namespace:
                join_network(namespace)
        family, *_, target = socket.getaddrinfo(address, port, type=kind)[0]
        client = socket.socket(family, kind)
    with client:
        client.settimeout(timeout_seconds)
        if kind == TCP:
            client.connect(target)
        else:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        yield client, target


def fetch_reply(host, address, request="name", kind=TCP, **options):
    """Return None if no reply arrives."""
    with (
        contextlib.suppress(OSError),
        open_client(host, address, kind, **options) as (client, target),
    ):
        client.sendto(request.encode(), target)
        return client.recv(256).decode()
    return None


def assert_sockets(host, names_by_address):
    for address, name in names_by_address.items():
        assert fetch_reply(host, address) == name
        # The proxy drops datagrams until it has learnt of a new socket.
        assert wait_until(lambda: fetch_reply(host, address, kind=UDP, timeout_seconds=2)) == name


def assert_no_socket(host, address):
    for kind in KINDS:
        assert fetch_reply(host, address, kind=kind, timeout_seconds=1) is None


def wait_for_warning(host, text):
    host.wait_for_status(lambda status: text in "\n".join(status["warnings"]))


@pytest.mark.parametrize("names", [["dual"], ["::", "0.0.0.0"]], ids=["dual", "separate"])
def test_attached_command_sees_both_addresses_of_each_client(host, names):
    start_service(host, "kernel", *names)
    for address, expected_peer in [
        (SERVER_ADDRESS, CLIENT_ADDRESS),
        ("192.0.2.3", CLIENT_ADDRESS),
        ("2001:db8::1", "2001:db8::2"),
        ("2001:db8::3", "2001:db8::2"),
        ("fe80::1%client0", "fe80::2"),
    ]:
        for kind in KINDS:
            assert fetch_reply(host, address, "peer", kind) == expected_peer
            assert fetch_reply(host, address, "destination", kind) == address.partition("%")[0]


@on_each_path
def test_each_address_reaches_its_own_socket(host, data_path):
    addresses = [*PUBLIC_ADDRESSES, "127.0.0.1", "::1"]
    start_service(host, data_path, *addresses, "192.0.2.255")
    assert_sockets(host, {address: address for address in addresses})
    assert wait_until(lambda: fetch_reply(host, "192.0.2.255", kind=UDP)) == "192.0.2.255"
    pid = host.get_service_status()["pid"]
    host.run("service", "restart", "sites", "--force")
    wait_until(lambda: host.get_service_status()["pid"] != pid)
    host.wait_until_serving()
    assert_sockets(host, {address: address for address in reversed(addresses)})


@on_each_path
def test_wildcard_of_each_family_gets_its_own_clients(host, data_path):
    start_service(host, data_path, "0.0.0.0", "::")
    assert_sockets(host, {"2001:db8::3": "::", "::1": "::", "192.0.2.3": "0.0.0.0"})
    fetch_reply(host, "127.0.0.1", f"join 239.1.2.3 {SERVER_ADDRESS}")
    assert fetch_reply(host, "239.1.2.3", kind=UDP) == "0.0.0.0"


@on_each_path
def test_loopback_socket_stays_private_until_a_public_one_opens(host, data_path):
    start_service(host, data_path, "127.0.0.1")
    assert_sockets(host, {"127.0.0.1": "127.0.0.1"})
    assert_no_socket(host, SERVER_ADDRESS)
    wait_for_warning(host, "binds only 127.0.0.1")
    fetch_reply(host, "127.0.0.1", f"open {SERVER_ADDRESS}")
    assert_sockets(host, {SERVER_ADDRESS: SERVER_ADDRESS})
    assert_no_socket(host, "192.0.2.3")


@on_each_path
def test_datagram_arrives_or_its_send_fails(host, data_path):
    start_service(host, data_path, "0.0.0.0")
    for mode in ("bound", "connected", "unbound"):
        assert fetch_reply(host, SERVER_ADDRESS, mode, UDP) == mode
    with open_client(host, SERVER_ADDRESS, UDP) as (collector, _):
        collector.bind((CLIENT_ADDRESS, COLLECTOR_PORT))
        result = fetch_reply(host, SERVER_ADDRESS, f"relay {CLIENT_ADDRESS}", UDP)
        assert result == ("sent" if data_path == "kernel" else "failed")
        assert result == "failed" or collector.recv(64) == b"record"


@on_each_path
def test_urgent_data_and_a_reply_after_a_half_close_arrive(host, data_path):
    start_service(host, data_path, "0.0.0.0", half_close_timeout="50ms")
    with open_client(host, SERVER_ADDRESS) as (client, _):
        client.sendall(b"urgent")
        assert client.recv(64) == b"ready"
        client.send(b"u", socket.MSG_OOB)
        assert select.select([], [], [client], TIMEOUT_SECONDS)[2]
        client.setblocking(True)
        assert client.recv(1, socket.MSG_OOB) == b"U"
        client.settimeout(TIMEOUT_SECONDS)
        client.sendall(b"after")
        assert client.recv(64) == b"after"
    with open_client(host, SERVER_ADDRESS) as (client, _):
        client.sendall(b"slow")
        client.shutdown(socket.SHUT_WR)
        assert client.recv(64) == b"late"


@on_each_path
def test_keepalive_of_the_service_decides_when_a_silent_client_is_dead(host, data_path):
    start_service(host, data_path, "0.0.0.0")
    with (
        open_client(host, SERVER_ADDRESS) as (strict_client, _),
        open_client(host, SERVER_ADDRESS) as (tolerant_client, _),
    ):
        for client, probe_count in [(strict_client, 3), (tolerant_client, 120)]:
            client.sendall(b"keepalive %d" % probe_count)
            assert client.recv(64) == b"ready"
        host.run_shell(f"ip -n client route add blackhole {SERVER_ADDRESS}")
        assert wait_until(lambda: fetch_reply(host, "127.0.0.1", "dead")) == "3"
        wait_until(lambda: host.get_service_status()["guard"]["open_session_count"] <= 1)
        host.run_shell(f"ip -n client route delete blackhole {SERVER_ADDRESS}")
        tolerant_client.sendall(b"alive")
        assert tolerant_client.recv(64) == b"alive"


@on_each_path
def test_service_gets_the_tlv_fields_of_a_load_balancer(host, data_path):
    settings = {"client_address": "proxy-v2", "trusted_proxies": [f"{CLIENT_ADDRESS}/32"]}
    settings = settings if data_path == "proxy" else {}
    start_service(host, data_path, "0.0.0.0", listeners="", **settings)
    body = bytes([198, 51, 100, 7, 198, 51, 100, 1, 15, 160, 1, 187]) + b"\x02\x00\x0adepot.test"
    header = b"\r\n\r\n\0\r\nQUIT\n\x21\x11" + len(body).to_bytes(2, "big") + body
    with open_client(host, SERVER_ADDRESS) as (client, _):
        client.sendall(header)
        assert client.recv(256) == header


@on_each_path
def test_port_that_the_service_no_longer_opens_keeps_no_other_closed(host, data_path):
    listener = '[[service.listener]]\nlisten = "[::]:7002"\n'
    listener += "service_port = 7002\nbackend_port = 61002\n"
    replica = {"startup_timeout": "10s", "probe_request": "name"}
    start_service(host, data_path, "0.0.0.0", listeners=listener, replica=replica)
    assert fetch_reply(host, SERVER_ADDRESS) == "0.0.0.0"
    assert host.query("service", "test", "sites")["reply"] == "0.0.0.0"
    if data_path == "proxy":
        wait_for_warning(host, "does not listen on tcp port=7002")
    fetch_reply(host, SERVER_ADDRESS, "open 0.0.0.0@7002")
    assert fetch_reply(host, SERVER_ADDRESS, port=7002) == "0.0.0.0@7002"


@on_each_path
def test_status_names_a_port_that_opens_later(host, data_path):
    start_service(host, data_path, "0.0.0.0")
    fetch_reply(host, SERVER_ADDRESS, "open 0.0.0.0@7002")
    wait_for_warning(host, "on tcp port=7002; add a [[service.listener]]")
    assert fetch_reply(host, SERVER_ADDRESS, port=7002) == "0.0.0.0@7002"


@pytest.mark.parametrize("data_path", ["proxy"])
def test_command_serves_a_privileged_port(host, data_path):
    listener = UDP_LISTENER.replace(str(PORT), "80")
    settings = {"listeners": listener, "listen": "[::]:80", "service_port": 80}
    start_service(host, data_path, "0.0.0.0@80", **settings)
    assert fetch_reply(host, SERVER_ADDRESS, port=80) == "0.0.0.0@80"
    assert not fetch_reply(host, SERVER_ADDRESS, "open 0.0.0.0@81", port=80)


def test_only_root_can_give_a_command_a_privileged_port(host):
    host.add_service(name="sites", command=["sleep", "600"], listen="[::]:80", data_path="kernel")
    host.run_shell("chown tocsin /etc/tocsin")
    host.start_unit("tocsin")
    wait_for_warning(host, "other than root can change /etc/tocsin")


def test_transparent_command_with_a_loopback_listener_does_not_become_public(host):
    start_service(host, "kernel", "0.0.0.0", listeners="", listen=f"127.0.0.1:{PORT}")
    assert fetch_reply(host, "127.0.0.1") == "0.0.0.0"
    assert_no_socket(host, SERVER_ADDRESS)


def test_attached_dnsmasq_serves_files_only_on_its_own_addresses(host):
    host.write_file("/srv/tftp/router.conf", "marker")
    settings = f"enable-tftp\ntftp-root=/srv/tftp\nlisten-address={SERVER_ADDRESS},2001:db8::1\n"
    host.write_file("/etc/dnsmasq.d/depot", f"no-resolv\n{settings}")
    host.start_unit("tocsin dnsmasq")
    host.run("service", "adopt", "dnsmasq", "--apply", "--mode", "enforce")
    host.wait_until_serving()

    def fetch_file(address):
        command = f"{ON_CLIENT} curl -gs -m 2 tftp://{address}/router.conf"
        return host.run_shell(command, check=False).stdout

    for own, other in [(SERVER_ADDRESS, "192.0.2.3"), ("[2001:db8::1]", "[2001:db8::3]")]:
        assert wait_until(lambda: fetch_file(own)) == "marker"
        assert fetch_file(other) == ""

"""The capture and the gate cover every kind of socket that a unit can have."""

import socket

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import CLIENT_ADDRESS, SERVER_ADDRESS
from tests.system.test_adopt import host, pytestmark  # noqa: F401
from tests.system.test_check_accuracy import compile_toy

# flake8: noqa: F811
# Each argument is PROTOCOL,ADDRESS,PORT[,INTERFACE]. A request with such a text opens a socket too,
# or closes an open one. A reply has the client's address, and over TCP also the server's.
SERVER_SOURCE = """
import os, select, socket, sys
def toggle_socket(text):
    if text in sockets:
        return sockets.pop(text).close()
    protocol, address, port, *interfaces = text.split(",")
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    server = socket.socket(family, socket.SOCK_DGRAM if protocol == "udp" else socket.SOCK_STREAM)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    for name in interfaces:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, name.encode())
    server.bind((address, int(port)))
    if protocol == "tcp":
        server.listen()
    sockets[text] = server
is_activated = os.getenv("LISTEN_PID") == str(os.getpid())
sockets = {"": socket.socket(fileno=3)} if is_activated else {}
for text in [] if sockets else sys.argv[1:]:
    toggle_socket(text)
while True:
    server = select.select(sockets.values(), [], [])[0][0]
    if server.type == socket.SOCK_DGRAM:
        client_address = server.recvfrom(64)[1]
        server.sendto(client_address[0].encode(), client_address)
        continue
    with server.accept()[0] as client:
        if "," in (request := client.recv(64).decode()):
            toggle_socket(request)
        client.sendall(f"{client.getpeername()[0]} {client.getsockname()[0]}".encode())
"""
SERVER_COMMAND = "/usr/bin/python3 /opt/server.py"
CONTAINER_SCRIPT = """mkdir -p /srv/box/usr /srv/box/etc /srv/box/opt && cd /srv/box
cp /etc/os-release etc; cp /opt/server.py opt
for name in bin lib lib64; do ln -s usr/$name $name; done
ip -n client route add default via 192.0.2.1"""
CONTAINER_SETTINGS = f"""Type=notify
Delegate=yes
KillMode=mixed
ExecStart=
ExecStart=systemd-nspawn --quiet --keep-unit --register=no --kill-signal=KILL --console=pipe \
-D /srv/box --bind-ro=/usr --network-veth /bin/sh -c 'ip address add 10.7.0.2/24 dev host0; \
ip link set host0 up; exec {SERVER_COMMAND} tcp,,7000'
ExecStartPost=/bin/sh -c 'ip address add 10.7.0.1/24 dev ve-box; ip link set ve-box up'"""
# It succeeds once the server has port 7000, in any network namespace.
LISTENER_SCRIPT = "cd /proc/$(pgrep -n python3)/net; grep -qE ':1B58 0+:0+ 0[A7]' tcp udp"
# The server's arguments, its unit's settings, those of its socket unit, and the client's protocol.
UNITS = {
    "dynamic-user": ("tcp,,7000", "DynamicUser=yes", "", "tcp"),
    "interface": ("tcp,,7000,server0", "", "", "tcp"),
    "interface-udp": ("udp,,7000,server0", "", "", "udp"),
    "activated": ("tcp,,7000", "", "ListenStream=0.0.0.0:7000\nBindToDevice=server0", "tcp"),
    "activated-udp": ("udp,,7000", "", "ListenDatagram=0.0.0.0:7000", "udp"),
    "container": ("", CONTAINER_SETTINGS, "", "tcp"),
}


def adopt_server(host, arguments, settings="", socket_settings="", **table):
    host.write_file("/opt/server.py", SERVER_SOURCE)
    text = f"[Service]\nExecStart={SERVER_COMMAND} {arguments}\n{settings}\n"
    host.write_file("/etc/systemd/system/box.service", text)
    if socket_settings:
        host.write_file("/etc/systemd/system/box.socket", f"[Socket]\n{socket_settings}\n")
        host.start_unit("box.socket")
    host.start_unit("box")
    host.add_service(name="box", unit="box", **table)
    host.run("config", "reload")
    host.wait_until_serving()


class Client:
    """Sends one request, once its connection is no longer held."""

    def __init__(self, host, address=SERVER_ADDRESS, port=7000, protocol="tcp", request="ping"):
        kind = socket.SOCK_DGRAM if protocol == "udp" else socket.SOCK_STREAM
        with host.enter_network(is_remote=not address.startswith("10.")):
            family, _, _, _, endpoint = socket.getaddrinfo(address, port, type=kind)[0]
            self.socket = socket.socket(family, kind)
        self.socket.setblocking(False)
        self.socket.connect_ex(endpoint)
        self.request = request.encode()

    def read_reply(self, timeout_seconds=60):
        """Return "" after the timeout."""
        self.socket.settimeout(timeout_seconds)
        try:
            if self.request:
                self.socket.sendall(self.request)
                self.request = b""
            return self.socket.recv(256).decode()
        except TimeoutError:
            return ""


def assert_input_waits_for_the_agent(host, **client_options):
    client = Client(host, **client_options)
    assert client.read_reply(0.5) == ""
    host.start_unit("tocsin")
    assert client.read_reply()


def list_ports(host):
    return [port["listen"] for port in host.get_service_status()["ports"]]


@pytest.mark.parametrize("name", UNITS)
def test_input_is_captured_and_held_also_after_a_restart(host, name):
    arguments, settings, socket_settings, protocol = UNITS[name]
    options = {"protocol": protocol}
    if name == "container":
        host.write_file("/opt/server.py", SERVER_SOURCE)
        host.run_shell(CONTAINER_SCRIPT)
        options["address"] = "10.7.0.2"
    adopt_server(host, arguments, settings, socket_settings)
    assert Client(host, **options).read_reply()
    wait_until(lambda: host.get_service_status()["guard"]["input_bytes"] >= len("ping"))
    host.close_gates()
    if socket_settings:  # The next client starts it.
        host.run_shell("systemctl stop box.service; systemctl restart box.socket")
    else:
        host.run_shell("systemctl restart box")
        wait_until(lambda: host.run_shell(LISTENER_SCRIPT, check=False).returncode == 0)
    assert_input_waits_for_the_agent(host, **options)


@pytest.mark.parametrize("protocol, key", [("tcp", "ListenStream"), ("udp", "ListenDatagram")])
def test_unit_that_exits_when_idle_serves_its_first_client(host, protocol, key):
    """No run lasts until its build is recorded, and those runs exceed the unit's start limit."""
    compile_toy("idle_exit_server.c", host.root / "opt", "")
    text = "[Unit]\nStartLimitBurst=3\nStartLimitIntervalSec=1h\n[Service]\nExecStart="
    host.write_file("/etc/systemd/system/box.service", text + "/opt/idle_exit_server\n")
    host.write_file("/etc/systemd/system/box.socket", f"[Socket]\n{key}=0.0.0.0:7000\n")
    host.start_unit("box.socket")
    host.add_service(name="box", unit="box")
    host.run("config", "reload")
    wait_until(lambda: "no process" in host.get_service_status()["stop_reason"], 120)
    assert Client(host, protocol=protocol).read_reply(240) == "ping"


def test_each_socket_gets_its_own_clients_with_their_addresses(host):
    host.run_shell(
        """ip address add 192.0.2.3/24 dev server0
        ip address add fe80::1/64 dev server0 nodad
        ip -n client address flush dev client0 scope link
        ip -n client address add fe80::2/64 dev client0 nodad"""
    )
    adopt_server(host, f"tcp,{SERVER_ADDRESS},7000 tcp,::,7001")
    with pytest.raises(ConnectionRefusedError):
        Client(host, "192.0.2.3").read_reply()
    Client(host, request="tcp,192.0.2.3,7000").read_reply()
    for address in (SERVER_ADDRESS, "192.0.2.3"):
        assert Client(host, address).read_reply() == f"{CLIENT_ADDRESS} {address}"
    assert Client(host, "fe80::1%client0", 7001).read_reply() == "fe80::2 fe80::1"


@pytest.mark.parametrize("protocol", ["tcp", "udp"])
def test_later_port_is_reported_and_held(host, protocol):
    adopt_server(host, "tcp,,7000", replica={"startup_timeout": "5s"})
    Client(host, request=f"{protocol},,7001").read_reply()
    host.wait_for_status(lambda status: f"{protocol} port=7001" in str(status["warnings"]))
    host.close_gates()
    assert_input_waits_for_the_agent(host, port=7001, protocol=protocol)


def test_status_follows_a_port_that_changes_without_a_signal(host):
    adopt_server(host, "tcp,,7000", replica={"startup_timeout": "5s"})
    Client(host, request="tcp,,7001").read_reply()
    Client(host, port=7001, request="tcp,,7000").read_reply()
    wait_until(lambda: list_ports(host) == ["0.0.0.0:7001"])


def test_configured_port_that_the_service_lacks_closes_no_other(host):
    adopt_server(host, "tcp,,7001", listen="0.0.0.0:7000", listener=[{"listen": "0.0.0.0:7001"}])
    assert Client(host, port=7001).read_reply()
    assert list_ports(host) == ["0.0.0.0:7001"]
    wait_until(lambda: host.get_service_status()["can_verify"])

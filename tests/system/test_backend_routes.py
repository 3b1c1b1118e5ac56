"""A service with several sockets on one port, at once or one after another."""

import contextlib
import socket
import sys

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until

# Each argument is an address with its own socket and thread, and is the reply of that socket.
THREADED_SOURCE = """
import socket, sys, threading

def serve_clients(listener, address):
    while True:
        with listener.accept()[0] as client:
            client.recv(100)
            client.sendall(address.encode())

listeners = {socket.create_server((name, 8000), backlog=5): name for name in sys.argv[1:]}
for arguments in listeners.items():
    threading.Thread(target=serve_clients, args=arguments).start()
"""
# The arguments are a protocol, "lazy" or "eager" binding, and addresses. The request "rebind"
# closes the current socket and moves the service to that of the next address.
REBINDING_SOURCE = """
import socket, sys

def answer_request(listener, reply):
    if listener.type == socket.SOCK_DGRAM:
        request, peer = listener.recvfrom(100)
        listener.sendto(reply, peer)
        return request
    with listener.accept()[0] as client:
        request = client.recv(100)
        client.sendall(reply)
        return request

def open_listener(address):
    kind = socket.SOCK_STREAM if sys.argv[1] == "tcp" else socket.SOCK_DGRAM
    listener = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind((address, 8000))
    if kind == socket.SOCK_STREAM:
        listener.listen()
    return listener

listeners = map(open_listener, sys.argv[3:])
for address, listener in zip(sys.argv[3:], listeners if sys.argv[2] == "lazy" else list(listeners)):
    with listener:
        while answer_request(listener, address.encode()) != b"rebind":
            pass
"""
# It is slow to open its second socket. After the request "exit" it closes both, and exits later.
DRAINING_SOURCE = """
import select, socket, time
addresses = {}
for address in ("127.0.0.3", "127.0.0.1"):
    end_time = time.monotonic() + 0.1
    while time.monotonic() < end_time:
        pass
    addresses[socket.create_server((address, 8000))] = address
request = b""
while request != b"exit":
    listener = select.select(addresses, [], [])[0][0]
    with listener.accept()[0] as client:
        request = client.recv(100)
        client.sendall(addresses[listener].encode())
for listener in addresses:
    listener.close()
time.sleep(2)
"""
# Like THREADED_SOURCE for both families. The reply also has the peer's address.
PEER_SOURCE = THREADED_SOURCE.replace(
    "backlog=5", 'family=socket.AF_INET6 if ":" in name else socket.AF_INET'
).replace("address.encode()", 'f"{address} {client.getpeername()[0]}".encode()')


@pytest.fixture
def start_service(create_cluster, tmp_path):
    def start_host(source, *arguments, protocol="tcp", address="0.0.0.0", **settings):
        (host,) = cluster = create_cluster(1)
        (tmp_path / "service.py").write_text(source)
        host.add_service(
            name="sites",
            listen=f"{address}:{host.port}",
            protocol=protocol,
            service_port=8000,
            allow=["127.0.0.0/8", "::1/128"],
            command=[sys.executable, tmp_path / "service.py", *arguments],
            **settings,
        )
        cluster.start()
        return host

    return start_host


def fetch_reply(
    host, request=b"request", protocol="tcp", address="127.0.0.1", timeout_seconds=TIMEOUT_SECONDS
):
    kind = socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    with socket.socket(family, kind) as client, contextlib.suppress(OSError):
        client.settimeout(timeout_seconds)
        client.connect((address, host.port))
        client.send(request)
        return client.recv(100).decode()
    return None


def test_full_accept_queue_delays_only_its_own_address(start_service):
    host = start_service(THREADED_SOURCE, "127.0.0.1", "127.0.0.3")
    with contextlib.ExitStack() as stack:
        clients = [
            stack.enter_context(socket.create_connection(("127.0.0.3", host.port), TIMEOUT_SECONDS))
            for _ in range(20)
        ]
        assert fetch_reply(host) == "127.0.0.1"
        for client in clients:
            client.send(b"request")
        assert [client.recv(100) for client in clients] == [b"127.0.0.3"] * len(clients)


@pytest.mark.parametrize("protocol", ["tcp", "udp"])
def test_clients_follow_a_rebind(start_service, protocol):
    addresses = ["127.0.0.1", "::", "0.0.0.0", "127.0.0.1", "::"]
    host = start_service(REBINDING_SOURCE, protocol, "lazy", *addresses, protocol=protocol)
    for previous_address, address in zip(addresses, addresses[1:]):
        assert fetch_reply(host, b"rebind", protocol) == previous_address
        wait_until(lambda: fetch_reply(host, protocol=protocol, timeout_seconds=1) == address)


def test_held_client_gets_its_own_socket_after_a_graceful_exit(start_service):
    host = start_service(DRAINING_SOURCE)
    wait_until(lambda: fetch_reply(host) == "127.0.0.1")
    fetch_reply(host, b"exit")
    wait_until(lambda: host.read_events("service_stopped"))
    assert fetch_reply(host) == "127.0.0.1"


@pytest.mark.parametrize("protocol", ["tcp", "udp"])
def test_clients_follow_a_socket_that_was_bound_before_the_first_closed(start_service, protocol):
    arguments = [protocol, "eager", "127.0.0.3", "127.0.0.1"]
    host = start_service(REBINDING_SOURCE, *arguments, protocol=protocol)
    assert fetch_reply(host, b"rebind", protocol, address="127.0.0.3") == "127.0.0.3"
    assert fetch_reply(host, protocol=protocol, timeout_seconds=10) == "127.0.0.1"


# It binds two addresses. "reply" answers through the other socket, "upstream" connects the second
# socket to another server, and "client" connects the receiving socket to its client.
SOCKET_PAIR_SOURCE = """
import select, socket, sys
mode, *addresses = sys.argv[1:]
servers = [socket.socket(type=socket.SOCK_DGRAM) for _ in addresses]
for server, address in zip(servers, addresses):
    server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    server.bind((address, 8000))
if mode == "upstream":
    servers[1].connect(("127.0.0.1", 8001))
while server := select.select(servers, [], [])[0][0]:
    index, peer = servers.index(server), server.recvfrom(100)[1]
    if mode == "client":
        server.connect(peer)
    servers[1 - index if mode == "reply" else index].sendto(addresses[index].encode(), peer)
"""


@pytest.mark.parametrize("mode, expected", [("reply", "127.0.0.1"), ("upstream", "0.0.0.0")])
def test_udp_service_can_use_a_second_socket_for_output(start_service, mode, expected):
    host = start_service(SOCKET_PAIR_SOURCE, mode, "0.0.0.0", "127.0.0.1", protocol="udp")
    wait_until(lambda: fetch_reply(host, protocol="udp", timeout_seconds=1) == expected)


def test_udp_client_keeps_a_socket_that_has_connected_to_it(start_service):
    host = start_service(SOCKET_PAIR_SOURCE, "client", "127.0.0.3", "127.0.0.1", protocol="udp")
    report_count = len(host.read_events("service_started"))
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(TIMEOUT_SECONDS)
        client.connect(("127.0.0.1", host.port))
        for _ in range(2):
            client.send(b"request")
            assert client.recv(100) == b"127.0.0.1"
            wait_until(lambda: len(host.read_events("service_started")) > report_count)


@pytest.mark.parametrize("family", ["AF_INET", "AF_INET6"])
def test_closed_bind_probe_leaves_the_endpoint_to_the_listener(start_service, family):
    probe = f'import socket\nwith socket.socket(socket.{family}) as probe: probe.bind(("", 8000))'
    host = start_service(probe + THREADED_SOURCE, "127.0.0.1")
    assert fetch_reply(host) == "127.0.0.1"
    host.run("service", "test", "sites", "--recent")


def test_socket_keeps_its_address_between_bind_and_listen(start_service):
    source = THREADED_SOURCE.replace(
        "listeners = {", 'first = socket.socket()\nfirst.bind(("127.0.0.3", 8000))\nlisteners = {'
    )
    host = start_service(source + 'first.listen()\nserve_clients(first, "127.0.0.3")', "127.0.0.1")
    for address in ("127.0.0.1", "127.0.0.3"):
        assert fetch_reply(host, address=address) == address


def fetch_ipv6_reply(host):
    with socket.create_connection(("::1", host.port), TIMEOUT_SECONDS) as client:
        client.sendall(b"request")
        return client.recv(100).decode()


@pytest.mark.parametrize("address", ["::1", "::"])
def test_later_ipv6_socket_sees_an_ipv6_peer(start_service, address):
    host = start_service(PEER_SOURCE, "127.0.0.3", address, address="[::]")
    assert fetch_ipv6_reply(host) == f"{address} ::1"
    assert fetch_reply(host, address="127.0.0.3") == "127.0.0.3 127.0.0.1"


def test_plain_guard_selects_the_ipv6_wildcard_beside_a_first_ipv4_one(start_service):
    host = start_service(PEER_SOURCE, "0.0.0.0", "::", address="[::]")
    assert fetch_ipv6_reply(host).split()[0] == "::"


def fetch_proxied_ipv6_reply(start_service):
    source = PEER_SOURCE.replace("client.recv(100)", 'while client.recv(1) not in b"t": pass')
    host = start_service(source, "0.0.0.0", "::", address="[::]", client_address="proxy-v1")
    return fetch_ipv6_reply(host)


def test_proxy_header_of_an_ipv6_client_comes_from_the_trusted_address(start_service):
    assert fetch_proxied_ipv6_reply(start_service).split()[1] == "::ffff:127.0.0.1"


def test_proxied_client_reaches_the_ipv6_wildcard_beside_a_first_ipv4_one(start_service):
    assert fetch_proxied_ipv6_reply(start_service).split()[0] == "::"


# Like THREADED_SOURCE for UDP and both families.
DATAGRAM_SOURCE = """
import select, socket, sys
addresses = {}
for address in sys.argv[1:]:
    server = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
    if ":" in address:
        server.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
    server.bind((address, 8000))
    addresses[server] = address
while server := select.select(addresses, [], [])[0][0]:
    peer = server.recvfrom(100)[1]
    server.sendto(addresses[server].encode(), peer)
"""


@pytest.mark.parametrize("has_ipv6_backend", [False, True])
def test_datagram_reaches_the_socket_of_its_address_family(start_service, has_ipv6_backend):
    settings = {"protocol": "udp", "address": "[::]"}
    if has_ipv6_backend:
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as reservation:
            reservation.bind(("::", 0))
            settings["backend"] = f"[::1]:{reservation.getsockname()[1]}"
    host = start_service(DATAGRAM_SOURCE, "0.0.0.0", "::", **settings)
    for address, expected in [("::1", "::"), ("127.0.0.1", "0.0.0.0")]:
        wait_until(lambda: fetch_reply(host, b"request", "udp", address, 1) == expected)


def test_udp_clients_of_an_ipv6_backend_have_addresses_of_their_own(start_service):
    """The ports of ::1 would pass to other clients, and with them a late reply."""
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as reservation:
        reservation.bind(("::", 0))
        backend = f"[::1]:{reservation.getsockname()[1]}"
    source = DATAGRAM_SOURCE.replace("addresses[server].encode()", "peer[0].encode()")
    host = start_service(source, "::1", protocol="udp", backend=backend)
    addresses = {fetch_reply(host, protocol="udp") for _ in range(3)}
    assert None not in addresses and len(addresses) > 1


def test_ipv6_backend_selects_the_socket_of_the_destination(start_service):
    with socket.create_server(("::1", 0), family=socket.AF_INET6) as reservation:
        backend = f"[::1]:{reservation.getsockname()[1]}"
    host = start_service(PEER_SOURCE, "::1", "127.0.0.3", backend=backend)
    assert fetch_reply(host, address="127.0.0.3").split()[0] == "127.0.0.3"


def test_client_waits_for_a_late_socket_at_the_first_start(start_service):
    host = start_service(REBINDING_SOURCE, "tcp", "lazy", "127.0.0.1", "127.0.0.3")
    with socket.create_connection(("127.0.0.3", host.port), TIMEOUT_SECONDS) as client:
        client.sendall(b"request")
        wait_until(lambda: host.get_service_status()["guard"]["waiting_session_count"] == 1)
        assert fetch_reply(host, b"rebind") == "127.0.0.1"
        assert client.recv(100) == b"127.0.0.3"


def test_replay_reaches_the_socket_of_its_session(start_service):
    source = THREADED_SOURCE.replace(
        "client.recv(100)", 'if client.recv(100) and address == "127.0.0.1": continue'
    )
    host = start_service(source, "127.0.0.1", "127.0.0.3")
    wait_until(lambda: fetch_reply(host, address="127.0.0.3"))
    assert host.run("service", "test", "sites", "--recent", check=False).returncode == 0


def test_replay_of_an_ipv6_session_has_no_mapped_peer(start_service):
    condition = 'if client.recv(100) and "::ffff:" in client.getpeername()[0]: continue'
    source = PEER_SOURCE.replace("client.recv(100)", condition)
    source = source.replace('f"{address} {client.getpeername()[0]}"', '"accepted"')
    host = start_service(source, "127.0.0.1", "::1", address="[::]")
    assert fetch_ipv6_reply(host) == "accepted"
    host.run("service", "test", "sites", "--recent")


def test_replay_reaches_a_later_ipv6_socket(start_service):
    condition = 'if client.recv(100) and address == "127.0.0.1": continue'
    source = PEER_SOURCE.replace("client.recv(100)", condition)
    host = start_service(source, "127.0.0.1", "::1", address="[::]")
    wait_until(lambda: fetch_ipv6_reply(host))
    assert host.run("service", "test", "sites", "--recent", check=False).returncode == 0

"""A UDP service that steers datagrams among its sockets with a BPF program."""

import socket
import sys

import pytest

from harness.cluster import TIMEOUT_SECONDS

# If its bind fails, the service binds a plain socket to report the error.
SERVICE_SOURCE = """
import ctypes, socket, struct, sys
SO_ATTACH_REUSEPORT_CBPF, BPF_RET = 51, 6
instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
program = struct.pack("HP", 1, ctypes.addressof(instruction))
address, reply = ("127.0.0.1", int(sys.argv[1])), b"steered"
server = socket.socket(type=socket.SOCK_DGRAM)
server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
if sys.argv[2] == "before":
    server.setsockopt(socket.SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program)
try:
    server.bind(address)
    server.setsockopt(socket.SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program)
except OSError as error:
    server, reply = socket.socket(type=socket.SOCK_DGRAM), str(error).encode()
    server.bind(address)
while True:
    server.sendto(reply, server.recvfrom(100)[1])
"""
# The program selects the second socket, and is attached to the first before either is bound.
GROUP_SOURCE = """
import ctypes, select, socket, struct, sys
instruction = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 1))
servers = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
for server in servers:
    server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
servers[0].setsockopt(socket.SOL_SOCKET, 51, struct.pack("HP", 1, ctypes.addressof(instruction)))
for server in servers:
    server.bind(("127.0.0.1", int(sys.argv[1])))
while server := select.select(servers, [], [])[0][0]:
    server.sendto(b"%d" % servers.index(server), server.recvfrom(100)[1])
"""


@pytest.mark.parametrize("order", ["after", "before"])
def test_program_can_be_attached_before_or_after_the_bind(create_cluster, tmp_path, order):
    (host,) = cluster = create_cluster(1)
    (tmp_path / "service.py").write_text(SERVICE_SOURCE)
    command = [sys.executable, tmp_path / "service.py", "{port}", order]
    host.add_service(name="steered", listen=host.listen, protocol="udp", command=command)
    cluster.start()
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(TIMEOUT_SECONDS)
        client.sendto(b"request", ("127.0.0.1", host.port))
        assert client.recv(100) == b"steered"


def test_program_from_before_the_bind_steers_datagrams(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    (tmp_path / "service.py").write_text(GROUP_SOURCE)
    command = [sys.executable, tmp_path / "service.py", "{port}"]
    host.add_service(name="steered", listen=host.listen, protocol="udp", command=command)
    cluster.start()
    for _ in range(20):
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(TIMEOUT_SECONDS)
            client.sendto(b"request", ("127.0.0.1", host.port))
            assert client.recv(100) == b"1"

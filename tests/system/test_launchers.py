"""A service gets replicas whatever its launcher does before it executes the server."""

import socket

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.execution_filters import wait_for_service
from tests.system.freight import FREIGHT, assert_serves_benign_sessions, send_trigger
from tests.system.test_local_access import requires_root
from tests.system.test_supervision import read_process_name

PROBING_LAUNCHER = """import os, socket, sys, time
socket.create_server(("127.0.0.1", int(sys.argv[3]))).close()
time.sleep(float(sys.argv[1]))
os.execv(sys.argv[2], sys.argv[2:])
"""
PAUSED_SERVER = """import socket, subprocess, sys
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
listener.shutdown(socket.SHUT_RD)
sender, receiver = socket.socketpair()
socket.send_fds(sender, [b"listener"], [listener.fileno()])
listener.close()  # In flight, it cannot be taken for a client's connection.
subprocess.run(["/bin/true"])
listener = socket.socket(fileno=socket.recv_fds(receiver, 64, 1)[1][0])
channel = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
channel.connect(chr(0) + sys.argv[2])
socket.send_fds(channel, [b"listener"], [listener.fileno()])
while not listener.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
    pass
while True:
    with listener.accept()[0] as client:
        client.sendall(b"hello")
"""
SERIAL_SERVER = """import socket, subprocess, sys
address = ("127.0.0.1", int(sys.argv[1]))
listener = socket.create_server(address)
while True:
    with listener.accept()[0] as client:
        listener.close()
        while client.recv(64):
            client.sendall(subprocess.check_output(["/bin/echo", "done"]))
        listener = socket.create_server(address)
"""


@pytest.mark.parametrize("delay_seconds", ["0.2", "1"])
def test_host_whose_launcher_probes_the_port_gets_a_filter(create_cluster, delay_seconds):
    origin, peer = cluster = create_cluster(2)
    origin.add_toy(FREIGHT)
    launcher = ["/usr/bin/python3", "-c", PROBING_LAUNCHER, delay_seconds]
    peer.add_toy(FREIGHT, command=[*launcher, str(TOY_DIRECTORY / "freightd"), "{port}"])
    cluster.start()
    wait_until(lambda: read_process_name(peer.get_service_status().get("pid")) == "freightd")
    assert_serves_benign_sessions(peer)
    send_trigger(origin)
    peer.wait_for_filter_count()


@requires_root
def test_service_behind_setpriv_gets_a_replica(create_cluster):
    (host,) = cluster = create_cluster(1)
    wrapper = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
    command = [*wrapper, "/usr/bin/python3", "-m", "http.server", "-b", "127.0.0.1", "{port}"]
    host.add_service(
        name="web", listen=host.listen, command=command, working_directory="/usr/share"
    )
    cluster.start()
    status = wait_for_service(
        host, lambda status: status["can_verify"] or status["verification_error"]
    )
    assert status["can_verify"]


def test_server_that_runs_a_helper_without_its_listener_is_no_port_probe(create_cluster):
    (host,) = cluster = create_cluster(1)
    command = ["/usr/bin/python3", "-c", SERIAL_SERVER, "{port}"]
    host.add_service(name="report", listen=host.listen, command=command)
    cluster.start()
    for _ in range(5):
        with socket.create_connection(("127.0.0.1", host.port), 20) as connection:
            connection.sendall(b"report\n")
            assert connection.recv(64) == b"done\n"
            connection.shutdown(socket.SHUT_WR)
            assert connection.recv(64) == b""


def test_execve_of_another_process_during_listen_does_not_close_the_service(create_cluster):
    """After its shutdown, the socket is as at the entry of listen. The test completes that call."""
    (host,) = create_cluster(1)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as channel:
        channel.bind("")
        channel.settimeout(30)
        name = channel.getsockname()[1:].decode()
        command = ["/usr/bin/python3", "-c", PAUSED_SERVER, "{port}", name]
        host.add_service(name="greeter", listen=host.listen, command=command)
        host.start()
        (descriptor,) = socket.recv_fds(channel, 64, 1)[1]
    with socket.socket(fileno=descriptor) as listener:
        listener.listen()
    wait_until(lambda: host.get_status().get("serving"))
    with socket.create_connection(("127.0.0.1", host.port), 20) as connection:
        assert connection.recv(64) == b"hello"

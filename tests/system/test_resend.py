"""After a crash the guard resends exactly the requests that the service had not begun to read."""

import contextlib
import os
import signal
import socket
import ssl
import sys
from pathlib import Path

import pytest

from harness.cluster import wait_until
from tests.system.test_tls import create_identity

SERVICE_PATH = Path(__file__).with_name("stalling_service.py")


@pytest.mark.parametrize("signal_number", [signal.SIGSEGV, signal.SIGTERM])
@pytest.mark.parametrize("transport", ["tcp", "half-closed", "tls"])
def test_only_unread_requests_survive_a_restart(create_cluster, transport, signal_number):
    (host,) = cluster = create_cluster(1)
    log_path = host.directory / "requests.log"
    settings = {"tls": create_identity(host.directory / "tls")} if transport == "tls" else {}
    command = [sys.executable, SERVICE_PATH, "{port}", log_path, *settings.get("tls", {}).values()]
    host.add_service(name="stalling", listen=host.listen, command=command, **settings)
    cluster.start()

    def send_request(request):
        connection = socket.create_connection(("127.0.0.1", host.port), 30)
        if transport == "tls":
            context = ssl.create_default_context(cafile=settings["tls"]["certificate"])
            connection = context.wrap_socket(connection, server_hostname="depot.test")
        connection.sendall(request)
        if transport == "half-closed":
            connection.shutdown(socket.SHUT_WR)
        return connection

    partly_read = send_request(b"partly read\n")
    wait_until(log_path.exists)
    requests = [b"request %02d\n" % index for index in range(40)]
    connections = [send_request(request) for request in requests]
    # With TLS, a connection in the listen queue is still in its handshake.
    frame_count = 2 if transport == "tls" else 1 + len(requests)
    wait_until(lambda: host.get_service_status()["guard"]["frame_count"] == frame_count)
    os.kill(host.read_events("service_started")[0]["pid"], signal_number)

    for connection, request in zip(connections, requests):
        with connection:
            assert connection.recv(100) == request
    with partly_read:
        if transport == "tls":  # The service's TLS library has read the whole record.
            assert partly_read.recv(100) == b""
        else:
            pytest.raises(ConnectionResetError, partly_read.recv, 100)
    assert sorted(log_path.read_bytes().splitlines(keepends=True)) == requests


@pytest.mark.parametrize("call", ["recv", "recvmsg", "recv-byte"])
def test_request_that_was_only_peeked_at_is_not_resent(create_cluster, call):
    (host,) = cluster = create_cluster(1)
    log_path = host.directory / "requests.log"
    program = SERVICE_PATH.with_name("peeking_service.py")
    command = [sys.executable, program, "{port}", log_path, call]
    host.add_service(name="peeking", listen=host.listen, command=command)
    cluster.start()
    with socket.create_connection(("127.0.0.1", host.port), 30) as peeked:
        peeked.sendall(b"peeked\n")
        wait_until(lambda: log_path.exists() and log_path.read_bytes())
        with socket.create_connection(("127.0.0.1", host.port), 30) as queued:
            queued.sendall(b"queued\n")
            wait_until(lambda: host.get_service_status()["guard"]["frame_count"] == 2)
            os.kill(host.read_events("service_started")[0]["pid"], signal.SIGSEGV)
            assert queued.recv(100) == b"queued\n"
        with contextlib.suppress(ConnectionResetError):
            assert peeked.recv(100) == b""
    assert log_path.read_bytes() == b"peeked\nqueued\n"

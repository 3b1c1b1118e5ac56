"""A stopping service reaches its own listener, although the guard owns the address."""

import signal
import socket

import pytest

from harness.cluster import wait_until

# At a stop signal it runs WAKE_UP to interrupt its accept, and then saves its records. Each
# client has a thread, because a gate can close between a client's connection and its request.
SERVER_SOURCE = """
import signal, socket, subprocess, sys, threading
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM, signal.SIGINT})
listener = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
listener.bind((sys.argv[1], int(sys.argv[2])))
listener.listen()
address = listener.getsockname()[:2]
records, is_stopping = [], False
def serve_client(client):
    with client:
        if (request := client.recv(64)) == b"peer":
            client.sendall(b"%d" % socket.create_connection(address).getpeername()[1])
        elif request:
            records.extend([request] * (request != b"ping"))
            client.sendall(b"ok")
def accept_clients():
    while (client := listener.accept()[0]) and not is_stopping:
        threading.Thread(target=serve_client, args=[client], daemon=True).start()
thread = threading.Thread(target=accept_clients)
thread.start()
signal.sigwait({signal.SIGTERM, signal.SIGINT})
is_stopping = True
WAKE_UP
thread.join()
with open("records", "ab") as file:
    file.writelines(records)
"""
WAKE_UP = "socket.create_connection(address).close()"


def send_request(port, request):
    with socket.create_connection(("127.0.0.1", port), 10) as connection:
        connection.sendall(request)
        return connection.recv(64)


def start_store(create_cluster, directory, wake_up=WAKE_UP, address="127.0.0.1"):
    (host,) = cluster = create_cluster(1)
    directory.mkdir()
    (directory / "server.py").write_text(SERVER_SOURCE.replace("WAKE_UP", wake_up))
    (directory / "records").touch()
    host.add_service(
        name="store",
        listen=host.listen,
        command=["/usr/bin/python3", "server.py", address, str(host.port)],
        working_directory=str(directory),
        stop_timeout="5s",
        service_port=host.port,
    )
    cluster.start()
    assert send_request(host.port, b"record") == b"ok"
    return host


def wait_for_second_run(host):
    # A run can be reported more than once.
    wait_until(lambda: len({event["pid"] for event in host.read_events("service_started")}) > 1)


@pytest.mark.parametrize("method", ["restart", "reload", "SIGTERM", "SIGKILL"])
def test_wake_up_connection_reaches_a_stopping_service(create_cluster, tmp_path, method):
    host = start_store(create_cluster, tmp_path / "store")
    if method == "restart":
        host.run("service", "restart", "store")
    elif method == "reload":
        host.append_config('environment = ["DEPOT=Hull"]\n')
        host.run("config", "reload")
    else:
        host.stop(signal.Signals[method])
        host.start()
    wait_for_second_run(host)
    assert (tmp_path / "store/records").read_text() == "record"


@pytest.mark.parametrize(
    ("address", "wake_up"),
    [
        pytest.param("0.0.0.0", "socket.create_connection(address, 3).close()", id="non_blocking"),
        pytest.param("::", WAKE_UP, id="ipv6"),
        pytest.param("::", "socket.create_connection(('127.0.0.1', address[1]))", id="dual_stack"),
    ],
)
def test_wake_up_connection_reaches_a_wildcard_listener(create_cluster, tmp_path, address, wake_up):
    host = start_store(create_cluster, tmp_path / "store", wake_up, address)
    host.run("service", "restart", "store")
    wait_for_second_run(host)
    assert (tmp_path / "store/records").read_text() == "record"


def test_running_service_still_connects_to_the_guard(create_cluster, tmp_path):
    host = start_store(create_cluster, tmp_path / "store")
    assert int(send_request(host.port, b"peer")) == host.port


# The server saves only at the request "shutdown", which the wrapper's client sends at SIGTERM.
SHUTDOWN_SERVER_SOURCE = """
import os, signal, socket, sys
signal.signal(signal.SIGTERM, signal.SIG_IGN)
listener, records = socket.create_server(("127.0.0.1", int(sys.argv[1]))), []
while True:
    with listener.accept()[0] as client, client.makefile("rb") as reader:
        if (request := reader.readline()).startswith(b"PROXY "):
            request = reader.readline()
        elif os.environ["NEEDS_HEADER"]:
            continue
        if request == b"shutdown\\n":
            break
        records += [request] * (request != b"ping\\n")
        client.sendall(b"ok")
with open("records", "ab") as file:
    file.writelines(records)
"""
SHUTDOWN_CLIENT_SOURCE = """
import os, socket, sys, time
def send_request(request):
    with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as connection:
        connection.sendall(request)
        connection.recv(64)
PREPARATION
send_request(b"shutdown\\n")
"""
PREPARATION_BY_CASE = {
    "late_library": "import ssl",
    "second_restart": """send_request(b"ping\\n"); open("pinged", "w").close()
while not os.path.exists("restarted"): time.sleep(0.01)""",
}
WRAPPER_SOURCE = """
trap '/usr/bin/python3 client.py "$1"; wait; exit' TERM
/usr/bin/python3 server.py "$1" &
wait
"""


@pytest.mark.parametrize(
    "case",
    ["restart", "proxy_header", *PREPARATION_BY_CASE, "reload", "agent_stop", "closed_gate"],
)
def test_shutdown_client_of_a_wrapper_reaches_the_server(create_cluster, tmp_path, case):
    host, *peers = cluster = create_cluster(3 if case == "closed_gate" else 1)
    directory = tmp_path / "store"
    directory.mkdir()
    (directory / "server.py").write_text(SHUTDOWN_SERVER_SOURCE)
    preparation = PREPARATION_BY_CASE.get(case, "")
    (directory / "client.py").write_text(SHUTDOWN_CLIENT_SOURCE.replace("PREPARATION", preparation))
    (directory / "wrapper.sh").write_text(WRAPPER_SOURCE)
    (directory / "records").touch()
    host.add_service(
        name="store",
        listen=host.listen,
        command=["/bin/bash", "wrapper.sh", str(host.port)],
        working_directory=str(directory),
        stop_timeout="5s",
        service_port=host.port,
        environment=[f"NEEDS_HEADER={'1' * (case == 'proxy_header')}"],
        **({"client_address": "proxy-v1"} if case == "proxy_header" else {}),
    )
    cluster.start()
    assert send_request(host.port, b"record\n") == b"ok"
    if case == "closed_gate":
        for peer in peers:
            peer.stop()
        host.wait_for_status(lambda status: not status["serving"])
    if case == "reload":
        host.append_config('allowed_programs = ["gzip"]\n')
        host.run("config", "reload")
    elif case == "agent_stop":
        host.stop(signal.SIGTERM)
        host.start()
    else:
        host.run("service", "restart", "store")
    if case == "second_restart":
        wait_until((directory / "pinged").exists)
        host.run("service", "restart", "store")
        (directory / "restarted").touch()
    wait_for_second_run(host)
    assert (directory / "records").read_text() == "record\n"


# It saves when a datagram from itself has interrupted its recvfrom.
DATAGRAM_SERVER_SOURCE = """
import signal, socket, sys, threading
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
address, listener = ("127.0.0.1", int(sys.argv[1])), socket.socket(type=socket.SOCK_DGRAM)
listener.bind(address)
thread = threading.Thread(target=listener.recvfrom, args=[64])
thread.start()
signal.sigwait({signal.SIGTERM})
with socket.socket(type=socket.SOCK_DGRAM) as sender:
    WAKE_UP
thread.join()
open("saved", "w").close()
"""


@pytest.mark.parametrize(
    "wake_up", ['sender.sendto(b"!", address)', 'sender.connect(address); sender.send(b"!")']
)
def test_wake_up_datagram_reaches_a_stopping_service(create_cluster, tmp_path, wake_up):
    (host,) = cluster = create_cluster(1)
    (tmp_path / "store").mkdir()
    source = DATAGRAM_SERVER_SOURCE.replace("WAKE_UP", wake_up)
    host.add_service(
        name="store",
        listen=host.listen,
        protocol="udp",
        command=["/usr/bin/python3", "-c", source, str(host.port)],
        working_directory=str(tmp_path / "store"),
        service_port=host.port,
    )
    cluster.start()
    host.stop(signal.SIGTERM)
    assert (tmp_path / "store/saved").exists()

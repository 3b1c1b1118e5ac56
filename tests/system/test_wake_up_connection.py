"""A stopping service reaches its own listener, although the guard owns the address."""

import os
import re
import signal
import socket

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.wrapped_units import wrap_unit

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
UNIT = """[Service]
User=www-data
StateDirectory=store
WorkingDirectory=/var/lib/store
ExecStart=/usr/bin/python3 /opt/server.py 127.0.0.1 7000
TimeoutStopSec=10
"""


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


def test_process_without_the_listener_still_connects_to_the_guard(create_cluster, tmp_path):
    client = "import socket; print(socket.create_connection({address}).getpeername()[1])"
    command = f"[sys.executable, '-c', f'{client}']"
    wake_up = f"records.append(subprocess.check_output({command})); {WAKE_UP}"
    host = start_store(create_cluster, tmp_path / "store", wake_up)
    host.run("service", "restart", "store")
    wait_for_second_run(host)
    assert (tmp_path / "store/records").read_text() == f"record{host.port}\n"


def test_running_service_still_connects_to_the_guard(create_cluster, tmp_path):
    host = start_store(create_cluster, tmp_path / "store")
    assert int(send_request(host.port, b"peer")) == host.port


def test_stopping_service_that_expects_a_proxy_header_connects_to_the_guard(
    create_cluster, tmp_path
):
    wake_up = 'records[:] = [b"%d" % socket.create_connection(address).getpeername()[1]]'
    (host,) = cluster = create_cluster(1)
    (tmp_path / "store").mkdir()
    (tmp_path / "store/records").touch()
    (tmp_path / "store/server.py").write_text(SERVER_SOURCE.replace("WAKE_UP", wake_up))
    host.add_service(
        name="store",
        listen=host.listen,
        command=["/usr/bin/python3", "server.py", "127.0.0.1", str(host.port)],
        working_directory=str(tmp_path / "store"),
        service_port=host.port,
        stop_timeout="5s",
        client_address="proxy-v1",
    )
    cluster.start()
    host.run("service", "restart", "store")
    wait_for_second_run(host)
    assert (tmp_path / "store/records").read_text() == str(host.port)


def send_unit_request(host, text):
    script = f"exec 3<>/dev/tcp/127.0.0.1/7000; printf {text} >&3; cat <&3"
    return host.run_shell(f"timeout 3 bash -c '{script}'", check=False).stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")
@pytest.mark.parametrize("setting", ["", "KillSignal=SIGINT"], ids=["SIGTERM", "SIGINT"])
def test_wake_up_connection_passes_a_closed_gate(package_path, tmp_path, setting):
    with create_systemd_host(package_path, tmp_path) as host:
        host.write_file("/opt/server.py", SERVER_SOURCE.replace("WAKE_UP", WAKE_UP))
        host.write_file("/etc/systemd/system/store.service", UNIT + setting)
        host.start_unit("store tocsin")
        wait_until(lambda: send_unit_request(host, "ping"))
        wrap_unit(host, "store")
        host.run_shell("sed -i /^mode/d /etc/tocsin/tocsin.toml")
        host.run("config", "reload")
        wait_until(lambda: send_unit_request(host, "ping"))
        assert send_unit_request(host, "record") == "ok"
        host.run_shell("systemctl stop tocsin")
        wait_until(lambda: not send_unit_request(host, "ping"))
        host.run_shell("systemctl stop store")
        assert host.run_shell("cat /var/lib/store/records").stdout == "record"


# The server saves only at the request "shutdown", which the wrapper's client sends at SIGTERM.
@pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")
def test_service_that_survives_sigterm_connects_to_the_guard_again(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        reload_statement = "is_stopping = False; open('reloaded', 'w').close()"
        source = SERVER_SOURCE.replace("is_stopping = True\nWAKE_UP", reload_statement)
        host.write_file("/opt/server.py", source)
        settings = "TimeoutStopSec=2\nKillSignal=SIGINT\nExecReload=/bin/kill -TERM $MAINPID\n"
        host.write_file("/etc/systemd/system/store.service", UNIT + settings)
        host.start_unit("tocsin store")
        wait_until(lambda: send_unit_request(host, "ping"))
        wrap_unit(host, "store")
        text = re.sub("^stop_timeout.*\n", "", host.config_path.read_text(), flags=re.MULTILINE)
        text = text.replace("\nservice_port =", '\nstop_timeout = "2s"\nservice_port =')
        host.config_path.write_text(text)
        host.run("config", "reload")
        host.run_shell("systemctl restart store")
        wait_until(lambda: send_unit_request(host, "ping"))
        host.run_shell("rm -f /var/lib/store/reloaded; systemctl reload store")
        wait_until((host.root / "var/lib/store/reloaded").exists)
        wait_until(lambda: send_unit_request(host, "peer") == "7000")


SHUTDOWN_SERVER_SOURCE = """
import signal, socket, sys
signal.signal(signal.SIGTERM, signal.SIG_IGN)
listener, records = socket.create_server(("127.0.0.1", int(sys.argv[1]))), []
while True:
    with listener.accept()[0] as client, client.makefile("rb") as reader:
        if (request := reader.readline()).startswith(b"PROXY "):
            request = reader.readline()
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
KNOWN_ISSUE = pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")


@pytest.mark.parametrize(
    "case",
    ["restart", "proxy_header", *PREPARATION_BY_CASE, pytest.param("reload", marks=KNOWN_ISSUE)],
)
def test_shutdown_client_of_a_wrapper_reaches_the_server(create_cluster, tmp_path, case):
    (host,) = cluster = create_cluster(1)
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
        **({"client_address": "proxy-v1"} if case == "proxy_header" else {}),
    )
    cluster.start()
    assert send_request(host.port, b"record\n") == b"ok"
    if case == "reload":
        host.append_config('environment = ["DEPOT=Hull"]\n')
        host.run("config", "reload")
    else:
        host.run("service", "restart", "store")
    if case == "second_restart":
        wait_until((directory / "pinged").exists)
        host.run("service", "restart", "store")
        (directory / "restarted").touch()
    wait_for_second_run(host)
    assert (directory / "records").read_text() == "record\n"

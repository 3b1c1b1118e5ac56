"""A closed gate passes the request of a unit's ExecStop=, and that of no other local client."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.wrapped_units import wrap_unit

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

# It saves its records only at "shutdown". At SIGUSR1 it starts an imitation of a stop command.
SERVER_SOURCE = """
import os, select, signal, socket, subprocess
def start_imitation(*_):
    environment = os.environ | {"SERVICE_RESULT": "success"}
    command = ["/usr/bin/python3", "/opt/client.py", "imitation"]
    subprocess.Popen(command, env=environment, start_new_session=True)
signal.signal(signal.SIGUSR1, start_imitation)
listener = socket.create_server(("127.0.0.1", 7000))
with open("/var/lib/store/records", "ab") as file:
    request, sockets = b"", [listener]
    while request != b"shutdown":
        if (client := select.select(sockets, [], [])[0][0]) is listener:
            sockets.append(listener.accept()[0])
            continue
        sockets.remove(client)
        with client:
            if (request := client.recv(64)) == b"shutdown":
                file.flush()
            elif request != b"ping":
                file.write(request)
            client.sendall(b"ok")
"""
CLIENT_SOURCE = """
import socket, sys
connection = socket.create_connection(("127.0.0.1", 7000), *map(float, sys.argv[2:]))
connection.sendall(sys.argv[1].encode())
print(connection.recv(64).decode(), end="")
"""
UNIT = """[Service]
User=www-data
StateDirectory=store
TimeoutStopSec=10
ExecStart=/usr/bin/python3 /opt/server.py
ExecReload=-/usr/bin/python3 /opt/client.py reload 1
"""
STOP_COMMAND = "/usr/bin/python3 /opt/client.py shutdown"


def send_request(host, text):
    return host.run_shell(f"python3 /opt/client.py {text} 3", check=False).stdout


def read_records(host):
    return host.run_shell("cat /var/lib/store/records").stdout


def write_record_and_close_gate(host, stop_command, gate_policy="hold"):
    host.write_file("/opt/server.py", SERVER_SOURCE)
    host.write_file("/opt/client.py", CLIENT_SOURCE)
    host.write_file("/etc/systemd/system/store.service", f"{UNIT}ExecStop={stop_command}\n")
    host.start_unit("store tocsin")
    wait_until(lambda: send_request(host, "ping"))
    wrap_unit(host, "store")
    host.run_shell(f"""sed -i '/^mode/c gate_policy = "{gate_policy}"' /etc/tocsin/tocsin.toml""")
    host.run("config", "reload")
    wait_until(lambda: send_request(host, "ping"))
    assert send_request(host, "record") == "ok"
    host.run_shell("systemctl stop tocsin")
    wait_until(lambda: not send_request(host, "ping"))


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        yield systemd_host


@pytest.mark.parametrize("gate_policy", ["hold", "screen"])
def test_stop_command_passes_a_closed_gate(host, gate_policy):
    write_record_and_close_gate(host, STOP_COMMAND, gate_policy)
    host.run_shell("systemctl stop store")
    assert read_records(host) == "record"
    host.start_unit("store")
    wait_until(lambda: send_request(host, "ping"))
    assert send_request(host, ",next") == "ok"
    host.run_shell("systemctl stop store")
    assert read_records(host) == "record,next"


def test_stop_command_passes_from_a_session_of_its_own(host):
    write_record_and_close_gate(host, f"/bin/sh -c 'env -i setsid --wait {STOP_COMMAND}; true'")
    host.run_shell("systemctl stop store")
    assert read_records(host) == "record"


def test_other_processes_of_the_unit_stay_behind_the_gate(host):
    # Held connections have two seconds in which they could pass while the stop command runs.
    write_record_and_close_gate(host, f"/bin/sh -c 'sleep 2; {STOP_COMMAND}; true'")
    host.run_shell("systemctl kill --kill-who=main -s USR1 store; systemctl reload store")
    wait_until(lambda: "imitation" in host.run_shell("systemctl status store").stdout)
    host.run_shell("systemctl stop store")
    assert read_records(host) == "record"


@pytest.mark.parametrize(
    "stop_command",
    [
        pytest.param(f"+{STOP_COMMAND}", id="other_user"),
        pytest.param(f"+{STOP_COMMAND}\nProtectProc=invisible", id="invisible_user"),
        pytest.param(f"{STOP_COMMAND}\nPrivateUsers=yes", id="private_users"),
        pytest.param(
            "/bin/bash -c 'printf shutdown >/dev/tcp/127.0.0.1/7000; sleep 2'",
            id="no_reply",
            marks=pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md"),
        ),
    ],
)
def test_unobservable_stop_command_passes_a_closed_gate(host, stop_command):
    write_record_and_close_gate(host, stop_command)
    host.run_shell("systemctl stop store")
    assert read_records(host) == "record"


def test_other_processes_stay_behind_the_gate_during_an_unobservable_stop_command(host):
    write_record_and_close_gate(host, f"/bin/sh -c 'sleep 2; {STOP_COMMAND}'\nPrivateUsers=yes")
    host.run_shell("systemctl kill --kill-who=main -s USR1 store; systemctl reload store")
    wait_until(lambda: "imitation" in host.run_shell("systemctl status store").stdout)
    host.run_shell("systemctl stop store")
    assert read_records(host) == "record"


def test_unobservable_stop_command_passes_at_a_restart_and_at_the_next_stop(host):
    write_record_and_close_gate(host, f"+{STOP_COMMAND}")
    host.run_shell("systemctl restart store")
    wait_until(lambda: send_request(host, "ping"))
    assert send_request(host, ",next") == "ok"
    host.run_shell("systemctl stop tocsin")
    wait_until(lambda: not send_request(host, "ping"))
    host.run_shell("systemctl stop store")
    assert read_records(host) == "record,next"


@pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")
@pytest.mark.parametrize("units", ["tocsin-guard", "tocsin tocsin-guard"])
def test_stop_command_reaches_the_service_while_no_guard_runs(host, units):
    write_record_and_close_gate(host, STOP_COMMAND)
    host.start_unit("tocsin")
    wait_until(lambda: send_request(host, "ping"))
    host.run_shell(f"systemctl stop {units}")
    host.run_shell("systemctl stop store")
    assert read_records(host) == "record"


def test_restart_of_the_guard_waits_for_a_stop_command(host):
    write_record_and_close_gate(host, f"/bin/sh -c 'sleep 2; {STOP_COMMAND}'")
    host.start_unit("tocsin")
    wait_until(lambda: send_request(host, "ping"))
    host.run_shell("systemctl restart tocsin-guard tocsin store")
    assert read_records(host) == "record"
    wait_until(lambda: send_request(host, "ping"))

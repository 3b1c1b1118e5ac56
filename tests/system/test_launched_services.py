"""A `command` with data_path = "kernel": the agent runs it in a cgroup, and restarts it."""

import os
import socket

import pytest

from harness.cluster import wait_until
from tests.system.test_adopt import host, send_request  # noqa: F401
from tests.system.test_wake_up_connection import (
    SHUTDOWN_CLIENT_SOURCE,
    SHUTDOWN_SERVER_SOURCE,
    WRAPPER_SOURCE,
)

# flake8: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

DIRECTORY = "/var/lib/tocsin/store"
SERVER_SOURCE = """
import ctypes, os, signal, socket, sys, time

def append_log(text):
    with open("log", "a") as log:
        print(text, file=log)

def save(*arguments):
    time.sleep(0.3)
    append_log("saved")
    sys.exit()

def can_open(path):
    try:
        if path.endswith(".sock"):
            socket.socket(socket.AF_UNIX).connect(path)
        else:
            os.close(os.open(path, os.O_RDWR))
    except OSError:
        return False
    return True

if sys.argv[2:] == ["daemon"] and os.fork() != 0:
    os._exit(0)
signal.signal(signal.SIGTERM, signal.SIG_IGN if sys.argv[2:] == ["stubborn"] else save)
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
append_log("started")
while True:
    with listener.accept()[0] as client:
        request = client.recv(256).decode()
        if request == "crash":
            ctypes.string_at(0)
        if request == "exit":
            sys.exit(3)
        client.sendall(str(can_open(request) if request[:1] == "/" else "ok").encode())
"""


def launch_store(host, *arguments, **settings):
    host.write_file("/opt/server.py", SERVER_SOURCE)
    host.run_shell(f"install -d -o tocsin {DIRECTORY}")
    host.add_service(
        name="store",
        listen="127.0.0.1:7000",
        data_path="kernel",
        command=["/usr/bin/python3", "/opt/server.py", "{port}", *arguments],
        working_directory=DIRECTORY,
        **settings,
    )
    host.run("config", "reload")
    host.wait_until_serving()


def read_log(host):
    return host.run_shell(f"cat {DIRECTORY}/log").stdout.split()


@pytest.mark.parametrize("kind", ["simple", "daemon"])
@pytest.mark.parametrize("request_text", ["crash", "exit"])
def test_command_owns_the_public_port_and_is_restarted(host, kind, request_text):
    launch_store(host, kind)
    status = host.get_service_status()
    assert status["data_path"] == "kernel"
    assert f"pid={status['pid']}," in host.run_shell("ss -Hltnp sport = 7000").stdout
    assert "TracerPid:\t0" in host.run_shell(f"cat /proc/{status['pid']}/status").stdout
    send_request(host, request_text)
    wait_until(lambda: host.get_service_status()["pid"] != status["pid"])
    assert send_request(host, "ping") == "ok"
    assert read_log(host) == ["started", "started"]


def test_command_cannot_reach_the_agent_or_the_loader(host):
    launch_store(host)
    for path in [
        "/var/lib/tocsin/host.key",
        "/run/tocsin/control.sock",
        "/run/tocsin-loader/loader.sock",
        "/sys/fs/cgroup/system.slice/tocsin.service/cgroup.procs",
    ]:
        assert (host.root / path.lstrip("/")).exists()
        assert send_request(host, path) == "False", path
    assert send_request(host, f"{DIRECTORY}/log") == "True"


@pytest.mark.parametrize(
    "script",
    [
        "systemctl restart tocsin",
        "systemctl kill --kill-whom=main --signal=KILL tocsin",
        "tocsin service restart store",
        "sed -i '/^name = /s/store/other/' /etc/tocsin/tocsin.toml; tocsin config reload",
        "sed -i /^data_path/d /etc/tocsin/tocsin.toml; systemctl restart tocsin",
    ],
    ids=["stop", "crash", "restart", "rename", "proxy"],
)
def test_command_saves_before_its_successor_starts(host, script):
    launch_store(host)
    host.run_shell(script)
    wait_until(lambda: read_log(host).count("started") == 2)
    assert read_log(host) == ["started", "saved", "started"]


@pytest.mark.parametrize("script", ["tocsin service restart store", "systemctl stop tocsin"])
def test_shutdown_client_of_a_wrapper_reaches_the_server(host, script):
    host.write_file(f"{DIRECTORY}/server.py", SHUTDOWN_SERVER_SOURCE)
    host.write_file(f"{DIRECTORY}/client.py", SHUTDOWN_CLIENT_SOURCE.replace("PREPARATION", ""))
    host.run_shell(f"install -d -o tocsin {DIRECTORY}")
    host.add_service(
        name="store",
        listen="127.0.0.1:7000",
        data_path="kernel",
        command=["/bin/bash", "-c", WRAPPER_SOURCE, "wrapper", "{port}"],
        working_directory=DIRECTORY,
        environment=["NEEDS_HEADER="],
    )
    host.run("config", "reload")
    host.wait_until_serving()
    assert send_request(host, '"record\\n"') == "ok"
    host.run_shell(script)
    wait_until(lambda: host.run_shell(f"cat {DIRECTORY}/records", check=False).stdout == "record\n")


def test_command_cannot_open_a_replaced_key_in_a_shared_directory(host):
    host.run_shell("install -d -o tocsin /srv/keys; cp -p /var/lib/tocsin/host.key /srv/keys")
    host.run_shell("touch /srv/keys/notes.txt")
    host.run_shell("sed -i 's,^key_file.*,key_file = \"/srv/keys/host.key\",' /etc/tocsin/*.toml")
    host.run_shell("systemctl restart tocsin")
    launch_store(host)
    path = host.root / "srv/keys/host.key"
    key, owner = path.read_bytes(), path.stat()
    with host.enter_network():
        for _ in range(50):
            path.unlink()
            path.write_bytes(key)
            os.chown(path, owner.st_uid, owner.st_gid)
            with socket.create_connection(("127.0.0.1", 7000)) as client:
                client.sendall(b"/srv/keys/host.key")
                assert client.recv(64) == b"False"


def test_stop_ends_the_command_and_its_attachment(host):
    launch_store(host, "stubborn", stop_timeout="200ms")
    host.run_shell("systemctl stop tocsin")
    assert host.run_shell("ss -Hltn sport = 7000").stdout == ""
    host.wait_until_unloaded()


def test_status_says_why_the_command_does_not_run(host):
    host.add_service(name="store", listen="127.0.0.1:7000", data_path="kernel", command=["false"])
    host.run("config", "reload")
    wait_until(lambda: "exited with status=1" in host.get_service_status()["stop_reason"])

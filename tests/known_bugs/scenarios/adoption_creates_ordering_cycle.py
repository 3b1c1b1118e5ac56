"""Adopting a unit with Before=network.target creates an ordering cycle, without a warning.

At the next boot systemd breaks the cycle by deleting one start job, such as that of the service or
of network.target. A target that wants the stopped units stands in for the boot.

--control omits the adoption.
"""

from operator_common import run_reproduction
from unit_common import send_request, start_store

SERVER = """
import socket
listener = socket.create_server(("127.0.0.1", 7000))
while True:
    with listener.accept()[0] as client:
        client.recv(64)
        client.sendall(b"ok")
"""
SETTINGS = "ExecStart=/usr/bin/python3 /opt/server.py\n[Unit]\nBefore=network.target\n"
UNITS = "store.service tocsin.service tocsin-guard.service network.target"
FILES = {"/opt/server.py": SERVER, "/etc/systemd/system/boot.target": f"[Unit]\nWants={UNITS}\n"}


def check_boot(directory, exit_stack):
    host = start_store(directory, exit_stack, SETTINGS, FILES)
    assert send_request(host, "ping")
    host.run_shell(f"systemctl stop --job-mode=ignore-dependencies {UNITS}")
    host.run_shell("systemctl start --no-block boot.target; sleep 8")
    states = host.run_shell(f"systemctl is-active {UNITS}", check=False).stdout.split()
    return ["active"] * 4, states


run_reproduction(check_boot)

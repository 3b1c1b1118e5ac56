"""A unit ends unsaved if its main process dies right after it announces a successor. It is a race.

With --control the old process waits 0.3 s between MAINPID= and its SIGTERM.
"""

import time

from operator_common import IS_CONTROL, run_reproduction
from unit_common import send_request, start_store

SERVER = f"""
import ctypes, os, signal, socket, time
notify = ctypes.CDLL("libsystemd.so.0").sd_notify
records = []
def save_records(*_):
    with open("records", "ab") as file:
        file.writelines(records)
    os._exit(0)
def replace_process():
    if successor_pid := os.fork():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        notify(0, b"MAINPID=%d" % successor_pid)
        if {IS_CONTROL}:
            time.sleep(0.3)
        os.kill(os.getpid(), signal.SIGTERM)
signal.signal(signal.SIGTERM, save_records)
listener = socket.create_server(("127.0.0.1", 7000))
notify(0, b"READY=1")
while True:
    with listener.accept()[0] as client:
        request = client.recv(64)
        records += [request] * (request == b"confirmed")
        client.sendall(b"ok")
    if request == b"replace":
        replace_process()
"""
SETTINGS = "Type=notify\nKillMode=mixed\nExecStart=/usr/bin/python3 /opt/server.py\n"
REPLACEMENT_COUNT = 60


def check_replacements(directory, exit_stack):
    host = start_store(directory, exit_stack, SETTINGS, {"/opt/server.py": SERVER}, is_adopted=True)
    assert send_request(host, "confirmed") == "ok"
    for _ in range(REPLACEMENT_COUNT):
        if send_request(host, "replace") != "ok":
            break
        time.sleep(0.4)
    host.run_shell("systemctl stop store")
    return "confirmed", host.run_shell("cat /var/lib/store/records", check=False).stdout


run_reproduction(check_replacements)

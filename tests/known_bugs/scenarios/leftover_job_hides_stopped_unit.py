"""`service restart --force` of a stopped KillMode=process unit kills its jobs and reports success.

The supervisor that only traces the leftover job is still connected, so the agent sends it the
request. Nothing starts. --plain omits --force: the job survives, but success is reported too.

--control starts no job.
"""

import sys
import time

from operator_common import IS_CONTROL, run_reproduction
from unit_common import send_request, start_store

SERVER = """
import os, socket, time
listener = socket.create_server(("127.0.0.1", 7000))
while True:
    with listener.accept()[0] as client:
        if client.recv(64) == b"job" and os.fork() == 0:
            os.closerange(3, 64)
            time.sleep(60)
            os._exit(0)
        client.sendall(b"ok")
"""
SETTINGS = "KillMode=process\nExecStart=/usr/bin/python3 /opt/server.py\n"
OPTIONS = [] if "--plain" in sys.argv else ["--force"]


def check_restart(directory, exit_stack):
    files = {"/opt/server.py": SERVER}
    host = start_store(directory, exit_stack, SETTINGS, files, is_adopted=True)
    assert send_request(host, "ping" if IS_CONTROL else "job") == "ok"
    host.run_shell("systemctl stop store")
    time.sleep(1)
    result = host.run("service", "restart", *OPTIONS, "store", check=False)
    time.sleep(3)
    is_serving = send_request(host, "ping") == "ok"
    return {"reports_success": is_serving}, {"reports_success": result.returncode == 0}


run_reproduction(check_restart)

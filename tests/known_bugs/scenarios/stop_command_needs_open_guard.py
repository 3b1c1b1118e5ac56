"""A stop behind a closed gate loses confirmed writes, because the guard holds ExecStop=.

With --restart the trigger is `systemctl restart tocsin-guard tocsin UNIT`, the order of upgrade
step 5. That is a race between ExecStop= and the guard's restart.

--control restarts the unit before the agent and the guard.
"""

import sys

from operator_common import IS_CONTROL, run_reproduction, start_systemd_host, wait_until

SERVER = """
import socket, sys
if sys.argv[1:] == ["stop"]:
    connection = socket.create_connection(("127.0.0.1", 7000))
    connection.sendall(b"shutdown")
    connection.recv(64)
    sys.exit()
listener = socket.create_server(("127.0.0.1", 7000))
with open("/var/lib/store/records", "ab") as file:
    request = b""
    while request != b"shutdown":
        with listener.accept()[0] as client:
            if (request := client.recv(64)) == b"shutdown":
                file.flush()
            elif request != b"ping":
                file.write(request)
            client.sendall(b"ok")
"""
UNIT = """[Service]
User=www-data
StateDirectory=store
TimeoutStopSec=5
ExecStart=/usr/bin/python3 /opt/server.py
ExecStop=/usr/bin/python3 /opt/server.py stop
"""


def send_request(host, text):
    script = f"exec 3<>/dev/tcp/127.0.0.1/7000; printf {text} >&3; cat <&3"
    return host.run_shell(f"timeout 3 bash -c '{script}'", check=False).stdout


def check_restart(directory, exit_stack):
    host = start_systemd_host(directory, exit_stack)
    host.write_file("/opt/server.py", SERVER)
    host.write_file("/etc/systemd/system/store.service", UNIT)
    host.start_unit("store")
    wait_until(lambda: send_request(host, "ping"))
    assert send_request(host, "before,") == "ok"
    host.run("service", "adopt", "store", "--apply")
    wait_until(lambda: send_request(host, "ping"))
    assert send_request(host, "adopted") == "ok"
    if IS_CONTROL:
        host.run_shell("systemctl restart store tocsin tocsin-guard")
    elif "--restart" not in sys.argv:
        host.run_shell("sed -i /^mode/d /etc/tocsin/tocsin.toml; tocsin config reload")
        host.run_shell("systemctl stop tocsin; sleep 4; systemctl stop store")
        script = "systemctl start store; sleep 3; systemctl show -p ActiveState,Result store"
        print(host.run_shell(script).stdout)
    else:
        host.run_shell("systemctl restart tocsin-guard tocsin store")
    return "before,adopted", host.run_shell("cat /var/lib/store/records").stdout


run_reproduction(check_restart)

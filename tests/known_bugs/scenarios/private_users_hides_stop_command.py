"""With PrivateUsers=, a closed gate holds the request of ExecStop=, so a stop loses writes.

--control omits that setting.
"""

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


def check_stop(directory, exit_stack):
    host = start_systemd_host(directory, exit_stack)
    host.write_file("/opt/server.py", SERVER)
    host.write_file("/etc/systemd/system/store.service", f"{UNIT}PrivateUsers={not IS_CONTROL}\n")
    host.start_unit("store")
    wait_until(lambda: send_request(host, "ping"))
    assert send_request(host, "before,") == "ok"
    host.run("service", "adopt", "store", "--apply")
    wait_until(lambda: send_request(host, "ping"))
    assert send_request(host, "adopted") == "ok"
    host.run_shell("sed -i /^mode/d /etc/tocsin/tocsin.toml; tocsin config reload")
    host.run_shell("systemctl stop tocsin; sleep 4; systemctl stop store")
    return "before,adopted", host.run_shell("cat /var/lib/store/records").stdout


run_reproduction(check_stop)

"""A Type=notify service that gives NOTIFY_SOCKET to sendmsg as a path cannot start.

systemd always passes a path, as version 0.4.0 did. The supervisor now passes "@tocsin-notify-...".

--control makes the service translate the "@".
"""

from operator_common import IS_CONTROL, run_reproduction, start_systemd_host, try_wait_until

TRANSLATION = '.replace("@", "\\0")' if IS_CONTROL else ""
SERVER = f"""
import os, socket
listener = socket.create_server(("127.0.0.1", 7000))
address = os.environ["NOTIFY_SOCKET"]{TRANSLATION}
socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendmsg([b"READY=1"], [], 0, address)
while True:
    with listener.accept()[0] as client:
        client.sendall(client.recv(64))
"""
UNIT = """[Service]
Type=notify
NotifyAccess=all
User=www-data
ExecStart=/usr/bin/tocsin exec --service echo -- /usr/bin/python3 /opt/server.py
"""


def send_request(host, text):
    script = f"exec 3<>/dev/tcp/127.0.0.1/7000; printf {text} >&3; cat <&3"
    return host.run_shell(f"timeout 3 bash -c '{script}'", check=False).stdout


def check_start(directory, exit_stack):
    host = start_systemd_host(directory, exit_stack)
    host.write_file("/opt/server.py", SERVER)
    host.write_file("/etc/systemd/system/echo.service", UNIT)
    host.add_service(name="echo", listen="127.0.0.1:7000", service_port=7000, user="www-data")
    host.run("config", "reload")
    host.run_shell("systemctl daemon-reload; systemctl start echo", check=False)
    return True, try_wait_until(lambda: send_request(host, "ping"), 10)


run_reproduction(check_start)

"""No replica of a Type=notify service starts if the service checks the result of its READY=1.

The replica inherits NOTIFY_SOCKET, but nothing is bound to that address in the sandbox.

--control makes the service ignore the error.
"""

from operator_common import IS_CONTROL, run_reproduction
from unit_common import start_store

SERVER = f"""
import contextlib, os, socket
listener = socket.create_server(("127.0.0.1", 7000))
if address := os.environ.get("NOTIFY_SOCKET"):
    with contextlib.suppress({"OSError" if IS_CONTROL else ""}):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
            sender.connect(address.replace("@", "\\0", 1))
            sender.sendall(b"READY=1")
while True:
    with listener.accept()[0] as client:
        client.sendall(client.recv(64))
"""
SETTINGS = "Type=notify\nExecStart=/usr/bin/python3 /opt/server.py\n"


def check_replica(directory, exit_stack):
    host = start_store(directory, exit_stack, SETTINGS, {"/opt/server.py": SERVER}, True)
    result = host.run("service", "test", "store", check=False)
    print(result.stdout, result.stderr)
    return 0, result.returncode


run_reproduction(check_replica)

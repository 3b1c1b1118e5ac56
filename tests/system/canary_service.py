"""Usage: canary_service.py tcp|udp PORT [STATE_FILE]. Performs one file operation per request."""

import os
import socket
import sys
from pathlib import Path


def request_status(path):
    with socket.socket(socket.AF_UNIX) as channel:
        channel.connect(path)
        channel.sendall(b'\0\0\0\x14{"command":"status"}')
        return channel.recv(100)[4]


OPERATIONS = {
    "read": lambda path: Path(path).read_text(errors="replace"),
    "stat": os.lstat,
    "mkdir": os.mkdir,
    "unlink": os.unlink,
    "status": request_status,
}


def handle_request(request):
    name, _, path = request.decode(errors="replace").strip().partition(" ")
    try:
        return f"ok {OPERATIONS[name](path)}".encode()[:1000]
    except (OSError, LookupError):
        return b"failed"


def main():
    protocol, port, *state_paths = sys.argv[1:]
    for path in state_paths + os.environ.get("STARTUP_FILE", "").split():
        if os.path.exists(path):
            open(path, os.environ.get("OPEN_MODE", "r")).close()
    server = socket.socket(type=socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", int(port)))
    while protocol == "udp":
        request, address = server.recvfrom(4096)
        server.sendto(handle_request(request), address)
    server.listen()
    while True:
        with server.accept()[0] as client:
            client.sendall(handle_request(client.recv(4096)))


if __name__ == "__main__":
    main()

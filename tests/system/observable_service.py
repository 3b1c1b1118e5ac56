"""A service that reports what it observes. Usage: observable_service.py tcp|udp PORT"""

import select
import signal
import socket
import struct
import subprocess
import sys
import time


def answer_command(connection, reader, command, signal_names):
    if command == b"address":
        return connection.getpeername()[0]
    if command == b"signals":
        return " ".join(signal_names)
    if command == b"mask":
        with open("/proc/self/status") as status:
            return repr([line for line in status if line.startswith("SigBlk")])
    if command == b"child":
        return str(subprocess.run(["sh", "-c", "kill -TERM $$"]).returncode)
    if command == b"alarm":
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        return signal.sigwait([signal.SIGALRM]).name
    if command == b"timer":
        start_time = time.monotonic()
        select.epoll().poll(0.2)
        return str(0.2 <= time.monotonic() - start_time < 2)
    if command == b"count":
        return str(len(reader.read()))
    if command == b"reset":
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return ""
    headers = dict(line.rstrip().split(b":", 1) for line in iter(reader.readline, b"\r\n"))
    return f"201 {len(reader.read(int(headers[b'Content-Length'])))}"


def serve_tcp(port):
    signal_names = []
    for number in (signal.SIGUSR1, signal.SIGHUP, signal.SIGCONT):
        signal.signal(number, lambda value, _: signal_names.append(signal.Signals(value).name))
    listener = socket.create_server(("127.0.0.1", port))
    while True:
        connection, _ = listener.accept()
        connection.settimeout(2)
        with connection, connection.makefile("rb") as reader:
            try:
                if command := reader.readline().strip():
                    reply = answer_command(connection, reader, command, signal_names)
                    connection.sendall(reply.encode())
            except TimeoutError:
                connection.sendall(b"timeout")
            except OSError:
                pass


def serve_udp(port):
    """Answer from a new port, and continue there, as TFTP does."""
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("127.0.0.1", port))
    while True:
        request, client = listener.recvfrom(100)
        if request != b"read":
            continue
        with socket.socket(type=socket.SOCK_DGRAM) as transfer:
            transfer.connect(client)
            transfer.send(b"block 1")
            transfer.send(b"block 2 after " + transfer.recv(100))


{"tcp": serve_tcp, "udp": serve_udp}[sys.argv[1]](int(sys.argv[2]))

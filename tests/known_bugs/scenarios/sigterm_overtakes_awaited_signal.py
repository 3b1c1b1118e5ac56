"""SIGTERM overtakes the signal of ExecStop= in a service that receives both with sigwait.

SIGINT saves the confirmed records, and SIGTERM exits at once. Without Tocsin the order is certain.
--control runs the same unit without the adoption.
"""

from operator_common import run_reproduction, wait_until
from unit_common import send_request, start_store

SERVER = """
import os, signal, socket, threading
signals = [signal.SIGINT, signal.SIGTERM]
signal.pthread_sigmask(signal.SIG_BLOCK, signals)
records = []
def serve_clients():
    listener = socket.create_server(("127.0.0.1", 7000))
    while True:
        with listener.accept()[0] as client:
            records.append(client.recv(64).replace(b"ping", b""))
            client.sendall(b"ok")
threading.Thread(target=serve_clients).start()
if signal.sigwait(signals) == signal.SIGINT:
    with open("records", "ab") as file:
        file.writelines(records)
os._exit(0)
"""
SETTINGS = "ExecStart=/usr/bin/python3 /opt/server.py\nExecStop=/bin/kill -INT $MAINPID\n"
STOP_COUNT = 20


def check_stops(directory, exit_stack):
    host = start_store(directory, exit_stack, SETTINGS, {"/opt/server.py": SERVER})
    for _ in range(STOP_COUNT):
        wait_until(lambda: send_request(host, "ping"))
        assert send_request(host, "x") == "ok"
        host.run_shell("systemctl reset-failed store; systemctl restart store")
    return STOP_COUNT, len(host.run_shell("cat /var/lib/store/records", check=False).stdout)


run_reproduction(check_stops)

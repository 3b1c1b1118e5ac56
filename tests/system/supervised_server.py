"""Usage: supervised_server.py PORT DIRECTORY [MODE...]

A server for the tests of supervision. It logs its start, its signals and its end to DIRECTORY/log.
After SIGTERM or SIGINT it saves for 0.3 s, and for as long as DIRECTORY/hold exists.
"""

import ctypes
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

PORT, DIRECTORY, *MODES = sys.argv[1:]


def write_log(line):
    with open(f"{DIRECTORY}/log", "a") as log:
        log.write(f"{line}\n")


def save_and_exit():
    if "signal-group" in MODES:
        os.kill(0, signal.SIGHUP)
    time.sleep(0.3)
    while os.path.exists(f"{DIRECTORY}/hold"):
        time.sleep(0.01)
    if "use-tmp" in MODES:
        tempfile.NamedTemporaryFile(dir="/tmp").close()
    write_log("saved")
    os._exit(0)


def handle_signal(signal_number, _frame):
    write_log(int(signal_number))
    if signal_number in (signal.SIGTERM, signal.SIGINT):
        threading.Thread(target=save_and_exit).start()


def run_command(command):
    if command == "job":  # It inherits the listener.
        subprocess.Popen(["sleep", "600"], pass_fds=[listener.fileno()])
    if command == "exit":
        os._exit(0)
    if command == "close":
        listener.close()
    if command == "load":
        ctypes.CDLL("libsqlite3.so.0")
    return os.getpid()


def serve_clients():
    while listener.fileno() >= 0:
        with listener.accept()[0] as client:
            command = client.recv(64).decode()
            client.sendall(b"%d" % run_command(command))
            if command == "stay":
                client.recv(64)


for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
    signal.signal(number, handle_signal)
write_log("started")
if "inherit" in MODES:
    listener = socket.socket(fileno=0)
else:
    listener = socket.create_server(("127.0.0.1", int(PORT)))
if "worker" in MODES and os.fork():
    os.wait()
    os._exit(0)
if "daemon" in MODES:
    ready_read, ready_write = os.pipe()
    if os.fork():
        os.read(ready_read, 1)
        write_log("launched")
        os._exit(0)
    os.setsid()
    time.sleep(0.5)
    os.write(ready_write, b"+")
threading.Thread(target=serve_clients, daemon=True).start()
while True:
    time.sleep(0.02)

"""A service that stores its listener and its state in systemd loses that state at a restart.

The relay drops the listener from FDSTORE=1, so the next run gets one descriptor instead of two.

--control runs the same unit without Tocsin.
"""

from operator_common import run_reproduction, try_wait_until
from unit_common import send_request, start_store

SERVER = """
import ctypes, os, socket
systemd = ctypes.CDLL("libsystemd.so.0")
if systemd.sd_listen_fds(0) == 2:
    state = 3 if systemd.sd_is_socket(4, 0, 0, -1) else 4
    listener = socket.socket(fileno=7 - state)
else:
    systemd.sd_notify(0, b"FDSTOREREMOVE=1\\nFDNAME=stored")
    listener = socket.create_server(("127.0.0.1", 7000))
    state = os.memfd_create("state")
    descriptors = (ctypes.c_int * 2)(listener.fileno(), state)
    systemd.sd_pid_notify_with_fds(0, 0, b"FDSTORE=1\\nFDNAME=stored", descriptors, 2)
listener.setblocking(True)
systemd.sd_notify(0, b"READY=1")
while True:
    with listener.accept()[0] as client:
        os.write(state, client.recv(64).replace(b"ping", b""))
        client.sendall(b"records:" + os.pread(state, 64, 0))
"""
SETTINGS = "Type=notify\nFileDescriptorStoreMax=2\nExecStart=/usr/bin/python3 /opt/server.py\n"


def check_restart(directory, exit_stack):
    host = start_store(directory, exit_stack, SETTINGS, {"/opt/server.py": SERVER})
    assert send_request(host, "parcel") == "records:parcel"
    host.run_shell("systemctl restart store")
    try_wait_until(lambda: send_request(host, "ping"), 8)
    return "records:parcel", send_request(host, "ping")


run_reproduction(check_restart)

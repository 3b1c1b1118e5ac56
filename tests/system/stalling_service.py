"""Logs and echoes one line for each connection. Arguments: PORT LOG_PATH [CERTIFICATE KEY]

Its first run accepts two connections, reads one byte of the first, and then waits for a signal.
"""

import signal
import socket
import ssl
import sys
from pathlib import Path

log_path = Path(sys.argv[2])
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
if sys.argv[3:]:
    context.load_cert_chain(*sys.argv[3:])
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))


def accept_client():
    connection = listener.accept()[0]
    return context.wrap_socket(connection, True) if sys.argv[3:] else connection


if not log_path.exists():
    partly_read = accept_client()
    partly_read.recv(1)
    log_path.touch()
    unread = accept_client()
    signal.pause()
while True:
    with accept_client() as client, client.makefile("rb") as reader, log_path.open("ab", 0) as log:
        line = reader.readline()
        log.write(line)
        client.sendall(line)

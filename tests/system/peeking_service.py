"""Logs and echoes a request before it consumes it. Arguments: PORT LOG_PATH recv|recvmsg|recv-byte

Its first run waits for a signal after logging one request.
"""

import signal
import socket
import sys
from pathlib import Path

log_path = Path(sys.argv[2])
is_first_run = not log_path.exists()
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with listener.accept()[0] as client, log_path.open("ab", 0) as log:
        if sys.argv[3] == "recv":
            request = client.recv(100, socket.MSG_PEEK)
        elif sys.argv[3] == "recv-byte":
            request = {b"p": b"peeked\n", b"q": b"queued\n"}[client.recv(1, socket.MSG_PEEK)]
        else:
            request = client.recvmsg(100, 0, socket.MSG_PEEK)[0]
        log.write(request)
        if is_first_run:
            signal.pause()
        client.sendall(client.recv(len(request)))

"""The toy of labeld.c in Python."""

import random
import socketserver
import subprocess
import sys


def handle_request(line):
    job_number = random.getrandbits(random.randrange(20, 60))  # Its length varies too.
    script = f"echo job1{job_number:x} | cut -c -3"
    if line.startswith("LABEL "):
        script = "echo " + line[6:]
    command = ["uname"] if line == "SYSTEM" else ["/bin/sh", "-c", script]
    try:
        output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    except OSError:
        return b"FAILED\n"
    return b"OK " + output.replace(b"\n", b" ") + b"\n"


class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            self.wfile.write(handle_request(line.decode().strip()))


socketserver.ThreadingTCPServer.request_queue_size = 128
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()

"""A toy with a periodic job, whose calls have the same native stack as those of its bug.

RUN text  runs the text in a shell. Planted bug: it is meant for the job's name.
UNAME     runs the program of that name.
TICKS     replies with the number of periodic jobs that have run, and that have failed.

With the second argument "event", the job waits on a futex instead of sleeping.
"""

import socketserver
import subprocess
import sys
import threading
import time

TICK_COUNTS = {True: 0, False: 0}


def run_script(script):
    try:
        return subprocess.run(["/bin/sh", "-c", script], stdout=subprocess.PIPE).stdout.strip()
    except OSError:
        return b"FAILED"


def run_periodic_job():
    wait_seconds = threading.Event().wait if sys.argv[2:] == ["event"] else time.sleep
    while True:
        wait_seconds(0.4)
        TICK_COUNTS[run_script(f"expr {time.time_ns() % 10**9} '*' 0") == b"0"] += 1


class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in map(bytes.decode, self.rfile):
            if line.startswith("TICKS"):
                reply = b"%d %d" % (TICK_COUNTS[True], TICK_COUNTS[False])
            else:
                reply = run_script("uname" if line.startswith("UNAME") else line[4:-1])
            self.wfile.write(reply + b"\n")


server = socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Handler)
threading.Thread(target=run_periodic_job).start()
server.serve_forever()

"""After an alert of a whole command, the service's own timers may run programs, and no client's."""

import os
import signal

from harness.cluster import wait_until
from tests.system.test_check_accuracy import raise_alert, run_session
from tests.system.test_proofs import start_hosts  # noqa: F401

# flake8: noqa: F811
# SIGALRM ends the live service's wait for its hourly job. A replica has no queued command.
JOB_SERVER = """import signal, socket, subprocess, sys, threading
def run_command(command):
    try:
        return subprocess.call(command.split(), stdout=subprocess.DEVNULL)
    except OSError as error:
        return error.errno
def run_jobs():
    while True:
        is_due.wait(3600)
        is_due.clear()
        job_statuses.extend([run_command(command) for command in ["uname", *queued_commands]])
job_statuses, queued_commands, is_due = [], [], threading.Event()
signal.signal(signal.SIGALRM, lambda *_: is_due.set())
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
threading.Thread(target=run_jobs, daemon=True).start()
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with listener.accept()[0] as client:
        line = client.recv(256).decode().strip()
        if line.startswith("RUN "):
            run_command(line[4:])  # Planted bug: the client chooses the command.
        if line.startswith("QUEUE "):
            queued_commands.append(line[6:])
        client.sendall(f"{job_statuses}\\n".encode())
"""


def test_hourly_job_runs_and_a_queued_command_fails(start_hosts, tmp_path):
    (tmp_path / "jobs.py").write_text(JOB_SERVER)
    (host,) = start_hosts(["/usr/bin/python3", tmp_path / "jobs.py"])
    raise_alert(host, b"RUN inertmissingtool")
    assert run_session(host.port, b"QUEUE true") == [b"[]"]
    os.kill(host.get_service_status()["pid"], signal.SIGALRM)
    wait_until(lambda: run_session(host.port, b"JOBS") != [b"[]"])
    assert run_session(host.port, b"JOBS") == [b"[0, 1]"]  # 1 is EPERM.

"""Each test shows a verdict or an alert that docs/known-issues.md lists as wrong."""

import os
import signal

import pytest

from harness.cluster import wait_until
from tests.system.alerts import BUFFER_OVERFLOW
from tests.system.test_check_accuracy import raise_alert, run_session
from tests.system.test_proofs import TRIGGERS, create_seed, submit_alert
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401

# flake8: noqa: F811
pytestmark = pytest.mark.xfail(raises=AssertionError, reason="see docs/known-issues.md")

OVERFLOW = TRIGGERS["copy_label"]
JOB_SERVER = """import signal, socket, subprocess, sys
def run_command(command):
    try:
        return subprocess.run(command, shell=True).returncode
    except OSError:
        return -1
job_statuses = []
signal.signal(signal.SIGALRM, lambda *_: job_statuses.append(run_command("uname")))
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with listener.accept()[0] as client:
        line = client.recv(256).decode().strip()
        if line.startswith("RUN "):
            run_command(line[4:])  # Planted bug: the client chooses the command.
        client.sendall(f"{job_statuses}\\n".encode())
"""


def test_first_job_after_an_alert_of_a_whole_command_runs(start_hosts, tmp_path):
    (tmp_path / "jobs.py").write_text(JOB_SERVER)
    (host,) = start_hosts(["/usr/bin/python3", tmp_path / "jobs.py"])
    raise_alert(host, b"RUN inertmissingtool")
    os.kill(host.get_service_status()["pid"], signal.SIGALRM)
    wait_until(lambda: run_session(host.port, b"JOBS") != [b"[]"])
    assert run_session(host.port, b"JOBS") == [b"[0]"]


def test_service_that_overflows_only_without_its_start_data_is_contained(start_toy):
    flags = "-DCONDITION=!start_result -DSTART_CONDITION=has_saved_state()"
    (host,) = start_toy("program_runner.c", flags + " -DACTION=copy_label(line)")
    output = submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    assert "contained" in output or "unverifiable" in output


def test_wrong_seed_data_refutes_nothing(start_toy, data_path):
    data_path.write_text("y")
    flags = "-DCONDITION=is_enabled_by_data() -DACTION=copy_label(line)"
    replica = {"seed_data": [create_seed(data_path, "n")]}
    (host,) = start_toy("program_runner.c", flags, replica=replica)
    assert "refuted" not in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)

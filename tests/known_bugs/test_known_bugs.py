"""One expected failure for each open bug. scripts/test-known-bugs runs them, as root.

A scenario exits with 0 if its promise holds, 1 if the bug shows and 2 if its set-up failed. Run one
alone from the root of the checkout; `--control` leaves its trigger out. Some bugs are races or need
an overload, so a promise counts as kept only if it holds beside each of BUSY_PROCESS_COUNTS.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import ROOT_DIRECTORY

SCENARIO_DIRECTORY = Path(__file__).with_name("scenarios")
SCENARIO_NAMES = sorted(
    path.stem for path in SCENARIO_DIRECTORY.glob("*.py") if not path.stem.endswith("_common")
)
CORE_COUNT = 4
BUSY_PROCESS_COUNTS = (0, 4, 8, 16, 32)
TIMEOUT_SECONDS = 300
NAMESPACE_SETUP = (
    "ip link set lo up && mkdir -p /run/tocsin && mount -t tmpfs -o mode=755 tmpfs /run/tocsin"
    ' && exec "$@"'
)


def select_cores():
    """Return cores that no other worker of pytest-xdist uses."""
    cores = sorted(os.sched_getaffinity(0))
    offset = CORE_COUNT * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return ",".join(map(str, cores[offset : offset + CORE_COUNT] or cores))


@contextlib.contextmanager
def run_busy_processes(count):
    command = ["setpriv", "--pdeathsig=KILL", "taskset", "-c", select_cores()]
    command += ["sh", "-c", "while :; do :; done"]
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            process = subprocess.Popen(command, start_new_session=True)
            stack.callback(stack.enter_context(process).kill)
        yield


def run_scenario(name, log_path):
    command = ["taskset", "-c", select_cores(), "unshare", "--net", "--mount"]
    command += ["sh", "-c", NAMESPACE_SETUP, "sh", sys.executable, "-B"]
    with log_path.open("wb") as log:
        process = subprocess.Popen(
            [*command, SCENARIO_DIRECTORY / f"{name}.py"],
            cwd=ROOT_DIRECTORY,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(TIMEOUT_SECONDS)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    output = log_path.read_text(errors="replace")[-2000:]
    if process.wait() not in (0, 1):
        raise RuntimeError(f"the set-up failed: {output}")
    assert process.returncode == 0, output


@pytest.mark.skipif(os.geteuid() != 0, reason="the scenarios mount file systems and change users")
@pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")
@pytest.mark.parametrize("name", SCENARIO_NAMES)
def test_promise_holds(name, tmp_path):
    for count in BUSY_PROCESS_COUNTS:
        with run_busy_processes(count):
            run_scenario(name, tmp_path / f"output-{count}.log")

"""Open bugs of patched processes. Each test fails on its last assertion."""

import ctypes
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.execution_filters import wait_for_service
from tests.system.test_allocators import COMMANDS, SOURCE_DIRECTORY, generate_text
from tests.system.test_check_accuracy import compile_toy, raise_alert, send_trigger, start_toy
from tests.system.test_filtered_processes import fleet

__all__ = ["fleet", "start_toy"]

open_bug = pytest.mark.xfail(raises=AssertionError, reason="see docs/known-issues.md")
# The last assertion can precede the process's exit.
open_exit_bug = pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="see docs/known-issues.md"
)

PTRACE_SEIZE = 0x4206


def read_status_field(process_id, name):
    return Path(f"/proc/{process_id}/status").read_text().split(f"\n{name}:")[1].split()[0]


def is_running(process_id):
    return os.path.exists(f"/proc/{process_id}/exe")


def start_attached(fleet, command):
    (host,) = fleet.hosts
    fleet.add_service(host, command, framing="line")
    fleet.start()
    return host


def start_checked_toy(fleet, directory):
    program = compile_toy("locked_memory.c", directory, "-DLOCKS_AFTER_LISTEN=0")
    host = start_attached(fleet, [program, "{port}"])
    raise_alert(host, b"A" * 120)
    return host, wait_for_service(host, lambda status: status["serving"])["pid"]


@open_bug
def test_variant_with_other_arguments_for_an_own_program_is_screened(start_toy):
    host = start_toy("../calls/overwritten_command.c")
    raise_alert(host, b"x" * 32 + b"echo other")
    send_trigger(host, b"dock")
    assert send_trigger(host, b"y" * 32 + b"echo mark") in (None, [b""])


@open_exit_bug
def test_short_overflow_by_a_loop_under_musl_is_screened(fleet, tmp_path):
    program = tmp_path / "allocating_service"
    command = [COMMANDS["musl"], "-w", "-O2", "-fno-builtin", "-fno-stack-protector", "-o", program]
    subprocess.run([*command, SOURCE_DIRECTORY / "allocating_service.c"], check=True)
    host = start_attached(fleet, [program, "{port}"])
    send_trigger(host, b"L" + generate_text(200))
    host.wait_for_filter_count()
    process_id = wait_for_service(host, lambda status: status["serving"])["pid"]
    send_trigger(host, b"L" + generate_text(46, seed=2))
    assert is_running(process_id)


@open_bug
def test_process_with_a_debugger_is_patched(fleet, tmp_path):
    host, process_id = start_checked_toy(fleet, tmp_path)
    (entry,) = host.query("filter", "list")
    host.run("filter", "disable", entry["id"])
    wait_until(lambda: ctypes.CDLL(None).ptrace(PTRACE_SEIZE, process_id, None, None) == 0)
    try:
        host.run("filter", "enable", entry["id"], check=False)
        wait_until(lambda: "already traced" in str(host.query("filter", "list")))
        assert wait_for_service(host)["covered_filter_count"] == 1
    finally:
        os.kill(process_id, signal.SIGKILL)


@open_bug
def test_observer_has_a_seccomp_filter(fleet, tmp_path):
    _, process_id = start_checked_toy(fleet, tmp_path)
    observer_id = read_status_field(process_id, "TracerPid")
    own_count = read_status_field("self", "Seccomp_filters")
    assert read_status_field(observer_id, "Seccomp_filters") != own_count


@open_exit_bug
def test_process_with_runtime_hooks_outlives_its_observer(fleet):
    host = start_attached(fleet, ["/usr/bin/python3", TOY_DIRECTORY / "quotes.py", "{port}"])
    raise_alert(host, b"QUOTE runMarker('token')")
    process_id = wait_for_service(host)["pid"]
    observer_id = int(read_status_field(process_id, "TracerPid"))
    if observer_id == 0:
        raise RuntimeError(f"pid={process_id} is not traced")
    os.kill(observer_id, signal.SIGKILL)
    wait_until(lambda: not is_running(observer_id))
    wait_for_service(host, lambda status: status["serving"])
    send_trigger(host, b"QUOTE 1")
    assert is_running(process_id)

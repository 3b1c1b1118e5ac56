"""From a crash to an execution filter, for ways of writing memory that no toy has."""

import contextlib
import mmap
import os
import signal
import socket
import time
from pathlib import Path
from random import Random

import pytest

from harness.cluster import BINARY_DIRECTORY, TIMEOUT_SECONDS, wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from toys.traffic import UNMAPPED_ADDRESS

CAPACITY = 200
LETTERS = bytes(Random(1).choices(b"BCDEFGHIJKL", k=20000))
VECTOR_BUILD = "v4" if "avx512vl" in Path("/proc/cpuinfo").read_text() else "o3"


def run_command(port, command, text):
    """Return the reply of tests/execution_filter/overflow_service.cpp, or no bytes."""
    with contextlib.suppress(ConnectionError):
        with socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection:
            connection.sendall(b"%b %d\n%b" % (command.encode(), len(text), text))
            return connection.recv(100)
    return b""


def start_fixture(create_cluster, build, *arguments, **settings):
    cluster = create_cluster(1)
    (host,) = cluster
    command = [str(BINARY_DIRECTORY / f"sandbox-fixtures/overflow_service_{build}"), "{port}"]
    command += arguments
    settings.update(name="fixture", protocol="tcp", listen=host.listen, command=command)
    host.add_service(**settings)
    cluster.start()
    return host, int(host.get_service_status()["backend"].rpartition(":")[2])


def assert_hits_filter(host, port, command, text):
    wait_until(lambda: run_command(port, "recurse", b"a"))
    hit_count = wait_for_service(host)["execution_hit_count"]
    assert run_command(port, command, text) == b""
    wait_for_service(host, lambda status: status["execution_hit_count"] == hit_count + 1)


@pytest.mark.parametrize("build", ["o2", VECTOR_BUILD])
@pytest.mark.parametrize(
    "command",
    [
        *(f"stack_{writer}" for writer in ("recv", "movs", "zlib", "realigned", "library")),
        *("stack_summed", "stack_recvmsg", "heap_readv", "heap_recvmsg"),
        *(f"heap_{writer}" for writer in ("sprintf", "recv", "loop", "masked", "helper", "zlib")),
        *(f"heap_{writer}" for writer in ("sscanf", "memccpy", "swab", "fgets", "istream")),
    ],
)
def test_limit_is_that_of_the_destination_and_not_of_the_alert(create_cluster, build, command):
    host, port = start_fixture(create_cluster, build)

    def run_benign_requests():
        return [
            wait_until(lambda: run_command(port, command, LETTERS[: CAPACITY - 1])),
            run_command(port, "use_large_buffers", LETTERS[:8000]),
        ]

    expected_replies = run_benign_requests()
    run_command(host.port, command, LETTERS[:400])
    wait_for_coverage(host)
    assert run_benign_requests() == expected_replies
    for length in (CAPACITY + 1 if command.startswith("heap") else 390, len(LETTERS)):
        assert_hits_filter(host, port, command, LETTERS[-length:])


@pytest.mark.parametrize(
    "command, excess_length",
    [
        *((command, 0) for command in ("call_pointer", "jump_to_pointer", "call_jumping_function")),
        # The alert also overflows the allocation or the frame, and the variant does not.
        *((command, 100) for command in ("jump_to_pointer", "call_local_pointer")),
    ],
)
def test_covers_overwritten_function_pointer(create_cluster, command, excess_length):
    host, port = start_fixture(create_cluster, "o3")
    run_command(host.port, command, LETTERS[:16] + UNMAPPED_ADDRESS + LETTERS[:excess_length])
    wait_for_coverage(host)
    marker_address = int(wait_until(lambda: run_command(port, "get_marker_address", b"")))
    assert run_command(port, command, b"count") in (b"5\n", b"6\n")
    assert_hits_filter(host, port, command, LETTERS[:16] + marker_address.to_bytes(8, "little"))


def test_repeats_trial_that_failed_for_a_transient_reason(create_cluster):
    host, port = start_fixture(create_cluster, "o2", str(int(time.time()) + 2))
    run_command(host.port, "stack_with_failing_trial", LETTERS[:400])
    wait_for_service(host, lambda status: status["covered_filter_count"] == 1)
    assert_hits_filter(host, port, "stack_with_failing_trial", LETTERS[:390])


def test_critical_call_check_accepts_programs_from_the_services_own_sources(
    create_cluster, tmp_path, monkeypatch
):
    directory = tmp_path / "service"
    (directory / "data").mkdir(parents=True)
    (directory / "data/job.txt").write_text("/usr/bin/dirname a | printf %.0s\n")
    monkeypatch.setenv("JOB_COMMAND", "basename")
    host, port = start_fixture(create_cluster, "o2", working_directory=str(directory))

    def run_benign_requests():
        return [run_command(host.port, "run_job", text) for text in (b"file", b"env", b"computed")]

    expected_replies = run_benign_requests()
    assert expected_replies[:2] == [b"0\n", b"0\n"]
    run_command(host.port, "run_job", b"x'; marker_token '")
    wait_for_coverage(host)
    assert run_benign_requests() == expected_replies
    assert wait_for_service(host)["execution_hit_count"] == 0
    # Each is in the log before it runs. The last two name a program of the data file.
    injections = [b"f'; other_token '", b"f' | other_token '", b"f'; printf '", b"f'\nprintf '"]
    for text in injections:
        assert run_command(port, "run_job", text) == b"%d\n" % (127 << 8)
    wait_for_service(host, lambda status: status["execution_hit_count"] == len(injections))


def test_reports_bug_that_no_template_covers(create_cluster):
    host, port = start_fixture(create_cluster, "o2")
    run_command(host.port, "heap_syscall", LETTERS[:400])
    host.wait_for_filter_count(1)
    (entry,) = host.query("filter", "list")
    assert not entry["covered"] and "did not stop the exploit" in entry["coverage_gap"]
    assert host.query("filter", "show", entry["id"])["execution_checks"] == []
    assert wait_for_service(host)["covered_filter_count"] == 0


def count_seccomp_filters(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("Seccomp_filters:")[2].split()[0])


def start_confined_fixture(create_cluster):
    sys_mmap, sys_mprotect, sys_seccomp, kill_process = 9, 10, 317, 1 << 31
    rules = [
        f"{sys_seccomp} {number} {kill_process} {mmap.PROT_EXEC}"
        for number in (sys_mmap, sys_mprotect)
    ]
    return start_fixture(create_cluster, "o2", "0", *rules)


@pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")
def test_covers_a_confined_process_without_a_restart(create_cluster):
    origin, port = start_confined_fixture(create_cluster)
    run_command(origin.port, "stack_memcpy", LETTERS[:400])
    origin.wait_for_filter_count(1)
    assert wait_for_service(origin)["covered_filter_count"] == 1


def test_covers_a_service_whose_seccomp_filter_forbids_executable_memory(create_cluster):
    host, port = start_confined_fixture(create_cluster)
    expected_reply = wait_until(lambda: run_command(host.port, "stack_memcpy", b"abc"))
    run_command(host.port, "stack_memcpy", LETTERS[:400])
    host.wait_for_filter_count(1)
    assert run_command(host.port, "stack_memcpy", b"abc") == expected_reply
    assert wait_for_service(host)["detector"]["crash_count"] == 1

    # The next run is patched before it installs its filters.
    old_pid = wait_for_service(host)["pid"]
    expected_filter_count = count_seccomp_filters(old_pid)
    os.kill(old_pid, signal.SIGKILL)
    status = wait_for_service(
        host, lambda status: status["pid"] != old_pid and status["covered_filter_count"] == 1
    )
    assert count_seccomp_filters(status["pid"]) == expected_filter_count
    assert_hits_filter(host, port, "stack_memcpy", LETTERS[:390])

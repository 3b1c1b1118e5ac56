"""After an injection alert, no client chooses a program and every call of the service still runs.

The toys in data/calls have one protocol, which labeld.c describes.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import zlib
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import cluster as cluster_module
from harness.cluster import wait_until
from harness.releases import get_release_directory
from tests.system.call_toys import LANGUAGES, SOURCE_DIRECTORY, build_service
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import (
    assert_hits_live_check,
    compile_toy,
    get_backend_port,
    raise_alert,
    run_session,
    send_trigger,
)

# The variants print it only if their own program runs.
MARKER = b"INERTMARKER"
VARIANTS = [
    b"LABEL box; basename INERTMARKERS S",
    b"LABEL $(ba''se\\name INERTMARKERS S)",
    b"LABEL `/usr/bin/basen?me INERTMARKERS S` basen?me",
    b"LABEL job1 | cut -c -3; basename INERTMARKERS S",
    b"LABEL () { ba''sename INERTMARKERS S; }; echo",
    b"LABEL x; echo INERTMARKER",
]


@pytest.fixture
def start_hosts(create_cluster):
    def start(settings, host_count=1):
        cluster = create_cluster(host_count)
        for host in cluster:
            host.add_service(name="toy", listen=host.listen, framing="line", **settings)
        cluster.start()
        for host in cluster:
            wait_for_service(host, lambda status: status["can_verify"])
        return list(cluster)

    return start


def assert_benign_requests_run(port, count):
    """Every label and every job number is new."""

    def run_requests(index):
        label = b"crate-%d of %d" % (index, 7**index)
        replies = run_session(port, b"LABEL " + label, b"COUNT", b"SYSTEM")
        assert replies == [b"OK " + label, b"OK job", b"OK Linux"]

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run_requests, range(count)))


def list_worker_children(pid):
    command = ["pgrep", "--exact", "--parent", str(pid), "tocsin-worker"]
    return [*map(int, subprocess.run(command, capture_output=True).stdout.split())]


def signal_processes(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


@pytest.mark.parametrize("language", LANGUAGES)
def test_injection_filter_stops_variants_and_no_benign_call(start_hosts, tmp_path, language):
    origin, receiver = start_hosts(build_service(language, tmp_path), host_count=2)
    send_trigger(origin, b"LABEL box; inertmissingtool")
    wait_for_coverage(receiver)
    assert_benign_requests_run(receiver.port, 12)
    assert receiver.get_service_status()["execution_hit_count"] == 0
    for variant in VARIANTS:
        assert MARKER not in b"".join(send_trigger(receiver, variant) or [])
    # This input is in no log, so no replay explains the call.
    assert_hits_live_check(receiver, VARIANTS[0])
    assert_benign_requests_run(get_backend_port(receiver), 2)


@pytest.mark.skipif(os.geteuid() != 0, reason="the kernel path needs root")
@pytest.mark.parametrize("language", ["c", "c-musl", "go", "python"])
def test_attached_service_has_the_same_check(start_hosts, tmp_path, language):
    settings = {**build_service(language, tmp_path), "data_path": "kernel"}
    origin, receiver = start_hosts(settings, host_count=2)
    send_trigger(origin, b"LABEL box; inertmissingtool")
    wait_for_coverage(receiver)
    assert_benign_requests_run(receiver.port, 6)
    assert receiver.get_service_status()["execution_hit_count"] == 0
    for variant in VARIANTS:
        assert MARKER not in b"".join(send_trigger(receiver, variant) or [])
    assert_benign_requests_run(receiver.port, 2)


@pytest.mark.upgrade
@pytest.mark.parametrize("language", ["rust", "go"])
def test_filter_of_version_0_5_0_protects(start_hosts, tmp_path, monkeypatch, language):
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", get_release_directory("0.5.0") / "tocsin")
        # Go looks the shell up first, and a replica of 0.5.0 has one only if it is listed.
        settings = {**build_service(language, tmp_path), "replica": {"files": ["/usr/bin/sh"]}}
        (host,) = start_hosts(settings)
        send_trigger(host, b"LABEL box; inertmissingtool")
        host.wait_for_filter_count(1)
        host.stop()
    host.start()
    wait_for_service(host, lambda status: status["serving"] and status["covered_filter_count"])
    assert_benign_requests_run(host.port, 3)
    assert_hits_live_check(host, VARIANTS[0])
    assert len(host.query("filter", "list")) == 1


def test_name_without_letters_or_behind_the_longest_label_is_refused(start_hosts, tmp_path):
    (host,) = start_hosts(build_service("python", tmp_path))
    raise_alert(host, b"LABEL box; inertmissingtool")
    assert_benign_requests_run(host.port, 1)
    for variant in (b"LABEL box; /??/?", b"LABEL box; . /dev/null"):
        assert send_trigger(host, variant) in (None, [b""], [b"FAILED"])
    max_script_bytes = (128 << 10) - 1
    script = b"; true".rjust(max_script_bytes - len(b"echo "), b"x")
    assert_hits_live_check(host, b"LABEL " + script)


def test_injected_redirection_writes_no_file(start_hosts, tmp_path):
    (host,) = start_hosts(build_service("c", tmp_path))
    raise_alert(host, b"LABEL box; inertmissingtool")
    assert_benign_requests_run(host.port, 1)
    marker_path = tmp_path / "marker"
    for operator in (b" > ", b";>", b" 1>>"):
        send_trigger(host, b"LABEL x" + operator + bytes(marker_path))
    assert not marker_path.exists()
    assert run_session(host.port, b"LABEL 'a > b'") == [b"OK a > b"]


@pytest.mark.parametrize("command", [b"echo other", b"echo dock", b"echo x; inertmissingtool"])
def test_harmless_requests_train_no_variant_of_an_own_program(start_hosts, tmp_path, command):
    program_path = compile_toy("../calls/overwritten_command.c", tmp_path, "")
    (host,) = start_hosts({"command": [str(program_path), "{port}"]})
    raise_alert(host, b"x" * 32 + command)
    # These labels suggest that the client supplies the argument by design.
    for label, expected in ((b"dock", b"echo dock"), (b"gate", b"echo gate")):
        assert run_session(host.port, label) == [expected]
    for argument in (b"mark", b"dock1", b"dock marker"):
        assert send_trigger(host, b"y" * 32 + b"echo " + argument) in (None, [b""], [b"FAILED"])
    assert_hits_live_check(host, b"y" * 32 + b"echo duck")
    assert run_session(host.port, b"gate", b"crate") == [b"echo gate", b"echo dock"]


def test_harmless_call_runs_after_a_review_that_outlasts_the_timeout(start_hosts, tmp_path):
    fail_timeout_seconds = 10
    program_path = compile_toy("../calls/overwritten_command.c", tmp_path, "")
    (host,) = start_hosts({"command": [str(program_path), "{port}"]})
    raise_alert(host, b"x" * 32 + b"echo other")
    assert run_session(host.port, b"dock") == [b"echo dock"]
    # The child of a worker's first process runs the jobs.
    parent_pids = list_worker_children(host.process.pid)
    worker_pids = [pid for parent_pid in parent_pids for pid in list_worker_children(parent_pid)]
    assert worker_pids
    with ThreadPoolExecutor(1) as pool:
        try:
            signal_processes(worker_pids, signal.SIGSTOP)
            replies = pool.submit(run_session, host.port, b"gate")
            wait([replies], fail_timeout_seconds + 2)
        finally:
            signal_processes(worker_pids, signal.SIGCONT)
        assert replies.result() == [b"echo gate"]


def test_periodic_job_runs_beside_a_bug_that_can_run_any_command(start_hosts):
    command = ["/usr/bin/python3", str(SOURCE_DIRECTORY / "jobd.py"), "{port}"]
    (host,) = start_hosts({"command": command})

    def count_jobs():
        return [*map(int, run_session(host.port, b"TICKS")[0].split())]

    wait_until(lambda: host.get_service_status()["detector"]["investigation_count"] > 1)
    raise_alert(host, b"RUN inertmissingtool")
    # The filter holds what the agent has seen before the alert.
    host.stop()
    host.start()
    wait_for_service(host, lambda status: status["serving"] and status["can_verify"])
    wait_until(lambda: sum(count_jobs()) >= 4)
    assert count_jobs()[1] == 0
    assert run_session(host.port, b"UNAME") == [b"Linux"]
    for variant in (b"RUN expr INERTMARKER", b"RUN uname -s -m", b"RUN e'x'pr INERTMARKER"):
        assert send_trigger(host, variant) in (None, [b""], [b"FAILED"])


@pytest.mark.parametrize(
    "program, source_name, timer, exec_count",
    [
        ("/usr/bin/python3", "jobd.py", "sleep", 10),
        ("/usr/bin/python3", "jobd.py", "event", 10),
        ("node", "jobd.js", "interval", 3),
    ],
)
def test_overdue_job_of_a_frozen_replica_prevents_no_alert(
    start_hosts, program, source_name, timer, exec_count
):
    command = [shutil.which(program), str(SOURCE_DIRECTORY / source_name), "{port}", timer]
    origin, receiver = start_hosts({"command": command}, host_count=2)
    # Each job makes two calls, so the warm replicas have then been frozen for over a period.
    expected_count = origin.get_service_status()["detector"]["exec_count"] + exec_count
    wait_for_service(origin, lambda status: status["detector"]["exec_count"] >= expected_count)
    send_trigger(origin, b"RUN inertmissingtool")
    for host in (origin, receiver):
        # A proof starts up to five replicas, and on saturated cores each has taken Node 13 s.
        wait_until(lambda: host.read_events("filter_saved"), 240)
        wait_for_coverage(host)
        assert host.get_service_status()["contained_filter_count"] == 0


@pytest.mark.parametrize("compression_level", [0, 9])
def test_variant_with_a_compressed_name_is_stopped(start_hosts, tmp_path, compression_level):
    def pack_label(label):
        return b"PACKED " + zlib.compress(label, compression_level).hex().encode()

    flags = "-Wl,--no-as-needed -lz"
    program_path = compile_toy(str(SOURCE_DIRECTORY / "packed_labels.c"), tmp_path, flags)
    (host,) = start_hosts({"command": [str(program_path), "{port}"]})
    raise_alert(host, b"box; inertmissingtool")
    assert run_session(host.port, pack_label(b"crate of tea")) == [b"OK crate of tea"]
    assert run_session(host.port, pack_label(b"crate 123 #4")) == [b"OK 10"]
    variant = pack_label(b"box box box; basename INERTMARKERS S")
    assert MARKER not in b"".join(send_trigger(host, variant) or [])

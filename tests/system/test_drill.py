"""Tests the drill's own behaviour: its report, its control run, clean-up and multi-machine mode."""

import json
import os
import signal
import subprocess
import time

import pytest

from harness.cluster import (
    TOCSIN,
    PortReservations,
    is_process_running,
    list_descendant_pids,
    run_tocsin,
    wait_until,
)
from tests.system.systemd_host import create_systemd_host

STARTUP_ALLOWANCE_SECONDS = 15
NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="the kernel path needs root")
DATA_PATHS = ["proxy", pytest.param("kernel", marks=NEEDS_ROOT)]


@pytest.fixture
def start_drill(tmp_path):
    """Return a function that starts a drill in the background, with its files in tmp_path."""
    processes = []

    def start(options):
        command = [TOCSIN, "drill", *options.split()]
        processes.append(subprocess.Popen(command, env={**os.environ, "TMPDIR": str(tmp_path)}))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()


def has_event(record_path, name):
    return record_path.exists() and f'"event":"{name}"' in record_path.read_text()


@pytest.mark.parametrize("data_path", DATA_PATHS)
def test_default_drill_protects_every_honest_host(tmp_path, data_path):
    record_path = tmp_path / "record.jsonl"
    result = run_tocsin("drill", "--json", "--record", record_path, "--data-path", data_path)
    report = json.loads(result.stdout)
    assert report["data_path"] == data_path
    assert report["honest_count"] + report["infected_count"] == 48
    assert report["protected_count"] == report["honest_count"]
    assert report["benign_sent_count"] > 500 and report["benign_blocked_count"] == 0
    assert sum(report["stages_ms"].values()) == pytest.approx(report["last_host_ms"])
    assert report["phases"][-1]["last_ms"] == pytest.approx(report["last_host_ms"])
    assert sum(report["host_states_ms"].values()) == pytest.approx(report["phases"][-1]["p90_ms"])
    assert report["host_percentiles"]["hop_count"]["p50"] >= 1
    assert report["host_percentiles"]["commit_ms"]["p50"] > 0
    assert report["cpu_usage"]["programs"]["tocsin-worker"]["cpu_ms"] > 0
    assert report["timeline"][-1]["protected_count"] == report["protected_count"]
    assert sum(site["host_count"] for site in report["sites"]) == 48
    assert report["alert"]["filter"]["id"] == report["bug_ids"][0]
    assert "0 exposed" in result.stderr
    assert json.loads(run_tocsin("drill", "merge", record_path, "--json").stdout) == report


@pytest.mark.parametrize("data_path", DATA_PATHS)
def test_worm_spreads_and_the_run_fails_without_flooding(data_path):
    options = "--hosts 16 --no-flood --doubling-time 1s --duration 4s --timeout 0s --json"
    result = run_tocsin("drill", *options.split(), "--data-path", data_path, check=False)
    report = json.loads(result.stdout)
    assert result.returncode == 1
    assert report["infected_after_detection_count"] > 0
    assert report["protected_count"] <= report["origin_count"] < report["honest_count"]
    assert report["last_host_ms"] is None and report["max_sandbox_checks"] == 0


def test_missed_deadline_fails_the_run():
    result = run_tocsin("drill", "--hosts", 4, "--deadline", "1us", check=False)
    assert result.returncode == 1
    assert "FAILED" in result.stdout and "last_connected_host_ms=" in result.stdout


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.parametrize("data_path", DATA_PATHS)
def test_signal_leaves_no_process(start_drill, tmp_path, signal_number, data_path):
    record_path = tmp_path / "record.jsonl"
    options = f"--hosts 8 --hostile 0.25 --fault pause:50%:0s:1h --record {record_path}"
    drill = start_drill(f"{options} --data-path {data_path}")
    wait_until(lambda: has_event(record_path, "fault_started"))
    pids = list_descendant_pids(drill.pid)
    assert len(pids) > 8
    drill.send_signal(signal_number)
    assert drill.wait(timeout=60) != 0
    wait_until(lambda: not any(map(is_process_running, pids)))
    assert signal_number == signal.SIGKILL or list(tmp_path.iterdir()) == [record_path]


@pytest.mark.parametrize("data_path", DATA_PATHS)
def test_concurrent_drills_do_not_interfere(start_drill, data_path):
    drills = [start_drill(f"--hosts 6 --data-path {data_path}") for _ in range(3)]
    assert [drill.wait(timeout=300) for drill in drills] == [0, 0, 0]


@NEEDS_ROOT
def test_only_root_gets_the_kernel_path(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        command = "tocsin drill --hosts 3 --json"
        assert "the package tocsin-drill has it" in host.run_shell(command, check=False).stderr
        host.install_drill_package(package_path)
        for user, data_path in [("root", "kernel"), ("nobody", "proxy")]:
            properties = f"-p Type=oneshot -p User={user} -p StandardOutput=file:/run/{user}.json"
            host.run_shell(f"systemd-run {properties} -p StandardError=journal {command}")
            report = json.loads(host.run_shell(f"cat /run/{user}.json").stdout)
            assert report["data_path"] == data_path
        result = host.run_shell(f"runuser -u nobody -- {command} --data-path kernel", check=False)
        assert "--data-path=kernel: it needs root" in result.stderr
        assert host.run_shell("find /sys/fs/cgroup -name 'tocsin-drill-*'").stdout == ""


@pytest.mark.parametrize(
    "options, expected_error",
    [
        ("--hosts 4 --sites 5", "--sites=5 exceeds --hosts=4"),
        ("--hostile 1.5", "share=1.5 is not in 0..1"),
        ("--hostile 1", "leaves no honest origin"),
        ("--timeout 5", "--timeout"),
        ("--fault crash:site-9:0s:1s", "target=site-9"),
        ("--machines 127.0.0.1", "--machines requires"),
        ("merge /dev/null", "/dev/null is not a drill record"),
    ],
)
def test_invalid_options_are_named(options, expected_error):
    result = run_tocsin("drill", *options.split(), check=False)
    assert result.returncode > 1 and expected_error in result.stderr


def test_machine_that_restarts_mid_run_is_merged(start_drill, tmp_path):
    ports = PortReservations()
    common_options = (
        "--hosts 16 --hostile 0.125 --infected 0 --duration 5s"
        " --machines 127.0.0.2@east,127.0.0.3@east,127.0.0.4@east,127.0.0.5@west"
        f" --base-port {ports.reserve_ports(8) - 16000}"
        f" --start-time {int(time.time()) + STARTUP_ALLOWANCE_SECONDS}"
    )
    records = [tmp_path / f"record-{index}.jsonl" for index in range(4)]

    def start_machine(index):
        paths = f"--directory {tmp_path}/machine-{index} --record {records[index]}"
        return start_drill(f"{common_options} --machine-index {index} {paths}")

    machines = [start_machine(index) for index in range(4)]
    wait_until(lambda: has_event(records[0], "worm_released"))
    machines[0].kill()
    with records[0].open("a") as record:
        record.write('{"event":"torn li')
    wait_until(lambda: has_event(records[1], "filter_saved"))
    machines[0] = start_machine(0)
    assert [machine.wait(timeout=300) for machine in machines] == [0] * 4
    ports.close()

    report = json.loads(run_tocsin("drill", "merge", *records, "--json").stdout)
    assert report["protected_count"] == report["honest_count"] == 14
    assert report["faults"][0]["fault"] == "machine-restart"
    assert report["last_connected_host_ms"] < report["last_host_ms"]
    assert report["clock_error_ms"] > 0
    incomplete = run_tocsin("drill", "merge", *records[1:], check=False)
    assert incomplete.returncode == 1 and "3 of machine_count=4 finished" in incomplete.stdout


@pytest.mark.parametrize("data_path", DATA_PATHS)
def test_restarted_machine_serves_again_on_each_data_path(start_drill, tmp_path, data_path):
    ports = PortReservations()
    record_path = tmp_path / "record.jsonl"
    options = (
        f"--hosts 3 --infected 0 --duration 10s --linger 0s --data-path {data_path}"
        f" --machines 127.0.0.2 --machine-index 0 --directory {tmp_path}/m --record {record_path}"
        f" --base-port {ports.reserve_ports(8) - 16000}"
        f" --start-time {int(time.time()) + STARTUP_ALLOWANCE_SECONDS}"
    )
    machine = start_drill(options)
    wait_until(lambda: has_event(record_path, "filter_saved"), timeout=120)
    machine.kill()
    machine.wait()
    assert start_drill(options).wait(timeout=300) == 0
    ports.close()
    report = json.loads(run_tocsin("drill", "merge", record_path, "--json").stdout)
    assert report["data_path"] == data_path
    assert report["faults"][0]["fault"] == "machine-restart"


def test_marker_of_an_exported_toy_infects_hosts_without_flooding():
    options = "--toy customs --hosts 12 --no-flood --doubling-time 200ms --timeout 1s --json"
    options += " --data-path proxy"
    report = json.loads(run_tocsin("drill", *options.split(), check=False).stdout)
    assert report["toy"] == "customs"
    assert report["infected_count"] > 1
    assert report["benign_sent_count"] > 0


@pytest.mark.parametrize(
    "options, message",
    [("--toy missing", "choice: 'missing'"), ("--toy scans --second-bug 1s", "bug_count=1")],
)
def test_refuses_a_toy_or_bug_that_does_not_exist(options, message):
    result = run_tocsin("drill", *options.split(), check=False)
    assert result.returncode == 2
    assert message in result.stderr


@NEEDS_ROOT
@pytest.mark.parametrize("toy", ["seals", "invoices"])
def test_tls_toy_passes_on_the_kernel_path(toy):
    # On a busy machine, more handshakes would exhaust the screening budget.
    options = f"--toy {toy} --hosts 4 --benign-rate 10 --data-path kernel --json"
    report = json.loads(run_tocsin("drill", *options.split()).stdout)
    assert report["protected_count"] == report["honest_count"] > 0
    assert report["benign_sent_count"] > report["benign_blocked_count"] == 0

"""Measures the effect monitor and the live checks on the toy `documents`.

Usage: python3 -m benchmarks.effects latency [LANGUAGE...] | detection | overhead
  latency    from the trigger to the saved and enforced filter on a second, idle host
  detection  the share of single triggers that raise an alert on a host at its peak load
  overhead   CPU time per session of all processes but the client: bare, before and after an alert
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.protected_load.load import Load, SessionFiles
from harness.cluster import Host, PortReservations, list_descendant_pids, wait_until
from tests.system.effect_toys import TOYS, build_command, start_hosts
from toys import client
from toys.traffic import Toy

DATA_PATHS = ["kernel", "proxy"]
SESSION_COUNT = 20_000
FILTER_TIMEOUT_SECONDS = 10


def measure_filter_ms(toy: Toy, origin: Host, receiver: Host, seed: int) -> float | None:
    (trigger,) = toy.generate_variants(seed, 1)
    start_ns = time.time_ns()
    client.run_session(toy, origin.port, trigger)
    try:
        events = wait_until(lambda: receiver.read_events("filter_saved"), FILTER_TIMEOUT_SECONDS)
    except TimeoutError:
        return None
    return round(float(events[0]["time_unix_ns"] - start_ns) / 1e6)


def run_trial(toy: Toy, language: str, data_path: str, seed: int, is_loaded: bool) -> float | None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with start_hosts(directory, data_path, build_command(language, directory)) as hosts:
            load = None
            if is_loaded:
                path = SessionFiles(directory, toy, seed).write_sessions(toy, "benign", 5000)
                load = Load(path, hosts[0].port, concurrency=4)
            time.sleep(2)  # The replicas start, and the monitor's bursts are spent.
            milliseconds = measure_filter_ms(toy, hosts[0], hosts[1], seed)
            if load:
                print(f"  requests_per_second={load.finish()['requests_per_second']:.0f}")
            return milliseconds


def sum_cpu_seconds() -> float:
    fields = [
        Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        for pid in list_descendant_pids(os.getpid())
    ]
    return sum(int(entry[11]) + int(entry[12]) for entry in fields) / os.sysconf("SC_CLK_TCK")


def measure_session_microseconds(session_path: Path, port: int) -> float:
    initial_seconds = sum_cpu_seconds()
    report = Load(session_path, port, concurrency=4, count=SESSION_COUNT).finish(120)
    assert not report["errors"], report
    return round(1e6 * (sum_cpu_seconds() - initial_seconds) / int(report["session_count"]), 1)


def measure_overhead(directory: Path) -> dict[str, float]:
    toy = TOYS["file-write"]
    session_path = SessionFiles(directory, toy, 1).write_sessions(toy, "benign", 5000)
    command = build_command("c", directory)
    ports = PortReservations()
    port = ports.reserve_ports()
    with subprocess.Popen([command[0], str(port)], cwd=directory) as service:
        wait_until(lambda: client.read_bug_evidence(toy, port))
        results = {"bare": measure_session_microseconds(session_path, port)}
        service.kill()
    for data_path in DATA_PATHS:
        (directory / data_path).mkdir()
        with start_hosts(directory / data_path, data_path, command, 1) as (host,):
            results[data_path] = measure_session_microseconds(session_path, host.port)
            if measure_filter_ms(toy, host, host, 1) is not None:
                results[f"{data_path} filtered"] = measure_session_microseconds(
                    session_path, host.port
                )
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["latency", "detection", "overhead"])
    parser.add_argument("languages", nargs="*", default=["c"])
    parser.add_argument("--trials", type=int, default=3)
    options = parser.parse_args()
    if options.measure == "overhead":
        for _ in range(options.trials):
            with tempfile.TemporaryDirectory() as name:
                print("microseconds", measure_overhead(Path(name)), flush=True)
        return
    for language in options.languages:
        for data_path in DATA_PATHS:
            for toy in list(TOYS.values())[: 1 if language == "go" else None]:
                results = [
                    run_trial(toy, language, data_path, seed, options.measure == "detection")
                    for seed in range(options.trials)
                ]
                print("milliseconds", language, data_path, toy.alert_type, results, flush=True)


if __name__ == "__main__":
    main()

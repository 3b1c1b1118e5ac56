"""Runs benchmarks.protected_load for many toys at once, and prints one line for each. Needs root.

Usage: /usr/bin/python3 -m benchmarks.protected_load.sweep throughput|floods [TOY...]

Each run has its own cores and network namespace. In `throughput` the service and Tocsin share one
core, so that the load can saturate them; in `floods` they share four.
throughput: TOY PATH PEAK_REQUESTS/S PERCENT_AFTER_ALERT P99_MS_BEFORE P99_MS_AFTER FAILED_SESSIONS
floods:     TOY PATH, then FAILED_SESSIONS/LIVE_HITS/CONTROLS for each of --phases
"""

import argparse
import json
import os
import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from benchmarks.protected_load.daemons import DAEMON_TOYS
from benchmarks.protected_load.load import Report
from toys import load_all_toys

# The cores of the service, and of the load.
CORE_COUNTS = {"throughput": (1, 4), "floods": (4, 2)}
FLOOD_PHASES = ["attack_other_addresses", "attack_same_addresses"]
TIMEOUT_SECONDS = 120


def run_benchmark(cores: list[int], arguments: list[str]) -> dict[str, Report]:
    command = ["timeout", "--signal=INT", "--kill-after=20", str(TIMEOUT_SECONDS)]
    command += ["taskset", "--cpu-list", ",".join(map(str, cores)), "unshare", "--net"]
    command += ["sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable]
    command += ["-m", "benchmarks.protected_load", "--no-large", "--tls-group=X25519:P-256"]
    command += arguments
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    reports = (json.loads(line) for line in lines if line.startswith("{"))
    return {report["phase"]: report for report in reports}


def format_throughput(reports: dict[str, Report]) -> str:
    summary = reports["summary"]
    before_ms, after_ms = summary["p99_ms"]
    return (
        f"{summary['peak_requests_per_second']:.0f} {100 * summary['peak_ratio']:.0f} "
        f"{before_ms:.1f} {after_ms:.1f} {summary['failed_session_count']}"
    )


def format_flood(report: Report | None) -> str:
    if report is None:
        return "-"
    hit_count = max(report["live_hit_count"], report["is_harmed"])
    return f"{report['failed_session_count']}/{hit_count:d}/{report['control_count'] or 0}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=CORE_COUNTS)
    parser.add_argument("toys", nargs="*", help="default: the plain build of each")
    parser.add_argument("--data-paths", nargs="+", default=["kernel", "proxy"])
    parser.add_argument("--phases", nargs="+", default=FLOOD_PHASES, help="for `floods`")
    parser.add_argument("--seconds", default="4", help="of each phase")
    options = parser.parse_args()
    names = [name for name in load_all_toys() if not name.endswith(("-o3", "-hardened"))]
    service_count, load_count = CORE_COUNTS[options.kind]
    cores = sorted(os.sched_getaffinity(0))
    core_sets: "queue.Queue[list[int]]" = queue.Queue()
    while len(cores) >= service_count + load_count:
        core_sets.put([cores.pop() for _ in range(service_count + load_count)])

    def measure_toy(name: str, data_path: str) -> str:
        own_cores = core_sets.get()
        arguments = [name, f"--data-path={data_path}", f"--seconds={options.seconds}", "--cpus"]
        arguments += [*map(str, own_cores[:service_count]), "--phases"]
        if options.kind == "throughput":
            arguments += ["bare" if data_path == "kernel" else "before", "after", "peak_after"]
        else:
            arguments += options.phases + ["--rate=200"] * ("coverage" not in options.phases)
        reports = run_benchmark(own_cores, arguments)
        core_sets.put(own_cores)
        if reports.get("across_alert", {}).get("filter_ms") is None:
            return "no filter" if "across_alert" in reports else "no result"
        if options.kind == "floods":
            return " ".join(format_flood(reports.get(phase)) for phase in options.phases)
        return format_throughput(reports) if "summary" in reports else "no result"

    runs = list(product(options.toys or names + [t.name for t in DAEMON_TOYS], options.data_paths))
    with ThreadPoolExecutor(core_sets.qsize()) as pool:
        for (name, data_path), line in zip(runs, pool.map(lambda run: measure_toy(*run), runs)):
            print(name, data_path[0], line, flush=True)


if __name__ == "__main__":
    main()

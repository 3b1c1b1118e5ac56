"""Measures benign load and variants on one protected host, before and after an alert.

Build with `ninja -C build programs toy-load`. Prints a JSON line for each phase and a summary for
each toy. Peaks are closed-loop. Other load is open-loop, at half of the first peak, at a quarter
beside triggers and in `coverage`, or at 100 sessions/s in the attack phases. The first peak is the
bare service's on the kernel path, which needs root, and otherwise the proxy's before the alert.
 A toy passes if each trigger gives a filter, no benign session
fails and no variant gains control. control_count (the toy's marker file) and is_harmed (its status
text) do not depend on the agent; control_count is null for builds whose variants can only crash.
attack_patched sends the same flood to the patched toy without an agent, for reference. A
generator_cpu_share near 1 means that the load generator was the limit.
"""

import argparse
import contextlib
import json
import os
import secrets
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path

import harness.cluster
from benchmarks.protected_load.daemons import DAEMON_TOYS
from benchmarks.protected_load.load import Report
from benchmarks.protected_load.phases import Benchmark
from benchmarks.protected_load.summary import count_failures, summarize_phases
from harness.loader import run_loader
from toys import load_all_toys
from toys.traffic import Toy

AGENT_CPU_COUNT = 4
REQUIRED_PHASES = ["across_alert"]
OPTIONAL_PHASES = [
    "bare",
    "peak_before",
    "before",
    "after",
    "peak_after",
    "after_restart",
    "across_second_bug",
    "attack_other_addresses",
    "coverage",
    "attack_same_addresses",
    "attack_patched",
]


def choose_cpus() -> list[int]:
    """Choose at random, so that concurrent runs seldom share their CPUs."""
    cpus = sorted(os.sched_getaffinity(0))
    start = AGENT_CPU_COUNT * secrets.randbelow(max(1, len(cpus) // AGENT_CPU_COUNT))
    return cpus[start : start + AGENT_CPU_COUNT]


def parse_options(toys: dict[str, Toy]) -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m benchmarks.protected_load", description=__doc__)
    add_option = parser.add_argument
    add_option("toys", nargs="+", choices=toys, metavar="TOY")
    add_option("--phases", nargs="*", choices=OPTIONAL_PHASES, default=OPTIONAL_PHASES)
    add_option("--data-path", choices=["proxy", "kernel"], default="proxy")
    add_option("--binaries", type=Path, help="take the agent from this build/bin directory")
    add_option("--set", type=tomllib.loads, action="append", default=[], help="service KEY=VALUE")
    add_option("--cpus", type=int, nargs="+", default=choose_cpus(), help="of agent and service")
    add_option("--seconds", type=float, default=5, help="of each phase")
    add_option("--timeout", type=float, default=5, help="seconds for each session")
    add_option("--rate", type=float, help="sessions/s, instead of half of the peak")
    add_option("--no-large", dest="large", action="store_false", help="send no 1 MB requests")
    add_option("--variant-rate", type=float, default=1000, help="variants/s")
    add_option("--variants", type=int, default=10_000, help="in the coverage phase")
    add_option("--requests", type=int, default=100_000, help="benign, in the coverage phase")
    add_option("--tls-group", help="the clients' key exchange groups, such as X25519:P-256")
    add_option("--seed", type=int, default=1)
    add_option("--directory", type=Path, help="keep the agent's files and log in DIRECTORY/TOY")
    return parser.parse_args()


def measure_toy(toy: Toy, directory: Path, options: argparse.Namespace) -> Report:
    reports: dict[str, Report] = {}

    def run_phases(phases: dict[str, Callable[[], Report | None]], names: list[str]) -> None:
        for name, run_phase in phases.items():
            if name in names and (report := run_phase()):
                count_failures(report)
                if benchmark.host.process:
                    report["guard"] = benchmark.take_guard_counts()
                print(json.dumps({"toy": toy.name, "phase": name} | report), flush=True)
                reports[name] = report

    with contextlib.ExitStack() as stack:
        cluster = harness.cluster.Cluster(directory / "fleet", 1)
        stack.callback(cluster.close)
        benchmark = Benchmark(cluster, toy, directory, options)
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(options.cpus) or options.cpus)
        names = REQUIRED_PHASES + options.phases
        needs_peak = not options.rate or "peak_after" in names or "coverage" in names
        if options.data_path == "kernel":
            with benchmark.run_bare_service():
                run_phases(benchmark.list_bare_phases(), names + ["peak_bare"] * needs_peak)
            wrapper = ["taskset", "--cpu-list", ",".join(map(str, options.cpus))]
            benchmark.host.append_config(stack.enter_context(run_loader(directory, wrapper)))
            stack.callback(benchmark.host.stop)
        elif needs_peak:
            names.append("peak_before")
        benchmark.configure_service()
        benchmark.start_agent()
        run_phases(benchmark.list_phases(), names)
    reports.pop("attack_patched", None)
    return summarize_phases(reports) | {"load_average": round(os.getloadavg()[0], 1)}


def main() -> None:
    toys = load_all_toys() | {toy.name: toy for toy in DAEMON_TOYS}
    options = parse_options(toys)
    options.set.append({"data_path": options.data_path})
    if options.binaries:
        harness.cluster.TOCSIN = options.binaries.resolve() / "tocsin"
    for name in options.toys:
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = Path(options.directory or temporary_directory).resolve() / name
            directory.mkdir(parents=True)
            Path(temporary_directory).chmod(0o755)
            summary = measure_toy(toys[name], directory, options)
        print(json.dumps({"toy": name, "phase": "summary"} | summary), flush=True)


if __name__ == "__main__":
    main()

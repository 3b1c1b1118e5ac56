"""Time to the last host for Tocsin, the floor and Serf, quiet and with 30% of the peers bad."""

import argparse
import contextlib
import functools
import json
import math
import resource
import statistics
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from benchmarks.serf import SerfCluster
from benchmarks.run_drills import print_row
from harness.cluster import BINARY_DIRECTORY, run_tocsin

BAD_SHARES = (0.0, 0.3)


def read_cpu_ticks() -> list[int]:
    """Return the machine's times from user to steal, in the order of /proc/stat."""
    return [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]


def report_measurement(name: str, measure: Callable[[float], list[float]]) -> None:
    for bad_share in BAD_SHARES:
        initial_ticks = read_cpu_ticks()
        samples = measure(bad_share)
        ticks = [final - initial for initial, final in zip(initial_ticks, read_cpu_ticks())]
        figures = [statistics.median(samples), max(samples)]
        cells = [f"{figure:.0f}" for figure in figures]
        cells.append(" ".join(f"{sample:.0f}" for sample in samples))
        print_row([name, f"{bad_share:.0%}", *cells, f"{ticks[-1] / sum(ticks):.1%}"])


def measure_floor(host_count: int, run_count: int, bad_share: float) -> list[float]:
    command = [BINARY_DIRECTORY / "flood_floor", host_count, bad_share, run_count]
    return [float(line) for line in subprocess.check_output(list(map(str, command))).split()]


def measure_tocsin(host_count: int, seeds: range, bad_share: float) -> list[float]:
    """A run that fails its audit counts as infinitely slow."""
    samples = []
    for seed in seeds:
        options = f"--hosts {host_count} --hostile {bad_share} --seed {seed} --json"
        result = run_tocsin("drill", *options.split(), check=False)
        report = json.loads(result.stdout or "{}")
        if result.returncode != 0:
            print(f"{options}: {report.get('failures', result.stderr)}", file=sys.stderr)
        samples.append(report["last_host_ms"] if result.returncode == 0 else math.inf)
    return samples


def report_serf(host_count: int, run_count: int) -> None:
    with contextlib.ExitStack() as stack:
        cluster = SerfCluster(stack, host_count)

        def measure_serf(bad_share: float) -> list[float]:
            cluster.stop_agents(bad_share)
            return cluster.measure_broadcasts(run_count)

        report_measurement("Serf", measure_serf)


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m benchmarks.compare_broadcast", description=__doc__)
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    sizes = (arguments.hosts, arguments.runs)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    print(f"Real processes, {arguments.hosts} hosts, {arguments.runs} runs, in milliseconds.\n")
    print_row(["System", "Bad peers", "Median", "Maximum", "Runs", "CPU steal"])
    print_row(["---"] * 6)
    report_measurement("Floor, before", functools.partial(measure_floor, *sizes))
    report_measurement("Tocsin", functools.partial(measure_tocsin, arguments.hosts, seeds))
    report_measurement("Floor, after", functools.partial(measure_floor, *sizes))
    report_serf(*sizes)


if __name__ == "__main__":
    main()

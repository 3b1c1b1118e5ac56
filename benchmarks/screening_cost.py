"""Measures the CPU time of a verdict and of a hit in the screeners of one real agent.

Build with `ninja -C build programs toy-load`. Prints one JSON line for each toy.

native_us   CPU time of the live service for one benign request: the floor of a verdict.
verdict_us  CPU time of all screeners and their replicas for one screened frame of a benign session.
hit_us      The same for one variant: all its frames, and its confirmation.
flood       100 benign sessions/s beside --variant-rate variants/s from the same addresses.

A child that its parent never waits for counts only while it runs.
"""

import argparse
import contextlib
import json
import math
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import harness.cluster
from benchmarks.protected_load.__main__ import parse_options
from benchmarks.protected_load.daemons import DAEMON_TOYS
from benchmarks.protected_load.load import Report
from benchmarks.protected_load.phases import BENIGN_SOURCES, OTHER_SOURCES, Benchmark
from toys import load_all_toys
from toys.traffic import Toy

SESSIONS_PER_SECOND = 250
WARM_UP_SESSION_COUNT = 50
FINISH_TIMEOUT_SECONDS = 60


def list_children(process_id: int) -> Iterator[int]:
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(OSError):
                yield from map(int, (path / "children").read_text().split())


def read_tree_cpu_us(process_id: int, ancestor_name: str, is_included: bool = False) -> float:
    """Sum over the processes below those named ancestor_name, and over a screener itself."""
    try:
        name, _, text = Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")
    except OSError:
        return 0
    is_ancestor = name.endswith(f"({ancestor_name[:15]}")
    is_counted = is_included or (is_ancestor and ancestor_name == "tocsin-screener")
    ticks = sum(map(int, text.split()[11:15])) if is_counted else 0
    return 1e6 * ticks / os.sysconf("SC_CLK_TCK") + sum(
        read_tree_cpu_us(child_id, ancestor_name, is_included or is_ancestor)
        for child_id in list_children(process_id)
    )


def measure_sessions(benchmark: Benchmark, kind: str, count: int) -> Report:
    """Send `count` sessions, and add the CPU times and the guard's counts to the load's report."""
    path = benchmark.files.write_sessions(benchmark.toy, kind, count)
    names = {"screener_us": "tocsin-screener", "service_us": "tocsin-supervisor"}
    initial_times = {key: read_tree_cpu_us(os.getpid(), name) for key, name in names.items()}
    benchmark.take_guard_counts()
    options = {"rate": benchmark.options.rate or SESSIONS_PER_SECOND, "count": count}
    if kind == "benign":
        load = benchmark.start_benign_load(path, **options)
    else:
        load = benchmark.start_load(path, sources=OTHER_SOURCES, **options)
    report = load.finish(FINISH_TIMEOUT_SECONDS) | benchmark.take_guard_counts()
    for key, name in names.items():
        report[key] = read_tree_cpu_us(os.getpid(), name) - initial_times[key]
    return report


def measure_toy(toy: Toy, directory: Path, options: argparse.Namespace) -> Report:
    count = math.ceil((options.rate or SESSIONS_PER_SECOND) * options.seconds)
    with contextlib.closing(harness.cluster.Cluster(directory / "fleet", 1)) as cluster:
        benchmark = Benchmark(cluster, toy, directory, options)
        benchmark.configure_service()
        benchmark.start_agent()
        if benchmark.trigger_bug(benchmark.toy)["filter_ms"] is None:
            raise RuntimeError(f"the trigger of toy={toy.name} gave no filter")
        benchmark.host.wait_until_serving()
        measure_sessions(benchmark, "benign", WARM_UP_SESSION_COUNT)
        benign = measure_sessions(benchmark, "benign", count)
        measure_sessions(benchmark, "variants", WARM_UP_SESSION_COUNT)
        variants = measure_sessions(benchmark, "variants", count)
        flood = benchmark.measure_attack(BENIGN_SOURCES) | benchmark.take_guard_counts()
    flood_keys = "session_count", "failed_session_count", "blocked_count", "reported_crash_count"
    return {
        "native_us": round(benign["service_us"] / benign["request_count"]),
        "verdict_us": round(benign["screener_us"] / max(1, benign["screened_frame_count"])),
        "hit_us": round(variants["screener_us"] / count),
        "blocked_share": round(variants["blocked_count"] / count, 2),
        "flood": {key: flood[key] for key in flood_keys},
    }


def main() -> None:
    toys = load_all_toys() | {toy.name: toy for toy in DAEMON_TOYS}
    options = parse_options(toys)
    options.set.append({"data_path": "proxy", "skip_screening": "never"})
    if options.binaries:
        harness.cluster.TOCSIN = options.binaries.resolve() / "tocsin"
    for name in options.toys:
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = Path(options.directory or temporary_directory).resolve() / name
            directory.mkdir(parents=True)
            directory.parent.chmod(0o755)
            figures = measure_toy(toys[name], directory, options)
        print(json.dumps({"toy": name} | figures), flush=True)


if __name__ == "__main__":
    main()

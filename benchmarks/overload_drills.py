"""Run the hostile drill with variants on idle cores, and beside a busy process on every core."""

import argparse
import contextlib
import json
import os
import secrets
import statistics
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DEFAULT_TOCSIN = Path(__file__).resolve().parents[1] / "build/bin/tocsin"
REPORTED_KEYS = (
    "last_host_ms",
    "connected_gate_closure_count",
    "benign_blocked_count",
    "max_benign_session_ms",
    "origin_count",
)


@contextlib.contextmanager
def run_busy_processes(count_per_core: int) -> Iterator[None]:
    """They stay in this session, so that they share the drill's scheduler autogroup."""
    processes = [
        subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
        for core in sorted(os.sched_getaffinity(0)) * count_per_core
    ]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def run_drill(arguments: argparse.Namespace, options: list[str], seed: int) -> dict[str, Any]:
    command = [
        *f"{arguments.tocsin} drill --hosts {arguments.hosts} --sites 8 --hostile 0.3".split(),
        *f"--variants {2 * arguments.hosts} --seed {seed} --deadline 3s --json".split(),
        *options,
    ]
    if arguments.output_directory is not None:
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        command += ["--record", str(arguments.output_directory / f"{seed}.jsonl")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        return {"failures": [result.stderr[-300:]]}
    report = dict(json.loads(result.stdout))
    if arguments.output_directory is not None:
        (arguments.output_directory / f"{seed}.json").write_text(result.stdout)
    if report["connected_gate_closure_count"] > 0 and not report["failures"]:
        report["failures"] = ["a connected host closed"]
    return report


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.overload_drills",
        description=__doc__,
        epilog="Other options are passed to `tocsin drill`.",
    )
    parser.add_argument("--hosts", type=int, default=1000, help="there are two variants for each")
    parser.add_argument("--runs", type=int, default=10, help="for each load")
    parser.add_argument(
        "--loads", type=int, nargs="+", default=[0, 1], help="busy processes on each core"
    )
    parser.add_argument("--tocsin", type=Path, default=DEFAULT_TOCSIN)
    parser.add_argument("--output-directory", type=Path, help="keep reports and records here")
    arguments, options = parser.parse_known_args()

    failed_count = 0
    print("load seed", *REPORTED_KEYS, "failures")
    for load in arguments.loads:
        durations = []
        for _ in range(arguments.runs):
            seed = secrets.randbelow(2**31)
            with run_busy_processes(load):
                report = run_drill(arguments, options, seed)
            values = map(report.get, REPORTED_KEYS)
            cells = ["-" if value is None else round(value) for value in values]
            print(load, seed, *cells, "; ".join(report["failures"])[:200], flush=True)
            failed_count += bool(report["failures"])
            durations.append(report.get("last_host_ms") or float("inf"))
        median = statistics.median(durations)
        print(f"load={load} median_ms={median:.0f} max_ms={max(durations):.0f}")
    print(f"failed_count={failed_count}")
    return 1 if failed_count > 0 else 0


if __name__ == "__main__":
    sys.exit(main())

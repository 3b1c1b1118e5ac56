"""Run the simulator's experiments over several seeds, and print Markdown tables."""

import argparse
import os
import statistics
import sys
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from benchmarks.drill_scenarios import Report
from benchmarks.run_drills import DEFAULT_TOCSIN, print_row
from benchmarks.simulation import run_simulation

WAN = "--wan-round-trip 80ms --loss 0.05"
HOSTILE = "--hostile 0.3"
OUTBREAK = f"{WAN} {HOSTILE}"
SMALL_FLEET = "--hosts 1000 --sites 8"
LARGE_FLEET = "--hosts 40000 --sites 60"
# The forgers start at the first trigger, so none is muted yet when the true alert arrives.
FORGING = "--behaviours forge --detection-delay 0s --check-padding 50ms"
FETCH_ALL = "--max-wan-push-bytes 0"
PUSH_ALL = "--max-wan-push-bytes 2000000"
LARGE_FLEET_MEMORY_GIB = 8
COLUMNS = {
    "Last host (ms)": "last_host_ms",
    "Second bug (ms)": "second_bug_last_host_ms",
    "Valid checks": "max_sandbox_checks",
    "All checks": "check_count",
    "Infected": "infected_count",
    "Infected after detection": "infected_after_detection_count",
    "Gate closures": "connected_gate_closure_count",
    "Peak WAN rate of a site (Mbit/s)": "peak_wan_mbit",
    "Mean before the trigger (Mbit/s)": "idle_wan_mbit",
    "Wall time (s)": "wall_seconds",
}


@dataclass(frozen=True)
class Experiment:
    common_options: str
    cases: list[str]
    max_seed_count: int = sys.maxsize


EXPERIMENTS = {
    "promises": Experiment(
        f"{SMALL_FLEET} {OUTBREAK}",
        [
            "",
            "--behaviours forge-hanging --detection-delay 0s",
            "--variants 2000 --variant-period 20ms --duration 3s",
            "--variants 2000 --second-bug 50ms",
            "--origin-site-hosts 5 --origin-site-hostile 3",
            "--patched 0.95",
            "--power-cut-site 1",
            "--patched 0.95 --variants 2000 --variant-period 20ms --duration 3s",
        ],
    ),
    "forging": Experiment(f"{SMALL_FLEET} {OUTBREAK}", [FORGING]),
    "scale": Experiment(f"{LARGE_FLEET} {OUTBREAK}", ["", "--detectors 2000"]),
    "quiet-scale": Experiment(f"{LARGE_FLEET} {WAN}", [""], max_seed_count=3),
    "idle": Experiment(
        "--hosts 7000 --sites 10 --equal-sites --max-exact-hosts 7000 --wan-round-trip 80ms "
        "--infected 0 --detection-delay 18s",
        [""],
    ),
    "detection": Experiment(
        f"{SMALL_FLEET} {WAN} --natural-detection --duration 90s --timeout 90s",
        [
            f"--detecting {share} {flooding}"
            for share in (0.001, 0.01, 0.1, 0.5, 1)
            for flooding in ("", "--no-flood")
        ],
        max_seed_count=5,
    ),
    "soak": Experiment(
        f"{SMALL_FLEET} --hostile 0.3 --infected 0 --wan-round-trip 80ms --loss 0.15 "
        "--lan-loss 0.15 --duration 10m",
        ["", "--behaviours silent", "--behaviours lie,silent"],
    ),
    "forward-first": Experiment(
        f"{SMALL_FLEET} {WAN}",
        [
            f"{condition} {design}"
            for condition in ("", "--check-padding 50ms", HOSTILE, f"{HOSTILE} {FORGING}")
            for design in ("--verify-first", "--forward-first")
        ],
    ),
    "fetch": Experiment(
        f"{SMALL_FLEET} {WAN} --wan-mbit 50 --duration 5s",
        [
            f"--alert-bytes {size} {design}"
            for size in (256, 4096, 16384, 65536, 1048576)
            for design in (PUSH_ALL, FETCH_ALL)
        ],
    ),
}


def submit_experiment(
    arguments: argparse.Namespace, experiment: Experiment, executor: Executor, thread_count: int
) -> dict[str, list[Future[Report]]]:
    options = f"{experiment.common_options} {arguments.options} --threads {thread_count}"
    return {
        case: [
            executor.submit(run_simulation, arguments.tocsin, f"{options} {case} --seed {seed}")
            for seed in range(1, min(arguments.seeds, experiment.max_seed_count) + 1)
        ]
        for case in experiment.cases
    }


def format_cell(reports: list[Report], key: str) -> str:
    values = [report[key] for report in reports if report.get(key) is not None]
    figures = [statistics.median(values), max(values)] if values else []
    return " / ".join(f"{figure:,.0f}" if figure >= 10 else f"{figure:.2g}" for figure in figures)


def print_experiment(name: str, runs: dict[str, list[Future[Report]]]) -> None:
    print(f"\n{name}: `{EXPERIMENTS[name].common_options}`\n")
    print_row(["Options", "Passed", *COLUMNS])
    print_row(["---"] * (2 + len(COLUMNS)))
    for case, futures in runs.items():
        reports = [future.result() for future in futures]
        passed_count = sum(report["passed"] for report in reports)
        figures = [format_cell(reports, key) for key in COLUMNS.values()]
        print_row([case.strip() or "none", f"{passed_count} of {len(reports)}", *figures])


def run_experiments(arguments: argparse.Namespace) -> None:
    """Submit every run at once. Small fleets use the cores that large ones leave idle."""
    large_job_count = max(1, int(arguments.memory_gib / LARGE_FLEET_MEMORY_GIB))
    large_thread_count = min(arguments.jobs, 2 * arguments.jobs // large_job_count + 1)
    with (
        ThreadPoolExecutor(large_job_count) as large_executor,
        ThreadPoolExecutor(arguments.jobs) as small_executor,
    ):
        runs = {}
        for name in arguments.experiments:
            experiment = EXPERIMENTS[name]
            is_large = LARGE_FLEET in experiment.common_options
            executor = large_executor if is_large else small_executor
            thread_count = large_thread_count if is_large else 1
            runs[name] = submit_experiment(arguments, experiment, executor, thread_count)
        for name in arguments.experiments:
            print_experiment(name, runs[name])


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m benchmarks.run_simulations", description=__doc__)
    parser.add_argument("--experiments", nargs="+", choices=EXPERIMENTS, default=list(EXPERIMENTS))
    parser.add_argument("--seeds", type=int, default=20, help="run seeds 1 to SEEDS")
    parser.add_argument("--options", default="", help="further options for every simulation")
    parser.add_argument(
        "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="cores to use"
    )
    parser.add_argument(
        "--memory-gib",
        type=float,
        default=os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30 / 4,
        help="memory for concurrent 40,000-host runs (default: a quarter of the machine's)",
    )
    parser.add_argument("--tocsin", type=Path, default=DEFAULT_TOCSIN)
    arguments = parser.parse_args()
    print("Simulation. Cells are median / maximum.")
    run_experiments(arguments)
    return 0


if __name__ == "__main__":
    sys.exit(main())

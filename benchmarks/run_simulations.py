"""Run the simulator's experiments over several seeds, and print Markdown tables."""

import argparse
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from benchmarks.drill_scenarios import Report
from benchmarks.run_drills import DEFAULT_TOCSIN, format_median_and_maximum, print_row

WAN = "--wan-round-trip 80ms --loss 0.05"
HOSTILE = "--hostile 0.3"
OUTBREAK = f"{WAN} {HOSTILE}"
SMALL_FLEET = "--hosts 1000 --sites 8"
LARGE_FLEET = "--hosts 40000 --sites 60"
# The forgers start at the first trigger, so none is muted yet when the true alert arrives.
FORGING = "--behaviours forge --detection-delay 0s --check-cost 2ms --check-padding 48ms"
FETCH_ALL = "--max-wan-push-bytes 0"
PUSH_ALL = "--max-wan-push-bytes 2000000"
COLUMNS = {
    "Last host (ms)": "last_host_ms",
    "Second bug (ms)": "second_bug_last_host_ms",
    "Valid checks": "max_sandbox_checks",
    "All checks": "check_count",
    "Infected after detection": "infected_after_detection_count",
    "Gate closures": "gate_closure_count",
    "Largest site's WAN (MB)": "wan_megabytes",
    "Wall time (s)": "wall_seconds",
}


@dataclass(frozen=True)
class Experiment:
    common_options: str
    cases: list[str]
    runs_in_parallel: bool = True  # A large fleet uses every core and several GiB by itself.


EXPERIMENTS = {
    "promises": Experiment(
        f"{SMALL_FLEET} {OUTBREAK}",
        [
            "",
            FORGING,
            "--behaviours forge-hanging --detection-delay 0s",
            "--variants 2000 --variant-period 20ms --duration 3s",
            "--variants 2000 --second-bug 50ms",
            "--origin-site-hosts 5 --origin-site-hostile 3",
            "--patched 0.95",
            "--patched 0.95 --variants 2000 --variant-period 20ms --duration 3s",
        ],
    ),
    "scale": Experiment(
        LARGE_FLEET, [WAN, OUTBREAK, f"{OUTBREAK} --variants 2000"], runs_in_parallel=False
    ),
    "detection": Experiment(
        f"{SMALL_FLEET} {WAN} --natural-detection --duration 90s --timeout 90s",
        [
            f"--detecting {share} {flooding}"
            for share in (0.001, 0.01, 0.1, 0.5, 1)
            for flooding in ("", "--no-flood")
        ],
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
            for condition in ("", "--check-padding 48ms", HOSTILE, f"{HOSTILE} {FORGING}")
            for design in ("", "--forward-first")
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


def run_simulation(tocsin: Path, options: str) -> Report:
    start_time = time.monotonic()
    command = [str(tocsin), "simulate", "--json", *options.split()]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
    report = dict(json.loads(output)) if output else {"passed": False, "largest_site_wan_bytes": 0}
    report["wall_seconds"] = time.monotonic() - start_time
    report["wan_megabytes"] = report["largest_site_wan_bytes"] / 1e6
    return report


def run_experiment(arguments: argparse.Namespace, name: str) -> None:
    experiment = EXPERIMENTS[name]
    print(f"\n{name}: `{experiment.common_options}`\n")
    print_row(["Options", "Passed", *COLUMNS])
    print_row(["---"] * (2 + len(COLUMNS)))
    options = experiment.common_options + (" --threads 1" if experiment.runs_in_parallel else "")
    with ThreadPoolExecutor(arguments.jobs if experiment.runs_in_parallel else 1) as executor:
        runs = {
            case: [
                executor.submit(run_simulation, arguments.tocsin, f"{options} {case} --seed {seed}")
                for seed in range(1, arguments.seeds + 1)
            ]
            for case in experiment.cases
        }
        for case, futures in runs.items():
            reports = [future.result() for future in futures]
            passed_count = sum(report["passed"] for report in reports)
            figures = [format_median_and_maximum(reports, key) for key in COLUMNS.values()]
            print_row([case.strip() or "none", f"{passed_count} of {len(reports)}", *figures])


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m benchmarks.run_simulations", description=__doc__)
    parser.add_argument("--experiments", nargs="+", choices=EXPERIMENTS, default=list(EXPERIMENTS))
    parser.add_argument("--seeds", type=int, default=20, help="run seeds 1 to SEEDS")
    parser.add_argument("--jobs", type=int, default=8, help="simulations of small fleets at once")
    parser.add_argument("--tocsin", type=Path, default=DEFAULT_TOCSIN)
    arguments = parser.parse_args()
    print("Simulation. Cells are median / maximum.")
    for name in arguments.experiments:
        run_experiment(arguments, name)
    return 0


if __name__ == "__main__":
    sys.exit(main())

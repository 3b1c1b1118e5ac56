"""Compare the simulator with the JSON reports of drills, fit its costs, and predict other runs."""

import argparse
import json
import os
import re
import statistics
import sys
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.drill_scenarios import Report
from benchmarks.run_drills import DEFAULT_TOCSIN, format_median_and_maximum, print_row
from benchmarks.simulation import COSTS_PATH, run_simulation

MAX_FIT_STEP_COUNT = 4
FIT_TOLERANCE = 0.03
FIT_DAMPING = 0.7  # Near saturation, times grow faster than costs.

ReportsByOptions = dict[str, list[Report]]


def format_scenario(report: Report) -> str:
    """Return the simulator's options for the scenario of a drill."""
    host_count = report["host_count"]
    patched_share = report["patched_count"] / (host_count - report["hostile_count"])
    values_and_defaults = {
        "hosts": (host_count, None),
        "sites": (report["site_count"], None),
        "machine-count": (report["machine_count"], 1),
        "hostile": (report["hostile_count"] / host_count, 0),
        "patched": (patched_share, 0),
        "variants": (report["variant_count"], 1),
        "loss": (report["loss"], 0),
        "lan-loss": (report["loss"], 0),
        "scan-load": (report["scan_load"], 0),
    }
    return " ".join(
        f"--{name} {value:g}"
        for name, (value, default) in values_and_defaults.items()
        if value != default
    )


def load_drills(paths: list[Path]) -> ReportsByOptions:
    drills = defaultdict(list)
    for path in paths:
        report = json.loads(path.read_text())
        if report["faults"] or report["last_host_ms"] is None:
            sys.exit(f"{path}: expected a drill without faults that protected every host")
        drills[format_scenario(report)].append(report)
    return drills


def scale_costs(factor: float) -> dict[str, str]:
    costs = tomllib.loads(COSTS_PATH.read_text())
    return {name: f"{int(cost.removesuffix('us')) * factor:.0f}us" for name, cost in costs.items()}


def format_costs(factor: float) -> str:
    return " ".join(f"--{name} {cost}" for name, cost in scale_costs(factor).items())


def save_costs(factor: float) -> None:
    text = COSTS_PATH.read_text()
    for name, cost in scale_costs(factor).items():
        text = re.sub(f"(?m)^{name} = .*", f'{name} = "{cost}"', text)
    COSTS_PATH.write_text(text)


def simulate_scenarios(
    arguments: argparse.Namespace, scenarios: list[str], factor: float
) -> ReportsByOptions:
    options = f"{format_costs(factor)} {arguments.conditions}"
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {
            scenario: [
                executor.submit(
                    run_simulation, arguments.tocsin, f"{options} {scenario} --seed {seed}"
                )
                for seed in range(1, arguments.seeds + 1)
            ]
            for scenario in scenarios
        }
    return {scenario: [run.result() for run in runs[scenario]] for scenario in scenarios}


def compute_time_ratio(simulations: list[Report], drills: list[Report]) -> float:
    """Return the ratio of the median times to the last host."""
    if any(report.get("last_host_ms") is None for report in simulations):
        sys.exit("a simulation has no last_host_ms: it failed or missed a host")
    simulated_ms, measured_ms = (
        statistics.median(float(report["last_host_ms"]) for report in reports)
        for reports in (simulations, drills)
    )
    return simulated_ms / measured_ms


def compare_drills(arguments: argparse.Namespace, drills: ReportsByOptions, factor: float) -> float:
    """Print each scenario's error, and return the geometric mean of simulated / measured time."""
    print(f"\nCosts multiplied by {factor:.2f}:\n")
    print_row(["Scenario", "Drills", "Measured (ms)", "Simulated (ms)", "Error of the median"])
    print_row(["---"] * 5)
    ratios = []
    for scenario, simulations in simulate_scenarios(arguments, list(drills), factor).items():
        ratios.append(compute_time_ratio(simulations, drills[scenario]))
        times = [
            format_median_and_maximum(reports, "last_host_ms")
            for reports in (drills[scenario], simulations)
        ]
        print_row([f"`{scenario}`", str(len(drills[scenario])), *times, f"{ratios[-1] - 1:+.0%}"])
    return statistics.geometric_mean(ratios)


def fit_cost_factor(arguments: argparse.Namespace, drills: ReportsByOptions) -> float:
    factor = 1.0
    ratio = compare_drills(arguments, drills, factor)
    for _ in range(MAX_FIT_STEP_COUNT):
        if abs(ratio - 1) <= FIT_TOLERANCE:
            break
        factor /= ratio**FIT_DAMPING
        ratio = compare_drills(arguments, drills, factor)
    return factor


def print_predictions(arguments: argparse.Namespace, factor: float) -> None:
    print("\nPredictions:\n")
    print_row(["Scenario", "Last host (ms)", "Median host (ms)", "Gate closures"])
    print_row(["---"] * 4)
    for scenario, reports in simulate_scenarios(arguments, arguments.predict, factor).items():
        keys = ("last_host_ms", "median_host_ms", "connected_gate_closure_count")
        print_row([f"`{scenario}`", *(format_median_and_maximum(reports, key) for key in keys)])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python3 -m benchmarks.calibrate_simulator", description=__doc__
    )
    parser.add_argument("reports", nargs="*", type=Path, help="outputs of `tocsin drill --json`")
    parser.add_argument(
        "--conditions",
        metavar="OPTIONS",
        default=f"--shared-cores {len(os.sched_getaffinity(0))} --tuned-tcp",
        help="simulator options for the machines and the network (default: %(default)s)",
    )
    parser.add_argument("--fit", action="store_true", help="scale all costs to fit the reports")
    parser.add_argument("--save", action="store_true", help=f"fit, and rewrite {COSTS_PATH.name}")
    parser.add_argument(
        "--predict", metavar="OPTIONS", action="append", help="a scenario to simulate afterwards"
    )
    parser.add_argument("--seeds", type=int, default=5, help="simulate seeds 1 to SEEDS")
    parser.add_argument("--jobs", type=int, default=10, help="simulations at once")
    parser.add_argument("--tocsin", type=Path, default=DEFAULT_TOCSIN)
    arguments = parser.parse_args()
    if not arguments.reports and (arguments.fit or arguments.save or not arguments.predict):
        parser.error("reports are required, unless --predict is the only action")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    print("Cells are median / maximum.")
    drills = load_drills(arguments.reports)
    factor = 1.0
    if arguments.fit or arguments.save:
        factor = fit_cost_factor(arguments, drills)
    elif drills:
        compare_drills(arguments, drills, factor)
    if arguments.save:
        save_costs(factor)
    if arguments.predict:
        print_predictions(arguments, factor)
    return 0


if __name__ == "__main__":
    sys.exit(main())

"""Run drill scenarios on real agent processes over several seeds, and print a Markdown table."""

import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path

from benchmarks.drill_scenarios import (
    SCENARIOS,
    SOAK_SCENARIO,
    Report,
    Scenario,
    get_value,
    list_unmet_conditions,
)

DEFAULT_TOCSIN = Path(__file__).resolve().parents[1] / "build/bin/tocsin"
COLUMNS = {
    "Last connected host (ms)": "last_connected_host_ms",
    "Second bug (ms)": "second_bug_last_host_ms",
    "Recovery (ms)": "faults.0.max_recovery_ms",
    "Valid checks": "max_sandbox_checks",
    "Host PSS (MiB)": "resources.host_pss_mib",
    "CPU steal (%)": "resources.cpu_steal_percent",
}


def run_drill(arguments: argparse.Namespace, scenario: Scenario, seed: int) -> Report:
    """Return the drill's report, with the scenario's unmet conditions added to its failures."""
    options = f"--hosts {arguments.hosts} --seed {seed} --deadline 3s --json {scenario.options}"
    command = [str(arguments.tocsin), "drill", *options.split()]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    report = dict(json.loads(result.stdout)) if result.stdout else {"failures": [result.stderr]}
    report["failures"] += list_unmet_conditions(report, scenario.expectations + scenario.targets)
    for failure in report["failures"]:
        print(f"{scenario.name} seed={seed}: {failure}", file=sys.stderr)
    if arguments.output_directory is not None:
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        (arguments.output_directory / f"{scenario.name}-{seed}.json").write_text(json.dumps(report))
    return report


def format_median_and_maximum(reports: list[Report], path: str) -> str:
    values = [value for report in reports if (value := get_value(report, path)) is not None]
    return f"{statistics.median(values):.0f} / {max(values):.0f}" if values else ""


def print_row(cells: list[str]) -> None:
    print("| " + " | ".join(cells) + " |", flush=True)


def main() -> int:
    scenarios = {scenario.name: scenario for scenario in [*SCENARIOS, SOAK_SCENARIO]}
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.run_drills", description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=scenarios, help="default: all but soak")
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--seeds", type=int, default=20, help="run seeds 1 to SEEDS")
    parser.add_argument("--tocsin", type=Path, default=DEFAULT_TOCSIN)
    parser.add_argument("--output-directory", type=Path, help="keep each run's JSON report here")
    arguments = parser.parse_args()

    print(f"Real processes, {arguments.hosts} hosts. Cells are median / maximum.\n")
    print_row(["Scenario", "Passed", *COLUMNS])
    print_row(["---"] * (2 + len(COLUMNS)))
    has_failure = False
    for name in arguments.scenarios or [scenario.name for scenario in SCENARIOS]:
        seeds = range(1, arguments.seeds + 1)
        reports = [run_drill(arguments, scenarios[name], seed) for seed in seeds]
        passed_count = sum(not report["failures"] for report in reports)
        has_failure |= passed_count < len(reports)
        figures = [format_median_and_maximum(reports, path) for path in COLUMNS.values()]
        print_row([name, f"{passed_count} of {len(reports)}", *figures])
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())

"""Runs `tocsin simulate`, for the simulator's experiments and its calibration."""

import json
import subprocess
import time
from pathlib import Path

from benchmarks.drill_scenarios import Report

COSTS_PATH = Path(__file__).with_name("simulator_costs.toml")


def run_simulation(tocsin: Path, options: str) -> Report:
    """Simulate with the measured costs, unless `options` overrides them. Adds `wall_seconds`."""
    start_time = time.monotonic()
    command = [str(tocsin), "simulate", "--json", "--options-file", str(COSTS_PATH)]
    result = subprocess.run(command + options.split(), stdout=subprocess.PIPE, check=False)
    report = dict(json.loads(result.stdout)) if result.stdout else {"passed": False}
    report["wall_seconds"] = time.monotonic() - start_time
    return report

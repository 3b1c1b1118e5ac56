"""Runs every drill scenario on dozens of real agents, without its speed targets."""

import json
import os

import pytest

from benchmarks.drill_scenarios import SCENARIOS, list_unmet_conditions
from harness.cluster import run_tocsin
from tests.system.test_drill import DATA_PATHS


@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: scenario.name)
@pytest.mark.parametrize("data_path", DATA_PATHS)
def test_promises_hold(scenario, data_path):
    options = f"--hosts 36 --sites 4 --benign-rate 30 --json {scenario.options}"
    result = run_tocsin("drill", *options.split(), "--data-path", data_path, check=False)
    if os.geteuid() != 0 and "need access to /dev/net/tun" in result.stderr:
        pytest.skip(result.stderr)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert report["failures"] + list_unmet_conditions(report, scenario.expectations) == []
    assert report["protected_count"] == report["honest_count"] > 1
    assert result.returncode == 0

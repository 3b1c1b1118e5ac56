"""The calibration command, on a report whose true costs are known."""

import json
import re
import subprocess
import sys

from benchmarks.calibrate_simulator import format_costs
from benchmarks.simulation import run_simulation
from harness.cluster import BINARY_DIRECTORY, ROOT_DIRECTORY


def test_fit_recovers_the_cost_factor_of_a_report(tmp_path):
    tocsin = BINARY_DIRECTORY / "tocsin"
    report = run_simulation(tocsin, f"--hosts 40 --sites 2 --shared-cores 2 {format_costs(2)}")
    report.update(host_count=40, site_count=2, machine_count=1, variant_count=1, faults=[])
    report.update(hostile_count=0, patched_count=0, loss=0, scan_load=0)
    report_path = tmp_path / "report.json"
    report_path.write_text(json.dumps(report))
    options = ["--fit", "--seeds", "1", "--conditions", "--shared-cores 2", "--tocsin", tocsin]
    output = subprocess.check_output(
        [sys.executable, "-m", "benchmarks.calibrate_simulator", report_path, *options],
        cwd=ROOT_DIRECTORY,
        text=True,
    )
    assert 1.8 < float(re.findall(r"multiplied by ([\d.]+):", output)[-1]) < 2.2

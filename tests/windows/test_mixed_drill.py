import json

import pytest

from harness.cluster import run_tocsin


@pytest.mark.parametrize(
    "options",
    [
        "--hostile 0.3",
        "--hostile 0.3 --windows-origin",
        "--toy telemetry --windows-origin",
        "--hostile 0.3 --windows-origin --windows-service",
        "--fault crash:windows:saved:saved+1s",
        "--fault empty-disk:windows:saved:saved+1s",
        "--fault partition:windows:0s:6s",
    ],
)
def test_protects_the_hosts_of_both_systems(options):
    options += " --data-path proxy"
    result = run_tocsin("drill", "--json", "--hosts", 12, "--windows", 2, *options.split())
    report = json.loads(result.stdout)
    assert report["protected_count"] == report["honest_count"]
    assert report["benign_blocked_count"] == 0

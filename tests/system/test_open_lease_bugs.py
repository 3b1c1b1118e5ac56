"""Simulations of the open bugs of the lease. They are disabled tests of `sim_tests`."""

import subprocess

import pytest

from harness.cluster import BINARY_DIRECTORY


@pytest.mark.xfail(raises=AssertionError, reason="journal/ explains why no fix is known")
@pytest.mark.parametrize(
    "test_name",
    [
        "sites_serve_within_three_seconds_among_stalled_alerts",
        "closed_fleet_serves_within_ten_seconds_among_stalled_alerts",
        "fleet_whose_agents_wait_for_over_a_second_closes_no_gate",
    ],
)
def test_simulation_of_an_open_bug(test_name):
    arguments = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*{test_name}*"]
    result = subprocess.run(
        [BINARY_DIRECTORY / "sim_tests", *arguments], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout

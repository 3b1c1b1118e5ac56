"""Seeds on which a simulator test once missed its limit."""

import os
import subprocess

import pytest

from harness.cluster import BINARY_DIRECTORY


@pytest.mark.parametrize(
    "test_name, seed",
    [
        ("catch_up_cost_follows_the_difference", 72010),
        ("catch_up_cost_follows_the_difference", 72285),
        ("host_with_an_empty_disk_catches_up_among_liars", 73000),
        pytest.param(
            "host_with_an_empty_disk_catches_up_among_liars",
            210,
            marks=pytest.mark.xfail(
                strict=False, reason="new relayed forgeries postpone the opening to 3.8 s"
            ),
        ),
        *[("previous_committee_expires_after_10_s_of_quorum", seed) for seed in (12, 15, 40, 688)],
    ],
)
def test_simulation_meets_its_limit_on_a_rare_seed(test_name, seed):
    result = subprocess.run(
        [BINARY_DIRECTORY / "sim_tests", f"--gtest_filter=*{test_name}*"],
        env={**os.environ, "TOCSIN_FIRST_SEED": str(seed), "TOCSIN_SEED_COUNT": "1"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout

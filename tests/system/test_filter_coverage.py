"""After one alert, no variant of any toy reaches its bug and no benign request fails."""

import pytest

from benchmarks.filter_coverage import measure_coverage
from toys import load_toys

TOYS = load_toys()
DEFAULT_MAX_SCREENED_SHARE = 0.08
MAX_SCREENED_SHARES = {"customs": 0.20, "dispatch": 0.20}
CASES = sorted(
    {(name, toy.framing) for name, toy in TOYS.items()}
    | {(name, "stream") for name, toy in TOYS.items() if toy.protocol == "tcp"}
)


@pytest.mark.parametrize("name, framing", CASES)
def test_one_alert_stops_every_variant_and_no_benign_request(create_cluster, name, framing):
    cluster = create_cluster(2, TOYS[name], framing=framing)
    report = measure_coverage(cluster, TOYS[name], variant_count=100, request_count=3000)
    assert report.reaching_batch_count == 0
    assert report.blocked_count == report.variant_count
    assert report.count_failed_requests() == 0
    max_screened_share = MAX_SCREENED_SHARES.get(name, DEFAULT_MAX_SCREENED_SHARE)
    assert report.second_half.screened_share < max_screened_share
    assert report.check_count == 1


@pytest.mark.parametrize("name, framing", CASES)
def test_screens_under_a_quarter_after_750_requests(create_cluster, name, framing):
    cluster = create_cluster(2, TOYS[name], framing=framing)
    report = measure_coverage(cluster, TOYS[name], variant_count=100, request_count=1500)
    assert report.reaching_batch_count == 0
    assert report.second_half.screened_share < 0.25

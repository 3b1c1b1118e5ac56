"""After one alert, no variant of any toy reaches its bug and no benign request fails."""

import pytest

from benchmarks.filter_coverage import measure_coverage
from toys import load_toys

TOYS = load_toys()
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
    assert report.check_count == 1

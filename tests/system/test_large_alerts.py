"""Alerts of several hundred kB between sites, compressed or in stripes."""

import random

import pytest

from harness import cluster as cluster_module
from harness.releases import get_release_directory
from tests.system import freight
from tests.system.alerts import encode_alert
from tests.system.freight import FREIGHT

FILLER_BYTES = 300_000
FILLERS = {"constant": b"A" * FILLER_BYTES, "random": random.Random(1).randbytes(FILLER_BYTES)}


def flood_large_alert(cluster, filler_name, path):
    messages = [freight.TRIGGER, FILLERS[filler_name]]
    path.write_bytes(encode_alert(FREIGHT.name, messages, freight.TRIGGER_LOCATION))
    cluster.hosts[0].run("alert", "submit", path)
    for host in cluster:
        host.wait_for_filter_count(1)
    for host in cluster:
        status = host.get_status()
        assert (status["lease"]["lapse_count"], status["overlay"]["penalty_count"]) == (0, 0)
    alert_ids = {alert["id"] for host in cluster for alert in host.query("alert", "list")}
    assert len(alert_ids) == 1


@pytest.mark.parametrize("filler_name", FILLERS)
def test_large_alert_reaches_every_site(create_cluster, tmp_path, filler_name):
    flood_large_alert(create_cluster(8, FREIGHT, site_count=4), filler_name, tmp_path / "alert")


@pytest.mark.upgrade
@pytest.mark.parametrize("filler_name", FILLERS)
def test_large_alert_reaches_hosts_of_version_0_5_0(
    create_cluster, monkeypatch, tmp_path, filler_name
):
    cluster = create_cluster(6, site_count=3)
    for host in cluster:
        host.add_toy(FREIGHT)
    old_hosts = [cluster.hosts[index] for index in (1, 2, 4, 5)]
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", get_release_directory("0.5.0") / "tocsin")
        for host in old_hosts:
            host.start()
    cluster.start([host for host in cluster if host not in old_hosts])
    for host in old_hosts:
        host.wait_until_serving()
    flood_large_alert(cluster, filler_name, tmp_path / "alert")

"""A fleet of an earlier release upgrades host by host during an outbreak."""

import signal

import pytest

from harness import cluster as cluster_module
from harness.releases import get_release_directory
from tests.system import freight
from tests.system.alerts import encode_alert
from tests.system.freight import FREIGHT, MANIFEST

pytestmark = pytest.mark.upgrade


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
@pytest.mark.parametrize("site_count", [1, 3])
def test_rolling_upgrade_misses_no_alert_and_closes_no_other_gate(
    create_cluster, monkeypatch, site_count, release
):
    cluster = create_cluster(6, site_count=site_count)
    hosts = cluster.hosts
    programs = {"old": get_release_directory(release) / "tocsin", "new": cluster_module.TOCSIN}
    for host in hosts:
        host.add_toy(FREIGHT)
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", programs["old"])
        cluster.start()

    def assert_undisturbed(host):
        status = host.get_status()
        assert (status["lease"]["lapse_count"], status["overlay"]["penalty_count"]) == (0, 0)
        assert not status["key_cloned"]

    def restart_host(host, version, origin=None, toy=None, filter_count=0):
        """If `origin` is given, it raises an alert while `host` is down."""
        assert_undisturbed(host)
        host.stop(signal.SIGTERM)
        if origin is not None:
            freight.send_trigger(origin, toy)
            for peer in set(hosts) - {host}:
                peer.wait_for_filter_count(filter_count)
        with monkeypatch.context() as patch:
            patch.setattr(cluster_module, "TOCSIN", programs[version])
            cluster.start([host])
        if origin is not None:
            freight.assert_protected(host, toy)

    for host in hosts[:3]:
        restart_host(host, "new")
    restart_host(hosts[3], "old", origin=hosts[0], toy=FREIGHT, filter_count=1)
    restart_host(hosts[3], "new", origin=hosts[5], toy=MANIFEST, filter_count=2)
    for host in hosts[4:]:
        restart_host(host, "new")
    for host in hosts:
        assert_undisturbed(host)
        assert host.get_status()["filter_count"] == 2


@pytest.mark.parametrize("site_count", [1, 2])
def test_hosts_of_version_0_6_0_get_a_compressible_alert(
    create_cluster, monkeypatch, tmp_path, site_count
):
    cluster = create_cluster(4, site_count=site_count)
    origin, *old_hosts, late_host = cluster.hosts
    for host in cluster:
        host.add_toy(FREIGHT)
    origin.start()

    def start_old_hosts(hosts):
        with monkeypatch.context() as patch:
            patch.setattr(cluster_module, "TOCSIN", get_release_directory("0.6.0") / "tocsin")
            cluster.start(hosts)

    start_old_hosts(old_hosts)
    origin.wait_until_serving()
    messages = [freight.TRIGGER, b"A" * 3000]
    (tmp_path / "alert").write_bytes(encode_alert(FREIGHT.name, messages, freight.TRIGGER_LOCATION))
    origin.run("alert", "submit", tmp_path / "alert")
    start_old_hosts([late_host])
    for host in cluster:
        host.wait_for_filter_count()
        assert host.get_status()["overlay"]["penalty_count"] == 0

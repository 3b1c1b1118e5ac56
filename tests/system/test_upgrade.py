"""A rolling upgrade from version 0.4.0, under load and with an alert half-way."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import cluster as cluster_module
from harness.cluster import Host, wait_until
from harness.releases import get_release_directory
from tests.system import freight
from tests.system import test_replica_fidelity as barcodes
from tests.system.freight import FREIGHT, MANIFEST
from tests.system.test_operator_state import read_inventory, sign_roster

pytestmark = pytest.mark.upgrade


@contextlib.contextmanager
def use_previous_version(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", get_release_directory("0.4.0") / "tocsin")
        yield


@pytest.mark.parametrize("is_origin_upgraded", [False, True])
def test_mixed_versions_serve_and_exchange_alerts(create_cluster, monkeypatch, is_origin_upgraded):
    with use_previous_version(monkeypatch):
        cluster = create_cluster(6, FREIGHT, site_count=2)
        freight.protect_cluster(cluster)
    hosts = cluster.hosts

    def run_under_load(action, interrupted_host):
        """Check that every other host answers each benign request during `action`."""
        is_done = threading.Event()

        def send_sessions():
            while not is_done.wait(0.02):
                for host in set(hosts) - {interrupted_host}:
                    freight.assert_serves_benign_sessions(host, count=2)

        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(send_sessions)
            try:
                action(interrupted_host)
            finally:
                is_done.set()
            load.result()

    def upgrade_host(host):
        filter_ids = {entry["id"] for entry in host.query("filter", "list")}
        host.stop(signal.SIGTERM)
        cluster.start([host])
        host.wait_for_filter_count(len(filter_ids))
        assert {entry["id"] for entry in host.query("filter", "list")} == filter_ids

    def raise_alert(origin):
        freight.send_trigger(origin, MANIFEST)
        for host in hosts:
            host.wait_for_filter_count(2)

    for host in hosts[::2]:
        run_under_load(upgrade_host, host)
    run_under_load(raise_alert, hosts[0 if is_origin_upgraded else 1])
    for host in hosts:
        overlay = host.get_status()["overlay"]
        assert (overlay["muted_hosts"], overlay["penalty_count"]) == ([], 0)
    for host in hosts[1::2]:
        run_under_load(upgrade_host, host)
    for host in hosts:
        for toy in (FREIGHT, MANIFEST):
            freight.assert_protected(host, toy)


def test_alert_of_version_3_mutes_nobody_in_another_site(create_cluster, monkeypatch):
    cluster = create_cluster(4, site_count=2)
    *upgraded_hosts, old_host = cluster.hosts
    origin = upgraded_hosts[0]
    rows = [dict(row, site="first") for row in read_inventory(cluster)]
    rows[-1]["site"] = "second"
    os.replace(sign_roster(cluster, rows), cluster.directory / "roster.signed")
    for host in cluster:
        host.add_toy(FREIGHT)
    tls_hosts = [Host(host.directory, 0, cluster.ports.reserve_ports()) for host in upgraded_hosts]
    for host in tls_hosts:
        barcodes.add_barcode_service(host, "named")
    with use_previous_version(monkeypatch):
        old_host.start()
    cluster.start(upgraded_hosts)
    old_host.wait_until_serving()
    barcodes.send_request(barcodes.connect_tls(tls_hosts[0]), "/encode", text=barcodes.TRIGGER)
    origin.wait_for_filter_count(1)
    assert barcodes.read_alert_version(origin) == 3
    wait_until(lambda: old_host.get_status()["overlay"]["malformed_message_count"])
    assert old_host.get_status()["overlay"]["penalty_count"] == 0
    freight.send_trigger(origin)
    old_host.wait_for_filter_count(1)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see journal/opening-rule.md")
def test_host_of_version_0_4_0_reopens_after_an_alert_of_version_3(create_cluster, monkeypatch):
    cluster = create_cluster(4)
    *upgraded_hosts, old_host = cluster.hosts
    for host in cluster:
        barcodes.add_barcode_service(host, "named")
    with use_previous_version(monkeypatch):
        old_host.start()
    cluster.start(upgraded_hosts)
    old_host.wait_until_serving()
    connection = barcodes.connect_tls(upgraded_hosts[0])
    barcodes.send_request(connection, "/encode", text=barcodes.TRIGGER)
    for host in upgraded_hosts:
        host.wait_for_filter_count(1)
    old_host.stop(signal.SIGTERM)
    with use_previous_version(monkeypatch):
        old_host.start()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: old_host.get_status().get("serving"), 15)
    assert old_host.get_status()["serving"]

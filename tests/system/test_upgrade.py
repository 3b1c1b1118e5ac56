"""A rolling upgrade from version 0.4.0, under load and with an alert half-way."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import cluster as cluster_module
from tests.system import freight
from tests.system.freight import FREIGHT, MANIFEST


@pytest.mark.skipif(
    "TOCSIN_PREVIOUS_BINARY_DIRECTORY" not in os.environ,
    reason="TOCSIN_PREVIOUS_BINARY_DIRECTORY must hold the programs of version 0.4.0",
)
@pytest.mark.parametrize("is_origin_upgraded", [False, True])
def test_mixed_versions_serve_and_exchange_alerts(create_cluster, monkeypatch, is_origin_upgraded):
    with monkeypatch.context() as patch:
        directory = Path(os.environ["TOCSIN_PREVIOUS_BINARY_DIRECTORY"])
        patch.setattr(cluster_module, "TOCSIN", directory / "tocsin")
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

"""A data directory that an earlier release has written opens whole. No peer can refill it."""

import signal

import pytest

from harness import cluster as cluster_module
from harness.cluster import Host
from harness.releases import get_release_directory
from tests.system import freight
from tests.system.test_directives import issue_directive
from tests.system.test_operator_state import read_inventory, sign_roster
from toys import load_toys

pytestmark = pytest.mark.upgrade

TOYS = load_toys()
PROTECTED_TOYS = ("freight", "freight-manifest", "telemetry")
LOCALLY_DISABLED_TOY, DIRECTED_TOY = "dispatch", "spooler"
SERVICES = ("freight", "telemetry", LOCALLY_DISABLED_TOY, DIRECTED_TOY)


def export_alerts(host):
    """Return the encoding of each stored alert, by its ID."""
    alerts = {}
    for alert_id in {entry["id"] for entry in host.query("alert", "list")}:
        path = host.directory / "exported.alert"
        path.unlink(missing_ok=True)
        host.run("alert", "export", alert_id, "-o", path)
        alerts[alert_id] = path.read_bytes()
    return alerts


def list_filters(host):
    """Filter IDs and sites are left out, because they change with the build ID and the version."""
    entries = [entry for entry in host.query("filter", "list") if entry["state"] != "retired"]
    keys = ("service", "alert_id", "state", "saved")
    return sorted(tuple(entry[key] for key in keys) for entry in entries)


def find_filter_id(host, service):
    (entry,) = (entry for entry in host.query("filter", "list") if entry["service"] == service)
    return entry["id"]


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def test_store_opens_whole_after_a_crash_of_the_release(create_cluster, monkeypatch, version):
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", get_release_directory(version) / "tocsin")
        (host,) = cluster = create_cluster(1)
        ports = cluster.ports
        clients = {name: Host(host.directory, 0, ports.reserve_ports()) for name in SERVICES}
        for name, service_client in clients.items():
            service_client.add_toy(TOYS[name])
        cluster.start()
        for count, name in enumerate((*PROTECTED_TOYS, LOCALLY_DISABLED_TOY, DIRECTED_TOY), 1):
            freight.send_trigger(clients[name.partition("-")[0]], TOYS[name])
            host.wait_for_status(lambda status: status["filter_count"] == count)
            host.wait_until_serving()
        filter_id = find_filter_id(host, LOCALLY_DISABLED_TOY)
        host.run("filter", "disable", filter_id, "--reason", "maintenance")
        if version != "0.3.0":  # It has no directives.
            filter_id = find_filter_id(host, DIRECTED_TOY)
            issue_directive(cluster, "disable-filters", filter_id, "--for", "1h")
        rows = [dict(row, site="moved") for row in read_inventory(cluster)]
        host.run("roster", "apply", sign_roster(cluster, rows))
        host.wait_for_status(lambda status: status["site"] == "moved")
        old_alerts, old_filters = export_alerts(host), list_filters(host)
        host.stop(signal.SIGKILL)
    disabled_count = 1 if version == "0.3.0" else 2
    assert [entry[2] for entry in old_filters].count("disabled") == disabled_count
    assert len(old_alerts) >= len(old_filters) == 5
    raised_count = len(host.read_events("alert_raised"))

    for _ in range(2):  # The second start reads what the first has converted.
        cluster.start()
        for name in PROTECTED_TOYS:
            freight.assert_protected(clients[name.partition("-")[0]], TOYS[name])
        host.wait_for_status(lambda _: list_filters(host) == old_filters)
        assert export_alerts(host) == old_alerts
        assert host.get_status()["site"] == "moved"
        entry = host.query("filter", "show", find_filter_id(host, LOCALLY_DISABLED_TOY))
        assert entry["disabled_reason"] == "maintenance"
        host.stop(signal.SIGTERM)
    assert len(host.read_events("alert_raised")) == raised_count

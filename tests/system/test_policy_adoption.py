"""`service adopt` and the host's own units where the fleet's policy names them too."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.test_adopt import has_restart_policy, start_store
from tests.system.test_packaged_join import apply_policy, create_hosts, list_modes  # noqa: F401

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")


@pytest.fixture
def host(create_hosts):  # noqa: F811
    (host,) = create_hosts(1)
    start_store(host)
    return host


def test_refused_undo_keeps_the_table(host):
    host.run("service", "adopt", "store", "--apply", "--allow", "10.0.0.0/8")
    config = host.config_path.read_text()
    apply_policy(host, 1, '{ service = "store", unit = "store" }')
    result = host.run("service", "adopt", "store", "--undo", check=False)
    assert "the fleet's policy adopts unit=store.service" in result.stderr
    assert host.config_path.read_text() == config


def test_adopt_reports_the_mode_that_the_policy_sets(host):
    apply_policy(host, 1, '{ mode = "enforce" }')
    result = host.run("service", "adopt", "store", "--apply", "--mode", "observe", check=False)
    assert 'the fleet\'s policy sets mode="enforce"' in result.stderr and not list_modes(host)
    assert 'overrides that with mode = "enforce"' in host.run("service", "adopt", "store").stdout


def test_status_warns_while_the_policys_unit_has_another_name(host):
    host.run("service", "adopt", "store", "--apply")
    apply_policy(host, 1, '{ service = "cargo", unit = "store" }')
    host.wait_for_status(lambda status: "service=cargo is not adopted" in str(status["warnings"]))
    assert host.query("fleet", "status", "--service", "cargo")["totals"]["no_filter_count"] == 1
    host.write_file(
        "/etc/tocsin/tocsin.toml",
        host.config_path.read_text().replace('name = "store"', 'name = "cargo"'),
    )
    host.run("config", "reload")
    host.wait_for_status(lambda status: not status["warnings"])


def test_uninstalled_unit_is_absent_and_keeps_its_gate(host):
    apply_policy(host, 1, '{ service = "store", unit = "store", mode = "enforce" }')
    wait_until(lambda: has_restart_policy(host))
    host.run_shell(
        """systemctl stop store; mv /etc/systemd/system/store.service /run/; systemctl daemon-reload
        systemctl restart tocsin"""
    )
    host.wait_for_status(
        lambda status: status["serving"] and not status["services"] and not status["warnings"]
    )
    assert "not-found" in host.get_status()["policy"]["absent_units"][0]["reason"]
    assert host.query("fleet", "status")["totals"]["cannot_verify_count"] == 0
    host.run_shell("mv /run/store.service /etc/systemd/system/; systemctl daemon-reload")
    assert has_restart_policy(host)
    host.run_shell("systemctl start store")
    wait_until(lambda: list_modes(host) == {"store": "enforce"})

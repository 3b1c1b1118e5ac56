"""`tocsin join` and the policy's adoptions on hosts that have only installed the package."""

import contextlib
import os

import pytest

from harness.cluster import wait_until
from tests.system.joined_fleet import list_names
from tests.system.systemd_host import connect_hosts, create_systemd_host
from tests.system.test_adopt import has_restart_policy, send_request, start_store

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

FOUNDING_SCRIPT = """
tocsin key generate /run/operator.key >&2
tocsin fleet create --key /run/operator.key --name first --site Hull --address 10.99.0.1
"""


@pytest.fixture
def create_hosts(package_path, tmp_path):
    with contextlib.ExitStack() as stack:

        def create(host_count):
            hosts = []
            for index in range(host_count):
                (directory := tmp_path / f"host-{index}").mkdir()
                hosts.append(
                    stack.enter_context(create_systemd_host(package_path, directory, False))
                )
            connect_hosts(hosts)
            hosts[0].run("join", hosts[0].run_shell(FOUNDING_SCRIPT).stdout)
            return hosts

        yield create


def get_address(host, name):
    hosts = host.query("roster", "show")["hosts"]
    return next(entry["address"] for entry in hosts if entry["name"] == name)


def test_hosts_join_change_their_address_and_are_replaced(create_hosts):
    issuer, host, replacement = create_hosts(3)
    token = issuer.run("token", "create").stdout
    template = host.config_path.read_text()
    assert "incomplete" in host.run("join", token[:-5], check=False).stderr
    assert host.config_path.read_text() == template

    host.run_shell("hostname dock-2")
    assert "dock-2 has joined site Hull at 10.99.0.2:17400" in host.run("join", token).stdout
    host.run_shell("systemctl is-enabled tocsin")
    assert host.get_status()["serving"] and not host.query("join", token)["changed"]

    host.run_shell("ip address flush dev fleet0; ip address add 10.99.0.20/24 dev fleet0")
    wait_until(lambda: get_address(issuer, "dock-2") == "10.99.0.20:17400")
    host.wait_until_serving()

    host.run_shell("systemctl stop tocsin")
    replacement.run("join", token, "--name", "dock-2")
    assert get_address(issuer, "dock-2") == "10.99.0.3:17400"
    assert list_names(replacement) == {"first", "dock-2"}
    report = issuer.query("fleet", "test")
    assert report["protected_count"] == report["host_count"] == 2


def apply_policy(host, version, rules, check=True):
    host.write_file("/run/policy.toml", f"version = {version}\nrule = [{rules}]")
    return host.run_shell(
        """cd /run; tocsin policy sign policy.toml --key operator.key
        tocsin policy apply policy.signed""",
        check,
    )


def list_modes(host):
    services = host.get_status().get("services", [])
    return {service["name"]: service["mode"] for service in services if service["running"]}


def test_policy_adopts_running_units_and_releases_them(create_hosts):
    (host,) = create_hosts(1)
    start_store(host)
    config, run = host.config_path.read_text(), host.describe_run("store")
    rule = '{ service = "store", unit = "store", mode = "enforce" }'
    apply_policy(host, 1, rule + ', { service = "redis", unit = "redis-server" }')
    wait_until(lambda: list_modes(host) == {"store": "enforce"} and has_restart_policy(host))
    assert send_request(host, "ping") == "ok" and host.describe_run("store") == run
    absent_units = [{"service": "redis", "reason": "it does not run"}]
    host.wait_for_status(lambda status: status["policy"]["absent_units"] == absent_units)
    result = host.run("service", "adopt", "store", "--undo", check=False)
    assert "the fleet's policy adopts unit=store.service" in result.stderr
    host.run("service", "test", "store", "--recent")
    discovered = host.query("service", "discover")
    assert [entry["is_protected"] for entry in discovered if entry["name"] == "store"] == [True]
    assert host.query("fleet", "status")["policies"][0]["absent_services"] == ["redis"]
    for typo in ('{ service = "store", unit = "stoer" }', '{ service = "stoer", unit = "store" }'):
        result = apply_policy(host, 2, typo, check=False)
        assert "service=store runs as unit=store.service" in result.stderr
    assert list_modes(host) == {"store": "enforce"}

    host.run_shell("systemctl start redis-server; systemctl restart tocsin")
    wait_until(lambda: list_modes(host) == {"store": "enforce", "redis": "observe"})
    assert has_restart_policy(host) and host.config_path.read_text() == config

    host.run_shell("cp /var/lib/tocsin/data/policy /run/first-policy")
    apply_policy(host, 2, "")
    wait_until(lambda: not host.get_status()["services"] and not has_restart_policy(host))
    assert send_request(host, "ping") == "ok" and host.describe_run("store") == run
    (entry,) = host.query("fleet", "status", "--service", "store")["hosts"]
    assert entry["states"] == ["no_filter"]  # The fleet knows no bug of it.

    version_script = "cat /var/lib/tocsin-loader/policy-*[0-9a-f]"
    wait_until(lambda: host.run_shell(version_script).stdout == "2")

    # The agent's user can put the old policy back, but the loader no longer honours it.
    host.run_shell(
        """systemctl stop tocsin; systemctl restart tocsin-loader
        rm /var/lib/tocsin/host.key.policy
        cp /run/first-policy /var/lib/tocsin/data/policy; systemctl start tocsin"""
    )
    host.wait_for_status(lambda status: "version=1 is older than version=2" in str(status))
    assert not has_restart_policy(host)

"""Hosts that return to a fleet with an issuer or a policy, after a stop or with an old disk."""

import hashlib
import os
import shutil
import signal
import struct
import time

import pytest

from harness.cluster import wait_until
from tests.system import freight
from tests.system.freight import FREIGHT
from tests.system.joined_fleet import JoinedFleet, list_names
from tests.system.test_adopt import start_store
from tests.system.test_packaged_join import create_hosts, list_modes  # noqa: F401
from tests.system.test_policy import apply_policy, get_settings, wait_for_policy

SCREEN_RULE = 'rule = [{ gate_policy = "screen" }]\n'
STORE_RULE = '{ service = "store", unit = "store", mode = "enforce" }'

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")


@pytest.fixture
def create_fleet(tmp_path):
    fleets = []

    def create(*grant_options):
        fleets.append(JoinedFleet(tmp_path / "fleet", *grant_options))
        return fleets[0]

    yield create
    for fleet in fleets:
        fleet.close()


def remove_state(host, keeps_backups):
    host.stop(signal.SIGTERM)
    shutil.rmtree(host.data_directory)
    for path in [] if keeps_backups else host.directory.glob("host.key.*"):
        path.unlink()


def set_waited_time(host, waited_ms):
    """Edit the saved policy of a stopped host."""
    magic = b"TOCSIN POLICY STATE 1\n"
    path = host.data_directory / "policy"
    state = magic + struct.pack(">Q", waited_ms) + path.read_bytes()[len(magic) + 8 : -32]
    path.write_bytes(state + hashlib.sha256(state).digest())
    (host.directory / "host.key.policy").unlink(missing_ok=True)


def test_emptied_issuer_keeps_its_witnesses_and_fetches_the_filters(create_fleet):
    fleet = create_fleet("--probation", "2s")
    issuer, token = fleet.issuer, fleet.create_token()
    hosts = [fleet.join_host(token, name, FREIGHT) for name in "abc"]
    fleet.wait_for_witness_count(4)
    freight.send_trigger(hosts[0])
    for host in hosts:
        host.wait_for_filter_count(1)
    remove_state(issuer, keeps_backups=True)
    issuer.add_toy(FREIGHT)
    for host in hosts:
        host.stop(signal.SIGTERM)
    issuer.start()
    issuer.wait_for_status(lambda status: status["roster_host_count"] == 4)
    assert not issuer.get_status()["serving"]
    for host in hosts:
        host.start()
    issuer.wait_for_filter_count(1)


def test_issuer_with_only_the_founding_roster_learns_the_fleet(create_fleet):
    fleet = create_fleet("--probation", "2s", "--rate", "3/h")
    token = fleet.create_token()
    for name in "abc":
        fleet.join_host(token, name)
    fleet.wait_for_witness_count(4)
    remove_state(fleet.issuer, keeps_backups=False)
    fleet.issuer.start()
    fleet.wait_for_witness_count(4)
    assert list_names(fleet.issuer) == {"first", *"abc"}


@pytest.mark.xfail(reason="nothing on its disk shows that the fleet has other hosts")
def test_issuer_with_only_the_founding_roster_stays_closed_while_cut_off(create_fleet):
    fleet = create_fleet()
    host = fleet.join_host(fleet.create_token(), "a")
    signed_path = fleet.sign_next_roster("authorise", "--new-hosts", "confirm")
    fleet.issuer.run("roster", "apply", signed_path)
    fleet.wait_for_witness_count(2)
    host.stop()
    remove_state(fleet.issuer, keeps_backups=False)
    fleet.issuer.start()
    with pytest.raises(TimeoutError):
        wait_until(lambda: fleet.issuer.get_status().get("serving"), 10)


def test_host_that_knows_only_the_stopped_issuer_gets_a_lease(create_fleet):
    fleet = create_fleet("--probation", "2s")
    token = fleet.create_token()
    host = fleet.join_host(token, "a")
    remove_state(host, keeps_backups=False)
    for name in "bcde":
        fleet.join_host(token, name)
    fleet.wait_for_witness_count(6)
    fleet.issuer.stop()
    fleet.start_host(host)
    assert list_names(host) == {"first", *"abcde"}


def test_only_witness_awaits_the_other_sites_before_it_attests(create_fleet):
    fleet = create_fleet()
    host = fleet.join_host(fleet.create_token(), "local")
    fleet.join_host(fleet.create_token("--site", "Leeds"), "remote")
    fleet.wait_for_names({"first", "local", "remote"})
    for member in (host, fleet.issuer):
        member.stop(signal.SIGTERM)
    host.start()
    start_time = time.monotonic()
    fleet.issuer.start()
    host.wait_until_serving()
    assert time.monotonic() - start_time >= 1.25  # The reply timeout of docs/lease.md.


def test_operator_signs_the_next_roster_although_two_hosts_share_an_address(create_fleet):
    fleet = create_fleet()
    token = fleet.create_token()
    host, stopped_host = [fleet.join_host(token, name) for name in "ab"]
    host.stop()
    stopped_host.stop()
    host.peer_port = stopped_host.peer_port
    fleet.run_join(host, token["token"], "a")
    fleet.start_host(host)
    for action, version in (("authorise", 2), ("revoke", 3)):
        signed_path = fleet.sign_next_roster(action, "--new-hosts", "confirm")
        fleet.issuer.run("roster", "apply", signed_path)
        host.wait_for_status(lambda status: status["roster_version"] == version)
    assert list_names(host) == {"first", "a", "b"}


def test_restart_of_the_issuer_keeps_its_used_rate(create_fleet):
    fleet = create_fleet("--rate", "1/h")
    token = fleet.create_token()
    fleet.join_host(token, "a")
    fleet.issuer.stop()
    fleet.start_host(fleet.issuer)
    assert "rate=1/h" in fleet.get_join_error(token["token"], "b")


def test_returning_host_takes_the_policy_in_force_but_not_the_canarys(create_cluster):
    canary, peer, host = cluster = create_cluster(3, FREIGHT)
    host.stop()
    apply_policy(cluster, f"version = 1\n{SCREEN_RULE}")
    wait_for_policy(peer, 1, "in force")
    apply_policy(cluster, 'version = 2\nstage = [{ hosts = ["host-0"] }, { delay = "1d" }]')
    wait_for_policy(canary, 2, "in force")
    wait_for_policy(peer, 1, "waiting")
    cluster.start([host])
    wait_for_policy(host, 1, "waiting")
    assert get_settings(host)[1] == "screen"
    assert [event["policy_version"] for event in host.read_events("policy_applied")] == [1]


def test_emptied_host_does_not_repeat_the_delay_of_its_stage(create_cluster):
    first_host, host = cluster = create_cluster(2)
    cluster.start()
    apply_policy(cluster, 'version = 1\nstage = [{ delay = "1h" }]')
    remove_state(host, keeps_backups=False)
    first_host.stop(signal.SIGTERM)
    set_waited_time(first_host, 3_600_000)
    cluster.start()
    wait_for_policy(host, 1, "in force")


def sign_store_policy(host, version, rule):
    host.write_file("/run/policy.toml", f"version = {version}\nrule = [{rule}]")
    host.run_shell("cd /run; tocsin policy sign policy.toml --key operator.key")


def apply_signed_policy(host):
    return host.run("policy", "apply", "/run/policy.signed", check=False)


@needs_root
def test_policys_unit_stays_enforced_without_its_table_or_the_data(create_hosts):  # noqa: F811
    (host,) = create_hosts(1)
    start_store(host)
    config = host.config_path.read_text()
    host.run("service", "adopt", "store", "--apply", "--mode", "enforce")
    sign_store_policy(host, 1, STORE_RULE)
    assert apply_signed_policy(host).returncode == 0
    host.config_path.write_text(config)
    host.run("config", "reload")
    assert list_modes(host) == {"store": "enforce"}
    assert "unit_adopted" not in host.run_shell("cat /var/lib/tocsin/data/events.jsonl").stdout

    host.run_shell("systemctl stop tocsin; rm -r /var/lib/tocsin/data/*; systemctl start tocsin")
    wait_until(lambda: list_modes(host) == {"store": "enforce"})


@needs_root
def test_misspelt_unit_is_refused_while_the_unit_has_not_started_yet(create_hosts):  # noqa: F811
    (host,) = create_hosts(1)
    start_store(host)
    sign_store_policy(host, 1, STORE_RULE)
    assert apply_signed_policy(host).returncode == 0
    wait_until(lambda: list_modes(host) == {"store": "enforce"})
    sign_store_policy(host, 2, '{ service = "store", unit = "stoer" }')
    host.run_shell("systemctl stop store; systemctl restart tocsin")
    host.wait_for_status(lambda status: status.get("policy", {}).get("version") == 1)
    assert "service=store runs as unit=store.service" in apply_signed_policy(host).stderr


@needs_root
def test_commands_see_a_unit_that_the_policy_names_by_alias(
    create_hosts, create_cluster, tmp_path  # noqa: F811
):
    (origin,) = create_cluster(1, FREIGHT)
    freight.send_trigger(origin)
    origin.wait_for_filter_count(1)
    (alert,) = wait_until(lambda: origin.query("alert", "list"))
    origin.run("alert", "export", alert["id"], "-o", tmp_path / "freight.alert")

    (host,) = create_hosts(1)
    start_store(host)
    host.run_shell("ln -s store.service /etc/systemd/system/depot.service; systemctl daemon-reload")
    sign_store_policy(host, 1, '{ service = "freight", unit = "depot", mode = "enforce" }')
    assert apply_signed_policy(host).returncode == 0
    wait_until(lambda: list_modes(host) == {"freight": "enforce"})

    def is_discovered():
        entries = host.query("service", "discover")
        return any(entry["unit"] == "store.service" and entry["is_protected"] for entry in entries)

    wait_until(is_discovered)  # The commands read the saved policy.
    for selector in ("store", "--all"):
        result = host.run("service", "adopt", selector, "--undo", check=False)
        assert "the fleet's policy adopts unit=" in result.stderr
    host.write_file("/run/alert.hex", (tmp_path / "freight.alert").read_bytes().hex().upper())
    host.run_shell("basenc --base16 -d /run/alert.hex > /run/freight.alert")
    host.run("alert", "export", "/run/freight.alert", "-o", "/run/freight.pcap")

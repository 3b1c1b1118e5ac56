"""The signed policy on real agents. test_packaged_join.py covers the adoption of units."""

import hashlib
import json
import signal
import struct
import subprocess

import pytest

from harness.cluster import run_tocsin, wait_until
from tests.system import freight
from tests.system.freight import FREIGHT
from tests.system.joined_fleet import JoinedFleet, sign_policy


def apply_policy(cluster, text, *options, check=True):
    signed_path = sign_policy(cluster.directory / "operator.key", text)
    return cluster.hosts[0].run("policy", "apply", signed_path, *options, check=check)


def wait_for_policy(host, version, state):
    host.wait_for_status(
        lambda status: (status["policy"]["version"], status["policy"]["state"]) == (version, state)
    )


def get_settings(host):
    service = host.get_service_status()
    return service["mode"], service["gate_policy"], service["exempt_networks"]


def test_rules_apply_by_site_and_service_and_survive_a_restart(create_cluster):
    first_host, second_host = cluster = create_cluster(2, FREIGHT, site_count=2)
    text = """version = 1
        [[rule]]
        gate_policy = "screen"
        [[rule]]
        service = "freight"
        sites = ["site-1"]
        mode = "observe"
        exempt_networks = ["10.20.0.0/16"]
        [[rule]]
        service = "another"
        gate_policy = "hold"
    """
    apply_policy(cluster, text)
    for host in cluster:
        wait_for_policy(host, 1, "in force")
    assert get_settings(first_host) == ("enforce", "screen", [])
    assert get_settings(second_host) == ("observe", "screen", ["10.20.0.0/16"])
    wait_until(lambda: second_host.run("policy", "show", check=False).stdout == text)
    first_host.stop(signal.SIGTERM)
    second_host.stop(signal.SIGTERM)
    second_host.start()
    wait_for_policy(second_host, 1, "in force")
    second_host.wait_for_status(lambda status: status["services"])
    assert get_settings(second_host) == ("observe", "screen", ["10.20.0.0/16"])
    cluster.start([first_host])
    apply_policy(cluster, "version = 2")
    wait_for_policy(second_host, 2, "in force")
    assert get_settings(second_host) == ("enforce", "hold", [])


def test_stages_wait_and_a_newer_version_stops_the_roll_out(create_cluster):
    hosts = (cluster := create_cluster(4, FREIGHT)).hosts
    apply_policy(cluster, "version = 1")
    for host in hosts:
        wait_for_policy(host, 1, "in force")
    text = """version = 2
        rule = [{ mode = "observe" }]
        stage = [
            { hosts = ["host-0"] },
            { hosts = ["host-1"], delay = "1s" },
            { hosts = ["host-2"], delay = "1d" },
        ]
    """
    report = json.loads(apply_policy(cluster, text, "--json").stdout)
    assert (report["stage_host_counts"], report["unstaged_host_count"]) == ([1, 1, 1], 1)
    states = [(2, "in force"), (2, "in force"), (1, "waiting"), (1, "not in a stage")]
    for host, state in zip(hosts, states):
        wait_for_policy(host, *state)
    assert [get_settings(host)[0] for host in hosts] == ["observe"] * 2 + ["enforce"] * 2
    policies = hosts[0].query("fleet", "status")["policies"]
    assert {(row["version"], row["host_count"]) for row in policies} == {(1, 2), (2, 2)}
    apply_policy(cluster, "version = 3")
    for host in hosts:
        wait_for_policy(host, 3, "in force")
        assert get_settings(host)[0] == "enforce"
    assert [event["policy_version"] for event in hosts[2].read_events("policy_applied")] == [1, 3]


def test_stop_of_the_agent_keeps_the_time_that_a_stage_has_waited(create_cluster):
    (host,) = cluster = create_cluster(1)
    cluster.start()
    apply_policy(cluster, 'version = 1\nstage = [{ delay = "1h" }]')
    host.wait_for_status(lambda status: 0 < status["policy"]["remaining_delay_ms"] < 3_598_000)
    host.stop(signal.SIGTERM)
    cluster.start()
    assert host.get_status()["policy"]["remaining_delay_ms"] < 3_598_000


def sign_unchecked_policy(key_path, version, text):
    """Sign as a later release would, whose policy may have keys that this one does not know."""
    magic = b"TOCSIN POLICY 1\n"
    content = magic + struct.pack(">Q", version) + text.encode()
    message_path = key_path.with_name("message")
    message_path.write_bytes(magic + hashlib.sha256(content).digest())
    command = ["openssl", "pkeyutl", "-sign", "-rawin", "-inkey", key_path, "-in", message_path]
    return content + subprocess.run(command, capture_output=True, check=True).stdout


def test_bad_policies_name_the_cause_and_leave_the_last_good_one(create_cluster, tmp_path):
    host, other_host = cluster = create_cluster(2, FREIGHT)
    key_path = cluster.directory / "operator.key"
    apply_policy(cluster, 'version = 5\nrule = [{ gate_policy = "screen" }]')
    wait_for_policy(other_host, 5, "in force")
    valid = sign_policy(key_path, "version = 6").read_bytes()
    command_text = 'version = 6\nrule = [{ service = "a", command = ["true"] }]'
    for encoding, expected_error in [
        (b"version = 6", "not a signed policy"),
        (valid[:-1] + bytes([valid[-1] ^ 1]), "damaged, or not signed by operator_key"),
        (sign_policy(key_path, "version = 5").read_bytes(), "not newer than the fleet's version=5"),
        (sign_unchecked_policy(key_path, 6, command_text), 'rule.command=["true"]: unknown key'),
        (
            sign_policy(key_path, 'version = 6\nstage = [{ sites = ["Hul"] }]').read_bytes(),
            'site="Hul" is not in the roster',
        ),
    ]:
        (tmp_path / "bad.signed").write_bytes(encoding)
        result = host.run("policy", "apply", tmp_path / "bad.signed", check=False)
        assert result.returncode == 1 and expected_error in result.stderr
        assert host.get_status()["policy"]["newest_version"] == 5

    # A host that was stopped holds a policy of a later release, which then spreads.
    host.stop(signal.SIGTERM)
    fields = [sign_policy(key_path, "version = 5").read_bytes()]
    fields += [sign_unchecked_policy(key_path, 7, "version = 7\nlater_key = 1"), b"site-0"]
    state = b"TOCSIN POLICY STATE 1\n" + bytes(8)
    state += b"".join(struct.pack(">I", len(field)) + field for field in fields)
    (host.data_directory / "policy").write_bytes(state + hashlib.sha256(state).digest())
    cluster.start([host])
    wait_for_policy(other_host, 5, "refused")
    assert get_settings(other_host)[1] == "screen"
    assert "policy version=7 is refused: policy:2: later_key" in other_host.run("status").stdout
    assert "later_key" in host.run("fleet", "status").stdout
    (row,) = host.query("fleet", "status")["policies"]
    assert (row["version"], row["newest_version"], row["host_count"]) == (5, 7, 2)
    apply_policy(cluster, "version = 8")
    wait_for_policy(other_host, 8, "in force")
    assert other_host.get_status()["policy"]["error"] == ""


def test_check_names_every_mistake(tmp_path):
    path = tmp_path / "policy.toml"
    path.write_text('version = 1\n[[rule]]\nunit = "redis"\nmode = "block"\n[[stage]]\nshare = 10')
    errors = run_tocsin("policy", "check", path, check=False).stderr
    for expected_error in (
        ":2: rule.service is missing",
        ':4: rule.mode="block"',
        ":6: stage.share",
    ):
        assert f"{path}{expected_error}" in errors


def test_policy_retires_a_filter_for_good(create_cluster):
    hosts = (cluster := create_cluster(3, FREIGHT)).hosts
    hosts[2].stop()
    freight.send_trigger(hosts[0])
    hosts[1].wait_for_filter_count(1)
    filter_id = hosts[1].query("filter", "list")[0]["id"]
    apply_policy(cluster, f'version = 1\nrule = [{{ retired_filters = ["{filter_id[:12]}"] }}]')
    hosts[1].stop(signal.SIGTERM)
    cluster.start(hosts[1:])
    for host in hosts:
        host.wait_for_status(lambda status: status["services"][0]["disabled_filter_count"] == 1)
    assert "policy" in hosts[1].run("filter", "enable", filter_id, check=False).stderr
    options = [filter_id, "--key", cluster.directory / "operator.key"]
    result = hosts[1].run("fleet", "enable-filters", *options, check=False)
    assert result.returncode == 1 and "the policy retires" in result.stderr
    apply_policy(cluster, "version = 2")
    for host in hosts:
        host.wait_for_status(lambda status: status["services"][0]["disabled_filter_count"] == 0)
        freight.assert_protected(host)


@pytest.fixture
def fleet(tmp_path):
    fleet = JoinedFleet(tmp_path / "fleet")
    yield fleet
    fleet.close()


def test_host_that_joins_during_a_roll_out_starts_with_the_policy_in_force(fleet):
    for text in (
        'version = 1\nrule = [{ gate_policy = "screen" }]',
        'version = 2\nstage = [{ delay = "1d" }]',
    ):
        fleet.issuer.run("policy", "apply", sign_policy(fleet.key_path, text))
    host = fleet.join_host(fleet.create_token(), "a", FREIGHT)
    wait_for_policy(host, 1, "waiting")
    assert get_settings(host)[1] == "screen"
    host.config_path.write_text("follow_policy = false\n" + host.config_path.read_text())
    host.run("config", "reload")
    wait_for_policy(host, 0, "ignored")
    assert get_settings(host)[1] == "hold"


def test_canarys_backup_applies_its_version_on_no_other_host(create_cluster):
    cluster = create_cluster(3)
    canary, host, _ = cluster
    cluster.start()
    apply_policy(cluster, "version = 1")
    wait_for_policy(host, 1, "in force")
    apply_policy(cluster, 'version = 2\n[[stage]]\nhosts = ["host-2", "host-0"]')
    wait_for_policy(canary, 2, "in force")
    wait_for_policy(host, 1, "not in a stage")
    host.stop(signal.SIGTERM)
    (host.data_directory / "policy").write_bytes((canary.data_directory / "policy").read_bytes())
    cluster.start([host])
    wait_for_policy(host, 1, "not in a stage")

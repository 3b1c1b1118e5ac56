"""Founding a fleet, tokens, probation, expiry and revocation, on real agents."""

import base64
import hashlib
import json
import os
import shutil
import signal
import struct
import subprocess

import pytest

from harness import cluster as cluster_module
from harness.cluster import TOCSIN, is_process_running, run_tocsin, wait_until
from harness.releases import get_release_directory
from tests.system import freight
from tests.system.freight import FREIGHT
from tests.system.joined_fleet import JoinedFleet, count_witnesses, list_names, sign_policy


@pytest.fixture
def create_fleet(tmp_path):
    fleets = []

    def create(*grant_options):
        fleets.append(JoinedFleet(tmp_path / f"fleet-{len(fleets)}", *grant_options))
        return fleets[-1]

    yield create
    for fleet in fleets:
        fleet.close()


def test_joined_hosts_of_two_sites_share_alerts_and_are_no_witnesses(create_fleet):
    fleet = create_fleet()
    local_token, remote_token = fleet.create_token(), fleet.create_token("--site", "Köln")
    tokens = {"a": local_token, "b": remote_token, "c": remote_token}
    hosts = [fleet.join_host(token, name, FREIGHT) for name, token in tokens.items()]
    fleet.wait_for_names({"first", *tokens})
    freight.send_trigger(hosts[2])
    for host in hosts:
        host.wait_for_filter_count(1)
        status = host.get_status()
        assert status["enrolment"]["on_probation"] and count_witnesses(status) == 1
    assert [host.get_status()["site"] for host in hosts] == ["Hull", "Köln", "Köln"]
    freight.assert_protected(fleet.join_host(remote_token, "late", FREIGHT))


def test_join_starts_an_agent_and_is_idempotent(create_fleet):
    fleet = create_fleet()
    token = fleet.create_token("--uses", 1)["token"]
    host = fleet.create_host()
    command = [TOCSIN, "join", "-", "--directory", host.directory, "--port", host.peer_port]

    def run_join():
        arguments = [*map(str, command), "--json"]
        result = subprocess.run(arguments, input=token, capture_output=True, text=True, check=True)
        return json.loads(result.stdout)

    report = run_join()
    try:
        assert report["changed"] and report["host"] == os.uname().nodename
        assert host.get_status()["lease"]["state"] == "open"
        assert not run_join()["changed"]
    finally:
        os.kill(report["pid"], signal.SIGKILL)
        wait_until(lambda: not is_process_running(report["pid"]))
    key = host.run("key", "show").stdout
    fleet.run_join(host, token, report["host"])
    assert host.run("key", "show").stdout == key
    assert [entry["use_count"] for entry in fleet.issuer.query("token", "list")] == [1]


def test_bad_tokens_name_the_cause_and_change_nothing(create_fleet):
    fleet, other_fleet = create_fleet("--allow-site", "Hull"), create_fleet()
    used_token, revoked_token = fleet.create_token("--uses", 1), fleet.create_token()
    host = fleet.join_host(used_token, "a")
    fleet.issuer.run("token", "revoke", revoked_token["id"])
    valid_token = fleet.create_token()["token"]
    expired_token = fleet.create_token("--valid-for", "1ms")["token"]
    fleet.issuer.stop()
    fleet.start_host(fleet.issuer)
    for token, name, expected_error in [
        ("secret", "b", 'does not start with "tocsin-"'),
        (valid_token[:-3], "b", "incomplete or mistyped"),
        (used_token["token"], "b", "is used up"),
        (revoked_token["token"], "b", "is revoked"),
        (expired_token, "b", "is expired"),
        (fleet.founding_token, "b", "the founding token of host=first"),
        (valid_token, "a", "name=a belongs to a host that is running"),
        (valid_token, "first", "name=first belongs to a host of site=Hull"),
        (valid_token, "a\x1b", "without control characters"),
    ]:
        assert expected_error in fleet.get_join_error(token, name)
        assert not (fleet.hosts[-1].directory / "host.key").exists()
    config = host.config_path.read_text()
    result = fleet.run_join(host, other_fleet.create_token()["token"], "a", check=False)
    assert "belongs to another fleet" in result.stderr and host.config_path.read_text() == config
    result = fleet.issuer.run("token", "create", "--site", "Leeds", check=False)
    assert "has not authorised this issuer for site=Leeds" in result.stderr
    assert "run this on the issuer, host=first" in host.run("token", "create", check=False).stderr
    assert list_names(fleet.issuer) == {"first", "a"}


def test_stolen_token_is_limited_to_the_rate_and_its_hosts_can_be_removed(create_fleet):
    fleet = create_fleet("--rate", "3/d")
    honest_host = fleet.join_host(fleet.create_token(), "honest")
    stolen_token = fleet.create_token()
    intruders = [fleet.join_host(stolen_token, f"intruder-{index}") for index in range(2)]
    assert "has reached rate=3/d" in fleet.get_join_error(stolen_token["token"], "intruder-2")
    reply = fleet.issuer.query("token", "revoke", stolen_token["token"], "--remove-hosts")
    assert sorted(reply["removed_hosts"]) == ["intruder-0", "intruder-1"]
    fleet.wait_for_names({"first", "honest"}, [fleet.issuer, honest_host])
    for host in intruders:
        host.wait_for_status(
            lambda status: not status["serving"] and "has removed" in str(status["warnings"])
        )


def test_issuer_key_signs_no_directive_policy_or_roster(create_fleet):
    fleet = create_fleet()
    issuer_key_path = fleet.issuer.directory / "host.key"
    result = fleet.issuer.run(
        "fleet", "observe", "--for", "1h", "--key", issuer_key_path, check=False
    )
    assert "not signed by operator_key" in result.stderr
    result = fleet.issuer.run(
        "policy", "apply", sign_policy(issuer_key_path, "version = 1"), check=False
    )
    assert "not signed by operator_key" in result.stderr
    fleet.key_path = issuer_key_path
    assert "expected operator_key" in fleet.sign_next_roster("revoke", check=False).stderr


def test_hosts_become_witnesses_and_a_third_is_replaced(create_fleet):
    fleet = create_fleet("--probation", "2s")
    token = fleet.create_token()
    hosts = [fleet.join_host(token, name) for name in "abcde"]
    fleet.wait_for_witness_count(6)
    for host in hosts[:2]:
        host.stop()
    old_key = hosts[0].run("key", "show").stdout.strip()
    fleet.join_host(token, "a")
    fleet.join_host(token, "f")
    fleet.issuer.run("issuer", "remove", "b")
    fleet.wait_for_names({"first", *"acdef"})
    assert old_key not in hosts[2].run("roster", "show").stdout
    fleet.wait_for_witness_count(6)
    fleet.issuer.stop()
    hosts[4].stop()
    fleet.start_host(hosts[4])


def test_silent_host_expires_and_returns_by_itself(create_fleet):
    fleet = create_fleet("--expiry", "6s")
    token = fleet.create_token()
    host, _ = fleet.join_host(token, "a"), fleet.join_host(token, "b")
    host.stop()
    fleet.wait_for_names({"first", "b"})
    fleet.start_host(host)
    fleet.wait_for_names({"first", "a", "b"})


def test_host_that_was_away_adopts_more_than_the_rate_once_witnesses_confirm_it(create_fleet):
    fleet = create_fleet("--probation", "2s")
    token = fleet.create_token()
    absent_host, *_ = [fleet.join_host(token, name) for name in "abc"]
    fleet.wait_for_witness_count(4)
    # The witnesses get a new budget with each start, and the issuer with a new registry, as they
    # would over several days.
    signed_path = fleet.sign_next_roster("authorise", "--rate", "1/d", "--probation", "24h")
    fleet.issuer.run("roster", "apply", signed_path)
    for host in fleet.hosts:
        host.wait_for_status(
            lambda status: (status["roster_version"], status["enrolment"]["revision"]) == (2, 1)
        )
    absent_host.stop(signal.SIGTERM)
    witnesses = fleet.list_running_hosts()
    names = {"first", *"abc"}
    for name in "de":
        fleet.run_join(fleet.create_host(), fleet.create_token()["token"], name)
        names.add(name)
        fleet.wait_for_names(names)
        for host in witnesses:
            host.stop(signal.SIGTERM)
            (host.data_directory / "issuer").unlink(missing_ok=True)
            host.start()
        for host in witnesses:
            host.wait_until_serving()
    fleet.start_host(absent_host)
    fleet.wait_for_names(names)


def test_operator_confirms_hosts_moves_the_issuer_and_revokes_it(create_fleet):
    fleet = create_fleet()
    token = fleet.create_token()
    hosts = [fleet.join_host(token, name) for name in "ab"]
    assert "2 hosts are on probation" in fleet.sign_next_roster("authorise", check=False).stderr
    signed_path = fleet.sign_next_roster("authorise", "--new-hosts", "confirm")
    late_host = fleet.join_host(token, "late")
    hosts[0].run("roster", "apply", signed_path)
    for host in fleet.hosts:
        host.wait_for_status(lambda status: status["roster_version"] == 2 and status["serving"])
    fleet.wait_for_witness_count(3)
    fleet.wait_for_names({"first", "a", "b", "late"})
    assert late_host.get_status()["enrolment"]["on_probation"]

    signed_path = fleet.sign_next_roster("authorise", "--host", "a", "--new-hosts", "drop")
    late_host.stop()
    hosts[1].run("roster", "apply", signed_path)
    for host in fleet.list_running_hosts():
        host.wait_for_status(lambda status: status["enrolment"]["issuer"] == "a")
    assert "does not answer" in fleet.get_join_error(token["token"], "c", "--timeout", "2s")
    fleet.issuer = hosts[0]
    token = fleet.create_token()
    fleet.join_host(token, "c")

    hosts[1].run("roster", "apply", fleet.sign_next_roster("revoke", "--new-hosts", "confirm"))
    for host in fleet.list_running_hosts():
        host.wait_for_status(lambda status: status["roster_version"] == 4)
    assert "does not answer" in fleet.get_join_error(token["token"], "d", "--timeout", "2s")
    fleet.wait_for_names({"first", "a", "b", "c"})


def test_next_roster_keeps_a_removal_and_a_replacement_that_follow_the_export(create_fleet):
    fleet = create_fleet()
    token = fleet.create_token()
    peer, *former_hosts = [fleet.join_host(token, name) for name in "abc"]
    for name in "de":  # At most half of the counted hosts may leave at once.
        fleet.join_host(token, name)
    signed_path = fleet.sign_next_roster("authorise", "--new-hosts", "confirm")
    for host in former_hosts:
        host.stop()
    fleet.issuer.run("issuer", "remove", "b")
    key = fleet.join_host(token, "c").run("key", "show").stdout.strip()
    fleet.issuer.run("roster", "apply", signed_path)
    peer.wait_for_status(lambda status: status["roster_version"] == 2)
    wait_until(lambda: key in peer.run("roster", "show").stdout)
    fleet.wait_for_names({"first", "a", "c", "d", "e"})


def test_restored_issuer_signs_nothing_before_it_has_the_fleets_revision(create_fleet, tmp_path):
    fleet = create_fleet("--probation", "10s")
    issuer, token = fleet.issuer, fleet.create_token()
    peer, *other_witnesses = [fleet.join_host(token, name) for name in "abc"]
    issuer.run("roster", "apply", fleet.sign_next_roster("authorise", "--new-hosts", "confirm"))
    fleet.wait_for_witness_count(4)
    issuer.stop(signal.SIGTERM)
    ignored = shutil.ignore_patterns("*.sock")
    backup_directory = shutil.copytree(issuer.data_directory, tmp_path / "backup", ignore=ignored)
    fleet.start_host(issuer)
    fleet.join_host(token, "late")
    fleet.wait_for_witness_count(5)
    # One witness cannot confirm the fleet's revision, so it waits on the issuer.
    for host in (issuer, *other_witnesses):
        host.stop(signal.SIGTERM)
    shutil.rmtree(issuer.data_directory)
    (issuer.directory / "host.key.roster.signed").unlink()
    shutil.copytree(backup_directory, issuer.data_directory)
    issuer.start()
    revision = peer.get_status()["enrolment"]["revision"]
    issuer.wait_for_status(lambda status: status["enrolment"]["newest_revision"] >= revision)
    issuer.run("issuer", "remove", "c")
    other_witnesses[0].start()
    fleet.wait_for_names({"first", "a", "b", "late"}, [issuer, peer])


def test_issuer_that_lost_its_disk_is_restored_from_the_founding_token(create_fleet):
    fleet = create_fleet()
    host = fleet.join_host(fleet.create_token(), "a")
    fleet.issuer.stop()
    shutil.rmtree(fleet.issuer.directory)
    host.run("roster", "export", "-o", fleet.directory / "fleet.roster")
    result = fleet.run_join(fleet.issuer, fleet.founding_token, "first", check=False)
    assert "so this fleet exists" in result.stderr and not fleet.issuer.directory.exists()
    options = ["--roster", fleet.directory / "fleet.roster"]
    fleet.run_join(fleet.issuer, fleet.founding_token, "first", *options)
    fleet.start_host(fleet.issuer)
    fleet.join_host(fleet.create_token(), "b")
    fleet.wait_for_names({"first", "a", "b"})
    host.wait_until_serving()
    assert "is older than" in host.run("roster", "apply", options[1], check=False).stderr


def shift_token_time(token, seconds):
    content = base64.urlsafe_b64decode(token.strip().removeprefix("tocsin-") + "==")[:-4]
    (unix_seconds,) = struct.unpack_from(">Q", content, 1)
    content = content[:1] + struct.pack(">Q", unix_seconds + seconds) + content[9:]
    content += hashlib.sha256(content).digest()[:4]
    return "tocsin-" + base64.urlsafe_b64encode(content).decode().rstrip("=")


@pytest.mark.parametrize("shift_seconds", [-16 * 60, 3600])
def test_old_founding_token_founds_no_fleet_although_no_host_sends(create_fleet, shift_seconds):
    fleet = create_fleet()
    fleet.issuer.stop()
    token = shift_token_time(fleet.founding_token, shift_seconds)
    fleet.run_join(fleet.issuer, token, "first")  # With its disk, the host stays in its fleet.
    shutil.rmtree(fleet.issuer.directory)
    result = fleet.run_join(fleet.issuer, token, "first", check=False)
    assert "so its fleet may exist" in result.stderr and not fleet.issuer.directory.exists()
    fleet.run_join(fleet.issuer, token, "first", "--new-fleet")


def test_large_roster_and_policy_reach_hosts_of_both_sites(create_fleet, tmp_path):
    fleet = create_fleet()
    inventory_path, unsigned_path = tmp_path / "inventory.csv", tmp_path / "roster.json"
    rows = [
        f"absent-{index},Hull,127.0.0.2:{1 + index},{os.urandom(32).hex()},no,no\n"
        for index in range(1000)
    ]
    inventory_path.write_text(fleet.issuer.run("roster", "show").stdout + "".join(rows))
    run_tocsin("roster", "build", inventory_path, "-o", unsigned_path)
    options = ["--key", fleet.key_path, "-o"]
    run_tocsin("roster", "sign", unsigned_path, *options, tmp_path / "listed")
    run_tocsin(
        "issuer", "authorise", tmp_path / "listed", "--host", "first", *options, tmp_path / "next"
    )
    fleet.issuer.run("roster", "apply", tmp_path / "next")
    remote_token = fleet.create_token("--site", "Leeds")
    hosts = [fleet.join_host(remote_token, name) for name in "ab"]
    assert hosts[1].get_status()["roster_host_count"] == 1003
    fleet.issuer.run("policy", "apply", sign_policy(fleet.key_path, "version = 1 #" + "x" * 50000))
    for host in hosts:
        host.wait_for_status(lambda status: status["policy"]["version"] == 1)


def test_encrypted_operator_key_needs_its_passphrase(tmp_path, monkeypatch):
    key_path, passphrase_path = tmp_path / "operator.key", tmp_path / "passphrase"
    passphrase_path.write_text("correct horse\n")
    monkeypatch.setenv("TOCSIN_PASSPHRASE_FILE", str(passphrase_path))
    public_key = run_tocsin("key", "generate", key_path, "--encrypt").stdout
    assert "ENCRYPTED" in key_path.read_text()
    assert run_tocsin("key", "show", key_path).stdout == public_key
    assert sign_policy(key_path, "version = 1").exists()
    assert (
        "already exists" in run_tocsin("key", "generate", key_path, "--encrypt", check=False).stderr
    )
    passphrase_path.write_text("wrong\n")
    assert "does not decrypt" in run_tocsin("key", "show", key_path, check=False).stderr


@pytest.mark.upgrade
def test_old_hosts_keep_serving_while_hosts_join_and_no_probation_ends(create_cluster, monkeypatch):
    cluster = create_cluster(4, site_count=2)
    issuer, *old_hosts = cluster.hosts
    for host in cluster:
        host.add_toy(FREIGHT)
    issuer.start()
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", get_release_directory("0.5.0") / "tocsin")
        cluster.start(old_hosts)
    key_path, signed_path = cluster.directory / "operator.key", cluster.directory / "next.signed"
    options = ["--host", "host-0", "--probation", "1s", "--key", key_path, "-o", signed_path]
    run_tocsin("issuer", "authorise", cluster.directory / "roster.signed", *options)
    issuer.run("roster", "apply", signed_path)
    issuer.run("policy", "apply", sign_policy(key_path, "version = 1"))
    for host in old_hosts:
        host.wait_for_status(lambda status: status["roster_version"] == 2)

    new_host = cluster_module.Host(
        cluster.directory / "new", cluster.ports.reserve_ports(), cluster.ports.reserve_ports()
    )
    cluster.hosts.append(new_host)
    location = ["--directory", new_host.directory, "--port", new_host.peer_port, "--name", "new"]
    run_tocsin("join", issuer.query("token", "create")["token"], *location, "--no-start")
    new_host.add_toy(FREIGHT)
    cluster.start([new_host])
    freight.send_trigger(new_host)
    issuer.wait_for_status(lambda status: "no probation ends" in str(status["warnings"]))
    assert new_host.get_status()["enrolment"]["on_probation"]
    for host in old_hosts:
        host.wait_for_filter_count(1)
        status = host.get_status()
        assert (status["lease"]["lapse_count"], status["overlay"]["penalty_count"]) == (0, 0)

    for host in old_hosts:
        host.stop(signal.SIGTERM)
        cluster.start([host])
    for host in cluster:
        host.wait_for_status(
            lambda status: (count_witnesses(status), status["policy"]["version"]) == (5, 1)
        )

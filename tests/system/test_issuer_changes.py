"""Rosters, tokens and joins that meet another issuer, another fleet or a restart."""

import json
import signal

import pytest

from harness.cluster import run_tocsin, wait_until
from tests.system.joined_fleet import list_names
from tests.system.test_join import create_fleet  # noqa: F401


def confirm_hosts(fleet, *options):
    signed_path = fleet.sign_next_roster("authorise", "--new-hosts", "confirm", *options)
    fleet.issuer.run("roster", "apply", signed_path)
    return signed_path


def test_apply_refuses_another_grant_for_the_same_version(create_fleet):  # noqa: F811
    fleet = create_fleet()
    issuer = fleet.issuer
    fleet.join_host(fleet.create_token(), "second")
    issuer.run("roster", "apply", confirm_hosts(fleet))

    def sign_roster(action, input_name, output_name, *options):
        paths = [fleet.directory / input_name, "-o", fleet.directory / output_name]
        options = ["--key", fleet.key_path, "--new-hosts", "confirm", *options]
        run_tocsin("issuer", action, *paths, *options)
        return paths[-1]

    for action, *options in [("authorise", "--host", "second"), ("revoke",)]:
        signed_path = sign_roster(action, "fleet.roster", "other.signed", *options)
        result = issuer.run("roster", "apply", signed_path, check=False)
        assert result.returncode == 1 and "already has roster version=2" in result.stderr
    issuer.run("roster", "apply", sign_roster("revoke", "other.signed", "last.signed"))
    assert issuer.get_status()["enrolment"]["issuer"] == ""


def test_join_refuses_a_host_of_the_operators_other_fleet(create_fleet):  # noqa: F811
    fleet = create_fleet()
    former_token = fleet.create_token()
    host = fleet.join_host(former_token, "second")
    options = ["--new-hosts", "confirm", "--host", "second", "--drop", "first"]
    signed_path = fleet.sign_next_roster("authorise", *options)
    fleet.issuer.stop()
    host.run("roster", "apply", signed_path)
    assert not json.loads(fleet.run_join(host, former_token["token"], "second").stdout)["changed"]

    issuer = fleet.create_host()
    options = ["--name", "new", "--site", "Leeds", "--address", f"127.0.0.1:{issuer.peer_port}"]
    founding_token = run_tocsin("fleet", "create", "--key", fleet.key_path, *options).stdout
    fleet.run_join(issuer, founding_token, "new", "--new-fleet")
    fleet.start_host(issuer)
    token = issuer.query("token", "create")["token"]
    result = fleet.run_join(host, token, "second", check=False)
    assert result.returncode == 1 and "does not list the token's issuer" in result.stderr
    host.stop(signal.SIGTERM)
    result = fleet.run_join(host, token, "second", check=False)
    assert result.returncode == 1 and "version=2 of another fleet" in result.stderr


def test_repeated_join_makes_a_host_intermittent(create_fleet):  # noqa: F811
    fleet = create_fleet()
    token = fleet.create_token()
    host = fleet.join_host(token, "laptop")
    result = fleet.run_join(host, token["token"], "laptop", "--intermittent", check=False)
    assert "stop its agent" in result.stderr
    host.stop(signal.SIGTERM)
    fleet.run_join(host, token["token"], "laptop", "--intermittent")
    entries = host.query("roster", "show")["hosts"]
    assert [entry["name"] for entry in entries if entry.get("intermittent")] == ["laptop"]


def test_issuer_keeps_its_tokens_through_two_rosters_and_a_restart(create_fleet):  # noqa: F811
    fleet = create_fleet()
    token = fleet.create_token()
    confirm_hosts(fleet)
    confirm_hosts(fleet, "--rate", "200/h")
    fleet.issuer.stop(signal.SIGTERM)
    fleet.start_host(fleet.issuer)
    fleet.join_host(token, "second")


@pytest.fixture
def expired_host(create_fleet):  # noqa: F811
    """A host that starts again after it has expired and the issuer has changed, and its fleet."""
    fleet = create_fleet("--expiry", "6s")
    token = fleet.create_token()
    host = fleet.join_host(token, "laptop")
    host.stop()
    fleet.wait_for_names({"first"})
    confirm_hosts(fleet, "--expiry", "7d")
    issuer = fleet.join_host(token, "second")
    confirm_hosts(fleet, "--host", "second")
    issuer.wait_for_status(lambda status: status["enrolment"]["issuer"] == "second")
    fleet.issuer = issuer
    host.start()
    host.wait_for_status(lambda status: "run `tocsin join`" in str(status["warnings"]))
    return host, fleet


def test_expired_host_is_told_to_join_the_new_issuer(expired_host):
    host, fleet = expired_host
    host.stop(signal.SIGTERM)
    fleet.run_join(host, fleet.create_token()["token"], "laptop")
    fleet.start_host(host)


@pytest.mark.xfail(raises=TimeoutError, reason="only the former issuer knows the expired hosts")
def test_expired_host_returns_by_itself_to_the_new_issuer(expired_host):
    _, fleet = expired_host
    wait_until(lambda: "laptop" in list_names(fleet.issuer), timeout=5)

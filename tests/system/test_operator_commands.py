"""The commands that an operator uses during a pilot and an outbreak."""

import os
import shutil
import signal
import socket
import subprocess

import pytest

from tests.system import freight
from harness.cluster import TOY_DIRECTORY, run_tocsin, wait_until
from tests.system.freight import FREIGHT, TRIGGER
from toys.freight.traffic import encode_frame


@pytest.fixture
def protected_cluster(create_cluster):
    cluster = create_cluster(4, FREIGHT, site_count=2)
    freight.protect_cluster(cluster)
    return cluster


def test_exported_alert_verifies_only_on_a_vulnerable_build(protected_cluster, tmp_path):
    host = protected_cluster.hosts[1]
    (alert,) = host.query("alert", "list")
    path = tmp_path / "exported.alert"
    host.run("alert", "export", alert["id"][:8].upper(), "-o", path)
    host.stop()
    assert host.query("alert", "show", path)["id"] == alert["id"]
    assert host.query("alert", "verify", path)["verdict"] == "verified"
    result = host.run("alert", "verify", path, TOY_DIRECTORY / "freightd-patched", check=False)
    assert result.returncode == 3 and "refuted" in result.stdout


def test_tshark_reads_an_exported_alert(protected_cluster, tmp_path):
    host = protected_cluster.hosts[1]
    (alert,) = host.query("alert", "list")
    host.run("alert", "export", alert["id"], "-o", tmp_path / "alert.pcap")
    command = ["tshark", "-n", "-r", tmp_path / "alert.pcap", "-T", "fields", "-e", "tcp.payload"]
    payloads = subprocess.check_output(command, text=True).split()
    assert payloads == host.query("alert", "show", alert["id"])["messages"]


def test_filter_show_reports_location_hits_and_clients(protected_cluster):
    host = protected_cluster.hosts[1]
    for _ in range(10):
        freight.send_trigger(host)
    (entry,) = host.query("filter", "list")
    details = host.query("filter", "show", entry["id"])
    assert details["clients"] == [{"address": "127.0.0.1", "hit_count": 10}]
    assert len(details["samples"]) == 4
    text = host.run("filter", "show", entry["id"]).stdout
    assert "freightd+0x" in text and details["samples"][0]["sample"] in text
    assert "matches 0 filters" in host.run("filter", "show", "xyz", check=False).stderr


def test_filter_test_compares_the_filter_with_a_replay(protected_cluster, tmp_path):
    path = tmp_path / "input"
    for content, expected_verdict in [(TRIGGER, "verified"), (encode_frame(b"P"), "refuted")]:
        path.write_bytes(content)
        result = protected_cluster.hosts[1].query("filter", "test", path)
        assert result["agree"] and result["replay"]["verdict"] == expected_verdict


def test_disabled_filter_survives_restart_catch_up_and_new_triggers(protected_cluster):
    host = protected_cluster.hosts[1]
    (entry,) = host.query("filter", "list")
    host.run("filter", "disable", entry["id"], "--for", "1h", "--reason", "ticket\n\x1b[2J")
    host.stop()
    protected_cluster.start([host])
    for _ in range(2):
        evidence = freight.read_evidence(host)
        freight.send_trigger(host)
        assert freight.read_evidence(host) != evidence
    assert [entry["state"] for entry in host.query("filter", "list")] == ["disabled"]
    assert "ticket\\x0a\\x1b[2J" in host.run("filter", "show", entry["id"]).stdout
    host.run("filter", "enable", entry["id"])
    freight.assert_protected(host)


def test_disabled_filter_returns_after_its_duration(protected_cluster):
    host = protected_cluster.hosts[1]
    (entry,) = host.query("filter", "list")
    host.run("filter", "disable", entry["id"], "--for", "200ms")
    wait_until(lambda: host.query("filter", "show", entry["id"])["state"] == "enforced")
    freight.assert_protected(host)


def test_fleet_status_counts_hosts_by_site(protected_cluster):
    protected_cluster.hosts[3].stop()
    host = protected_cluster.hosts[0]
    sites = host.query("fleet", "status")["sites"]
    counts = [(s["protected_count"], s["reached_count"], s["unreachable_count"]) for s in sites]
    assert counts == [(1, 1, 0), (1, 0, 1)]
    assert "the hosts' own reports" in host.run("fleet", "status").stdout


def test_events_name_the_attacker_and_are_not_repeated_after_a_restart(protected_cluster):
    origin = protected_cluster.hosts[0]
    origin.stop()
    protected_cluster.start([origin])
    (event,) = origin.read_events("alert_raised")
    assert event["client"].startswith("127.0.0.1:") and event["reached_service"]
    assert len(origin.read_events("filter_saved")) == 1
    freight.send_trigger(origin)
    (block,) = wait_until(lambda: origin.read_events("input_blocked"))
    assert block["client"].startswith("127.0.0.1:") and not block["reached_service"]
    restart_time_ms = origin.read_events("agent_started")[1]["time_unix_ns"] / 1e6
    assert event["first_seen_unix_ms"] <= block["first_seen_unix_ms"] < restart_time_ms


def test_observe_mode_counts_and_forwards(create_cluster):
    cluster = create_cluster(2, FREIGHT, mode="observe")
    freight.protect_cluster(cluster)
    host = cluster.hosts[1]
    evidence = freight.read_evidence(host)
    freight.send_trigger(host)
    assert freight.read_evidence(host) != evidence
    counters = host.get_service_status()["guard"]
    assert (counters["would_block_count"], counters["blocked_count"]) == (1, 0)


def test_reload_adds_a_service_and_refuses_a_bad_configuration(create_cluster):
    (host,) = cluster = create_cluster(1)
    cluster.start()
    host.add_toy(FREIGHT)
    host.send_signal(signal.SIGHUP)
    evidence = freight.read_evidence(host)
    valid_config = host.config_path.read_text()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        used_endpoint = f"127.0.0.1:{listener.getsockname()[1]}"
        for config, expected_text in [
            (valid_config + 'mode = "lenient"\n', "lenient"),
            (valid_config.replace(host.listen, used_endpoint), used_endpoint),
        ]:
            host.config_path.write_text(config)
            host.send_signal(signal.SIGHUP)
            host.wait_for_status(lambda status: expected_text in "".join(status["warnings"]))
            assert freight.read_evidence(host) == evidence


FREIGHT_PROBE = {"probe_request": "\0\0\0\1P"}


def test_service_test_needs_a_probe_or_a_recent_request(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    assert "no request to replay" in host.run("service", "test", FREIGHT.name, check=False).stderr
    freight.assert_serves_benign_sessions(host)
    for candidate in ([], [TOY_DIRECTORY / "freightd-patched"]):
        assert host.query("service", "test", FREIGHT.name, *candidate)["traceable"]


SLOW_SERVICE = """
import socket, subprocess, sys, time
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with listener.accept()[0] as connection:
        if connection.recv(64) == b"compute":
            subprocess.run("/usr/bin/true")
            end_time = time.process_time() + 1
            while time.process_time() < end_time:
                pass
            connection.sendall(b"computed")
"""


def test_service_test_names_the_exceeded_limit_and_no_listed_program(create_cluster):
    (host,) = cluster = create_cluster(1)
    host.add_service(
        name="slow",
        listen=host.listen,
        command=["/usr/bin/python3", "-c", SLOW_SERVICE, "{port}"],
        replica={"files": ["/usr/bin/true"], "replay_cpu_limit": "300ms"},
    )
    cluster.start()
    with socket.create_connection(("127.0.0.1", host.port), timeout=30) as connection:
        connection.sendall(b"compute")
        assert connection.recv(64) == b"computed"
    error = host.run("service", "test", "slow", check=False).stderr
    assert "cpu_limit=300" in error
    assert "replica.files" not in error


def test_replica_without_an_agent_has_the_configured_directory_and_environment(create_cluster):
    (host,) = create_cluster(1)
    command = ["./freightd", "{port}"]
    host.add_toy(FREIGHT, command=command, working_directory=TOY_DIRECTORY, replica=FREIGHT_PROBE)
    host.add_service(
        name="searched",
        listen="127.0.0.1:7000",
        command=["freightd", "{port}"],
        environment=[f"PATH={TOY_DIRECTORY}"],
        replica=FREIGHT_PROBE,
    )
    candidate_path = os.path.relpath(TOY_DIRECTORY / "freightd-patched")
    for arguments in ([FREIGHT.name], ["searched"], [FREIGHT.name, candidate_path]):
        assert host.query("service", "test", *arguments)["passed"]


@pytest.mark.parametrize("is_agent_running", [False, True])
def test_replica_of_a_candidate_lacks_the_private_keys(create_cluster, is_agent_running):
    (host,) = cluster = create_cluster(1)
    key_path = host.directory / "host.key"
    key_path.symlink_to(key_path.rename(cluster.directory / "linked.key"))
    host.add_toy(FREIGHT, replica={"files": [cluster.directory], **FREIGHT_PROBE})
    if is_agent_running:
        cluster.start()
    condition = "-e inventory.csv -a ! -e operator.key -a ! -e linked.key"
    script = f"cd {cluster.directory} && [ {condition} ] && exec {TOY_DIRECTORY}/freightd {{port}}"
    run_tocsin("service", "test", FREIGHT.name, "-c", host.config_path, "--", "sh", "-c", script)


def test_status_reports_a_service_that_cannot_start(create_cluster):
    (host,) = create_cluster(1)
    host.add_toy(FREIGHT, command=[shutil.which("false"), "{port}"])
    host.start()
    host.wait_for_status(lambda status: "status=1" in "".join(status["warnings"]))
    assert not host.get_status()["serving"]
    assert host.run("service", "test", FREIGHT.name, check=False).returncode == 1


def test_events_go_to_a_new_file_after_an_external_rotation(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    (host.data_directory / "events.jsonl").rename(host.data_directory / "rotated.jsonl")
    freight.protect_cluster(cluster)
    assert len(host.read_events("filter_saved")) == 1

"""Status, `fleet status` and reports agree with the store and with what clients experience."""

import json
import shutil
import signal
import time

from harness.cluster import TOY_DIRECTORY, run_tocsin, wait_until
from tests.system import freight
from tests.system.freight import FREIGHT
from tests.system.test_directives import issue_directive
from tests.system.test_host_faults import wait_for_warning
from tests.system.test_operator_state import read_inventory, replace_config_text, sign_roster


def install_program(path, name):
    shutil.copy(TOY_DIRECTORY / name, path.with_suffix(".new"))
    path.with_suffix(".new").rename(path)


def replace_operator_key(cluster, hosts):
    """Return the path of the new key."""
    new_key_path = cluster.directory / "new.key"
    old_key, new_key = (
        run_tocsin("key", "generate", path).stdout.strip()
        for path in (cluster.directory / "operator.key", new_key_path)
    )
    for host in hosts:
        replace_config_text(host, old_key, new_key)
    return new_key_path


def disable_filter_after_rollback(create_cluster):
    origin, host = cluster = create_cluster(2)
    path = host.directory / "freightd"
    install_program(path, "freightd")
    origin.add_toy(FREIGHT)
    host.add_toy(FREIGHT, command=[path, "{port}"])
    cluster.start()
    freight.protect_cluster(cluster)

    def change_build(name, event, expected_state):
        event_count = len(host.read_events(event))
        install_program(path, name)
        host.run("service", "restart", FREIGHT.name)
        wait_until(lambda: len(host.read_events(event)) > event_count)
        report = json.loads(run_tocsin("report", cluster.directory, "--json").stdout)
        assert report["hosts"][1]["state"] == expected_state

    change_build("freightd-patched", "filter_retired", "not_reproduced")
    change_build("freightd", "service_started", "protected")
    host.run("filter", "disable", host.query("filter", "list")[0]["id"])
    assert host.get_status()["filter_count"] == 0
    return change_build


def test_report_follows_a_rollback_and_a_disablement(create_cluster):
    disable_filter_after_rollback(create_cluster)("freightd", "service_started", "unprotected")


def test_disablement_follows_a_hardened_rebuild(create_cluster):
    change_build = disable_filter_after_rollback(create_cluster)
    change_build("freightd-hardened", "filter_saved", "unprotected")


def start_updatable_host(create_cluster):
    origin, host = cluster = create_cluster(2)
    origin.add_toy(FREIGHT)
    install_program(host.directory / "freightd", "freightd")
    host.add_toy(FREIGHT, command=[host.directory / "freightd", "{port}"])
    cluster.start()
    freight.protect_cluster(cluster)
    return cluster


def switch_build(host, name, awaited_event):
    event_count = len(host.read_events(awaited_event))
    install_program(host.directory / "freightd", name)
    host.run("service", "restart", FREIGHT.name)
    wait_until(lambda: len(host.read_events(awaited_event)) > event_count)


def start_agent(cluster):
    _, host = cluster
    event_count = len(host.read_events("service_started"))
    cluster.start([host])
    wait_until(lambda: len(host.read_events("service_started")) > event_count)


def assert_reported_state(cluster, expected_state):
    _, host = cluster
    log_report = json.loads(run_tocsin("report", cluster.directory, "--json").stdout)
    assert log_report["hosts"][1]["state"] == expected_state
    assert host.query("report", "--fleet")["hosts"][1]["state"] == expected_state


def test_report_follows_builds_that_ran_before(create_cluster):
    _, host = cluster = start_updatable_host(create_cluster)
    for name, awaited_event, expected_state in [
        ("freightd-hardened", "filter_saved", "protected"),
        ("freightd-patched", "filter_retired", "not_reproduced"),
        ("freightd", "service_started", "protected"),
        ("freightd-patched", "service_started", "not_reproduced"),
    ]:
        switch_build(host, name, awaited_event)
        assert_reported_state(cluster, expected_state)
    host.stop(signal.SIGTERM)
    start_agent(cluster)
    assert_reported_state(cluster, "not_reproduced")


def test_report_follows_builds_after_a_loss_of_the_incident_history(create_cluster):
    _, host = cluster = start_updatable_host(create_cluster)
    host.stop(signal.SIGTERM)
    (host.data_directory / "incidents").unlink()
    start_agent(cluster)
    for name, awaited_event, expected_state in [
        ("freightd-patched", "filter_retired", "not_reproduced"),
        ("freightd", "service_started", "protected"),
        ("freightd-patched", "service_started", "not_reproduced"),
    ]:
        switch_build(host, name, awaited_event)
        assert_reported_state(cluster, expected_state)


def test_directive_does_not_hide_a_patch_in_the_report(create_cluster):
    _, host = cluster = start_updatable_host(create_cluster)
    switch_build(host, "freightd-patched", "filter_retired")
    issue_directive(cluster, "disable-filters", "--all", "--for", "5s")
    wait_until(lambda: host.read_events("filter_disabled"))
    assert_reported_state(cluster, "not_reproduced")
    wait_until(lambda: host.read_events("filter_enabled"))
    assert_reported_state(cluster, "not_reproduced")


def test_report_follows_a_disablement_that_ended_while_the_agent_was_off(create_cluster):
    _, host = cluster = start_updatable_host(create_cluster)
    host.run("filter", "disable", host.query("filter", "list")[0]["id"], "--for", "3s")
    expiry_time = time.time() + 3
    host.stop(signal.SIGTERM)
    wait_until(lambda: time.time() > expiry_time)
    start_agent(cluster)
    assert_reported_state(cluster, "protected")


def test_fleet_report_has_a_filter_that_the_incident_history_lacks(create_cluster):
    origin, host = cluster = create_cluster(2, FREIGHT)
    freight.protect_cluster(cluster)
    host.stop(signal.SIGTERM)
    (host.data_directory / "incidents").unlink()
    cluster.start([host])
    assert origin.query("report", "--fleet")["hosts"][1]["state"] == "protected"


def test_backup_of_a_reached_host_does_not_mark_another_as_reached(create_cluster):
    origin, host = cluster = create_cluster(2, FREIGHT)
    freight.protect_cluster(cluster)
    for member in cluster:
        member.stop(signal.SIGTERM)
    shutil.copy(origin.data_directory / "incidents", host.data_directory)
    cluster.start()
    entries = host.query("fleet", "status")["hosts"]
    assert [entry["host"] for entry in entries if "reached" in entry["states"]] == ["host-0"]


def test_fleet_status_counts_an_observed_exploit_once(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT, mode="observe")
    freight.protect_cluster(cluster)
    wait_until(lambda: len(host.read_events("service_started")) == 2)
    freight.send_trigger(host)
    wait_until(lambda: host.read_events("input_observed") and host.read_events("known_bug_reached"))
    assert host.query("fleet", "status")["attackers"][0]["exploit_count"] == 2


def test_fleet_status_shows_a_warning_of_the_host(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    host.append_config("mistake = 1\n")
    host.run("config", "reload", check=False)
    assert "warning" in host.query("fleet", "status")["hosts"][0]["states"]


def test_host_that_missed_a_new_operator_key_warns(create_cluster):
    first, second = cluster = create_cluster(2)
    shutil.copy(cluster.directory / "roster.signed", first.directory)
    replace_config_text(first, '"../roster.signed"', '"roster.signed"')
    cluster.start()
    key_path = replace_operator_key(cluster, [first])
    first.run("roster", "apply", sign_roster(cluster, read_inventory(cluster), key_path))
    wait_for_warning(second, "its signer is not operator_key")


def test_new_operator_key_does_not_skip_the_check_of_removals(create_cluster):
    cluster = create_cluster(8)
    host, stem = cluster.hosts[0], cluster.directory / "short"
    key_path = replace_operator_key(cluster, [host])
    stem.write_text("".join((cluster.directory / "inventory.csv").open().readlines()[:2]))
    run_tocsin("roster", "build", stem, "--version", 2, "-o", f"{stem}.json")
    run_tocsin("roster", "sign", f"{stem}.json", "--key", key_path, "-o", f"{stem}.signed")
    assert "--allow-removals 7" in host.run("roster", "apply", f"{stem}.signed", check=False).stderr


def test_filter_test_refuses_a_packet_capture(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    path = tmp_path / "worm.pcap"
    host.run("alert", "export", host.query("alert", "list")[0]["id"], "-o", path)
    assert "packet capture" in host.run("filter", "test", path, check=False).stderr

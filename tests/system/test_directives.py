"""Operator-signed directives on running agents."""

import os
import shutil
import signal
from unittest import mock

from harness.cluster import BINARY_DIRECTORY, run_tocsin, wait_until
from tests.system import freight
from tests.system.freight import FREIGHT


def issue_directive(cluster, *arguments, check=True):
    key_path = cluster.directory / "operator.key"
    return cluster.hosts[0].run("fleet", *arguments, "--key", key_path, check=check)


def wait_for_service(hosts, key, expected):
    for host in hosts:
        host.wait_for_status(lambda status: [s[key] for s in status["services"]] == [expected])


def assert_trigger_reaches_service(host):
    crash_count = len(host.read_events("service_crashed"))

    def has_crashed():
        freight.send_trigger(host)
        return len(host.read_events("service_crashed")) > crash_count

    wait_until(has_crashed)
    assert host.read_events("service_crashed")[-1]["signal"] == signal.SIGSEGV


def test_filter_is_disabled_everywhere_and_the_directive_cannot_be_replayed(
    create_cluster, tmp_path
):
    cluster = create_cluster(6, FREIGHT, site_count=3)
    first, second, *_, absent = cluster
    freight.protect_cluster(cluster)
    absent.stop()
    shutil.rmtree(absent.data_directory)
    prefix = first.query("filter", "list")[0]["id"][:8].upper()
    path = tmp_path / "directive"
    options = ["--for", "1h", "--reason", "Köln", "-o", path]
    issue_directive(cluster, "disable-filters", prefix, *options)
    second.run("fleet", "apply", path)
    wait_for_service(cluster.hosts[:-1], "disabled_filter_count", 1)
    assert "Köln" in first.run("status").stdout
    assert_trigger_reaches_service(second)
    cluster.start([absent])
    wait_for_service([absent], "disabled_filter_count", 1)

    issue_directive(cluster, "enable-filters", "--all")
    wait_for_service(cluster, "disabled_filter_count", 0)
    assert "supersedes" in absent.run("fleet", "apply", path, check=False).stderr
    assert absent.get_status()["directives"] == []
    freight.assert_protected(absent)


def test_command_without_an_effect_fails(create_cluster):
    cluster = create_cluster(2, FREIGHT)
    freight.protect_cluster(cluster)
    for arguments in (["observe", "--service", "absent"], ["disable-filters", "00000000"]):
        result = issue_directive(cluster, *arguments, "--for", "1h", check=False)
        assert result.returncode != 0 and arguments[-1] in result.stderr
    for arguments in (["reset-mode", "--service", "frieght"], ["enable-filters", "11111111"]):
        result = issue_directive(cluster, *arguments, check=False)
        assert result.returncode != 0 and arguments[-1] in result.stderr
    issue_directive(cluster, "reset-mode", "--service", "absent")
    issue_directive(cluster, "enable-filters", "00000000")
    filter_id = cluster.hosts[0].query("filter", "list")[0]["id"]
    issue_directive(cluster, "disable-filters", filter_id[:8], "--for", "1h")
    mistyped_id = filter_id[:-1] + ("1" if filter_id.endswith("0") else "0")
    assert issue_directive(cluster, "enable-filters", mistyped_id, check=False).returncode != 0
    assert len(cluster.hosts[0].get_status()["directives"]) == 1
    issue_directive(cluster, "enable-filters", filter_id)
    assert cluster.hosts[0].get_status()["directives"] == []
    issue_directive(cluster, "disable-filters", filter_id, "--for", "1h")
    result = cluster.hosts[0].run("filter", "enable", filter_id, check=False)
    assert result.returncode != 0 and "enable-filters" in result.stderr


def test_restarted_host_does_not_ignore_the_sender_of_a_directive_that_it_had(create_cluster):
    _, host = cluster = create_cluster(2, FREIGHT, site_count=2)
    for round_number in range(1, 17):
        issue_directive(cluster, "open-gates", "--for", "1h")
        # An ignored sender is heard again after 10 s.
        wait_until(lambda n=round_number: len(host.read_events("directive_received")) >= n, 7)
        host.stop(signal.SIGTERM)
        cluster.start([host])


def test_querier_is_authorised_by_its_roster_name(create_cluster):
    querier, remote = cluster = create_cluster(2, FREIGHT, site_count=2)
    result = issue_directive(cluster, "allow-queries", "absent", "--for", "1h", check=False)
    assert 'host="absent" is not in the roster' in result.stderr
    issue_directive(cluster, "allow-queries", "host-0", "--for", "1h")
    remote.wait_for_status(lambda status: status["directives"])
    assert remote.get_status()["directives"][0]["querier"] == "host-0"
    assert querier.query("fleet", "status")["totals"]["unreachable_count"] == 0
    issue_directive(cluster, "reset-queries")
    remote.wait_for_status(lambda status: status["directives"] == [])


def test_screening_for_another_bug_passes_a_disabled_one(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    filter_id = host.query("filter", "list")[0]["id"]
    freight.send_trigger(host, freight.MANIFEST)
    host.wait_for_filter_count(2)
    issue_directive(cluster, "disable-filters", filter_id, "--for", "1h")
    wait_for_service([host], "disabled_filter_count", 1)
    assert_trigger_reaches_service(host)


def test_observe_mode_applies_to_one_site_and_survives_a_restart_without_peers(create_cluster):
    first, second = cluster = create_cluster(2, FREIGHT, site_count=2)
    freight.protect_cluster(cluster)
    pid = second.get_service_status()["pid"]
    issue_directive(cluster, "observe", "--for", "1h", "--site", second.get_status()["site"])
    wait_for_service([second], "mode", "observe")
    second.run("config", "reload")
    assert second.get_service_status()["pid"] == pid
    assert_trigger_reaches_service(second)
    assert first.get_service_status()["mode"] == "enforce"
    for host in cluster:
        host.stop(signal.SIGTERM)
    second.start()
    wait_for_service([second], "mode", "observe")
    cluster.start([first])
    issue_directive(cluster, "reset-mode")
    wait_for_service([second], "mode", "enforce")


def test_directive_expires(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    issue_directive(cluster, "observe", "--for", "5s", "--service", "freight")
    wait_until(lambda: len(host.read_events("service_configured")) == 3)
    modes = [event["mode"] for event in host.read_events("service_configured")]
    assert modes == ["enforce", "observe", "enforce"]
    assert host.get_status()["directives"] == []


def test_gates_open_on_hosts_that_are_cut_off(create_cluster):
    cluster = create_cluster(9)
    hosts = cluster.hosts[:2]
    for host in hosts:
        host.add_toy(FREIGHT)
        host.start()
    wait_for_service(hosts, "gate", "holding")
    issue_directive(cluster, "open-gates", "--for", "1h")
    wait_for_service(hosts, "gate", "overridden")
    freight.assert_serves_benign_sessions(hosts[1])
    issue_directive(cluster, "reset-gates")
    wait_for_service(hosts, "gate", "holding")


def test_invalid_directive_is_refused_with_its_cause(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1, FREIGHT)
    for arguments, expected in [
        (["observe", "--for", "1h", "--site", "Köln"], 'site="Köln" is not in the roster'),
        (["observe", "--for", "1h", "--site", ""], "empty"),
        (["observe", "--for", "1000h"], "30 days"),
        (["disable-filters", "--for", "1h"], "--all"),
    ]:
        result = issue_directive(cluster, *arguments, check=False)
        assert result.returncode != 0 and expected in result.stderr
    run_tocsin("key", "generate", tmp_path / "key")
    result = host.run("fleet", "observe", "--for", "1h", "--key", tmp_path / "key", check=False)
    assert "not signed by operator_key" in result.stderr
    assert host.get_status()["directives"] == []


def set_clock_offset(link_path, seconds):
    link_path.with_suffix(".new").symlink_to(str(seconds))
    link_path.with_suffix(".new").replace(link_path)


def use_offset_clock(link_path):
    library_path = BINARY_DIRECTORY / "fixtures/wall_clock_offset.so"
    return mock.patch.dict(
        os.environ, LD_PRELOAD=str(library_path), WALL_CLOCK_OFFSET_LINK=str(link_path)
    )


def restart_with_clock_offset(cluster, link_path, seconds):
    host = cluster.hosts[-1]
    host.stop()
    set_clock_offset(link_path, seconds)
    with use_offset_clock(link_path):
        cluster.start([host])
    return host


def test_directive_applies_once_a_fast_clock_is_corrected(create_cluster, tmp_path):
    cluster = create_cluster(3, FREIGHT)
    host = restart_with_clock_offset(cluster, tmp_path / "clock", 2 * 3600)
    issue_directive(cluster, "observe", "--for", "1h")
    wait_until(lambda: host.read_events("directive_received"))
    set_clock_offset(tmp_path / "clock", 0)
    wait_for_service([host], "mode", "observe")


def test_cancellation_applies_once_a_slow_clock_is_corrected(create_cluster, tmp_path):
    cluster = create_cluster(3, FREIGHT)
    host = restart_with_clock_offset(cluster, tmp_path / "clock", -2 * 86400)
    with use_offset_clock(tmp_path / "clock"):
        issue_directive(cluster, "observe", "--for", "168h")
    wait_for_service([host], "mode", "observe")
    issue_directive(cluster, "reset-mode")
    wait_until(lambda: len(host.read_events("directive_received")) == 2)
    set_clock_offset(tmp_path / "clock", 0)
    wait_for_service([host], "mode", "enforce")

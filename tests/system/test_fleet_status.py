"""`tocsin fleet status` and the documentation of status keys, events and metrics."""

import os
import re
import signal

import pytest

from tests.system import freight
from harness.cluster import ROOT_DIRECTORY, TOY_DIRECTORY, wait_until
from tests.system.attached_fleet import create_attached_fleet
from tests.system.execution_filters import wait_for_service
from tests.system.freight import FREIGHT, MANIFEST


def read_host_states(host):
    return {entry["host"]: entry["states"] for entry in host.query("fleet", "status")["hosts"]}


def list_json_keys(value):
    if isinstance(value, list):
        return [key for item in value for key in list_json_keys(item)]
    return [*value, *list_json_keys(list(value.values()))] if isinstance(value, dict) else []


def test_host_with_only_an_earlier_filter_does_not_count_as_protected(create_cluster):
    first, second = cluster = create_cluster(2, FREIGHT)
    freight.protect_cluster(cluster)
    freight.send_trigger(second, MANIFEST)
    for host in cluster:
        host.wait_for_filter_count(2)
    second.run("filter", "disable", second.query("filter", "list")[0]["id"], "--for", "1h")
    for host in cluster:
        host.run("alert", "acknowledge")
    assert read_host_states(first) == {"host-0": ["protected"], "host-1": ["disabled"]}


def test_status_and_report_distinguish_reached_patched_and_disabled_hosts(create_cluster, tmp_path):
    reached, protected, patched, disabled, _ = cluster = create_cluster(5)
    for host in cluster.hosts[:4]:
        host.add_toy(FREIGHT, patched=host is patched)
    cluster.start()
    for host in cluster.hosts[:4]:
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    assert set(map(tuple, read_host_states(protected).values())) == {("no_filter",)}
    freight.send_trigger(reached)
    for host in (reached, protected, disabled):
        host.wait_for_filter_count()
    patched.wait_for_status(lambda status: status["sandbox_check_count"])
    filter_id = disabled.query("filter", "list")[0]["id"]
    disabled.run("filter", "disable", filter_id, "--for", "1h")
    reached.stop(signal.SIGTERM)
    (reached.data_directory / "events.jsonl").unlink()
    cluster.start([reached])
    reached.wait_for_status(lambda status: status["services"][0]["can_verify"])

    fleet = protected.query("fleet", "status")
    expected_states = [["reached"], ["protected"], ["not_reproduced"], ["disabled"], ["no_filter"]]
    assert [host["states"] for host in fleet["hosts"]] == expected_states
    assert fleet["attackers"] == [{"address": "127.0.0.1", "exploit_count": 1, "host_count": 1}]
    assert fleet["filters"] == [{"id": filter_id, "service": "freight", "host_count": 3}]
    assert "127.0.0.1" in protected.run("fleet", "status").stdout

    report = protected.query("report", "--fleet", "-o", tmp_path / "report.html")
    expected_states = ["infected", "protected", "not_reproduced", "unprotected", "no_service"]
    assert [host["state"] for host in report["hosts"]] == expected_states
    assert [source["address"] for source in report["sources"]] == ["127.0.0.1"]
    assert "freightd+0x" in (tmp_path / "report.html").read_text()


def test_host_without_the_filter_of_its_build_is_exposed(create_cluster, tmp_path):
    first, second = cluster = create_cluster(2)
    first.add_toy(FREIGHT)
    second.add_toy(FREIGHT, replica={"startup_timeout": "1ms"})
    cluster.start()
    (tmp_path / "alert").write_bytes(freight.VALID_ALERT)
    first.run("alert", "submit", tmp_path / "alert")
    first.wait_for_filter_count()
    second.wait_for_status(lambda status: status["warnings"])
    assert read_host_states(first)["host-1"] == ["cannot_verify", "exposed", "warning"]


def test_host_with_only_the_filter_of_another_bug_is_exposed(create_cluster):
    first, second = cluster = create_cluster(2)
    for host, toy in ((first, FREIGHT), (second, MANIFEST)):
        host.add_toy(FREIGHT, gate_policy="screen")
        host.start()
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        freight.send_trigger(host, toy)
        host.wait_for_filter_count()
        host.run("alert", "acknowledge")
        host.stop(signal.SIGTERM)
        # Without replicas, neither host can prove the other's alert.
        host.append_config('replica.startup_timeout = "1ms"\n')
    for host in cluster:
        host.start()
        host.wait_for_filter_count()
        wait_for_service(host)  # Until then the host reports no build ID.
    wait_until(lambda: len(first.query("fleet", "status")["filters"]) == 2)
    for host in cluster:
        for states in read_host_states(host).values():
            assert "exposed" in states and "protected" not in states


@pytest.mark.skipif(os.geteuid() != 0, reason="the kernel path needs root")
def test_host_is_exposed_while_its_detached_service_listens(tmp_path):
    with create_attached_fleet(tmp_path, host_count=2) as fleet:
        origin, host = fleet.hosts
        origin.add_toy(FREIGHT, name="depot")
        config = host.config_path.read_text()
        fleet.add_service(host, FREIGHT.get_command(TOY_DIRECTORY))
        fleet.start()
        host.config_path.write_text(config)
        host.send_signal(signal.SIGHUP)
        host.wait_for_status(lambda status: not status["services"])
        wait_until(lambda: read_host_states(origin)["host-1"] == ["no_filter"])

        origin.wait_until_serving()
        freight.send_trigger(origin, FREIGHT)
        origin.wait_for_filter_count()
        wait_until(lambda: read_host_states(origin)["host-1"] == ["exposed"])
        host.stop(signal.SIGTERM)
        host.start()
        wait_until(lambda: read_host_states(origin)["host-1"] == ["exposed"])
        fleet.services[host].stop()
        wait_until(lambda: read_host_states(origin)["host-1"] == ["no_filter"])


def test_unknown_service_is_an_error(create_cluster):
    host, _ = create_cluster(2, FREIGHT)
    result = host.run("fleet", "status", "--service", "misspelt", check=False)
    assert result.returncode != 0
    assert 'service="misspelt"' in result.stderr


def test_observing_host_is_reported_until_a_reload_makes_it_enforce(create_cluster):
    first, second = cluster = create_cluster(2, FREIGHT, mode="observe")
    freight.protect_cluster(cluster)
    evidence = freight.read_evidence(second)
    second.config_path.write_text(second.config_path.read_text().replace('"observe"', '"enforce"'))
    second.send_signal(signal.SIGHUP)
    wait_until(lambda: second.read_events("config_reloaded"))
    assert [e["mode"] for e in second.read_events("service_configured")] == ["observe", "enforce"]
    freight.assert_protected(second)
    assert freight.read_evidence(second) == evidence
    assert list(read_host_states(first).values()) == [["observing", "reached"], ["protected"]]


def test_missing_replica_file_is_reported_until_it_is_listed(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    table_path = tmp_path / "table"
    table_path.write_text("row\n")
    script = f'read row <{table_path}; exec "$0" {{port}}'
    host.add_toy(FREIGHT, command=["sh", "-ec", script, TOY_DIRECTORY / "freightd"])
    cluster.start()
    host.wait_for_status(lambda status: str(table_path) in "".join(status["warnings"]))
    assert "CANNOT BE VERIFIED" in host.run("status").stdout.splitlines()[0]
    assert "cannot_verify" in read_host_states(host)["host-0"]

    host.append_config(f'replica.files = ["{table_path}"]\n')
    host.send_signal(signal.SIGHUP)
    host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    assert host.get_status()["warnings"] == []


def test_manual_describes_every_status_key_event_and_metric(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    source = "".join(path.read_text() for path in ROOT_DIRECTORY.glob("src/agent/*.cpp"))
    event_names = re.findall(r'(?:write_\w*event|record_proof)\(\s*"(\w+)"', source)
    metric_names = re.findall(r"# TYPE (\w+)", host.run("metrics", "show").stdout)
    assert "filter_saved" in event_names and "tocsin_up" in metric_names
    manual = (ROOT_DIRECTORY / "docs/monitoring.md").read_text()
    names = {*event_names, *metric_names, *list_json_keys(host.get_status())}
    assert {name for name in names if f"`{name}`" not in manual} == set()

"""`tocsin fleet status` and the documentation of status keys, events and metrics."""

import re
import signal

from tests.system import freight
from harness.cluster import ROOT_DIRECTORY, TOY_DIRECTORY, wait_until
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
    assert read_host_states(first) == {"host-0": ["protected"], "host-1": ["no_filter"]}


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
    assert read_host_states(first) == {"host-0": ["observing"], "host-1": ["protected"]}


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

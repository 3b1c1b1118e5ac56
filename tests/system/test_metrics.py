"""The Prometheus exporter, and the shipped rules, dashboard and syslog configuration."""

import contextlib
import http.client
import json
import re
import socket
import subprocess

import pytest

from tests.system import freight
from harness.cluster import ROOT_DIRECTORY, TIMEOUT_SECONDS, TOCSIN, wait_until

RULES_PATH = ROOT_DIRECTORY / "packaging/prometheus-rules.yml"


def scrape_metrics(address, port):
    connection = http.client.HTTPConnection(address.strip("[]"), port, TIMEOUT_SECONDS)
    with contextlib.closing(connection), contextlib.suppress(ConnectionRefusedError):
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode()


@pytest.mark.parametrize("address", ["127.0.0.1", "[::1]"])
def test_exporter_reports_a_filter_and_then_a_dead_agent(create_cluster, address):
    cluster = create_cluster(1, freight.FREIGHT)
    freight.protect_cluster(cluster)
    host = cluster.hosts[0]
    port = cluster.ports.reserve_ports()
    host.append_config(f'[metrics]\nlisten = "{address}:{port}"\n')
    exporter = subprocess.Popen([TOCSIN, "metrics", "serve", "-c", host.config_path])
    try:
        metrics = wait_until(lambda: scrape_metrics(address, port))
        site = host.get_status()["site"]
        assert f'tocsin_host_info{{host="host-0",site="{site}",' in metrics
        assert 'tocsin_service_info{mode="enforce",' in metrics
        assert 'tocsin_service_reached{service="freight"} 1\n' in metrics
        assert 'tocsin_filters{service="freight"} 1\n' in metrics
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
        host.run("alert", "acknowledge")
        assert 'tocsin_service_reached{service="freight"} 0\n' in scrape_metrics(address, port)
        host.stop()
        assert "tocsin_up 0\n" in scrape_metrics(address, port)
    finally:
        exporter.terminate()
    assert exporter.wait(TIMEOUT_SECONDS) == 0


def test_agent_supplies_every_metric_that_is_defined_or_used_in_a_rule(create_cluster):
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)
    source = (ROOT_DIRECTORY / "src/metrics/status_metrics.cpp").read_text()
    defined_names = set(re.findall(r'\{"(\w+)", "[/"]', source))
    assert set(re.findall(r"tocsin_(\w+)", RULES_PATH.read_text())) <= defined_names
    metrics = create_cluster(1, freight.FREIGHT).hosts[0].run("metrics", "show").stdout
    assert set(re.findall(r"^tocsin_(\w+)", metrics, re.MULTILINE)) == defined_names


def test_rule_fires_for_a_dead_exporter_but_not_for_another_target(tmp_path):
    series = {
        'up{instance="a",job="j"}': "1 1 0x10",
        'tocsin_up{instance="a",job="j"}': "1 1 stale",
        'up{instance="b",job="j"}': "1 1 0x10",
    }
    alert = {
        "exp_labels": {"instance": "a", "job": "j", "severity": "critical"},
        "exp_annotations": {"summary": "The host a or its exporter does not answer."},
    }
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "alert_rule_test": [
            {"eval_time": "10m", "alertname": "TocsinHostSilent", "exp_alerts": [alert]}
        ],
    }
    (tmp_path / "test").write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test"], check=True)


def test_dashboard_has_valid_queries_of_existing_metrics(create_cluster, tmp_path):
    dashboard = json.loads((ROOT_DIRECTORY / "packaging/grafana-dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    rules = [
        {"record": f"query_{index}", "expr": query.replace("$__rate_interval", "1m")}
        for index, query in enumerate(queries)
    ]
    (tmp_path / "rules").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules"], check=True)
    metrics = create_cluster(1, freight.FREIGHT).hosts[0].run("metrics", "show").stdout
    used_names = set(re.findall(r"tocsin_\w+", " ".join(queries)))
    assert used_names and used_names <= set(re.findall(r"^tocsin_\w+", metrics, re.MULTILINE))


def test_rsyslog_delivers_events_across_a_collector_outage_and_a_rotation(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1, freight.FREIGHT)
    port = cluster.ports.reserve_ports()
    config = (ROOT_DIRECTORY / "packaging/rsyslog.conf").read_text()
    config = config.replace("/var/lib/tocsin/data", str(host.data_directory))
    config = config.replace("siem.example.com", "127.0.0.1").replace('"514"', f'"{port}"')
    (tmp_path / "rsyslog.conf").write_text(f'global(workDirectory="{tmp_path}")\n{config}')
    command = ["/usr/sbin/rsyslogd", "-n", "-iNONE", "-f", tmp_path / "rsyslog.conf"]
    with contextlib.ExitStack() as stack:
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        freight.protect_cluster(cluster)
        collector = stack.enter_context(socket.create_server(("127.0.0.1", port)))
        collector.settimeout(TIMEOUT_SECONDS)
        connection = stack.enter_context(collector.accept()[0])
        connection.settimeout(TIMEOUT_SECONDS)
        events = (json.loads(line[line.index("{") :]) for line in connection.makefile())
        assert host.read_events("alert_raised")[0] in events
        (host.data_directory / "events.jsonl").rename(host.data_directory / "events.jsonl.1")
        host.run("gate", "open", "--for", "1s", "--reason", "two\nlines")
        assert host.read_events("gate_overridden")[0] in events

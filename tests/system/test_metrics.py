"""The Prometheus exporter and the example alerting rules."""

import contextlib
import http.client
import re
import subprocess

from tests.system import freight
from harness.cluster import ROOT_DIRECTORY, TIMEOUT_SECONDS, TOCSIN, wait_until

RULES_PATH = ROOT_DIRECTORY / "packaging/prometheus-rules.yml"


def scrape_metrics(port):
    connection = http.client.HTTPConnection("127.0.0.1", port, TIMEOUT_SECONDS)
    with contextlib.closing(connection), contextlib.suppress(ConnectionRefusedError):
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode()


def test_exporter_reports_a_filter_and_then_a_dead_agent(create_cluster):
    cluster = create_cluster(1, freight.FREIGHT)
    freight.protect_cluster(cluster)
    host = cluster.hosts[0]
    port = cluster.ports.reserve_ports()
    host.append_config(f'[metrics]\nlisten = "127.0.0.1:{port}"\n')
    exporter = subprocess.Popen([TOCSIN, "metrics", "serve", "-c", host.config_path])
    try:
        metrics = wait_until(lambda: scrape_metrics(port))
        assert 'tocsin_filters{service="freight"} 1\n' in metrics
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
        host.stop()
        assert "tocsin_up 0\n" in scrape_metrics(port)
    finally:
        exporter.terminate()
    assert exporter.wait(TIMEOUT_SECONDS) == 0


def test_agent_supplies_every_metric_that_is_defined_or_used_in_a_rule(create_cluster):
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)
    source = (ROOT_DIRECTORY / "src/metrics/status_metrics.cpp").read_text()
    defined_names = {"up", *re.findall(r'\{"(\w+)", "/', source)}
    assert set(re.findall(r"tocsin_(\w+)", RULES_PATH.read_text())) <= defined_names
    metrics = create_cluster(1, freight.FREIGHT).hosts[0].run("metrics", "show").stdout
    assert set(re.findall(r"^tocsin_(\w+)", metrics, re.MULTILINE)) == defined_names

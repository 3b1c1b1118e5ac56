"""No size limit, rename or rotation of the log hides that an exploit has reached a host."""

import json
import os

import pytest

from harness.cluster import run_tocsin
from tests.system.freight import FREIGHT
from tests.system.test_operator_state import replace_config_text
from toys.client import run_session


def send_trigger(host, **options):
    run_session(FREIGHT, host.port, FREIGHT.build_trigger(), **options)
    host.wait_for_status(lambda status: status["filter_count"] and status["serving"])


def enlarge_site(cluster, site, host_count):
    """Add hosts that are not installed, so that only the site's size changes."""
    inventory_path = cluster.directory / "inventory.csv"
    with inventory_path.open("a") as file:
        for index in range(1, host_count):
            address = f"127.1.{index // 256}.{index % 256}"
            file.write(f"dock-{index},{site},{address},{os.urandom(32).hex()},no,no\n")
    unsigned_path, key_path = cluster.directory / "roster.json", cluster.directory / "operator.key"
    run_tocsin("roster", "build", inventory_path, "-o", unsigned_path)
    output = ["-o", cluster.directory / "roster.signed"]
    run_tocsin("roster", "sign", unsigned_path, "--key", key_path, *output)


# The attackers' addresses, or the services alone, exceed the host's share of its site's answers.
@pytest.mark.parametrize("attacker_count, name_length", [(16, 10), (1, 60)])
def test_host_of_a_large_site_shows_as_reached(create_cluster, attacker_count, name_length):
    querier, host = cluster = create_cluster(2, site_count=2)
    enlarge_site(cluster, "site-1", 700)
    host.add_toy(FREIGHT)
    for letter in "ghijklmn":
        listen = f"127.0.0.1:{cluster.ports.reserve_ports()}"
        host.add_toy(FREIGHT, name=letter * name_length, listen=listen)
    cluster.start()
    for index in range(attacker_count):
        send_trigger(host, source_address=f"127.20.34.{100 + index}")

    fleet = querier.query("fleet", "status", "--site", "site-1", "--timeout", "5s")
    [states] = [entry["states"] for entry in fleet["hosts"] if entry["host"] == "host-1"]
    assert {"reached", "truncated"} <= set(states) and "protected" not in states


def test_renamed_service_stays_reached(create_cluster):
    (host,) = cluster = create_cluster(1)
    host.add_toy(FREIGHT)
    cluster.start()
    send_trigger(host)

    replace_config_text(host, 'name = "freight"', 'name = "cargo"')
    host.run("config", "reload")
    host.wait_for_status(lambda status: status["filter_count"] and status["serving"])
    assert host.get_service_status()["reached"]
    assert "reached" in host.query("fleet", "status", "--service", "cargo")["hosts"][0]["states"]

    host.run("alert", "acknowledge")
    assert not host.get_service_status()["reached"]


def test_report_reads_the_oldest_event_log_of_a_directory(create_cluster):
    (host,) = cluster = create_cluster(1)
    host.add_toy(FREIGHT)
    cluster.start()
    send_trigger(host)
    host.stop()
    (host.data_directory / "events.jsonl").rename(host.data_directory / "events.jsonl.3")

    report = json.loads(run_tocsin("report", host.data_directory, "--json").stdout)
    assert [entry["state"] for entry in report["hosts"]] == ["infected"]

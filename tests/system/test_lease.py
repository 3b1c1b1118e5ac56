"""The lease with real agents. The drill scenarios cover partitions and congested links."""

import asyncio
import contextlib
import csv
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import cluster as cluster_module
from harness.cluster import ROOT_DIRECTORY, Cluster
from harness.releases import get_release_directory
from tests.promises import network
from tests.system import freight
from tests.system.freight import FREIGHT

LEASE_SECONDS = 2.9
EXEMPTION = 'exempt_networks = ["0.0.0.0/0", "::/0"]\n'


def replace_config_text(host, old_text, new_text):
    text = host.config_path.read_text()
    assert old_text in text
    host.config_path.write_text(text.replace(old_text, new_text))


def wait_for_warning(host, text):
    host.wait_for_status(lambda status: any(text in warning for warning in status["warnings"]))


def check_blocked_udp(directory):
    """Block UDP to the third site. Both sides must report it."""
    with contextlib.closing(Cluster(directory, 6, site_count=3)) as cluster:
        ports = ", ".join(str(host.peer_port) for host in cluster.hosts[2::3])
        chain = f"chain input {{ type filter hook input priority 0; udp dport {{{ports}}} drop; }}"
        asyncio.run(network.run_nft(f"table ip firewall {{ {chain}; }}"))
        for host in cluster:
            host.start()
        wait_for_warning(cluster.hosts[5], "UDP is blocked, although TCP reaches host-2")
        site = cluster.hosts[5].get_status()["site"]
        wait_for_warning(cluster.hosts[0], f"no UDP datagram arrives from site {site}")
        lease = cluster.hosts[0].get_status()["lease"]
        assert (lease["state"], lease["unheard_sites"]) == ("open", [site])


def test_agents_that_run_every_half_second_keep_their_leases(create_cluster):
    cluster = create_cluster(6, FREIGHT, site_count=3)
    for _ in range(20):
        for signal_number, seconds in ((signal.SIGSTOP, 0.47), (signal.SIGCONT, 0.03)):
            for host in cluster.hosts[2::3]:
                host.send_signal(signal_number)
            time.sleep(seconds)
    assert [host.get_status()["lease"]["lapse_count"] for host in cluster] == [0] * 6


def test_rolling_restart_closes_no_other_gate(create_cluster):
    cluster = create_cluster(5, FREIGHT, site_count=2)
    for host in cluster.hosts[1:]:
        host.stop()
        cluster.start([host])
    time.sleep(LEASE_SECONDS)
    assert [host.get_status()["lease"]["lapse_count"] for host in cluster] == [0] * 5


def mix_bits(value):
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        value = (value ^ value >> shift) * factor % 2**64
    return value


def check_standby_committee(directory):
    """Of 2,500 hosts, run only 72 of the first standby committee. They need substitute relays."""
    with contextlib.closing(Cluster(directory, 2500)) as cluster:
        with (directory / "inventory.csv").open() as inventory:
            rows = list(csv.DictReader(inventory))
        host_ids = {row["name"]: int(row["public_key"][:16], 16) for row in rows}
        salt = mix_bits(2**64 - 2)
        hosts = sorted(cluster, key=lambda host: mix_bits(host_ids[host.directory.name] ^ salt))
        cluster.start(hosts[:72])
        assert {host.get_status()["lease"]["epoch"] for host in hosts[:72]} == {1}


@pytest.mark.parametrize("check", [check_blocked_udp, check_standby_committee])
def test_in_private_network(check, tmp_path):
    command = [sys.executable, "-m", "tests.system.test_lease", check.__name__, tmp_path / "fleet"]
    subprocess.run(command, cwd=ROOT_DIRECTORY, check=True)


@pytest.mark.upgrade
def test_upgrade_with_exempt_networks_stops_no_service(create_cluster, monkeypatch):
    """Follow the upgrade step of CHANGELOG.md. Half-way, neither version has a quorum."""
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", get_release_directory("0.3.0") / "tocsin")
        cluster = create_cluster(4, FREIGHT, site_count=2)
        freight.protect_cluster(cluster)
        for host in cluster:
            host.append_config(EXEMPTION)
            host.run("config", "reload")
    for host in cluster:
        host.stop(signal.SIGTERM)
        host.start()
        time.sleep(LEASE_SECONDS + 0.5)
        if host is cluster.hosts[1]:
            assert {other.get_status()["lease"]["state"] for other in cluster} == {"no_quorum"}
        for other in cluster:
            freight.assert_protected(other)
            overlay = other.get_status()["overlay"]
            assert (overlay["muted_hosts"], overlay["penalty_count"]) == ([], 0)
    for host in cluster:
        host.wait_for_status(lambda status: status["lease"]["state"] == "open")
        replace_config_text(host, EXEMPTION, "")
        host.run("config", "reload")
        freight.assert_protected(host)
        assert len(host.read_events("agent_started")) == 2


if __name__ == "__main__":
    network.enter_network_namespace()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    globals()[sys.argv[1]](Path(sys.argv[2]))

"""`tocsin fleet test` on running agents."""

import json
import shutil
import signal
import socket
import struct
import subprocess

import pytest

from harness import cluster as cluster_module
from harness.cluster import BINARY_DIRECTORY, PortReservations, wait_until
from harness.releases import get_release_directory
from tests.system import freight
from tests.system.freight import FREIGHT


def run_fleet_test(host, *arguments):
    result = host.run("fleet", "test", "--json", *arguments, check=False)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert result.returncode == (0 if report["passed"] else 1)
    return report


def list_causes(report):
    return {row["host"]: row["cause"] for row in report["failed_hosts"]}


def test_every_host_passes_and_keeps_only_one_small_file(create_cluster):
    cluster = create_cluster(6, site_count=3)
    for host in cluster.hosts[:3]:
        host.add_toy(FREIGHT)
    cluster.start()
    for origin in cluster.hosts[0], cluster.hosts[5], cluster.hosts[0]:
        report = run_fleet_test(origin)
        assert (report["host_count"], report["protected_count"]) == (6, 6), report
        assert 0 < report["median_host_ms"] <= report["last_host_ms"]
    assert "6 of 6 hosts" in cluster.hosts[1].run("fleet", "test").stdout
    for host in cluster:
        status = host.get_status()
        assert (status["filter_count"], status["lease"]["lapse_count"]) == (0, 0)
        assert status["overlay"]["penalty_count"] == 0 and host.query("alert", "list") == []
        assert [event["passed"] for event in host.read_events("fleet_tested")] == [True] * 4
        assert (host.data_directory / "fleet-tests").stat().st_size == 40
    freight.send_trigger(cluster.hosts[0])
    for host in cluster.hosts[:3]:
        host.wait_for_filter_count(1)


def test_failed_hosts_are_named_with_their_causes(create_cluster, monkeypatch, tmp_path):
    cluster = create_cluster(7, site_count=2)
    origin, stopped, without_disk, without_sandbox, *_ = cluster
    directory = tmp_path / "programs"
    directory.mkdir()
    shutil.copy(cluster_module.TOCSIN, directory)
    for name in "tocsin-guard", "tocsin-worker":
        (directory / name).symlink_to(BINARY_DIRECTORY / name)
    # It exits without listening.
    shutil.copy("/bin/false", directory / "tocsin-test-target")
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", directory / "tocsin")
        without_sandbox.start()
    cluster.start([host for host in cluster if host is not without_sandbox])
    without_sandbox.wait_until_serving()
    stopped.stop()
    (without_disk.data_directory / "fleet-tests").mkdir()
    report = run_fleet_test(origin)
    assert list_causes(report) == {"host-1": "no_answer", "host-2": "disk", "host-3": "sandbox"}
    assert (report["host_count"], report["protected_count"]) == (7, 4)
    assert all(row["detail"] for row in report["failed_hosts"])
    assert "fleet-tests" in report["failed_hosts"][1]["detail"]


def test_only_an_authorised_host_needs_no_key(create_cluster, tmp_path):
    cluster = create_cluster(3)
    cluster.start()
    first, second, third = cluster
    key_path = (cluster.directory / "operator.key").rename(tmp_path / "offline.key")
    result = second.run("fleet", "test", check=False)
    assert result.returncode == 1 and "allow-queries" in result.stderr
    host_key_path = next(third.data_directory.parent.glob("*.key"))
    result = third.run("fleet", "test", "--key", host_key_path, check=False)
    assert result.returncode == 1 and "not authorised" in result.stderr
    assert all(host.read_events("fleet_tested") == [] for host in cluster)

    assert run_fleet_test(first, "--key", key_path)["passed"]
    first.run("fleet", "allow-queries", "host-1", "--for", "1h", "--key", key_path)
    for host in cluster:
        host.wait_for_status(lambda status: status["directives"])
    assert run_fleet_test(second)["passed"]
    assert third.run("fleet", "test", check=False).returncode == 1


def test_host_refuses_an_older_test_after_a_restart(create_cluster):
    cluster = create_cluster(3)
    cluster.start()
    origin, _, host = cluster
    assert run_fleet_test(origin)["passed"]
    host.stop(signal.SIGTERM)
    # Every test of this key now looks like a replay.
    path = host.data_directory / "fleet-tests"
    path.write_bytes(path.read_bytes()[:32] + struct.pack(">Q", 2**62))
    cluster.start([host])
    assert list_causes(run_fleet_test(origin)) == {"host-2": "not_reached"}
    assert run_fleet_test(host)["passed"]


def test_replaced_test_ends_with_an_error_and_no_report(create_cluster):
    cluster = create_cluster(4)
    cluster.start()
    origin = cluster.hosts[0]
    # The first command keeps waiting for this host.
    cluster.hosts[3].stop()
    command = [cluster_module.TOCSIN, "fleet", "test", "-c", origin.config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as first:
        wait_until(lambda: origin.read_events("fleet_tested"))
        first.send_signal(signal.SIGSTOP)
        try:
            assert list_causes(run_fleet_test(origin)) == {"host-3": "no_answer"}
        finally:
            first.send_signal(signal.SIGCONT)
        output, errors = first.communicate()
    # On a very slow machine the first command has ended before the signal.
    assert b"has replaced this one" in errors or b"3 of 4 hosts" in output


def test_target_does_not_jump_to_a_mapped_address():
    ports = PortReservations()
    port = ports.reserve_ports()
    target = subprocess.Popen([BINARY_DIRECTORY / "tocsin-test-target", str(port)])

    def try_connect():
        try:
            return socket.create_connection(("127.0.0.1", port), timeout=30)
        except ConnectionRefusedError:
            return None

    try:
        with wait_until(try_connect) as connection:
            with open(f"/proc/{target.pid}/maps") as maps:
                mapped_address = int(maps.readline().split("-")[0], 16)
            connection.sendall(struct.pack("<Q", mapped_address))
            assert connection.recv(1) == b""
        assert target.poll() is None
    finally:
        target.kill()
        target.wait()
        ports.close()


@pytest.mark.upgrade
def test_host_of_version_0_5_0_is_not_reached_and_not_disturbed(create_cluster, monkeypatch):
    cluster = create_cluster(4, site_count=2)
    old_host = cluster.hosts[3]
    with monkeypatch.context() as patch:
        patch.setattr(cluster_module, "TOCSIN", get_release_directory("0.5.0") / "tocsin")
        old_host.start()
    cluster.start(cluster.hosts[:3])
    old_host.wait_until_serving()
    assert list_causes(run_fleet_test(cluster.hosts[0])) == {"host-3": "not_reached"}
    status = old_host.get_status()
    assert (status["lease"]["lapse_count"], status["overlay"]["penalty_count"]) == (0, 0)

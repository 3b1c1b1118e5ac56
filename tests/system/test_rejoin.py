"""A host that returns, or is cut off, lets no trigger through (P3, P4)."""

import contextlib
import os
import shutil
import signal
import threading
from pathlib import Path

import pytest

from tests.system import freight
from harness.cluster import TOY_DIRECTORY, is_process_running, list_descendant_pids, wait_until
from tests.system.freight import FREIGHT
from toys import client


@contextlib.contextmanager
def send_triggers_continuously(host):
    is_finished = threading.Event()

    def send_triggers():
        while not is_finished.wait(0.001):
            client.run_session(FREIGHT, host.port, FREIGHT.build_trigger(), timeout=0.2)

    thread = threading.Thread(target=send_triggers)
    thread.start()
    try:
        yield
        host.wait_for_status(lambda status: status["services"][0]["guard"]["blocked_count"] > 10)
    finally:
        is_finished.set()
        thread.join()
    assert host.read_events("service_crashed") == []
    freight.assert_protected(host)


def find_child_pids(host, command_name):
    pids = []
    for pid in list_descendant_pids(host.process.pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A replica has exited.
            _, name, _, parent_pid = Path(f"/proc/{pid}/stat").read_text().split()[:4]
            if (name, parent_pid) == (f"({command_name})", str(host.process.pid)):
                pids.append(pid)
    return pids


def cut_off_first_host(cluster):
    for peer in cluster.hosts[1:]:
        peer.stop()
    cluster.hosts[0].wait_for_status(lambda status: status["lease"]["state"] == "no_quorum")
    return cluster.hosts[0]


@pytest.mark.parametrize("disk", ["current", "old", "empty", "damaged"])
def test_restarted_host_lets_no_trigger_through(create_cluster, disk):
    cluster = create_cluster(6, FREIGHT)
    host = cluster.hosts[-1]
    if disk == "old":
        host.stop()
    freight.send_trigger(cluster.hosts[0])
    for peer in cluster:
        if peer.process is not None:
            peer.wait_for_filter_count()
    with send_triggers_continuously(host):
        host.stop()
        if disk == "empty":
            shutil.rmtree(host.data_directory)
        if disk == "damaged":
            for path in host.data_directory.glob("store.db*"):
                path.write_bytes(b"\xa5" * path.stat().st_size)
        cluster.start([host])


def test_service_that_starts_after_the_gate_has_opened_lets_no_trigger_through(
    create_cluster, tmp_path
):
    cluster = create_cluster(6)
    host = cluster.hosts[-1]
    delay_path = tmp_path / "delay"
    script = f'while [ -e {delay_path} ]; do sleep 0.05; done; exec "$0" "$1"'
    for peer in cluster:
        peer.add_toy(FREIGHT, command=["sh", "-c", script, TOY_DIRECTORY / "freightd", "{port}"])
    listen = f"127.0.0.1:{cluster.ports.reserve_ports()}"
    host.add_service(name="other", listen=listen, command=[TOY_DIRECTORY / "witnessd", "{port}"])
    cluster.start(cluster.hosts[:-1])
    freight.send_trigger(cluster.hosts[0])
    for peer in cluster.hosts[:-1]:
        peer.wait_for_filter_count()
    delay_path.touch()
    with send_triggers_continuously(host):
        host.start()
        host.wait_for_status(lambda status: any(item["serving"] for item in status["services"]))
        delay_path.unlink()


def test_paused_host_lets_no_trigger_through(create_cluster):
    cluster = create_cluster(6, FREIGHT)
    host = cluster.hosts[-1]
    host.send_signal(signal.SIGSTOP)
    wait_until(lambda: client.read_bug_evidence(FREIGHT, host.port, timeout=3) is None)
    freight.send_trigger(cluster.hosts[0])
    cluster.hosts[1].wait_for_filter_count()
    with send_triggers_continuously(host):
        host.send_signal(signal.SIGCONT)


def test_gate_stays_closed_until_the_supervisor_has_applied_a_missed_filter(create_cluster):
    cluster = create_cluster(6, FREIGHT)
    host = cluster.hosts[-1]
    (supervisor_pid,) = find_child_pids(host, "tocsin-supervis")
    host.send_signal(signal.SIGSTOP)
    wait_until(lambda: client.read_bug_evidence(FREIGHT, host.port, timeout=3) is None)
    freight.send_trigger(cluster.hosts[0])
    cluster.hosts[1].wait_for_filter_count()
    os.kill(supervisor_pid, signal.SIGSTOP)
    try:
        host.send_signal(signal.SIGCONT)
        wait_until(lambda: host.read_events("filter_derived"))
        assert client.read_bug_evidence(FREIGHT, host.port, timeout=2) is None
        assert not host.get_status()["serving"]
    finally:
        os.kill(supervisor_pid, signal.SIGCONT)
    host.wait_until_serving()
    assert host.get_service_status()["covered_filter_count"] == 1


def test_saved_filter_is_enforced_after_a_restart_without_peers(create_cluster):
    cluster = create_cluster(5, FREIGHT, exempt_networks=["127.0.0.0/8"])
    freight.protect_cluster(cluster)
    for peer in cluster:
        peer.stop()
    host = cluster.hosts[-1]
    with send_triggers_continuously(host):
        host.start()
        host.wait_for_filter_count()
    assert host.get_status()["sandbox_check_count"] == 0


def test_cut_off_host_holds_until_the_operator_opens_the_gate(create_cluster):
    host = cut_off_first_host(create_cluster(5, FREIGHT))
    assert "this host is cut off" in host.run("status").stdout
    assert host.query("fleet", "status")["totals"]["cut_off_count"] == 1
    assert client.read_bug_evidence(FREIGHT, host.port, timeout=0.3) is None
    assert host.query("gate", "open", "--for", "1h")["services"][0]["gate"] == "overridden"
    freight.assert_serves_benign_sessions(host)
    assert not host.query("gate", "reset")["serving"]
    host.run("gate", "open", "--for", "200ms")
    host.wait_for_status(lambda status: status["services"][0]["gate"] == "holding")


def test_cut_off_host_with_screen_policy_stops_an_unknown_exploit(create_cluster):
    host = cut_off_first_host(create_cluster(5, FREIGHT, gate_policy="screen"))
    assert host.get_service_status()["gate"] == "screening"
    freight.assert_protected(host)
    host.wait_for_filter_count()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_agent_leaves_no_process(create_cluster, signal_number):
    (host,) = create_cluster(1, FREIGHT)
    host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    pids = list_descendant_pids(host.process.pid)
    assert len(pids) >= 5  # Guard, supervisor, service, worker and replicas.
    host.stop(signal_number)
    wait_until(lambda: not any(map(is_process_running, pids)))


def test_restarted_guard_gets_the_saved_filters(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    os.kill(*find_child_pids(host, "tocsin-guard"), signal.SIGKILL)
    wait_until(lambda: host.read_events("guard_lost"))
    host.wait_until_serving()
    freight.assert_protected(host)


def test_first_start_of_a_further_service_logs_no_closure(create_cluster, tmp_path):
    delay_path = tmp_path / "delay"
    delay_path.touch()
    script = f'while [ -e {delay_path} ]; do sleep 0.05; done; exec "$0" "$1"'
    cluster = create_cluster(3)
    host = cluster.hosts[0]
    for peer in cluster:
        peer.add_toy(FREIGHT)
    command = ["/bin/sh", "-c", script, str(TOY_DIRECTORY / "freightd"), "{port}"]
    host.add_service(name="late", listen=f"127.0.0.2:{host.port}", command=command)
    cluster.start(cluster.hosts[1:])
    host.start()
    wait_until(lambda: host.get_status() and host.read_events("gate_opened"))
    delay_path.unlink()
    host.wait_until_serving()
    assert "catching_up" not in [event["reason"] for event in host.read_events("gate_closed")]

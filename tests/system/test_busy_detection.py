"""Each detector finds its exploit among benign sessions, and status says when none can."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import TOY_DIRECTORY, list_descendant_pids, wait_until
from tests.system import label
from tests.system.freight import FREIGHT
from toys import client, load_all_toys
from toys.freight.traffic import CRASH_REQUEST
from toys.traffic import Exchange, Session, Variation

TOYS = load_all_toys()
CLIENT_COUNT = 4


@contextlib.contextmanager
def keep_busy(host, toy):
    is_finished = threading.Event()

    def send_benign_sessions(seed):
        for session in toy.generate_benign_sessions(seed, count=1_000_000):
            if is_finished.is_set():
                return
            client.run_session(toy, host.port, session)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        try:
            executor.map(send_benign_sessions, range(CLIENT_COUNT))
            wait_until(lambda: host.get_service_status()["guard"]["session_count"] > 100)
            yield
        finally:
            is_finished.set()


@pytest.mark.parametrize(
    "toy_name, detector",
    [
        ("bookings", "crash_monitor"),
        ("invoices", "crash_monitor"),  # Each process signs cookies with a key of its own.
        ("scans", "crash_monitor"),
        ("pallets", "crash_monitor"),
        ("spooler", "exec_monitor"),
        ("labels", "exec_monitor"),  # Its trigger names a program that it also runs by design.
    ],
)
def test_monitor_finds_one_trigger_on_a_busy_host(create_cluster, toy_name, detector):
    toy = TOYS[toy_name]
    origin, receiver = create_cluster(2, toy, shadow_share=0.0)
    with keep_busy(origin, toy):
        client.run_session(toy, origin.port, toy.build_trigger())
        receiver.wait_for_filter_count()
    assert [event["detector"] for event in origin.read_events("alert_raised")] == [detector]
    assert receiver.get_service_status()["sandbox_jobs"]["check"]["traced_run_count"] == 0


def send_trigger_during_a_stall(host, toy):
    host.send_signal(signal.SIGSTOP)
    client.run_session(toy, host.port, toy.build_trigger())
    for session in toy.generate_benign_sessions(1, count=2500):
        client.run_session(toy, host.port, session)
    host.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("toy_name", ["bookings", "spooler"])
def test_monitor_finds_a_trigger_that_leaves_the_log_while_the_agent_stalls(
    create_cluster, toy_name
):
    (host,) = create_cluster(1, TOYS[toy_name], mode="observe", shadow_share=0.0)
    send_trigger_during_a_stall(host, TOYS[toy_name])
    wait_until(lambda: host.read_events("alert_raised"))


def test_shadow_replay_finds_a_hijack_without_a_crash_on_a_busy_host(create_cluster):
    origin, receiver = create_cluster(2, FREIGHT, shadow_share=1.0, shadow_cpu_share=1.0)
    (hijack,) = FREIGHT.generate_variants(1, 1, Variation.MARKER)

    def send_hijack():
        # Samples beyond the CPU budget are skipped.
        client.run_session(FREIGHT, origin.port, hijack)
        return origin.read_events("alert_raised")

    with keep_busy(origin, FREIGHT):
        (event,) = wait_until(send_hijack)
        receiver.wait_for_filter_count()
    assert event["detector"] == "shadow_replay" and not origin.read_events("service_crashed")
    assert origin.get_service_status()["replay_fidelity"] > 0.9
    assert receiver.get_service_status()["sandbox_jobs"]["check"]["traced_run_count"] == 0


def test_status_warns_of_a_crash_without_an_alert_until_it_is_acknowledged(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    client.run_session(FREIGHT, host.port, Session((Exchange(CRASH_REQUEST),), "crash"))
    host.wait_for_status(lambda status: "without an alert" in "".join(status["warnings"]))
    assert host.get_service_status()["detector"]["unexplained_crash_count"] == 1
    assert "crashes a replica too" in host.read_events("crash_unexplained")[0]["reason"]
    host.run("alert", "acknowledge")
    assert "without an alert" not in "".join(host.get_status()["warnings"])


def test_status_warns_while_the_search_for_an_exploit_is_overdue(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    host.wait_for_status(lambda status: status["services"][0]["can_verify"])

    def has_warning():
        return "a crash is still being analysed" in "".join(host.get_status()["warnings"])

    def signal_workers(signal_number):
        for pid in list_descendant_pids(host.process.pid):
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/comm").read_text() == "tocsin-worker\n":
                    os.kill(pid, signal_number)

    signal_workers(signal.SIGSTOP)
    try:
        client.run_session(FREIGHT, host.port, Session((Exchange(CRASH_REQUEST),), "crash"))
        # The agent replaces a worker that does not answer.
        wait_until(lambda: signal_workers(signal.SIGSTOP) or has_warning())
    finally:
        signal_workers(signal.SIGCONT)
    wait_until(lambda: not has_warning())


def test_first_alert_is_for_the_bug_that_the_exploit_has_used(create_cluster, tmp_path):
    """Without its opcode the exploit overflows only the second buffer, and crashes alike."""
    service = label.LabelService(tmp_path)
    service.install_program(ACCEPTS_ANY_PASSWORD=1)
    (host,) = service.start_cluster(create_cluster(1), shadow_share=0.0)
    label.wait_for_service(host, lambda status: status["can_verify"])
    label.send_request(host, label.build_trigger(label.UNMAPPED_ADDRESS, 1200))
    label.wait_for_coverage(host)
    (entry,) = host.query("filter", "list")
    assert entry["id"] == service.submit_alert(host)


@pytest.mark.needs_free_cores
def test_status_warns_of_replicas_that_lack_their_back_end(create_cluster):
    toy = TOYS["tariffs"]
    (host,) = cluster = create_cluster(1)
    replica = dict(toy.get_service_settings(TOY_DIRECTORY, host.listen)["replica"])
    del replica["backend_stubs"]
    host.add_toy(toy, replica=replica, shadow_share=1.0, shadow_cpu_share=1.0)
    cluster.start()
    with keep_busy(host, toy):
        host.wait_for_status(lambda status: "low replay fidelity" in "".join(status["warnings"]))

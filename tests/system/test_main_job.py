"""From one caught exploit to a filter on every host, and the inputs that must cause none."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.system import alerts, freight
from harness.cluster import TOY_DIRECTORY
from tests.system.freight import FREIGHT, MANIFEST, TRIGGER, TRIGGER_LOCATION, VALID_ALERT
from toys import client
from toys.freight.traffic import CRASH_REQUEST
from toys.traffic import Exchange, Session

REFUTED_EXIT_STATUS = 3


def test_one_trigger_protects_48_hosts_within_the_promised_time(create_cluster):
    cluster = create_cluster(48, FREIGHT, site_count=4)
    for host in cluster:
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    start_time_ns = time.time_ns()
    freight.protect_cluster(cluster)
    for host in cluster:
        (event,) = host.read_events("filter_saved")
        assert event["time_unix_ns"] - start_time_ns < 3e9
        freight.assert_protected(host)
        assert host.get_status()["sandbox_check_count"] <= 3


@pytest.mark.parametrize("server_model", ["single", "epoll", "threaded", "forking"])
def test_finds_a_multi_message_exploit_among_concurrent_sessions(create_cluster, server_model):
    command = [TOY_DIRECTORY / "freightd", "{port}", server_model]
    origin, receiver = create_cluster(2, MANIFEST, command=command)
    is_finished = threading.Event()

    def send_benign_sessions(seed):
        for session in MANIFEST.generate_benign_sessions(seed, count=100_000):
            if is_finished.is_set():
                return
            client.run_session(MANIFEST, origin.port, session)

    with ThreadPoolExecutor(4) as executor:
        try:
            executor.map(send_benign_sessions, range(4))
            origin.wait_for_status(lambda s: s["services"][0]["guard"]["session_count"] > 200)
            freight.send_trigger(origin, MANIFEST)
            receiver.wait_for_filter_count()
        finally:
            is_finished.set()
    freight.assert_protected(origin, MANIFEST)
    freight.assert_protected(receiver, MANIFEST)


def test_second_bug_gets_its_own_filter_without_reaching_the_service(create_cluster):
    cluster = create_cluster(4, FREIGHT)
    freight.protect_cluster(cluster)
    target = cluster.hosts[1]
    evidence = freight.read_evidence(target)
    freight.send_trigger(target, MANIFEST)
    for host in cluster:
        host.wait_for_filter_count(2)
    assert freight.read_evidence(target) == evidence
    assert [event["reached_service"] for event in target.read_events("alert_raised")] == [False]


def test_invalid_alerts_cause_no_filter(create_cluster, tmp_path):
    host, peer = create_cluster(2, FREIGHT)
    safe_request = TRIGGER[:4] + b"N" + TRIGGER[5:]
    path = tmp_path / "alert"
    for messages, location in [
        ([b"x" * 100], (0, 10, 8)),
        ([safe_request], TRIGGER_LOCATION),
        ([CRASH_REQUEST], (0, 2, 8)),
    ]:
        for alert_type in range(alerts.EXECUTION_CONTROL, alerts.BUFFER_OVERFLOW + 1):
            path.write_bytes(alerts.encode_alert(FREIGHT.name, messages, location, alert_type))
            assert host.run("alert", "submit", path, check=False).returncode == REFUTED_EXIT_STATUS
    path.write_bytes(VALID_ALERT[:-1])
    assert "message is truncated" in host.run("alert", "submit", path, check=False).stderr
    assert host.query("filter", "list") == peer.query("filter", "list") == []
    assert peer.get_status()["sandbox_check_count"] == 0

    path.write_bytes(VALID_ALERT)
    assert host.query("alert", "submit", path)["verdict"] == "verified"
    peer.wait_for_filter_count()


def test_plain_crash_restarts_the_service_and_causes_no_filter(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    client.run_session(FREIGHT, host.port, Session((Exchange(CRASH_REQUEST),), "crash"))
    host.wait_for_status(lambda s: s["services"][0]["sandbox_jobs"]["analysis"]["job_count"])
    freight.assert_serves_benign_sessions(host)
    assert len(host.read_events("service_started")) == 2
    assert host.query("filter", "list") == host.query("alert", "list") == []


def test_patched_host_refutes_a_real_alert(create_cluster):
    vulnerable, patched = cluster = create_cluster(2)
    vulnerable.add_toy(FREIGHT)
    patched.add_toy(FREIGHT, patched=True)
    cluster.start()
    freight.send_trigger(vulnerable)
    patched.wait_for_status(lambda status: status["services"][0]["refuted_check_count"])
    assert patched.query("filter", "list") == []
    assert patched.get_status()["overlay"]["penalty_count"] == 0

"""Alerts for services with tokens, logins on other connections and TLS, and each kind attached."""

import base64
import contextlib
import os
import threading

import pytest

from harness.cluster import TOY_DIRECTORY, start_toy_backend, wait_until
from harness.loader import run_loader
from tests.system.execution_filters import wait_for_coverage
from toys import load_all_toys
from toys.client import count_failed_requests, read_bug_evidence, run_session
from toys.services import web
from toys.traffic import get_tls_paths

TOYS = load_all_toys()


@contextlib.contextmanager
def send_benign_load(toy, host):
    """Keep the host busy from the attacker's own address."""
    requests = []
    is_finished = threading.Event()

    def send_sessions(seed):
        for session in toy.generate_benign_sessions(seed, 1_000_000, near_miss_share=0):
            if is_finished.is_set():
                return
            requests.extend(session.get_messages())
            run_session(toy, host.port, session)

    threads = [threading.Thread(target=send_sessions, args=[seed]) for seed in range(3)]
    for thread in threads:
        thread.start()
    try:
        wait_until(lambda: len(requests) > 300)
        yield
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()


def export_alert(host):
    path = host.directory / "exported.alert"
    host.run("alert", "export", host.query("alert", "list")[0]["id"], "--output", path)
    return path.read_bytes(), host.query("alert", "show", path)


def assert_stops_only_variants(toy, host):
    evidence = wait_until(lambda: read_bug_evidence(toy, host.port))
    for variant in toy.generate_variants(5, 30):
        run_session(toy, host.port, variant, timeout=5)
    assert read_bug_evidence(toy, host.port) == evidence
    for session in toy.generate_benign_sessions(7, 20):
        assert count_failed_requests(toy, host.port, session) == 0


@pytest.mark.parametrize(
    ("name", "connection_count", "token_count"),
    [("docks", 1, 1), ("weighbridge", 1, 1), ("drivers", 2, 2), ("seals", 1, 0), ("portal", 2, 1)],
)
def test_one_trigger_on_a_busy_host_protects_its_peer(
    create_cluster, name, connection_count, token_count
):
    toy = TOYS[name]
    origin, peer = create_cluster(2, toy)
    with send_benign_load(toy, origin):
        live_replies = b"".join(run_session(toy, origin.port, toy.build_trigger()))
        peer.wait_for_filter_count()

    encoded_alert, alert = export_alert(peer)
    assert len({route["connection_index"] for route in alert["routes"]}) == connection_count
    assert len({binding["length"] for binding in alert["bindings"]}) == token_count
    for binding in alert["bindings"]:
        message = bytes.fromhex(alert["messages"][binding["message_index"]])
        assert message[binding["offset"] :][: binding["length"]] not in live_replies
    with open(get_tls_paths(TOY_DIRECTORY)["key"], "rb") as key_file:
        key_line = key_file.read().splitlines()[2]
    assert key_line not in encoded_alert and base64.b64decode(key_line) not in encoded_alert
    assert_stops_only_variants(toy, peer)


@pytest.mark.skipif(os.geteuid() != 0, reason="the kernel path needs root")
@pytest.mark.parametrize(
    "name", "bookings barcodes-node barcodes-jvm scans docks drivers pallets tariffs".split()
)
def test_one_trigger_protects_a_peer_on_the_kernel_path(create_cluster, tmp_path, name):
    """test_tls_attached.py has the remaining kind."""
    toy = TOYS[name]
    start_toy_backend(toy)  # It outlives the loader's cgroup.
    with run_loader(tmp_path) as loader_line, contextlib.closing(create_cluster(2)) as cluster:
        origin, peer = cluster
        for host in cluster:
            host.append_config(loader_line)
            host.add_toy(toy, data_path="kernel")
        cluster.start()
        with send_benign_load(toy, origin):
            run_session(toy, origin.port, toy.build_trigger())
            peer.wait_for_filter_count()
        if name == "tariffs":  # Its proof needs a stub, so one live hit must confirm the bug.
            wait_for_coverage(peer)
            run_session(toy, peer.port, toy.build_trigger())
            wait_until(lambda: peer.query("filter", "list")[0]["state"] == "enforced")
            wait_until(lambda: b"incidents=1" in (read_bug_evidence(toy, peer.port) or b""))
        assert_stops_only_variants(toy, peer)


@pytest.mark.parametrize("name", ["drivers", "portal"])
def test_replica_login_keeps_credentials_out_of_the_alert(create_cluster, name):
    toy = TOYS[name]
    trigger = toy.build_trigger()
    login = trigger.exchanges[0].request.replace(b"\r\n", b"\r\nX-Replica: only\r\n", 1)
    origin, peer = create_cluster(2, toy, replica={"login": [login.decode()]})
    run_session(toy, origin.port, trigger)
    peer.wait_for_filter_count()
    encoded_alert, alert = export_alert(peer)
    assert [route["is_replica_login"] for route in alert["routes"]] == [True, False]
    for secret in (web.CREDENTIALS["password"], "password", "X-Replica"):
        assert secret.encode() not in encoded_alert

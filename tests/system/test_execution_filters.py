"""Execution filters alone, on real agents: clients connect to the port behind the guard."""

import os
import signal
import threading
from dataclasses import replace
from random import Random

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.alerts import encode_alert
from tests.system.execution_filters import (
    assert_variants_hit_filter,
    get_private_port,
    wait_for_coverage,
    wait_for_service,
)
from tests.system.freight import FREIGHT, TRIGGER, TRIGGER_LOCATION, VALID_ALERT
from toys import client, load_all_toys, load_toys
from toys.traffic import MARKER_LOG_NAME, Variation

TOYS = load_all_toys()
HELD_OUT_TOYS = load_toys("toys.held_out")
# TOCSIN_VARIANT_COUNT=200 is the thorough form, which also uses every build of every toy.
VARIANT_COUNT = int(os.environ.get("TOCSIN_VARIANT_COUNT", 5))
TOY_NAMES = [
    name
    for name in TOYS
    if "TOCSIN_VARIANT_COUNT" in os.environ
    or name.startswith("bookings")
    or not (name.endswith(("-o3", "-hardened")) or name in HELD_OUT_TOYS)
]
EFFECT_TYPES = ("file-write", "library-load", "class-loading", "script-injection")
MARKER_VARIANT = FREIGHT.build_variant(Random(1), Variation.MARKER)


@pytest.fixture
def marker_log(tmp_path):
    path = tmp_path / "service" / MARKER_LOG_NAME
    path.parent.mkdir()
    path.touch()
    return path


def submit_alert(host, alert):
    path = host.directory / "submitted.alert"
    path.write_bytes(alert)
    host.run("alert", "submit", path)


@pytest.mark.parametrize("name", TOY_NAMES)
def test_no_variant_gains_control_and_no_benign_reply_changes(create_cluster, marker_log, name):
    toy = TOYS[name]
    if name.startswith("barcodes") and not (TOY_DIRECTORY / f"{toy.executable}.so").exists():
        pytest.skip("the headers of the toy's runtime are not installed")
    (host,) = create_cluster(1, toy, working_directory=str(marker_log.parent), shadow_share=0.0)
    # An attacker chooses the first exploit. The shortest one would give the tightest limit.
    client.run_session(toy, host.port, toy.build_variant(Random(1), Variation.SHORTEST))
    wait_for_coverage(host)
    port = get_private_port(host, toy)
    crash_count = len(host.read_events("service_crashed"))
    if toy.alert_type in EFFECT_TYPES:  # The exploit that raises such an alert takes effect.
        assert marker_log.read_text() in ("", "M")
        marker_log.write_text("")

    for session in [*toy.build_near_miss_sessions(Random(2)), *toy.generate_benign_sessions(2, 50)]:
        assert client.count_failed_requests(toy, port, session) == 0, session.description
    assert host.get_service_status()["execution_hit_count"] == 0

    variation = Variation.MARKER if toy.can_run_marker() else Variation.NONE
    assert_variants_hit_filter(host, toy, toy.generate_variants(3, VARIANT_COUNT, variation))
    assert marker_log.read_text() == ""
    assert len(host.read_events("service_crashed")) == crash_count
    (entry,) = host.query("filter", "list")
    assert host.read_events("execution_filter_hit")[0]["filter_id"] == entry["id"]


@pytest.mark.parametrize("model", ["epoll", "threaded", "forking"])
def test_filter_is_applied_and_removed_under_load(create_cluster, marker_log, model):
    toy = replace(FREIGHT, arguments=("{port}", model))
    (host,) = create_cluster(1, toy, working_directory=str(marker_log.parent))
    port = get_private_port(host, toy)
    evidence = client.read_bug_evidence(toy, port)
    is_finished = threading.Event()
    failure_counts = []

    def send_load(seed):
        for session in toy.generate_benign_sessions(seed, 10**9):
            failure_counts.append(client.count_failed_requests(toy, port, session))
            if is_finished.is_set():
                return

    threads = [threading.Thread(target=send_load, args=(seed,)) for seed in range(4)]
    for thread in threads:
        thread.start()
    try:
        submit_alert(host, VALID_ALERT)
        wait_for_coverage(host)
        (entry,) = host.query("filter", "list")
        for _ in range(10):
            host.run("filter", "disable", entry["id"])
            host.run("filter", "enable", entry["id"])
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()
    assert sum(failure_counts) == 0 and client.read_bug_evidence(toy, port) == evidence

    assert_variants_hit_filter(host, toy, [MARKER_VARIANT])
    assert marker_log.read_text() == ""
    shown = host.query("filter", "show", entry["id"])
    assert shown["execution_hit_count"] == 1 and shown["execution_checks"][0]["kind"] == "frame"
    port = get_private_port(host, toy)
    host.run("filter", "disable", entry["id"])
    client.run_session(toy, port, MARKER_VARIANT)
    wait_until(marker_log.read_text)


def test_observe_mode_leaves_the_service_unchanged(create_cluster, marker_log):
    (host,) = create_cluster(1, FREIGHT, working_directory=str(marker_log.parent), mode="observe")
    submit_alert(host, VALID_ALERT)
    host.wait_for_filter_count(1)
    assert host.query("filter", "list")[0]["coverage_gap"] == "the service is in observe mode"
    client.run_session(FREIGHT, get_private_port(host, FREIGHT), MARKER_VARIANT)
    wait_until(marker_log.read_text)

    host.config_path.write_text(host.config_path.read_text().replace('"observe"', '"enforce"'))
    host.run("config", "reload")
    wait_for_service(host, lambda status: status["covered_filter_count"] == 1)
    assert_variants_hit_filter(host, FREIGHT, [MARKER_VARIANT])
    assert marker_log.read_text() == "M"


def test_restarted_agent_applies_saved_filter_without_a_check(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    submit_alert(host, VALID_ALERT)
    wait_for_coverage(host)
    host.stop()
    host.start()
    assert wait_for_service(host)["covered_filter_count"] == 1
    assert_variants_hit_filter(host, FREIGHT, [FREIGHT.build_trigger()])
    assert host.get_status()["sandbox_check_count"] == 0


def test_supervisor_applies_filter_to_each_restart_while_agent_is_away(create_cluster, marker_log):
    (host,) = create_cluster(1, FREIGHT, working_directory=str(marker_log.parent))
    submit_alert(host, VALID_ALERT)
    wait_for_coverage(host)
    port = get_private_port(host, FREIGHT)
    host.send_signal(signal.SIGSTOP)
    # Without a delay, a variant is the first input of most runs.
    sent_count = 0
    while sent_count < 20:
        sent_count += len(client.run_session(FREIGHT, port, MARKER_VARIANT))
    assert marker_log.read_text() == ""
    host.send_signal(signal.SIGCONT)
    wait_for_service(host, lambda status: status["execution_hit_count"] >= 20)
    assert host.read_events("service_crashed") == []


def test_shorter_alert_replaces_the_filter_of_a_padded_one(create_cluster, tmp_path):
    (host,) = create_cluster(1, FREIGHT)
    padding = FREIGHT.status_request * 2000
    submit_alert(host, encode_alert(FREIGHT.name, [padding, TRIGGER], (1, *TRIGGER_LOCATION[1:])))
    wait_for_coverage(host)
    submit_alert(host, VALID_ALERT)
    variant_path = tmp_path / "variant"
    variant_path.write_bytes(TRIGGER.replace(b"AAAA", b"CDEF"))

    def is_variant_blocked():
        return host.query("filter", "test", variant_path)["filter_verdict"] == "block"

    wait_until(is_variant_blocked)
    host.stop(signal.SIGTERM)
    host.start()
    assert wait_for_service(host)["covered_filter_count"] == 1
    assert is_variant_blocked()


def test_hit_names_the_client_whose_input_skipped_screening(create_cluster):
    (host,) = create_cluster(1, FREIGHT, skip_screening="clean-clients", shadow_share=0.0)
    client.run_session(FREIGHT, host.port, FREIGHT.build_variant(Random(1), Variation.SHORTEST))
    wait_for_coverage(host)
    (benign_session,) = FREIGHT.generate_benign_sessions(seed=1, count=1)
    for index, variant in enumerate(FREIGHT.generate_variants(seed=2, count=100)):
        address = f"127.0.1.{index + 1}"
        for _ in range(30):
            client.run_session(FREIGHT, host.port, benign_session, 30, address)
        client.run_session(FREIGHT, host.port, variant, 30, address)
        if host.get_service_status()["execution_hit_count"]:
            break
    events = wait_until(lambda: host.read_events("known_bug_reached"))
    assert events[0]["client"].startswith("127.0.1.")
    assert not host.read_events("crash_unexplained")

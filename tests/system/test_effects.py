"""File writes and library loads that a client chooses: from the first attempt to the live check."""

import os
import select
import signal
import socket
from random import Random

import pytest

from harness import cluster as cluster_module
from harness.cluster import TIMEOUT_SECONDS, TOY_DIRECTORY, wait_until
from harness.releases import get_release_directory
from tests.system.alerts import FILE_WRITE, LIBRARY_LOAD, encode_alert
from tests.system.attached_fleet import create_attached_fleet
from tests.system.effect_toys import TOYS, build_command, send_request
from tests.system.effect_toys import start_hosts_without_shadow_replay as start_hosts
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_critical_calls import list_worker_children, signal_processes
from toys import client, load_toys
from toys.services.documents.traffic import build_library, build_request

DATA_PATHS = ["proxy", "kernel"]
# Each runtime on one data path, and what patches its code on the kernel's. The others cost time.
LANGUAGE_CASES = [
    ("c", "proxy"),
    ("c", "kernel"),
    ("musl", "kernel"),
    ("python", "proxy"),
    ("node", "kernel"),
    ("java", "kernel"),
    ("go", "kernel"),
]
# TOCSIN_VARIANT_COUNT=1000 is the thorough form, which also runs each language on both data paths.
VARIANT_COUNT = int(os.environ.get("TOCSIN_VARIANT_COUNT", 25))
if "TOCSIN_VARIANT_COUNT" in os.environ:
    LANGUAGE_CASES = [(name, path) for name in dict(LANGUAGE_CASES) for path in DATA_PATHS]
for_each_data_path = pytest.mark.parametrize("data_path", DATA_PATHS)


def assert_benign_sessions_pass(toy, host, count):
    for session in [
        *toy.build_near_miss_sessions(Random(count)),
        *toy.generate_benign_sessions(seed=count, count=count),
    ]:
        assert client.count_failed_requests(toy, host.port, session) == 0, session.description
    assert send_request(host, b"EXPORT", bytes(host.root / "exports/absolute.txt"), b"text")


def assert_variants_fail(toy, host, count):
    evidence = client.read_bug_evidence(toy, host.port)
    for variant in toy.generate_variants(seed=7, count=count):
        assert client.run_session(toy, host.port, variant)[-1].endswith(b"ERROR\n"), variant
    # It also shows that the process is the same.
    assert evidence is not None and client.read_bug_evidence(toy, host.port) == evidence


def has_covered_filter(host, alert_type):
    entries = host.query("filter", "list")
    return any(entry["type"] == alert_type and entry["covered"] for entry in entries)


def protect_hosts(toy, hosts):
    client.run_session(toy, hosts[0].port, toy.build_trigger())
    for host in hosts:
        wait_for_coverage(host)
    (event,) = hosts[0].read_events("alert_raised")
    assert (event["type"], event["detector"]) == (toy.alert_type, "effect_monitor")


@pytest.mark.parametrize("language, data_path", LANGUAGE_CASES)
def test_filters_stop_variants_and_no_benign_request(tmp_path, language, data_path):
    count = VARIANT_COUNT
    toy, plugin_toy = TOYS["file-write"], TOYS["library-load"]
    with start_hosts(tmp_path, data_path, build_command(language, tmp_path)) as hosts:
        receiver = hosts[1]
        protect_hosts(toy, hosts)
        assert_variants_fail(toy, receiver, count)
        to_root = b"../" * 20 + bytes(receiver.root)[1:]
        for verb in (b"STORE", b"MOVE", b"DIRECT"):
            assert not send_request(receiver, verb, to_root + b"/outside/marker", b"text")
        assert not list((receiver.root / "outside").iterdir())
        assert_benign_sessions_pass(toy, receiver, count // 5)
        if language == "go":
            return

        client.run_session(plugin_toy, hosts[0].port, plugin_toy.build_trigger())
        wait_until(lambda: has_covered_filter(receiver, plugin_toy.alert_type))
        receiver.wait_for_status(lambda status: status["services"][0]["covered_filter_count"] == 2)
        assert_variants_fail(plugin_toy, receiver, count)
        assert send_request(receiver, b"LOAD", b"installed")
        (receiver.root / "plugins/later.so").write_bytes(build_library(b"later"))
        assert send_request(receiver, b"LOAD", b"later")
        assert_benign_sessions_pass(toy, receiver, 3)


def count_catch_ups(host):
    """Count the closures that no stall of an agent has caused."""
    events = host.read_events("gate_closed")
    return sum(e["reason"] == "catching_up" and e["agent_delay_ms"] < 500 for e in events)


def count_builds(host):
    return len({event["build_id"] for event in host.read_events("service_started")})


# The C toy unloads a plug-in before the kernel path's scan can see it.
@pytest.mark.parametrize("language, data_path", [("c", "proxy"), ("python", "kernel")])
def test_late_library_changes_the_build_without_closing_the_gate(tmp_path, language, data_path):
    toy = TOYS["file-write"]
    with start_hosts(tmp_path, data_path, build_command(language, tmp_path)) as hosts:
        receiver = hosts[1]
        assert send_request(receiver, b"STORE", b"a", b"a")
        catch_up_count = count_catch_ups(receiver)
        assert send_request(receiver, b"LOAD", b"installed")
        wait_until(lambda: count_builds(receiver) > 1)
        assert send_request(receiver, b"STORE", b"b", b"b")
        assert count_catch_ups(receiver) == catch_up_count
        protect_hosts(toy, hosts)
        assert_variants_fail(toy, receiver, 3)


def test_paused_write_is_reviewed_after_a_change_of_the_build(tmp_path):
    with start_hosts(tmp_path, "proxy", build_command("c", tmp_path), 1) as (host,):
        protect_hosts(TOYS["file-write"], [host])
        parent_pids = list_worker_children(host.process.pid)
        worker_pids = [pid for parent in parent_pids for pid in list_worker_children(parent)]
        with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
            try:
                signal_processes(worker_pids, signal.SIGSTOP)
                connection.sendall(build_request(b"EXPORT", b"drafts/../own.txt", b"own"))
                assert not select.select([connection], [], [], 0.5)[0], "the write is not paused"
                assert send_request(host, b"CODEC")
                wait_until(lambda: count_builds(host) > 1)
            finally:
                signal_processes(worker_pids, signal.SIGCONT)
            assert connection.makefile("rb").readline() == b"OK\n"


def test_refused_write_fails_no_own_write_in_its_directory(tmp_path):
    with start_hosts(tmp_path, "proxy", build_command("c", tmp_path), 1) as (host,):
        protect_hosts(TOYS["file-write"], [host])
        for refused_name, own_name in [(b"i", b"index.txt"), (b"list.txt", b"list.txt")]:
            assert not send_request(host, b"STORE", b"../exports/" + refused_name, b"variant")
            assert send_request(host, b"EXPORT", own_name, b"own")
            assert (host.root / "exports" / own_name.decode()).read_bytes() == b"own"


@for_each_data_path
def test_shadow_replay_of_a_failed_attempt_marks_no_host_as_reached(tmp_path, data_path):
    toy = TOYS["file-write"]
    command = build_command("c", tmp_path)
    with start_hosts(tmp_path, data_path, command, shadow_share=1.0) as (origin, receiver):
        client.run_session(toy, origin.port, toy.build_trigger())
        wait_for_coverage(receiver)
        assert origin.get_service_status()["reached"]

        def has_alert_after_attempts():
            # STORE makes the proven call, and MOVE another. Shadow replay may skip any session.
            for verb in (b"STORE", b"MOVE"):
                assert not send_request(receiver, verb, b"../outside/marker", b"text")
            return receiver.read_events("alert_raised")

        for event in wait_until(has_alert_after_attempts, 120):
            assert (event["detector"], event["reached_service"]) == ("shadow_replay", False)
        assert not receiver.get_service_status()["reached"]


def verify_alert(host, messages, alert_type):
    path = host.directory / "forged.alert"
    path.write_bytes(encode_alert("depot", messages, (0, 0, len(messages[0])), alert_type))
    return host.run("alert", "verify", path, "--json", check=False).stdout


@pytest.mark.parametrize("language, data_path", [("c", "kernel"), ("python", "proxy")])
def test_correct_service_gets_no_filter(tmp_path, language, data_path):
    command = build_command(language, tmp_path, is_patched=True)
    with start_hosts(tmp_path, data_path, command, host_count=1) as (host,):
        assert_benign_sessions_pass(TOYS["file-write"], host, 30)
        assert send_request(host, b"LOAD", b"installed")
        for toy, alert_type in zip(TOYS.values(), (FILE_WRITE, LIBRARY_LOAD)):
            assert_variants_fail(toy, host, 10)
            for session in [toy.build_trigger(), *toy.build_near_miss_sessions(Random(1))]:
                assert '"verified"' not in verify_alert(host, session.get_messages(), alert_type)
        assert not host.read_events("alert_raised") and host.get_status()["filter_count"] == 0


@pytest.mark.parametrize("language", ["c", "python"])
def test_benign_input_proves_nothing_on_a_vulnerable_service(tmp_path, language):
    with start_hosts(tmp_path, "proxy", build_command(language, tmp_path), 1) as (host,):
        for toy, alert_type in zip(TOYS.values(), (FILE_WRITE, LIBRARY_LOAD)):
            trigger = toy.build_trigger().get_messages()
            assert '"verified"' in verify_alert(host, trigger, alert_type)
            absolute_request = build_request(b"EXPORT", bytes(host.root / "exports/a.txt"), b"a")
            for messages in [
                [absolute_request],
                [build_request(b"STORE", b"plain.txt", b"../outside/plain.txt")],
                *(session.get_messages() for session in toy.build_near_miss_sessions(Random(1))),
            ]:
                assert '"verified"' not in verify_alert(host, messages, alert_type), messages


@pytest.mark.parametrize(
    "language, verb, is_absolute",
    [("c", b"MOVE", False), ("c", b"DIRECT", False), ("python", b"STORE", True)],
)
def test_other_forms_of_a_first_attempt_raise_an_alert(tmp_path, language, verb, is_absolute):
    with start_hosts(tmp_path, "kernel", build_command(language, tmp_path), 1) as (host,):
        target = bytes(host.root / "outside/marker.txt")
        assert send_request(host, verb, target if is_absolute else b"../" * 12 + target[1:], b"a")
        wait_for_coverage(host)
        assert not send_request(host, b"STORE", b"../outside/other", b"a")


def export_verified_alert(host):
    (event,) = wait_until(lambda: host.read_events("alert_raised"))
    path = host.directory / "exported.alert"
    host.run("alert", "export", event["alert_id"], "--output", path)
    assert '"verified"' in host.run("alert", "verify", path, "--json").stdout
    return path.read_bytes()


def test_alert_omits_the_content_of_an_uploaded_library(tmp_path):
    with start_hosts(tmp_path, "proxy", build_command("c", tmp_path), 1) as (host,):
        messages = TOYS["library-load"].build_trigger().get_messages()
        verb, name, _ = messages[0].split()
        assert send_request(host, verb, name, build_library(b"alice7731") + b"token4417")
        assert send_request(host, *messages[-1].split())
        alert = export_verified_alert(host)
        assert b"\x7fELF".hex().encode() in alert
        assert b"alice".hex().encode() not in alert and b"4417".hex().encode() not in alert


def test_declarations_permit_their_effects(tmp_path):
    settings = {"data_directories": [str(tmp_path)], "allowed_effects": ["library-load"]}
    with start_hosts(tmp_path, "proxy", build_command("c", tmp_path), 1, **settings) as (host,):
        for toy, alert_type in zip(TOYS.values(), (FILE_WRITE, LIBRARY_LOAD)):
            messages = toy.build_trigger().get_messages()
            assert '"verified"' not in verify_alert(host, messages, alert_type)
        beyond_data = [build_request(b"STORE", b"../" * 20 + b"marker", b"a")]
        assert '"verified"' in verify_alert(host, beyond_data, FILE_WRITE)


@for_each_data_path
def test_check_outlives_a_restart_and_ends_with_its_filter(tmp_path, data_path):
    toy = TOYS["file-write"]
    with start_hosts(tmp_path, data_path, build_command("c", tmp_path), 1) as (host,):
        protect_hosts(toy, [host])
        evidence = client.read_bug_evidence(toy, host.port)
        if data_path == "kernel":
            host.service.kill()
        else:
            host.stop()
            host.start()
        wait_until(lambda: client.read_bug_evidence(toy, host.port) not in (None, evidence))
        assert_variants_fail(toy, host, 10)
        assert_benign_sessions_pass(toy, host, 5)

        (listed,) = host.query("filter", "list")
        assert "data directory: " in host.run("filter", "show", listed["id"]).stdout
        for action, is_written in [("disable", True), ("enable", False), ("disable", True)]:
            host.run("filter", action, listed["id"])
            wait_until(lambda: send_request(host, b"STORE", b"../outside/a", b"a") == is_written)


@pytest.mark.upgrade
def test_host_of_version_0_5_0_keeps_serving_and_gets_the_alert_after_its_upgrade(
    create_cluster, monkeypatch, tmp_path
):
    toy = TOYS["file-write"]
    cluster = create_cluster(3)
    origin, old_host, receiver = cluster

    def start_old_host():
        with monkeypatch.context() as patch:
            patch.setattr(cluster_module, "TOCSIN", get_release_directory("0.5.0") / "tocsin")
            cluster.start([old_host])

    (tmp_path / "service").mkdir()
    for host in cluster:
        host.add_toy(toy, working_directory=str(tmp_path / "service"), shadow_share=0.0)
        host.root = tmp_path / "service/toy-files"
    origin.start()
    receiver.start()
    start_old_host()
    origin.wait_until_serving()
    receiver.wait_until_serving()
    protect_hosts(toy, [origin, receiver])
    old_host.stop()
    start_old_host()
    assert_benign_sessions_pass(toy, old_host, 3)
    status = old_host.get_status()
    assert (status["filter_count"], status["overlay"]["muted_hosts"]) == (0, [])
    assert status["overlay"]["penalty_count"] == status["sandbox_check_count"] == 0
    assert "patched" not in str(status["services"])

    old_host.stop()
    cluster.start([old_host])
    assert_variants_fail(toy, old_host, 3)


def test_failed_exec_of_an_attached_service_raises_an_alert(tmp_path):
    toy = load_toys()["gatehouse"]
    with create_attached_fleet(tmp_path, 1) as fleet:
        (host,) = fleet.hosts
        fleet.add_service(
            host,
            toy.get_command(TOY_DIRECTORY),
            is_ready=lambda port: client.read_bug_evidence(toy, port, timeout=0.5),
            shadow_share=0.0,
        )
        fleet.start()
        client.run_session(toy, host.port, toy.build_trigger())
        wait_for_coverage(host)
        assert host.read_events("alert_raised")[0]["detector"] == "exec_monitor"

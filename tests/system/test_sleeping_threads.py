"""A day passes on the clock of a replica before a pending timer allows a refutation."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import (
    exchange_line,
    open_connection,
    raise_alert,
    run_session,
    send_trigger,
)
from tests.system.test_proofs import TRIGGERS, submit_alert
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from tests.system.test_screening import get_guard_status

# flake8: noqa: F811


@pytest.mark.parametrize("sleep_count", [1, -1])
def test_request_that_starts_a_sleeping_thread_is_served_after_an_alert(start_toy, sleep_count):
    (host,) = start_toy("lazy_thread.c", f"-DSLEEP_COUNT={sleep_count}")
    raise_alert(host, TRIGGERS["print_label"])
    assert run_session(host.port, b"REPORT") == [b"OK"]


@pytest.mark.parametrize(
    "flags, expected",
    [
        ("-DSLEEP_COUNT=-1", "refuted"),
        ("-DSLEEP_COUNT=3 -DLATE_ACTION=print_label", "contained"),
    ],
)
def test_alert_is_refuted_only_if_no_violation_follows_a_sleep(start_toy, flags, expected):
    (host,) = start_toy("lazy_thread.c", flags)
    assert expected in submit_alert(host, b"REPORT " + TRIGGERS["print_label"])


@pytest.mark.parametrize("function", ["read_time", "read_time_of_day", "read_monotonic_time"])
@pytest.mark.parametrize("clock_flag", ["", "-DAVOIDS_VDSO"])
def test_injection_behind_a_due_time_is_contained(start_toy, function, clock_flag):
    flags = f"-DSLEEP_COUNT=-1 -DREAD_CLOCK={function} -DLATE_ACTION=print_label {clock_flag}"
    (host,) = start_toy("lazy_thread.c", flags)
    assert "contained" in submit_alert(host, b"REPORT " + TRIGGERS["print_label"])
    wait_for_coverage(host)


@pytest.mark.parametrize("wait", ["usleep(200000)", "wait_on_condition()", "wait_on_timerfd()"])
def test_injection_behind_any_kind_of_timer_is_contained(start_toy, wait):
    flags = f"-DSLEEP_COUNT=-1 -DREAD_CLOCK=read_time -DLATE_ACTION=print_label -DWAIT={wait}"
    (host,) = start_toy("lazy_thread.c", flags)
    assert "contained" in submit_alert(host, b"REPORT " + TRIGGERS["print_label"])


def test_live_crash_behind_a_long_timer_gives_a_filter(start_toy):
    flags = "-fno-builtin -DUSES_TIMERFD=0 -DTIMER_COUNT=1 -DTIMEOUT_MS=600"
    origin, peer = start_toy("deferred_request.c", flags, host_count=2)
    send_trigger(origin, b"A" * 120)
    wait_for_coverage(peer)


REPEATED_NAME = b"inertmissingtool " * 8


@pytest.mark.parametrize("action", ["print_label", "run_last_word"])
def test_repeated_name_does_not_refute_an_injection_behind_a_due_time(start_toy, action):
    flags = f"-DSLEEP_COUNT=-1 -DREAD_CLOCK=read_time -DLATE_ACTION={action}"
    (host,) = start_toy("lazy_thread.c", flags)
    request = b"REPORT " + REPEATED_NAME + TRIGGERS["print_label"]
    assert "the timers of a replay" in submit_alert(host, request)


@pytest.mark.parametrize(
    "trigger, flags",
    [
        (TRIGGERS["print_label"], ""),
        (REPEATED_NAME + b"; inertmissingtool " + REPEATED_NAME, ""),
        (b"box; inert''missing''tool", ""),
        (TRIGGERS["print_label"], "-DAVOIDS_VDSO"),
        (TRIGGERS["print_label"], "-DSLEEP_SECONDS=1 -DDUE_SECONDS=10"),
    ],
    ids=["single_name", "repeated_name", "quoted_name", "clock_syscall", "short_sleeps"],
)
def test_screening_stops_an_injection_behind_a_due_time(start_toy, trigger, flags):
    flags += " -DSLEEP_COUNT=-1 -DREAD_CLOCK=read_time -DLATE_ACTION=print_label -DSKIPS_DATE"
    settings = {"gate_policy": "screen", "hold_timeout": "10s"}
    host, *peers = start_toy("lazy_thread.c", flags, host_count=3, **settings)
    for peer in peers:
        peer.stop(signal.SIGTERM)
    host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
    assert run_session(host.port, b"REPORT") == [b"OK"]
    # Input that reaches a contained bug passes once the execution filter is in place.
    if send_trigger(host, b"REPORT " + trigger) == [b"OK"]:
        assert host.get_service_status()["covered_filter_count"] == 1
        assert [entry["type"] for entry in host.query("filter", "list")] == ["function-argument"]
        if "DUE_SECONDS" in flags:
            wait_for_service(host, lambda status: status["execution_hit_count"] == 1)


def test_watchdog_that_aborts_after_a_clock_jump_does_not_fail_a_request(start_toy):
    flags = "-DSLEEP_COUNT=-1 -DREAD_CLOCK=read_time -DLATE_ACTION=abort_service"
    (host,) = start_toy("lazy_thread.c", flags)
    raise_alert(host, TRIGGERS["print_label"])
    assert run_session(host.port, b"REPORT") == [b"OK"]


def test_check_does_not_wait_for_a_periodic_thread(start_toy):
    flags = "-DSLEEP_COUNT=-1 -DSLEEP_SECONDS=3 -DPRINTS_REPORT"
    origin, receiver = start_toy("lazy_thread.c", flags, host_count=2)
    assert "verified" in submit_alert(origin, b"REPORT " + TRIGGERS["print_label"])
    (event,) = wait_until(lambda: receiver.read_events("alert_verified"))
    assert event["check_ms"] < 3000


def test_screening_passes_a_request_that_repeats_the_end_of_an_hourly_command(start_toy):
    flags = '-DCOMMAND_PREFIX="true;"'
    host, *peers = start_toy("hourly_job.c", flags, host_count=3, gate_policy="screen")
    for peer in peers:
        peer.stop(signal.SIGTERM)
    host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
    assert run_session(host.port, b"#" + b"item=0;date=0500;" * 6) == [b"OK"]


def test_request_that_contains_the_name_of_an_hourly_job_is_no_violation(start_toy):
    (host,) = start_toy("hourly_job.c")
    assert "refuted" in submit_alert(host, b"update 1")
    assert "refuted" in submit_alert(host, b"update " * 8)
    raise_alert(host, TRIGGERS["print_label"])
    assert run_session(host.port, b"update 2") == [b"OK"]


@pytest.mark.parametrize("flags", ["", "-DCATCHES_UP"])
def test_screening_passes_a_request_that_starts_an_hourly_job(start_toy, flags):
    host, *peers = start_toy("hourly_job.c", flags, host_count=3, gate_policy="screen")
    for peer in peers:
        peer.stop(signal.SIGTERM)
    host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
    for index in range(4):
        assert run_session(host.port, b"update %d" % index) == [b"OK"]
    assert get_guard_status(host)["inconclusive_count"] == 0


@pytest.mark.needs_free_cores
def test_screening_passes_requests_that_start_a_job_that_catches_up_each_minute(start_toy):
    host, *peers = start_toy("minutely_job.c", host_count=3, gate_policy="screen")
    for peer in peers:
        peer.stop(signal.SIGTERM)
    host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")

    def measure_latency(index):
        time.sleep(index / 2)  # The workload is two requests per second.
        start_time = time.monotonic()
        assert run_session(host.port, b"change %d" % index) == [b"OK"]
        return time.monotonic() - start_time

    with ThreadPoolExecutor(16) as executor:
        assert max(executor.map(measure_latency, range(16))) < 10


def test_job_that_catches_up_does_not_hide_the_injection_of_another_thread(start_toy):
    (host,) = start_toy("minutely_job.c", "-DPRINTS_LATER")
    # Either thread can be the first to use a substitute: an early timer, or the skipped `true`.
    output = submit_alert(host, TRIGGERS["print_label"])
    assert all(word in output for word in ("verified", "function-argument", "contained"))


def test_verifier_does_not_get_each_request_that_starts_an_hourly_job(start_toy):
    host, *peers = start_toy("heartbeat.c", host_count=3, gate_policy="screen")
    for peer in peers:
        peer.stop(signal.SIGTERM)
    host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")

    def count_verifier_jobs():
        return host.get_service_status()["sandbox_jobs"]["screening"]["job_count"]

    def is_screened_natively():
        """Long sessions are no samples for unknown bugs."""
        with open_connection(host.port) as connection:
            for _ in range(20):
                assert exchange_line(connection, b"PING") == b"OK"
            job_count = count_verifier_jobs()
            assert exchange_line(connection, b"BEAT") == b"OK"
            return count_verifier_jobs() == job_count

    wait_until(is_screened_natively)

"""A long sleep leaves a replay unverifiable only if a violation or the reply follows it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from tests.system.test_check_accuracy import raise_alert, run_session, send_trigger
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
        ("-DSLEEP_COUNT=3 -DLATE_ACTION=print_label", "reaches limit"),
    ],
)
def test_alert_is_refuted_only_if_no_violation_follows_a_sleep(start_toy, flags, expected):
    (host,) = start_toy("lazy_thread.c", flags)
    assert expected in submit_alert(host, b"REPORT " + TRIGGERS["print_label"])


@pytest.mark.parametrize("function", ["read_time", "read_time_of_day", "read_monotonic_time"])
def test_injection_behind_a_due_time_is_not_refuted(start_toy, function):
    flags = f"-DSLEEP_COUNT=-1 -DREAD_CLOCK={function} -DLATE_ACTION=print_label"
    (host,) = start_toy("lazy_thread.c", flags)
    assert "reaches limit" in submit_alert(host, b"REPORT " + TRIGGERS["print_label"])


REPEATED_NAME = b"inertmissingtool " * 8


@pytest.mark.parametrize("action", ["print_label", "run_last_word"])
def test_repeated_name_does_not_refute_an_injection_behind_a_due_time(start_toy, action):
    flags = f"-DSLEEP_COUNT=-1 -DREAD_CLOCK=read_time -DLATE_ACTION={action}"
    (host,) = start_toy("lazy_thread.c", flags)
    request = b"REPORT " + REPEATED_NAME + TRIGGERS["print_label"]
    assert "reaches limit" in submit_alert(host, request)


@pytest.mark.parametrize(
    "trigger",
    [TRIGGERS["print_label"], REPEATED_NAME + b"; inertmissingtool " + REPEATED_NAME],
    ids=["single_name", "repeated_name"],
)
def test_screening_stops_an_injection_behind_a_due_time(start_toy, trigger):
    flags = "-DSLEEP_COUNT=-1 -DREAD_CLOCK=read_time -DLATE_ACTION=print_label -DSKIPS_DATE"
    settings = {"gate_policy": "screen", "hold_timeout": "10s"}
    host, *peers = start_toy("lazy_thread.c", flags, host_count=3, **settings)
    for peer in peers:
        peer.stop(signal.SIGTERM)
    host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
    assert run_session(host.port, b"REPORT") == [b"OK"]
    assert send_trigger(host, b"REPORT " + trigger) != [b"OK"]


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
    assert "reaches limit" in submit_alert(host, TRIGGERS["print_label"])

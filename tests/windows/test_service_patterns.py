"""Common patterns of Windows services. Every trigger carries an unmapped address or a token."""

import contextlib
import select
import socket
import time

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.windows.test_main_job import UNMAPPED_ADDRESS
from tests.windows.wine import WINDOWS_DIRECTORY, exchange

DIRECTORY = f"Z:{WINDOWS_DIRECTORY}/fixtures/patterns"


def start_services(cluster, mode="threads", program="pattern-service", host_count=1, **settings):
    hosts = cluster.hosts[:host_count]
    for host in hosts:
        host.add_service(
            name="patterns",
            listen=host.listen,
            framing="line",
            command=[f"{DIRECTORY}/{program}.exe", "{port}", mode],
            working_directory=DIRECTORY,
            **settings,
        )
    cluster.start([*hosts, cluster.hosts[2]])
    return hosts


def make_overflow(command, filler=b"g"):
    return command + filler * 40 + UNMAPPED_ADDRESS + b"\n"


def wait_until_covered(host):
    host.wait_for_status(lambda status: status["services"][0]["covered_filter_count"] == 1)


def assert_is_blocked(host, trigger):
    """The service counts the requests that it reads, and a restart resets the count."""
    request_count = int(wait_until(lambda: exchange(host, b"#\n")))
    assert exchange(host, trigger) == b""
    assert exchange(host, b"#\n") == b"%d\n" % (request_count + 1)


@pytest.mark.parametrize("command", [b"L", b"D"], ids=["named", "scanned"])
def test_hosts_that_have_not_loaded_a_dll_get_its_filter_and_keep_it(cluster, command):
    origin, receiver = start_services(cluster, host_count=2)
    assert exchange(origin, command + b"benign\n") == b"0\n"
    wait_until(lambda: len(origin.read_events("service_started")) == 2)
    origin.wait_until_serving()
    exchange(origin, make_overflow(command))
    for host in (origin, receiver):
        wait_until_covered(host)
    wait_until(lambda: origin.read_events("filter_saved"))
    receiver.stop()
    cluster.start([receiver])
    wait_until_covered(receiver)
    assert_is_blocked(receiver, make_overflow(command, b"h"))
    assert exchange(receiver, command + b"benign\n") == b"0\n"
    assert not receiver.read_events("filter_retired")


@pytest.mark.parametrize("mode", ["pipe", "late-pipe", "sleep", "event"])
def test_way_of_waiting_prevents_neither_proof_nor_screening(cluster, mode):
    (host,) = start_services(cluster, mode)
    exchange(host, make_overflow(b"R"))
    wait_until_covered(host)
    assert exchange(host, b"Rbenign\n") == b"0\n"
    # A round that never ends costs replay_timeout, which is 5 s.
    wait_until(lambda: exchange(host, b"Rbenign\n", timeout=4) == b"0\n")
    assert_is_blocked(host, make_overflow(b"R", b"h"))


def start_screened_service(cluster, mode="threads"):
    # On a slow machine a burst of subscribers would otherwise count as an overload, and skip it.
    (host,) = start_services(cluster, mode, skip_screening="never")
    exchange(host, make_overflow(b"R"))
    wait_until_covered(host)
    wait_until(lambda: exchange(host, b"Rbenign\n") == b"0\n")
    return host


@contextlib.contextmanager
def send_concurrently(host, requests):
    with contextlib.ExitStack() as stack:
        address = ("127.0.0.1", host.port)
        connections = [
            stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
            for _ in requests
        ]
        for connection, request in zip(connections, requests):
            connection.sendall(request)
        yield connections


def test_subscribers_of_an_event_stream_are_screened_together(cluster):
    host = start_screened_service(cluster)
    with send_concurrently(host, 20 * [b"V\n"]) as subscribers:
        assert [subscriber.recv(6) for subscriber in subscribers] == 20 * [b"event\n"]
        assert [exchange(host, b"Rbenign\n") for _ in range(5)] == 5 * [b"0\n"]
        # Isolated replicas need a second for each subscriber, and a backlog starts all three.
        assert host.get_service_status()["guard"]["screener_count"] < 4
        assert_is_blocked(host, make_overflow(b"R", b"h"))


def test_requests_overtake_subscribers_whose_sleeps_are_awaited(cluster):
    host = start_screened_service(cluster)

    # An attempt fails if its first request shares a round with the last subscriber.
    def has_overtaken_subscriber():
        with send_concurrently(host, 20 * [b"V\n"]) as subscribers:
            time.sleep(0.4)
            assert [exchange(host, b"Rbenign\n") for _ in range(2)] == 2 * [b"0\n"]
            served_subscribers = select.select(subscribers, [], [], 0)[0]
            assert [subscriber.recv(6) for subscriber in subscribers] == 20 * [b"event\n"]
        return len(served_subscribers) < len(subscribers)

    # The thread of this connection waits in recv meanwhile.
    with send_concurrently(host, [b"Rbenign\n"]) as (idle_connection,):
        assert idle_connection.recv(16) == b"0\n"
        wait_until(has_overtaken_subscriber)


@pytest.mark.parametrize(
    "mode, command",
    [("threads", b"C"), ("threads", b"+"), ("pool", b"C")],
    ids=["own-thread", "mutex", "pooled-thread"],
)
def test_overflow_after_reply_and_sleep_is_blocked_behind_another_sleep(cluster, mode, command):
    host = start_screened_service(cluster, mode)
    request_count = int(exchange(host, b"#\n"))
    with send_concurrently(host, [command + b"benign\n"]) as (predecessor,):
        time.sleep(0.15)  # The variant must also be blocked if it misses the predecessor's sleep.
        assert exchange(host, make_overflow(command, b"h")) == b""
        assert predecessor.recv(16) == b"0\n"
    assert exchange(host, b"#\n") == b"%d\n" % (request_count + 2)


def test_program_whose_file_name_is_not_ascii_is_protected(cluster):
    (host,) = start_services(cluster, program="modèle 東")
    exchange(host, make_overflow(b"R"))
    wait_until_covered(host)
    assert_is_blocked(host, make_overflow(b"R", b"h"))


@pytest.mark.parametrize(
    "trigger",
    [
        b"T..\\absent-token-%s.exe\n",
        b"Xabsent-token-%s\n",
        b"Z/absent-token-%s\n",
        b"KC:\\uploads\\absenttoken%s\n",
    ],
    ids=["parent-directory", "appended-extension", "appended-suffix", "drive"],
)
def test_program_that_a_client_chooses_is_proved(cluster, trigger):
    (host,) = start_services(cluster)
    exchange(host, trigger % b"first")
    wait_until_covered(host)
    assert_is_blocked(host, trigger % b"second")


@pytest.mark.parametrize(
    "request_line, expected_reply",
    [
        (b"Ainventory\n", b"0\n"),
        (b"Binventory\n", b"0\n"),
        (b"O\n", b"7\n"),
        (b"MQuarterlyInventoryOfAllNorthernDepotsByCustomerAndDay\n", b"0\n"),
    ],
    ids=["working-directory", "suffix", "helper-output", "missing-program"],
)
def test_correct_use_of_a_program_gives_no_alert(cluster, request_line, expected_reply):
    (host,) = start_services(cluster, shadow_share=1.0)

    def has_replayed_enough():
        assert exchange(host, request_line) == expected_reply
        return host.get_service_status()["detector"]["shadow_replay_count"] >= 4

    wait_until(has_replayed_enough)
    assert not host.read_events("alert_raised")


@pytest.mark.parametrize("command", [b"S", b"N", b"Q"], ids=["status", "handles", "pipe"])
def test_helper_hides_no_exploit_and_causes_no_block(cluster, command):
    (host,) = start_services(cluster)
    exchange(host, make_overflow(command))
    wait_until(lambda: host.read_events("alert_raised") + host.read_events("crash_unexplained"))
    assert host.read_events("alert_raised")
    wait_until_covered(host)
    assert_is_blocked(host, make_overflow(command, b"h"))
    assert exchange(host, b"O\n") == b"7\n"


def test_window_title_and_non_ascii_program_are_the_services_own(cluster):
    (host,) = start_services(cluster)
    requests = [b"Jnightly-manifest-export\n", b"Ubenign\n"]
    expected_replies = [exchange(host, request) for request in requests]
    exchange(host, b"Uabcde&tokenghijklmnopqrstu\n")
    wait_until_covered(host)
    assert [exchange(host, request) for request in requests] == expected_replies
    assert len(host.read_events("alert_raised")) == 1


def test_top_level_handler_runs_and_hides_no_crash(cluster):
    (host,) = start_services(cluster)
    assert exchange(host, b"W\n") == b"0\n"
    assert not host.read_events("service_crashed")
    assert exchange(host, b"E\n") == b""
    assert "exit_code=0x1" in wait_until(lambda: host.read_events("service_stopped"))[0]["reason"]
    assert len(host.read_events("service_crashed")) == 1


@pytest.mark.parametrize("command", [b"G", b"H"], ids=["control-flow-guard", "shadow-stack"])
def test_fast_fail_of_a_control_flow_check_is_proved(cluster, command):
    (host,) = start_services(cluster)
    exchange(host, command + b"g" * 40 + b"\n")
    host.wait_for_filter_count()
    assert_is_blocked(host, command + b"h" * 40 + b"\n")


def test_frame_check_follows_a_fiber_to_another_thread(cluster):
    (host,) = start_services(cluster)
    exchange(host, b"Y" + UNMAPPED_ADDRESS * 12 + b"\n")
    wait_until_covered(host)
    wait_until(lambda: exchange(host, b"P\n"))
    address = ("127.0.0.1", host.port)
    with socket.create_connection(address, 60) as one, socket.create_connection(address, 60) as two:
        # Each connection has a thread. The fiber enters, leaves, enters and leaves the function.
        for connection in (one, two, two, one):
            connection.sendall(b"F\n")
            assert connection.recv(16) == b"0\n"
    assert not host.read_events("execution_filter_hit")

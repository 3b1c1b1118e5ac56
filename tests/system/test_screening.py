"""Native screening with a real agent, screeners and service."""

import contextlib
import os
import signal
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import TIMEOUT_SECONDS, TOY_DIRECTORY, list_descendant_pids, wait_until
from toys import client, load_all_toys

# The text replaces the return address with an unmapped one.
VARIANT = b"C" * 150
ATTACKER = "127.0.0.66"


class Connection(contextlib.AbstractContextManager):
    def __init__(self, host, source="127.0.0.1"):
        address = ("127.0.0.1", host.port)
        self.socket = socket.create_connection(address, TIMEOUT_SECONDS, (source, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.socket.makefile("rb")

    def __exit__(self, *_):
        self.replies.close()
        self.socket.close()

    def send_request(self, request):
        """Return the reply line, or no bytes if the connection ends."""
        with contextlib.suppress(ConnectionError):
            self.socket.sendall(request + b"\n")
            return self.replies.readline()
        return b""


def send_request(host, request, source="127.0.0.1"):
    with Connection(host, source) as connection:
        return connection.send_request(request)


def get_guard_status(host):
    return host.get_service_status()["guard"]


def has_screened_input(host, previous_status):
    status = get_guard_status(host)
    return (status["screening_count"] > previous_status["screening_count"]
            and status["screening_session_count"] == 0)


def list_screener_pids(host):
    pids = []
    for pid in list_descendant_pids(host.process.pid):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/{pid}/exe").endswith("/tocsin-screener"):
                pids.append(pid)
    return pids


def list_launched_screener_pids(host):
    return [pid for pid in list_screener_pids(host)
            if f"\nPPid:\t{host.process.pid}\n" in Path(f"/proc/{pid}/status").read_text()]


def start_hosts(create_cluster, model="threaded", **settings):
    cluster = create_cluster(2)
    command = [str(TOY_DIRECTORY / "deferredd"), "{port}", model]
    for host in cluster:
        host.add_service(name="toy", listen=host.listen, command=command, **settings)
    cluster.start()
    return cluster.hosts


def protect_host(host, origin):
    send_request(origin, b"COPY " + b"B" * 120)
    host.wait_for_filter_count(1)


@pytest.fixture
def protected_host(create_cluster):
    """Yield a host that has the filter, and check that its service is never harmed."""
    host, origin = start_hosts(create_cluster)
    status = send_request(host, b"STATUS")
    protect_host(host, origin)
    assert len(list_launched_screener_pids(host)) == 1  # Only the standby.
    yield host
    assert send_request(host, b"STATUS") == status
    assert not host.read_events("filter_bypassed")


@pytest.mark.parametrize("is_standby_killed", [False, True])
def test_blocks_the_first_variant_with_the_standby_screener_or_its_replacement(
        protected_host, is_standby_killed):
    [standby_pid] = list_launched_screener_pids(protected_host)
    if is_standby_killed:
        os.kill(standby_pid, signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{standby_pid}").exists())
    assert send_request(protected_host, b"STATUS")
    [pid] = wait_until(lambda: list_launched_screener_pids(protected_host))
    assert (pid == standby_pid) != is_standby_killed
    send_request(protected_host, b"COPY " + VARIANT)
    wait_until(lambda: protected_host.read_events("input_blocked"))


@pytest.mark.parametrize("keyword", [b"LATE", b"NAP", b"QUIET", b"RELAY"])
def test_blocks_a_variant_that_fires_after_its_reply_or_without_one(protected_host, keyword):
    with Connection(protected_host) as benign:
        assert benign.send_request(keyword + b" short\nCOPY short") == b"OK\n"
        assert send_request(protected_host, keyword + b" " + VARIANT) == b""
        assert benign.send_request(b"COPY short") == b"OK\n"
    assert get_guard_status(protected_host)["blocked_count"] == 1


def test_blocks_a_variant_that_fires_a_minute_after_its_reply(protected_host):
    for _ in range(2):
        assert send_request(protected_host, b"SLEEP short") == b"OK\n"
        assert send_request(protected_host, b"SLEEP " + VARIANT) == b""


@pytest.mark.parametrize("keyword", [b"LATE", b"QUIET", b"RELAY"])
def test_blocks_a_variant_that_wakes_a_dormant_thread(protected_host, keyword):
    with Connection(protected_host) as idle, Connection(protected_host) as busy:
        assert idle.send_request(b"COPY short") == b"OK\n"
        for _ in range(100):
            assert busy.send_request(b"COPY short") == b"OK\n"
        assert idle.send_request(keyword + b" " + VARIANT) == b""


def test_subscribers_of_an_event_stream_are_screened_together(protected_host):
    with contextlib.ExitStack() as stack:
        subscribers = [stack.enter_context(Connection(protected_host)) for _ in range(30)]
        for subscriber in subscribers:
            subscriber.socket.sendall(b"WATCH\n")
        assert [subscriber.replies.readline() for subscriber in subscribers] == 30 * [b"OK\n"]
    # Isolated replicas need a second for each, and a backlog starts all three.
    assert get_guard_status(protected_host)["screener_count"] < 4


def test_stops_an_unterminated_variant_that_follows_a_complete_request(protected_host):
    with Connection(protected_host) as connection, contextlib.suppress(OSError):
        connection.socket.sendall(b"COPY short\nCOPY " + VARIANT)
        connection.replies.readline()
        connection.socket.shutdown(socket.SHUT_WR)
        assert connection.replies.readline() == b""


def test_awaits_timers_after_replies_once_a_variant_has_passed(create_cluster):
    host, origin = start_hosts(create_cluster)
    protect_host(host, origin)
    with Connection(host) as connection:
        assert connection.send_request(b"TIMER " + VARIANT) == b"OK\n"
        wait_until(lambda: host.read_events("filter_bypassed"))
    status = wait_until(lambda: send_request(host, b"STATUS"))
    assert send_request(host, b"TIMER short") == b"OK\n"
    assert send_request(host, b"TIMER D" + VARIANT) == b""
    assert send_request(host, b"STATUS") == status


def test_flood_from_a_shared_address_blocks_each_variant_and_fails_no_other_session(protected_host):
    def run_session(index):
        with Connection(protected_host) as connection:
            replies = [connection.send_request(b"COPY short") for _ in range(5)]
            return [*replies, connection.send_request(b"COPY " + (VARIANT if index % 4 else b"x"))]

    assert send_request(protected_host, b"COPY " + VARIANT) == b""
    with ThreadPoolExecutor(50) as executor:
        results = list(executor.map(run_session, range(1000)))
    assert results == [5 * [b"OK\n"] + [b"" if index % 4 else b"OK\n"] for index in range(1000)]
    status = get_guard_status(protected_host)
    assert (status["blocked_count"], status["shed_count"]) == (751, 0)


def check_variants_are_stopped(toy, host, origin, variant_count):
    evidence = client.read_bug_evidence(toy, host.port)
    client.run_session(toy, origin.port, toy.build_trigger())
    host.wait_for_filter_count(1)
    variants = toy.generate_variants(1, variant_count)
    for session, variant in zip(toy.generate_benign_sessions(1, variant_count), variants):
        assert client.count_failed_requests(toy, host.port, session) == 0
        client.run_session(toy, host.port, variant)
    assert evidence is not None and client.read_bug_evidence(toy, host.port) == evidence
    assert get_guard_status(host)["inconclusive_count"] == 0


def test_reused_replicas_stop_the_second_variant_of_each_thread(create_cluster):
    toy = load_all_toys()["bookings-route"]  # It has 64 threads.
    host, origin = cluster = create_cluster(2)
    for member in cluster:
        member.add_service(**toy.get_service_settings(TOY_DIRECTORY, member.listen))
    cluster.start()
    check_variants_are_stopped(toy, host, origin, 200)


@pytest.mark.parametrize("options", [[], ["tls13"]])
def test_screens_a_tls_service_whether_or_not_it_accepts_tls_1_2(create_cluster, options):
    toy = load_all_toys()["seals"]
    host, origin = cluster = create_cluster(2)
    for member in cluster:
        command = toy.get_command(TOY_DIRECTORY) + options
        settings = toy.get_service_settings(TOY_DIRECTORY, member.listen)
        member.add_service(**settings | {"command": command})
    cluster.start()
    check_variants_are_stopped(toy, host, origin, 8)
    # During the attack too, the service chooses the application protocol. This one has none.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["grpc-exp", "h2"])
    plain_socket = socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS)
    with context.wrap_socket(plain_socket) as connection:
        assert connection.selected_alpn_protocol() is None


def test_blocks_a_heap_overflow_that_fits_the_surplus_bytes_of_a_chunk(create_cluster):
    host, origin = start_hosts(create_cluster)
    send_request(origin, b"HEAP " + VARIANT)
    host.wait_for_filter_count(1)
    for keyword in [b"HOLE ", b"HEAP "]:
        assert send_request(host, keyword + b"D" * 55) == b"OK\n"
        assert send_request(host, keyword + b"D" * 56) == b""
    assert not host.read_events("filter_bypassed")


@pytest.mark.parametrize("variant", [VARIANT, VARIANT * 3], ids=["short", "long"])
def test_blocks_a_variant_that_arrives_byte_by_byte_and_fires_at_the_end(protected_host, variant):
    with Connection(protected_host) as connection:
        for value in b"COPY " + variant:
            previous = get_guard_status(protected_host)
            connection.socket.sendall(bytes([value]))
            wait_until(lambda: has_screened_input(protected_host, previous))
        connection.socket.shutdown(socket.SHUT_WR)
        wait_until(lambda: get_guard_status(protected_host)["blocked_count"] == 1)


def test_stops_a_variant_after_a_megabyte_and_serves_a_benign_megabyte(protected_host):
    # The ignored bytes would be an exploit if a replica read them as requests.
    body = (b"COPY " + VARIANT + b"\n") * 7000
    prefix = b"SKIP %d\n" % len(body) + body
    with Connection(protected_host) as connection:
        for _ in range(2):
            assert connection.send_request(prefix + b"COPY short") == b"OK\n"
        assert connection.send_request(prefix + b"COPY " + VARIANT) == b""


def test_blocks_a_variant_that_spans_two_connections(protected_host):
    assert send_request(protected_host, b"STORE " + VARIANT, ATTACKER) == b"OK\n"
    assert send_request(protected_host, b"USE", ATTACKER) == b""


@pytest.mark.parametrize("source", ["127.0.0.1", ATTACKER])
def test_serves_a_request_that_hits_only_because_blocked_input_ran_before(protected_host, source):
    for _ in range(3):
        assert send_request(protected_host, b"BOTH " + VARIANT, ATTACKER) == b""
        assert send_request(protected_host, b"USE", source) == b"OK\n"


def test_screeners_have_neither_the_network_nor_the_files_of_the_host(protected_host):
    assert send_request(protected_host, b"COPY short") == b"OK\n"
    tracer_pids = set()
    for pid in list_descendant_pids(protected_host.process.pid):
        with contextlib.suppress(OSError):
            status = Path(f"/proc/{pid}/status").read_text()
            tracer_pids.add(int(status.partition("TracerPid:")[2].split()[0]))
    pids = tracer_pids.intersection(list_screener_pids(protected_host))
    assert pids
    for directory in (Path(f"/proc/{pid}") for pid in pids):
        for name in ("net", "mnt", "pid", "ipc", "user"):
            assert os.readlink(directory / "ns" / name) != os.readlink(f"/proc/self/ns/{name}")
        lines = (directory / "status").read_text().splitlines()
        assert {"Seccomp:\t2", "NoNewPrivs:\t1", "CapPrm:\t" + "0" * 16} <= set(lines)
        assert Path(f"{directory}/root{TOY_DIRECTORY.resolve()}/deferredd").exists()
        assert not Path(f"{directory}/root{protected_host.config_path}").exists()


def test_keeps_a_session_and_its_protection_when_the_screeners_die(protected_host):
    with Connection(protected_host) as connection:
        assert connection.send_request(b"COPY short") == b"OK\n"
        for pid in list_screener_pids(protected_host):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        assert connection.send_request(b"COPY short") == b"OK\n"
        assert connection.send_request(b"COPY " + VARIANT) == b""


def test_input_that_replicas_leave_unread_at_close_is_unscreened(protected_host):
    assert send_request(protected_host, b"QUIT") == b""
    assert get_guard_status(protected_host)["inconclusive_count"] == 0
    # The service reads 4,096 bytes at a time.
    assert send_request(protected_host, b"QUIT " + b"." * 8000) == b""
    assert get_guard_status(protected_host)["inconclusive_count"] == 1


def test_serves_a_sequential_server_whose_clients_send_in_reverse_order(create_cluster):
    host, origin = start_hosts(create_cluster, "single")
    protect_host(host, origin)
    with contextlib.ExitStack() as stack:
        with Connection(host) as first:
            second = stack.enter_context(Connection(host))
            second.socket.sendall(b"COPY second\n")
            wait_until(lambda: get_guard_status(host)["screened_frame_count"] == 1)
            assert first.send_request(b"COPY first") == b"OK\n"
        assert second.replies.readline() == b"OK\n"
        assert second.send_request(b"COPY " + VARIANT) == b""
    assert not host.read_events("filter_bypassed")


def test_a_live_hit_ends_the_skipping_of_clean_clients(create_cluster):
    host, origin = start_hosts(create_cluster, skip_screening="clean-clients")
    protect_host(host, origin)
    for _ in range(50):
        assert send_request(host, b"COPY short") == b"OK\n"
    assert get_guard_status(host)["unscreened_frame_count"] > 0
    assert send_request(host, b"COPY " + VARIANT) == b""
    wait_until(lambda: host.read_events("filter_bypassed"))
    status = wait_until(lambda: send_request(host, b"STATUS"))
    assert send_request(host, b"COPY " + VARIANT) == b""
    assert send_request(host, b"STATUS") == status


def test_observe_mode_reports_a_variant_without_calling_it_blocked(create_cluster):
    host, origin = start_hosts(create_cluster, mode="observe")
    protect_host(host, origin)
    assert send_request(host, b"LATE " + VARIANT) == b"OK\n"
    (event,) = wait_until(lambda: host.read_events("input_observed"))
    assert event["reached_service"]
    assert not host.read_events("input_blocked")

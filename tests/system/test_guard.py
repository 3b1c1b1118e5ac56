"""The guard together with a real agent, sandbox and toy service."""

import os
import signal
import socket
from random import Random

import pytest

from harness.cluster import TIMEOUT_SECONDS, list_descendant_pids, wait_until
from toys import client, load_toys
from toys.traffic import Variation

TOYS = load_toys()
# Several times the default max_session_frame_count.
LONG_SESSION_REQUEST_COUNT = 1000


@pytest.mark.parametrize(
    "name, framing",
    [
        ("freight-manifest", "length-prefixed"),
        ("freight-manifest", "stream"),
        ("tracking", "http"),
        ("telemetry", "datagram"),
    ],
)
def test_session_that_outgrew_the_log_before_the_filter_is_screened(create_cluster, name, framing):
    toy = TOYS[name]
    host, origin = create_cluster(2, toy, framing=framing)
    evidence = client.read_bug_evidence(toy, host.port)
    generator = Random(1)
    is_tcp = toy.protocol == "tcp"
    run_exchange = client.run_tcp_exchange if is_tcp else client.run_udp_exchange

    def send_benign_requests(connection, session_count):
        for _ in range(session_count):
            for exchange in toy.build_benign_exchanges(generator):
                assert run_exchange(connection, exchange) == exchange.expected_reply

    with socket.socket(type=socket.SOCK_STREAM if is_tcp else socket.SOCK_DGRAM) as connection:
        connection.settimeout(TIMEOUT_SECONDS)
        connection.connect(("127.0.0.1", host.port))
        send_benign_requests(connection, LONG_SESSION_REQUEST_COUNT)
        client.run_session(toy, origin.port, toy.build_trigger())
        host.wait_for_filter_count(1)
        send_benign_requests(connection, 2)
        for exchange in toy.build_variant(generator, Variation.FILLER).exchanges:
            run_exchange(connection, exchange)

    wait_until(lambda: host.get_service_status()["guard"]["blocked_count"] == 1)
    assert evidence is not None and client.read_bug_evidence(toy, host.port) == evidence


@pytest.mark.parametrize("split_offset", [len("PRINT "), -1])
def test_trigger_that_starts_in_long_unanswered_input_is_blocked(create_cluster, split_offset):
    toy = TOYS["spooler"]
    host, origin = create_cluster(2, toy, framing="stream")
    trigger = b"".join(toy.build_trigger().get_messages())
    line_count = 1200
    unanswered_input = (b"X" * 499 + b"\n") * line_count + trigger[:split_offset]

    with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
        replies = connection.makefile("rb")
        connection.sendall(b"X\n")
        error_reply = replies.readline()
        expected_bytes = host.get_service_status()["guard"]["input_bytes"] + len(unanswered_input)
        service_pids = list_descendant_pids(host.get_service_status()["pid"])
        assert service_pids
        for pid in service_pids:
            os.kill(pid, signal.SIGSTOP)
        connection.sendall(unanswered_input)
        wait_until(lambda: host.get_service_status()["guard"]["input_bytes"] >= expected_bytes)
        client.run_session(toy, origin.port, toy.build_trigger())
        host.wait_for_filter_count(1)
        for pid in service_pids:
            os.kill(pid, signal.SIGCONT)
        assert replies.read(len(error_reply) * line_count) == error_reply * line_count
        connection.sendall(trigger[split_offset:])
        assert b"MARKER" not in replies.read()

    wait_until(lambda: host.get_service_status()["guard"]["blocked_count"] == 1)


def test_killed_guard_returns_with_its_filters(create_cluster):
    toy = TOYS["freight"]
    host = create_cluster(1, toy).hosts[0]
    client.run_session(toy, host.port, toy.build_trigger())
    host.wait_for_filter_count(1)
    host.wait_until_serving()
    evidence = client.read_bug_evidence(toy, host.port)
    guard_pid = next(
        pid
        for pid in list_descendant_pids(host.process.pid)
        if os.path.realpath(f"/proc/{pid}/exe").endswith("/tocsin-guard")
    )

    os.kill(guard_pid, signal.SIGKILL)
    wait_until(lambda: guard_pid not in list_descendant_pids(host.process.pid))
    host.wait_until_serving()

    client.run_session(toy, host.port, toy.build_trigger())
    assert evidence is not None and client.read_bug_evidence(toy, host.port) == evidence

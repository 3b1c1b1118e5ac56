"""Sends toy sessions to a loopback port and observes the results from outside."""

import re
import socket
import time

from toys.traffic import Exchange, Session, Toy

DEFAULT_TIMEOUT_SECONDS = 20.0
# Makes the receiver likely to read each segment separately. No result depends on it.
SEGMENT_GAP_SECONDS = 0.001
MAX_READ_BYTES = 65536
STATUS_PATTERN = re.compile(rb"STATUS start=\d+ incidents=\d+;")


def run_session(
    toy: Toy, port: int, session: Session, timeout: float = DEFAULT_TIMEOUT_SECONDS
) -> list[bytes]:
    """Return the bytes received for each exchange. An error or a timeout ends the list early."""
    socket_type = socket.SOCK_STREAM if toy.protocol == "tcp" else socket.SOCK_DGRAM
    replies: list[bytes] = []
    with socket.socket(socket.AF_INET, socket_type) as connection:
        connection.settimeout(timeout)
        try:
            connection.connect(("127.0.0.1", port))
            for exchange in session.exchanges:
                if toy.protocol == "tcp":
                    replies.append(run_tcp_exchange(connection, exchange))
                else:
                    replies.append(run_udp_exchange(connection, exchange))
        except OSError:
            pass  # A reset or timeout is a result: the caller sees the missing replies.
    return replies


def run_tcp_exchange(connection: socket.socket, exchange: Exchange) -> bytes:
    """Read a reply of the expected length; with none expected, half-close and read to the end."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for index, segment in enumerate(exchange.get_segments()):
        if index > 0:
            time.sleep(SEGMENT_GAP_SECONDS)
        connection.sendall(segment)
    if exchange.expected_reply is None:
        connection.shutdown(socket.SHUT_WR)
    reply = b""
    while exchange.expected_reply is None or len(reply) < len(exchange.expected_reply):
        chunk = connection.recv(MAX_READ_BYTES)
        if not chunk:
            break
        reply += chunk
    return reply


def run_udp_exchange(connection: socket.socket, exchange: Exchange) -> bytes:
    """Read one reply datagram; with none expected, return as soon as the request is sent."""
    connection.send(exchange.request)
    return b"" if exchange.expected_reply is None else connection.recv(MAX_READ_BYTES)


def count_failed_requests(
    toy: Toy, port: int, session: Session, timeout: float = DEFAULT_TIMEOUT_SECONDS
) -> int:
    """Run a benign session and return the number of missing or incorrect replies."""
    replies = run_session(toy, port, session, timeout)
    pairs = zip(session.exchanges, replies)
    correct_count = sum(exchange.expected_reply == reply for exchange, reply in pairs)
    return len(session.exchanges) - correct_count


def read_bug_evidence(
    toy: Toy, port: int, timeout: float = DEFAULT_TIMEOUT_SECONDS
) -> bytes | None:
    """Return the service's status text, or None if the service does not answer.

    The text changes exactly when the service has restarted, a connection's process has died or a
    marker has run. An unchanged text shows that no input in between reached a planted bug.
    """
    # TCP reads to the end of the stream; UDP needs a non-None value to wait for a datagram.
    exchange = Exchange(toy.status_request, None if toy.protocol == "tcp" else b"")
    replies = run_session(toy, port, Session((exchange,), "status"), timeout)
    match = STATUS_PATTERN.search(b"".join(replies))
    return match.group() if match else None

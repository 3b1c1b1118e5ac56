"""Sends toy sessions to a loopback port and observes the results from outside."""

import contextlib
import itertools
import re
import socket
import ssl
import time
from collections.abc import Iterator, Sequence
from dataclasses import replace

from toys.traffic import Exchange, Session, Toy, Variable

DEFAULT_TIMEOUT_SECONDS = 20.0
# Makes the receiver likely to read each segment separately. No result depends on it.
SEGMENT_GAP_SECONDS = 0.001
MAX_READ_BYTES = 65536

# The toys' certificate is self-signed, and the client connects only to loopback.
TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS_CONTEXT.check_hostname = False
TLS_CONTEXT.verify_mode = ssl.CERT_NONE


@contextlib.contextmanager
def open_connection(
    toy: Toy, port: int, timeout: float, source_address: str = ""
) -> Iterator[socket.socket]:
    socket_type = socket.SOCK_STREAM if toy.protocol == "tcp" else socket.SOCK_DGRAM
    connection = socket.socket(socket.AF_INET, socket_type)
    with TLS_CONTEXT.wrap_socket(connection) if toy.uses_tls else connection as connection:
        connection.settimeout(timeout)
        if source_address:
            connection.bind((source_address, 0))
        connection.connect(("127.0.0.1", port))
        yield connection


class SessionValues:
    """The values that a session's variables have matched so far."""

    def __init__(self, variables: Sequence[Variable] = ()) -> None:
        self.terminators = {variable.placeholder: variable.terminator for variable in variables}
        self.values: dict[bytes, bytes] = {}

    def fill_request(self, exchange: Exchange) -> Exchange:
        for placeholder, value in self.values.items():
            exchange = replace(exchange, request=exchange.request.replace(placeholder, value))
        return exchange

    def resolve_template(self, template: bytes, reply: bytes) -> bytes:
        """Return `template` with each placeholder replaced by its bytes in `reply`, and store them.

        A placeholder whose value is incomplete makes the result longer than `reply`.
        """
        if not self.terminators:
            return template
        expected = b""
        for part in re.split(b"(%b)" % b"|".join(map(re.escape, self.terminators)), template):
            if (terminator := self.terminators.get(part)) is not None:
                start = len(expected)
                end = reply.find(terminator, start) if terminator else start + len(part)
                if not start <= end <= len(reply):
                    return expected + reply[start:] + part
                self.values[part] = reply[start:end]
            expected += self.values.get(part, part)
        return expected


def run_tcp_exchange(
    connection: socket.socket, exchange: Exchange, values: SessionValues = SessionValues()
) -> bytes:
    """Read until the reply is complete or differs from the expected one. With none expected,
    half-close and read to the end, or read once from a TLS connection."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for index, segment in enumerate(exchange.get_segments()):
        if index > 0:
            time.sleep(SEGMENT_GAP_SECONDS)
        connection.sendall(segment)
    if exchange.expected_reply is None:
        if isinstance(connection, ssl.SSLSocket):
            return connection.recv(MAX_READ_BYTES)
        connection.shutdown(socket.SHUT_WR)
        return b"".join(iter(lambda: connection.recv(MAX_READ_BYTES), b""))
    reply = b""
    while reply != (expected := values.resolve_template(exchange.expected_reply, reply)):
        if not expected.startswith(reply) or not (chunk := connection.recv(MAX_READ_BYTES)):
            break
        reply += chunk
    return reply


def run_udp_exchange(connection: socket.socket, exchange: Exchange) -> bytes:
    """Read one reply datagram; with none expected, return as soon as the request is sent."""
    connection.send(exchange.request)
    return b"" if exchange.expected_reply is None else connection.recv(MAX_READ_BYTES)


def run_exchange(
    connection: socket.socket, exchange: Exchange, values: SessionValues
) -> tuple[bytes, bool]:
    """Return the reply, and whether it is the expected one."""
    if connection.type == socket.SOCK_STREAM:
        reply = run_tcp_exchange(connection, values.fill_request(exchange), values)
    else:
        reply = run_udp_exchange(connection, values.fill_request(exchange))
    template = exchange.expected_reply
    return reply, template is not None and reply == values.resolve_template(template, reply)


def run_checked_session(
    toy: Toy,
    port: int,
    session: Session,
    timeout: float = DEFAULT_TIMEOUT_SECONDS,
    source_address: str = "",
) -> list[tuple[bytes, bool]]:
    """Return run_exchange's result for each exchange. An error or a timeout ends the list early."""
    results = []
    values = SessionValues(toy.variables)
    with contextlib.suppress(OSError):
        for _, exchanges in itertools.groupby(session.exchanges, lambda e: e.connection_index):
            with open_connection(toy, port, timeout, source_address) as connection:
                for exchange in exchanges:
                    results.append(run_exchange(connection, exchange, values))
    return results


def run_session(
    toy: Toy,
    port: int,
    session: Session,
    timeout: float = DEFAULT_TIMEOUT_SECONDS,
    source_address: str = "",
) -> list[bytes]:
    """Return the bytes received for each exchange. An error or a timeout ends the list early."""
    return [reply for reply, _ in run_checked_session(toy, port, session, timeout, source_address)]


def count_failed_requests(
    toy: Toy,
    port: int,
    session: Session,
    timeout: float = DEFAULT_TIMEOUT_SECONDS,
    source_address: str = "",
) -> int:
    """Run a benign session and return the number of missing or incorrect replies."""
    results = run_checked_session(toy, port, session, timeout, source_address)
    return len(session.exchanges) - sum(is_expected for _, is_expected in results)


def read_bug_evidence(
    toy: Toy, port: int, timeout: float = DEFAULT_TIMEOUT_SECONDS
) -> bytes | None:
    """Return the service's status text, or None if the service does not answer.

    The text changes exactly when the service has restarted, a connection's process has died or a
    marker has run. An unchanged text shows that no input in between reached a planted bug.
    """
    with contextlib.suppress(OSError), open_connection(toy, port, timeout) as connection:
        connection.sendall(toy.status_request)
        reply = b""
        while chunk := connection.recv(MAX_READ_BYTES):
            reply += chunk
            if match := re.search(toy.status_pattern, reply):
                return match.group()
    return None

"""The connections of an attacking address, which wait while other clients are active."""

import contextlib

import pytest

from harness.cluster import wait_until
from tests.system.test_screening import ATTACKER, VARIANT, Connection, get_guard_status
from tests.system.test_screening import protect_host, send_request, start_hosts


# A slow client opens its connections no faster than the guard admits them.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="see docs/known-issues.md")
def test_queued_connections_of_an_attacking_address_are_not_reset(create_cluster):
    host, origin = start_hosts(create_cluster, max_connection_count=64)
    protect_host(host, origin)
    send_request(host, b"COPY " + VARIANT, ATTACKER)
    wait_until(lambda: get_guard_status(host)["blocked_count"] == 1)
    send_request(host, b"COPY short", "127.0.1.1")
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(Connection(host, ATTACKER)) for _ in range(56)]
        replies = {connection.send_request(b"COPY short") for connection in connections}
    assert replies == {b"OK\n"}

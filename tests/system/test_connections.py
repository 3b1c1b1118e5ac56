"""What happens to clients' connections when a filter arrives or the guard dies."""

import os
import signal
import socket
from pathlib import Path

from tests.system import freight
from harness.cluster import TIMEOUT_SECONDS, list_descendant_pids, wait_until
from tests.system.freight import FREIGHT, TRIGGER
from toys.client import run_tcp_exchange
from toys.traffic import Exchange


def find_guard_pid(host):
    def is_guard(pid):
        try:
            return Path(f"/proc/{pid}/comm").read_text() == "tocsin-guard\n"
        except OSError:
            return False  # A replica has exited.

    return next(filter(is_guard, list_descendant_pids(host.process.pid)))


def connect_client(host):
    return socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS)


def test_new_filter_keeps_open_connections_and_applies_to_them(create_cluster):
    cluster = create_cluster(2, FREIGHT)
    host = cluster.hosts[1]
    with connect_client(host) as connection:
        reply = run_tcp_exchange(connection, Exchange(FREIGHT.status_request, None))
    status_exchange = Exchange(FREIGHT.status_request, reply)
    with connect_client(host) as benign_client, connect_client(host) as trigger_client:
        for connection in (benign_client, trigger_client):
            assert b"STATUS" in run_tcp_exchange(connection, status_exchange)
        freight.protect_cluster(cluster)
        assert run_tcp_exchange(trigger_client, Exchange(TRIGGER, None)) == b""
        assert run_tcp_exchange(benign_client, status_exchange) == reply


def test_dead_guard_is_restarted_with_its_filters(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    evidence = freight.read_evidence(host)
    os.kill(find_guard_pid(host), signal.SIGKILL)
    wait_until(lambda: host.read_events("guard_lost"))
    freight.assert_protected(host)
    assert freight.read_evidence(host) == evidence

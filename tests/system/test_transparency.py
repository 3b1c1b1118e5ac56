"""A service behaves the same with and without Tocsin."""

import os
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from harness.cluster import ROOT_DIRECTORY, Cluster, wait_until

SERVICE_COMMAND = [sys.executable, str(Path(__file__).with_name("observable_service.py"))]


def exchange(port, *parts, delay=0.0, half_close=False, source="127.0.0.1", address="127.0.0.1"):
    """Return the reply and the way in which the connection ended."""
    reply = b""
    try:
        with socket.create_connection((address, port), 20, (source, 0)) as connection:
            for part in parts:
                connection.sendall(part)
                time.sleep(delay)
            if half_close:
                connection.shutdown(socket.SHUT_WR)
            while data := connection.recv(65536):
                reply += data
    except OSError as error:
        return reply, type(error).__name__
    return reply, "closed"


def observe_signals(port, pid):
    for count, numbers in enumerate(
        ([signal.SIGUSR1], [signal.SIGHUP], [signal.SIGSTOP, signal.SIGCONT]), 1
    ):
        for number in numbers:
            os.kill(pid, number)
        wait_until(lambda: len(exchange(port, b"signals\n")[0].split()) >= count)
    return exchange(port, b"signals\n")


def observe_tcp_service(port, pid):
    slow_request = [b"PUT / HTTP/1.1\r\nContent-Length:\t40000\t\r\n\r\n", *[b"x" * 2000] * 20]
    commands = ("address", "mask", "child", "alarm", "timer", "reset")
    return {
        **{command: exchange(port, f"{command}\n".encode()) for command in commands},
        "signals": observe_signals(port, pid),
        "half_close": exchange(port, b"count\n", bytes(1 << 20), half_close=True),
        "slow_request": exchange(port, *slow_request, delay=0.15),
        "silence": exchange(port),
    }


def observe_udp_service(port, _pid):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(20)
        client.sendto(b"read", ("127.0.0.1", port))
        first_block, first_source = client.recvfrom(100)
        client.sendto(b"ack", first_source)
        second_block, second_source = client.recvfrom(100)
    return first_block, second_block, first_source[1] == port, second_source == first_source


def add_observable_service(host, protocol="tcp", **settings):
    command = [*SERVICE_COMMAND, protocol, "{port}"]
    defaults = {"name": "observable", "protocol": protocol, "listen": host.listen}
    host.add_service(**{**defaults, "command": command, **settings})


def compare_services(cluster, observe, protocol, **settings):
    (host,) = cluster
    port = cluster.ports.reserve_ports()
    with subprocess.Popen([*SERVICE_COMMAND, protocol, str(port)]) as bare_service:
        try:
            add_observable_service(host, protocol, **settings)
            cluster.start()
            wait_until(lambda: f":{port:04X} " in Path(f"/proc/net/{protocol}").read_text())
            expected = observe(port, bare_service.pid)
        finally:
            bare_service.kill()
    assert observe(host.port, host.get_service_status()["pid"]) == expected
    return expected


@pytest.mark.parametrize("framing", ["stream", "line", "http"])
def test_tcp_service_observes_the_same_signals_timers_and_closes(create_cluster, framing):
    observations = compare_services(create_cluster(1), observe_tcp_service, "tcp", framing=framing)
    assert observations["slow_request"] == (b"201 40000", "closed")
    assert observations["reset"] == (b"", "ConnectionResetError")


def test_udp_transfer_continues_on_the_port_that_answered(create_cluster):
    observations = compare_services(create_cluster(1), observe_udp_service, "udp")
    assert observations == (b"block 1", b"block 2 after ack", False, True)


def test_port_in_use_delays_only_its_own_service(create_cluster):
    (host,) = cluster = create_cluster(1)
    port = cluster.ports.reserve_ports()
    add_observable_service(host)
    add_observable_service(host, name="second", listen=f"127.0.0.1:{port}")
    with socket.create_server(("127.0.0.1", port)):
        host.start()
        host.wait_for_status(lambda status: "already in use" in "".join(status["warnings"]))
        assert exchange(host.port, b"address\n") == (b"127.0.0.1", "closed")
        assert not host.get_status()["serving"]
        wait_until(lambda: host.query("fleet", "status")["totals"]["warning_count"])
    host.wait_until_serving()
    assert exchange(port, b"address\n") == (b"127.0.0.1", "closed")


def test_agent_restarts_straight_after_sigkill_under_load(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_observable_service(host)
    cluster.start()
    is_finished = threading.Event()

    def send_load():
        while not is_finished.wait(0.001):
            exchange(host.port, b"address\n")

    threading.Thread(target=send_load, daemon=True).start()
    try:
        for _ in range(8):
            connections = [socket.create_connection(("127.0.0.1", host.port)) for _ in range(100)]
            previous_process = host.process
            previous_process.kill()
            cluster.start()
            previous_process.wait()
            for connection in connections:
                connection.close()
    finally:
        is_finished.set()


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def check_absent_address(cluster):
    (host,) = cluster
    add_observable_service(host)
    add_observable_service(host, name="virtual", listen="10.9.0.1:7000", allow=["127.0.0.0/8"])
    host.start()
    host.wait_for_status(lambda status: "is not assigned" in "".join(status["warnings"]))
    assert exchange(host.port, b"address\n") == (b"127.0.0.1", "closed")
    run_ip("address add 10.9.0.1/32 dev lo")
    assert exchange(7000, b"address\n", address="10.9.0.1") == (b"127.0.0.1", "closed")
    host.wait_until_serving()


def test_status_follows_the_address_of_a_listener(tmp_path):
    command = ["unshare", "--map-root-user", "--net", sys.executable, __file__, tmp_path]
    subprocess.run(command, check=True, env={**os.environ, "PYTHONPATH": str(ROOT_DIRECTORY)})


if __name__ == "__main__":
    run_ip("link set lo up")
    isolated_cluster = Cluster(Path(sys.argv[1]) / "cluster", 1)
    try:
        check_absent_address(isolated_cluster)
    finally:
        isolated_cluster.close()

"""Replicas behave like the live service. Every trigger carries only an unmapped address."""

import contextlib
import shutil
import socket
import ssl
import tempfile
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.test_tls import create_identity
from tests.windows.test_service_patterns import assert_is_blocked, make_overflow, wait_until_covered
from tests.windows.wine import WINDOWS_DIRECTORY, exchange

PROGRAM_PATH = WINDOWS_DIRECTORY / "fixtures/patterns/depot-service.exe"


@pytest.fixture
def service_directory():
    """Workers under Wine see only the build directory."""
    with tempfile.TemporaryDirectory(dir=WINDOWS_DIRECTORY) as directory:
        yield Path(directory)


def add_service(host, *arguments, program_path=PROGRAM_PATH, **settings):
    command = [f"Z:{program_path}", "{port}", *map(str, arguments)]
    host.add_service(name="depot", listen=host.listen, framing="line", command=command, **settings)


def start_and_assert_can_verify(cluster, host):
    for member in (host, cluster.hosts[2]):
        member.start()

    def read_settled_status():
        services = host.get_status().get("services", [])
        return [entry for entry in services if entry["can_verify"] or entry["verification_error"]]

    (status,) = wait_until(read_settled_status)
    assert status["can_verify"], status["verification_error"]
    host.wait_until_serving()


def assert_is_proved(host):
    wait_until(lambda: host.read_events("alert_raised") + host.read_events("crash_unexplained"))
    assert host.read_events("alert_raised")
    wait_until_covered(host)


@pytest.mark.parametrize("change", ["edit", "delete", "replace-program"])
def test_changed_file_does_not_end_screening(cluster, service_directory, change):
    origin, receiver = cluster.hosts[:2]
    for index, host in enumerate((origin, receiver)):
        directory = service_directory / str(index)
        directory.mkdir()
        program_path = Path(shutil.copy(PROGRAM_PATH, directory))
        path = directory / "service.ini"
        path.write_text("level=1\n")
        add_service(host, program_path=program_path, replica={"files": [f"Z:{path}"]})
    cluster.start()
    if change == "edit":
        path.write_text("level=2\n")
    elif change == "delete":
        path.unlink()
    else:
        program_path.rename(directory / "previous.exe")
        program_path.write_bytes(PROGRAM_PATH.read_bytes() + b"version 2")
    exchange(origin, make_overflow(b"R"))
    wait_until_covered(receiver)
    assert_is_blocked(receiver, make_overflow(b"R", b"h"))


@pytest.mark.parametrize("mode, wait_count", [("queue", 0), ("sleep", 0), ("queue", 600)])
def test_overflow_in_a_worker_that_polls_its_queue_is_proved(cluster, mode, wait_count):
    host = cluster.hosts[0]
    add_service(host, mode, environment=[f"STARTUP_WAIT_COUNT={wait_count}"])
    start_and_assert_can_verify(cluster, host)
    exchange(host, make_overflow(b"R"))
    assert_is_proved(host)
    wait_until(lambda: exchange(host, b"#\n"))
    # As on Linux, screening waits for work after a reply once a variant has passed it.
    # Until then it blocks a variant only if the worker's turn falls into its screening.
    for filler in b"hjklmnop":
        if exchange(host, make_overflow(b"R", bytes([filler]))):
            wait_until(lambda: len(host.read_events("service_started")) == 3)
            break
    assert_is_blocked(host, make_overflow(b"R", b"i"))
    assert exchange(host, b"Rbenign\n") == b"0\n"


@pytest.mark.parametrize("mode", ["timer", "select", "poll"])
def test_overflow_in_a_worker_that_polls_without_a_timed_wait_is_proved(cluster, mode):
    host = cluster.hosts[0]
    add_service(host, mode)
    start_and_assert_can_verify(cluster, host)
    exchange(host, make_overflow(b"R"))
    wait_until(lambda: host.get_status()["filter_count"], 30)
    assert_is_proved(host)
    wait_until(lambda: exchange(host, b"Rbenign\n") == b"0\n")


@pytest.mark.parametrize("mode", ["absolute", "thread-pool", "timer-queue"])
def test_overflow_behind_a_timer_with_absolute_due_times_is_proved(cluster, mode):
    host = cluster.hosts[0]
    add_service(host, mode)
    start_and_assert_can_verify(cluster, host)
    exchange(host, make_overflow(b"R"))
    wait_until(lambda: host.get_status()["filter_count"], 20)
    assert_is_proved(host)
    wait_until(lambda: exchange(host, b"Rbenign\n") == b"0\n")


def test_overflow_in_a_worker_that_polls_at_a_long_interval_is_proved(cluster):
    for host in cluster.hosts[:2]:
        add_service(host, "slow-queue")
    cluster.start()
    exchange(cluster.hosts[0], make_overflow(b"R"))
    for host in cluster.hosts[:2]:
        host.wait_for_filter_count()


@pytest.fixture
def back_end_port():
    """A back end that accepts requests of up to 16 bytes."""

    def serve_requests():
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as connection:
                    connection.sendall(b"+" if len(connection.recv(1024)) <= 16 else b"-")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=serve_requests)
        thread.start()
        yield listener.getsockname()[1]
        listener.shutdown(socket.SHUT_RDWR)
        thread.join()


def add_back_end_service(host, port, **settings):
    add_service(host, "back-end", port, **settings)
    host.append_config(
        f'[[service.replica.backend_stubs]]\nendpoint = "127.0.0.1:{port}"\nreply = "+"\n'
    )


@pytest.mark.parametrize("environment", [[], ["CONNECT_EX=1"]], ids=["connect", "ConnectEx"])
def test_service_with_a_back_end_stub_can_be_verified(cluster, back_end_port, environment):
    host = cluster.hosts[0]
    add_back_end_service(host, back_end_port, environment=environment)
    start_and_assert_can_verify(cluster, host)
    exchange(host, make_overflow(b"R"))
    assert_is_proved(host)
    assert_is_blocked(host, make_overflow(b"R", b"h"))
    assert exchange(host, b"Rbenign\n") == b"0\n"


def test_overflow_that_only_a_stub_accepts_gives_no_alert(cluster, back_end_port):
    host = cluster.hosts[0]
    add_back_end_service(host, back_end_port, shadow_share=1.0)
    start_and_assert_can_verify(cluster, host)

    def has_replayed_enough():
        assert exchange(host, make_overflow(b"V")) == b"-1\n"
        return host.get_service_status()["detector"]["shadow_replay_count"] >= 2

    wait_until(has_replayed_enough)
    assert not host.read_events("alert_raised")


@pytest.mark.parametrize("mode", ["tcp", "udp", "two-addresses"])
def test_overflow_behind_a_second_port_is_proved(cluster, mode):
    protocol = "udp" if mode == "udp" else "tcp"
    host, unused_host, linux_host = cluster.hosts
    second = SimpleNamespace(port=unused_host.port)
    add_service(host, mode, second.port)
    host.append_config(
        f'[[service.listener]]\nlisten = "127.0.0.1:{second.port}"\nprotocol = "{protocol}"\n'
        f"service_port = {second.port}\nbackend_port = {linux_host.port}\n"
    )
    start_and_assert_can_verify(cluster, host)
    assert exchange(second, b"Rbenign\n", protocol) == b"0\n"
    exchange(second, make_overflow(b"R"), protocol, timeout=1)
    assert_is_proved(host)
    request_count = int(wait_until(lambda: exchange(host, b"#\n")))
    exchange(second, make_overflow(b"R", b"h"), protocol, timeout=1)
    assert exchange(second, b"Rbenign\n", protocol) == b"0\n"
    assert exchange(host, b"#\n") == b"%d\n" % (request_count + 2)


def exchange_over_tls(host, request):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    plain_connection = socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS)
    with contextlib.suppress(OSError), context.wrap_socket(plain_connection) as connection:
        connection.sendall(request)
        return connection.recv(4096)
    return b""


def test_hosts_with_their_own_tls_keys_share_a_proof(cluster):
    origin, receiver = cluster.hosts[:2]
    for host in (origin, receiver):
        # Workers under Wine cannot read this directory, so each of its files needs a substitute.
        directory = host.directory / "tls"
        paths = {name: f"Z:{path}" for name, path in create_identity(directory).items()}
        shutil.copy(directory / "key.pem", directory / "key.backup")
        add_service(host, "tls", *paths.values(), tls=paths, replica={"files": [f"Z:{directory}"]})
    receiver.start()
    start_and_assert_can_verify(cluster, origin)
    exchange_over_tls(origin, make_overflow(b"R"))
    assert_is_proved(origin)
    wait_until_covered(receiver)
    assert origin.get_service_status()["build_id"] == receiver.get_service_status()["build_id"]
    request_count = int(wait_until(lambda: exchange_over_tls(receiver, b"#\n")))
    assert exchange_over_tls(receiver, make_overflow(b"R", b"h")) == b""
    assert exchange_over_tls(receiver, b"#\n") == b"%d\n" % (request_count + 1)

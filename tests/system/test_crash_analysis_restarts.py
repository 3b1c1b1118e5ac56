"""The crash of an attached service gives its alert, also if a process of Tocsin restarts."""

import contextlib
import signal
import subprocess

import pytest

from harness.cluster import BINARY_DIRECTORY, wait_until
from tests.system.attached_fleet import create_attached_fleet
from tests.system.test_check_accuracy import compile_toy, open_connection, send_trigger

TRIGGER = b"A" * 120


@pytest.fixture
def fleet(tmp_path):
    with create_attached_fleet(tmp_path, 1) as fleet:
        yield fleet


def start_toy(fleet, directory):
    (host,) = fleet.hosts
    program = compile_toy("locked_memory.c", directory, "-DLOCKS_AFTER_LISTEN=0")
    fleet.add_service(host, [program, "{port}"], framing="line", mode="observe", shadow_share=0.0)
    fleet.start()
    return host


def crash_service_for_good(fleet, host):
    service = fleet.services[host]
    service.is_stopped.set()
    send_trigger(host, TRIGGER)
    wait_until(lambda: not service.thread.is_alive())


@contextlib.contextmanager
def run_guard(socket_path):
    command = ["setpriv", "--pdeathsig=KILL", BINARY_DIRECTORY / "tocsin-guard"]
    with subprocess.Popen([*command, "--socket", socket_path]) as guard:
        try:
            wait_until(socket_path.exists)
            yield
        finally:
            guard.terminate()


def test_new_agent_analyses_a_crash_of_a_service_that_stays_down(fleet, tmp_path):
    host = start_toy(fleet, tmp_path)
    host.stop(signal.SIGTERM)
    crash_service_for_good(fleet, host)
    host.start()
    host.wait_for_filter_count()


def test_new_agent_takes_over_the_analysis_of_a_crash(fleet, tmp_path):
    socket_path = tmp_path / "guard.sock"
    fleet.hosts[0].append_config(f'guard_socket = "{socket_path}"\n')
    with run_guard(socket_path):
        host = start_toy(fleet, tmp_path)
    # Without a guard the analysis cannot end.
    send_trigger(host, TRIGGER)
    wait_until(lambda: host.read_events("service_crashed"))
    host.stop(signal.SIGTERM)
    with run_guard(socket_path):
        host.start()
        host.wait_for_filter_count()
    wait_until(lambda: not list(host.data_directory.glob("services/*.crash")))


def test_analysis_of_a_crash_waits_for_the_next_guard(fleet, tmp_path):
    socket_path = tmp_path / "guard.sock"
    fleet.hosts[0].append_config(f'guard_socket = "{socket_path}"\n')
    with run_guard(socket_path):
        host = start_toy(fleet, tmp_path)
    send_trigger(host, TRIGGER)
    wait_until(lambda: host.read_events("service_crashed"))
    with run_guard(socket_path):
        host.wait_for_filter_count()
    assert not host.read_events("crash_unexplained")


def test_replica_test_omits_the_request_that_has_crashed_the_service(fleet, tmp_path):
    host = start_toy(fleet, tmp_path)
    with open_connection(host.port) as client:
        client.sendall(b"box\n")
        assert client.recv(64) == b"OK box\n"
        client.sendall(TRIGGER + b"\n")
        host.wait_for_filter_count()
    host.wait_for_status(lambda status: status["services"][0]["running"])
    result = host.run("service", "test", "depot", check=False)
    assert "no request to replay" in result.stderr

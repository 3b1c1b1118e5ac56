"""The main job on Debian's Redis unit, which already runs on four hosts when Tocsin arrives."""

import os
import shutil
import socket

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.systemd_host import create_systemd_fleet, create_systemd_host
from tests.system.test_redis_outbreak import assert_answers_near_misses
from toys.redis_module import commands
from toys.redis_module.commands import encode_command, exchange_messages

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

PORT = 6379
UNIT = "redis-server"
PING = encode_command(b"PING")
# Its seccomp filter kills the process for an mprotect with PROT_EXEC.
CONFINING_LAUNCHER_SOURCE = """
import ctypes, os, struct
instructions = [(0x20, 0, 0, 0), (0x15, 0, 3, 10), (0x20, 0, 0, 32), (0x45, 0, 1, 4),
                (6, 0, 0, 0x80000000), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
program = struct.pack("HP", len(instructions), ctypes.addressof(code))
assert ctypes.CDLL(None).prctl(22, 2, program) == 0
options = "/etc/redis/redis.conf --supervised systemd --daemonize no"
os.execv("/usr/bin/redis-server", ["/usr/bin/redis-server", *options.split()])
"""


def start_redis(host):
    shutil.copy(TOY_DIRECTORY / "redis-parcel.so", host.root / "usr/lib/redis-parcel.so")
    host.run_shell("echo loadmodule /usr/lib/redis-parcel.so >>/etc/redis/redis.conf")
    host.start_unit(UNIT)


def open_connection(host):
    with host.enter_network():
        return socket.create_connection(("127.0.0.1", PORT), commands.TIMEOUT_SECONDS)


def assert_answers_ping(connection):
    connection.sendall(PING)
    assert connection.recv(64) == b"+PONG\r\n"


def assert_stops_variants(host, seed):
    with host.enter_network():
        for variant in commands.generate_variants(seed):
            exchange_messages(PORT, variant)
        assert_answers_near_misses(PORT)


def test_packaged_observer_patches_a_unit_that_forbids_its_calls(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        host.write_file("/opt/launcher.py", CONFINING_LAUNCHER_SOURCE)
        drop_in = "[Service]\nExecPaths=/usr\nExecStart=\nExecStart=python3 /opt/launcher.py"
        host.write_file(f"/etc/systemd/system/{UNIT}.service.d/filter.conf", drop_in)
        start_redis(host)
        host.start_unit("tocsin")
        host.run("service", "adopt", UNIT, "--apply", "--mode", "enforce")
        host.wait_for_status(lambda s: s["serving"] and s["services"][0]["can_verify"])
        with host.enter_network():
            exchange_messages(PORT, [commands.TRIGGER])
        host.wait_for_filter_count()
        wait_until(lambda: host.get_service_status()["covered_filter_count"] == 1)
        host.wait_until_serving()
        assert_stops_variants(host, seed=0)


def wait_for_service(host, predicate):
    wait_until(lambda: predicate(host.get_service_status()), timeout=180)


def install_module(host, name):
    build_id = host.get_service_status()["build_id"]
    shutil.copy(TOY_DIRECTORY / name, host.root / "usr/lib/new.so")
    host.run_shell(f"mv /usr/lib/new.so /usr/lib/redis-parcel.so; systemctl stop {UNIT}")
    wait_for_service(host, lambda service: not service["running"])
    host.start_unit(UNIT)
    wait_for_service(host, lambda service: service["serving"] and service["build_id"] != build_id)


def test_patch_and_rollback_leave_status_true(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        # A start that reads a saved database could refute nothing.
        host.run_shell("""echo 'save ""' >>/etc/redis/redis.conf""")
        drop_in = "[Service]\nExecReload=+/bin/echo reload"
        host.write_file(f"/etc/systemd/system/{UNIT}.service.d/reload.conf", drop_in)
        start_redis(host)
        host.start_unit("tocsin")
        host.run("service", "adopt", UNIT, "--apply", "--mode", "enforce")
        wait_for_service(host, lambda service: service["serving"] and service["can_verify"])
        with host.enter_network():
            exchange_messages(PORT, [commands.TRIGGER])
        wait_for_service(host, lambda entry: entry["serving"] and entry["covered_filter_count"])

        install_module(host, "redis-parcel-patched.so")
        # The trigger fills adjoining heap slots, with or without Redis's timers.
        arguments = ["alert", "verify", host.query("alert", "list")[0]["id"], "--json"]
        wait_until(lambda: '"refuted"' in host.run(*arguments, check=False).stdout, timeout=180)
        host.run("alert", "acknowledge")
        with host.enter_network():
            assert exchange_messages(PORT, [commands.TRIGGER])

        install_module(host, "redis-parcel.so")

        def has_replayed_sessions(service):
            host.run_shell(f"systemctl reload {UNIT}")  # A new program starts a search.
            return service["sandbox_jobs"]["analysis"]["job_count"] > 0

        wait_for_service(host, has_replayed_sessions)
        assert not host.get_service_status()["reached"]


def test_one_trigger_protects_every_running_redis(package_path, tmp_path):
    with create_systemd_fleet(package_path, tmp_path, host_count=4) as hosts:
        origin, *other_hosts, isolated_host = hosts
        for host in hosts:
            start_redis(host)
        runs = {host: host.describe_run(UNIT) for host in hosts}
        connections = {host: open_connection(host) for host in hosts}
        for host in hosts:
            host.start_unit("tocsin")
        for host in hosts:
            host.run("service", "adopt", UNIT, "--apply", "--mode", "enforce")
        for host in hosts:
            host.wait_for_status(lambda s: s["serving"] and s["services"][0]["can_verify"])
            assert_answers_ping(connections[host])
            assert host.describe_run(UNIT) == runs[host]

        held_connection, held_attack = connections[isolated_host], open_connection(isolated_host)
        isolated_host.run_shell("ip link set fleet0 down")
        isolated_host.wait_for_status(lambda s: s["services"][0]["gate"] == "holding")
        held_connection.sendall(PING)
        held_attack.sendall(commands.TRIGGER)

        with origin.enter_network():
            exchange_messages(PORT, [commands.TRIGGER])
        for seed, host in enumerate([origin, *other_hosts]):
            host.wait_for_filter_count()
            host.wait_until_serving()
            assert_stops_variants(host, seed)

        assert isolated_host.get_status()["filter_count"] == 0
        held_connection.setblocking(False)
        with pytest.raises(BlockingIOError):
            held_connection.recv(64)
        isolated_host.run_shell("ip link set fleet0 up")
        held_connection.settimeout(commands.TIMEOUT_SECONDS)
        assert held_connection.recv(64) == b"+PONG\r\n"
        assert isolated_host.get_status()["filter_count"] == 1
        wait_until(lambda: isolated_host.get_service_status()["guard"]["blocked_count"] > 0)
        assert_stops_variants(isolated_host, seed=3)

        for host in [*other_hosts, isolated_host]:
            assert_answers_ping(connections[host])
            assert host.describe_run(UNIT) == runs[host]
            assert host.get_service_status()["covered_filter_count"] == 1
        assert len(origin.read_events("service_crashed")) >= 1

        # Undoing removes the execution filter from the running process too.
        isolated_host.run("service", "adopt", UNIT, "--undo")
        isolated_host.wait_until_unloaded()
        assert_answers_ping(held_connection)
        assert isolated_host.describe_run(UNIT) == runs[isolated_host]

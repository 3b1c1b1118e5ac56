"""The main job on Debian's Redis unit, which already runs on four hosts when Tocsin arrives."""

import os
import shutil
import socket

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.systemd_host import create_systemd_fleet
from tests.system.test_redis_outbreak import assert_answers_near_misses
from toys.redis_module import commands
from toys.redis_module.commands import encode_command, exchange_messages

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

PORT = 6379
UNIT = "redis-server"
PING = encode_command(b"PING")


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

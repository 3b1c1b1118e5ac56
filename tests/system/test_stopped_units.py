"""Tocsin keeps no file of a stopped unit in use, and protects its next start."""

import os
from subprocess import CalledProcessError

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_fleet
from tests.system.test_adopt import STORE_SOURCE, host, send_request  # noqa: F401
from tests.system.test_redis_attached import PORT, UNIT
from tests.system.test_unchecked_starts import adopt_redis, raise_alert, wait_until_verifying
from toys.redis_module import commands

# flake8: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

PROGRAM = "/srv/volume/redis-server"
COPY_COMMAND = f"cp /usr/bin/redis-server {PROGRAM}"


def adopt_program_on_volume(host):
    host.run_shell("mkdir /srv/volume; mount -t tmpfs -o mode=755 tmpfs /srv/volume")
    host.run_shell(f"{COPY_COMMAND}; systemctl restart tocsin")  # Its mount namespace needs it.
    unit = f"[Service]\nUser=redis\nExecStart={PROGRAM} --save ''"
    host.write_file("/etc/systemd/system/depot.service", unit)
    host.start_unit("depot")
    host.run("service", "adopt", "depot", "--apply")
    wait_until_verifying(host)


def test_program_can_be_overwritten_and_its_volume_unmounted(host):
    adopt_program_on_volume(host)
    host.run_shell("systemctl stop depot")
    wait_until(lambda: host.run_shell(COPY_COMMAND, check=False).returncode == 0)
    assert host.get_service_status()["stop_reason"] == "the service has no process"
    host.start_unit("depot")
    wait_until_verifying(host)
    host.run_shell("systemctl stop depot")
    wait_until(lambda: host.run_shell("umount /srv/volume", check=False).returncode == 0)
    assert "observer" not in str(host.read_events("service_stopped"))


@pytest.mark.xfail(raises=CalledProcessError, reason="idle replicas end 0.3 s after the stop")
def test_program_can_be_overwritten_at_the_moment_of_the_stop(host):
    adopt_program_on_volume(host)
    host.run_shell("systemctl kill --kill-who=main --signal=STOP tocsin; systemctl stop depot")
    host.run_shell(COPY_COMMAND, check=False).check_returncode()


def test_alert_during_a_stop_is_checked_before_the_next_start_serves(package_path, tmp_path):
    with create_systemd_fleet(package_path, tmp_path, host_count=2) as (origin, stopped_host):
        adopt_redis(origin)
        adopt_redis(stopped_host)
        stopped_host.run_shell(f"systemctl stop {UNIT}")
        wait_until(lambda: stopped_host.get_service_status()["worker_count"] == 0)
        raise_alert(origin)
        wait_until(lambda: stopped_host.get_status()["overlay"]["relayed_alert_count"] > 0)
        stopped_host.start_unit(UNIT)
        run = stopped_host.describe_run(UNIT)
        with stopped_host.enter_network():
            assert commands.exchange_messages(PORT, [commands.TRIGGER]) == b""
        stopped_host.wait_for_filter_count()
        assert stopped_host.describe_run(UNIT) == run


def test_idle_activated_unit_is_adopted(host):
    source = STORE_SOURCE.replace('create_server(("127.0.0.1", 7000))', "socket(fileno=3)")
    host.write_file("/opt/server.py", source)
    host.write_file("/etc/systemd/system/store.socket", "[Socket]\nListenStream=7000")
    unit = "[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/server.py"
    host.write_file("/etc/systemd/system/store.service", unit)
    host.start_unit("store.socket")
    host.run("service", "adopt", "store", "--apply", "--mode", "enforce")
    assert send_request(host, "ping", timeout_seconds=50) == "ok"

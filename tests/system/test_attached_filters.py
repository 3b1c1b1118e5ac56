"""Every process of an attached unit runs the proven code only with its checks."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.test_redis_attached import PORT, UNIT, start_redis
from toys.redis_module import commands

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

MODULE = "/usr/lib/redis-parcel.so"
# A client in the unit's own cgroup is not screened, so only the execution filter can stop it.
LOCAL_CLIENT = f"echo $$ >/sys/fs/cgroup/system.slice/{UNIT}.service/cgroup.procs; exec redis-cli"


def send_label(host, text):
    return host.run_shell(f"{LOCAL_CLIENT} PARCEL.LABEL {text}", check=False).stdout


def wait_for_redis(host):
    wait_until(lambda: send_label(host, "A") == "65\n")
    return host.get_main_pid(UNIT)


def is_traced(host, process_id):
    return "TracerPid:\t0\n" not in host.run_shell(f"cat /proc/{process_id}/status").stdout


def assert_check_ends_redis(host):
    process_id = wait_for_redis(host)
    hit_count = host.get_service_status()["execution_hit_count"]
    send_label(host, "B" * 100)
    wait_until(lambda: host.get_service_status()["execution_hit_count"] == hit_count + 1)
    assert wait_for_redis(host) != process_id


def test_filter_follows_restarts_updates_and_the_observer(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        start_redis(host)
        host.start_unit("tocsin")
        host.run("service", "adopt", UNIT, "--apply", "--mode", "enforce")
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        assert not is_traced(host, host.get_main_pid(UNIT))
        with host.enter_network():
            commands.exchange_messages(PORT, [commands.TRIGGER])
        host.wait_for_filter_count()
        host.wait_until_serving()
        assert_check_ends_redis(host)

        host.run_shell(f"cp {MODULE} {MODULE}.new; mv {MODULE}.new {MODULE}")
        host.run_shell(f"systemctl restart {UNIT}")
        assert_check_ends_redis(host)

        process_id = wait_for_redis(host)
        host.run_shell("systemctl restart tocsin")
        host.wait_until_serving()
        assert wait_for_redis(host) == process_id

        host.run_shell(f"kill -KILL $(awk '/TracerPid/ {{print $2}}' /proc/{process_id}/status)")
        wait_until(lambda: host.get_main_pid(UNIT) not in (0, process_id))
        assert_check_ends_redis(host)
        assert len(host.read_events("service_crashed")) == 1

        process_id = wait_for_redis(host)
        [filter_id] = {event["filter_id"] for event in host.read_events("filter_saved")}
        host.run("filter", "disable", filter_id)
        wait_until(lambda: not is_traced(host, process_id))
        host.run("filter", "enable", filter_id)
        wait_until(lambda: is_traced(host, process_id))

        config = host.config_path.read_text()
        host.config_path.write_text(config.replace('"enforce"', '"observe"'))
        host.run_shell("systemctl reload tocsin")
        wait_until(lambda: not is_traced(host, process_id))
        assert wait_for_redis(host) == process_id

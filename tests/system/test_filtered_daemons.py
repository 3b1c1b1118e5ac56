"""A Debian daemon that no exploit has reached answers as before while its filter is maintained."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from tests.system.daemons import DAEMONS
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.systemd_host import create_systemd_host
from tests.system.test_daemon_modules import (
    BENIGN_TEXT,
    MODULE_PATH,
    MODULES,
    TRIGGER_TEXT,
    send_text,
    start_daemon,
)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")


def list_tracers(host, unit):
    script = f"""cd /sys/fs/cgroup$(systemctl show -P ControlGroup {unit})
    for pid in $(cat cgroup.procs)
    do awk '/TracerPid/ && $2 {{print $2}}' /proc/$pid/status || :; done"""
    return set(host.run_shell(script).stdout.split())


@pytest.mark.parametrize("name", ["redis", "apache", "postgresql"])
def test_replies_do_not_change(package_path, tmp_path, name):
    module, unit = MODULES[name], DAEMONS[name].unit
    with create_systemd_host(package_path, tmp_path) as host:
        start_daemon(host, name)
        host.wait_until_serving()
        wait_for_service(host, lambda status: status["can_verify"])
        expected = send_text(host, module, BENIGN_TEXT)
        send_text(host, module, TRIGGER_TEXT)
        wait_for_coverage(host)
        host.run_shell(f"cp {MODULE_PATH} {MODULE_PATH}.new")
        host.run_shell(f"mv {MODULE_PATH}.new {MODULE_PATH}; systemctl restart {unit}")
        wait_until(lambda: send_text(host, module, BENIGN_TEXT) == expected)
        wait_for_coverage(host)
        process_id = host.get_main_pid(unit)
        [filter_id] = {event["filter_id"] for event in host.read_events("filter_saved")}
        is_done = threading.Event()

        def collect_replies():
            replies = {send_text(host, module, BENIGN_TEXT)}
            while not is_done.is_set():
                replies.add(send_text(host, module, BENIGN_TEXT))
            return replies

        with ThreadPoolExecutor(1) as pool:
            replies = pool.submit(collect_replies)
            try:
                host.run("filter", "disable", filter_id)
                wait_until(lambda: not list_tracers(host, unit))
                host.run("filter", "enable", filter_id)
                wait_for_coverage(host)
                host.run_shell(f"systemctl reload {unit}", check=name != "redis")
            finally:
                is_done.set()
        assert replies.result() == {expected}
        assert host.get_main_pid(unit) == process_id
        host.run_shell(f"systemctl stop {unit}")
        assert host.run_shell(f"systemctl show -P Result {unit}").stdout == "success\n"

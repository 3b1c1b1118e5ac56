"""A service with a filter starts although its returning agent knows no build of it."""

import subprocess

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.attached_fleet import create_attached_fleet
from tests.system.execution_filters import wait_for_service
from tests.system.freight import FREIGHT
from tests.system.test_operator_state import replace_config_text
from toys.client import run_session


def find_observer(cgroup):
    command = ["pgrep", "-f", f"tocsin-observer.*{cgroup}"]
    return subprocess.run(command, capture_output=True, text=True).stdout.split()


@pytest.mark.parametrize("change", ["empty_store", "new_name"])
def test_new_observer_continues_a_held_start(tmp_path, change):
    with create_attached_fleet(tmp_path, host_count=1) as fleet:
        [host] = fleet.hosts
        fleet.add_service(host, [TOY_DIRECTORY / "freightd", "{port}"])
        fleet.start()
        service = fleet.services[host]
        run_session(FREIGHT, host.port, FREIGHT.build_trigger())
        wait_for_service(host, lambda entry: entry["serving"] and entry["covered_filter_count"])

        host.stop()
        observer_ids = find_observer(service.cgroup)
        assert observer_ids
        subprocess.run(["kill", "-KILL", *observer_ids], check=False)
        wait_until(lambda: not set(observer_ids) & set(find_observer(service.cgroup)))
        start_count = service.start_count
        service.kill()
        wait_until(lambda: service.start_count > start_count)
        if change == "empty_store":
            for path in host.data_directory.glob("store.db*"):
                path.unlink()
        else:
            replace_config_text(host, 'name = "depot"', 'name = "cargo"')
        fleet.start()

        wait_for_service(host, lambda entry: entry["serving"])
        if change == "new_name":
            wait_for_service(host, lambda entry: entry["covered_filter_count"])

"""Status names a guard that still runs an earlier version after an upgrade of the agent."""

import subprocess

import pytest

from harness.cluster import TOCSIN, run_tocsin, wait_until
from harness.releases import get_release_directory
from tests.system.freight import FREIGHT

pytestmark = pytest.mark.upgrade


@pytest.mark.parametrize("is_old", [False, True])
def test_status_names_an_old_guard(create_cluster, is_old):
    directory = get_release_directory("0.5.0") if is_old else TOCSIN.parent
    (host,) = create_cluster(1)
    guard_socket = host.directory / "guard"
    host.append_config(f'guard_socket = "{guard_socket}"\n')
    host.add_toy(FREIGHT)
    with subprocess.Popen([directory / "tocsin-guard", "--socket", guard_socket]) as guard:
        try:
            wait_until(guard_socket.exists)
            host.start()
            host.wait_until_serving()
            status = host.get_status()
        finally:
            guard.terminate()
    own_version = run_tocsin("--version").stdout.split()[1]
    assert status["version"] == status["services"][0]["monitor_version"] == own_version
    assert status["services"][0]["guard_version"] == ("0.5.0 or older" if is_old else own_version)
    assert sum("another version" in text for text in status["warnings"]) == is_old

"""Status names the programs that still run an earlier version after an upgrade of the agent."""

import contextlib
import subprocess

import pytest

from harness.cluster import TOCSIN, TOY_DIRECTORY, run_tocsin, wait_until
from harness.releases import get_release_directory

pytestmark = pytest.mark.upgrade


@pytest.mark.parametrize("is_old", [False, True])
def test_status_names_an_old_guard_and_supervisor(create_cluster, is_old):
    directory = get_release_directory("0.5.0") if is_old else TOCSIN.parent
    (host,) = create_cluster(1)
    guard_socket = host.directory / "guard"
    host.append_config(f'guard_socket = "{guard_socket}"\nsupervisor_socket_directory = "s"\n')
    host.add_service(name="freight", listen=host.listen, service_port=7000)
    with contextlib.ExitStack() as stack:

        def start_process(*command):
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)

        start_process(directory / "tocsin-guard", "--socket", guard_socket)
        wait_until(guard_socket.exists)
        host.start()
        wrapper = [directory / "tocsin", "exec", "-c", host.config_path, "--service", "freight"]
        start_process(*wrapper, "--", TOY_DIRECTORY / "freightd", "7000")
        host.wait_until_serving()
        status = host.get_status()
    own_version = run_tocsin("--version").stdout.split()[1]
    expected_version = "0.5.0 or older" if is_old else own_version
    (service,) = status["services"]
    assert status["version"] == own_version
    assert service["guard_version"] == service["monitor_version"] == expected_version
    assert sum("another version" in text for text in status["warnings"]) == (2 if is_old else 0)

"""A patched host checks its peers' alerts once for each set of replicas, not at each start."""

import signal

import pytest

from harness.cluster import TOY_DIRECTORY
from tests.system import freight
from tests.system.execution_filters import wait_for_service
from tests.system.freight import FREIGHT
from tests.system.test_daemon_outbreak import public_directory  # noqa: F401

# flake8: noqa: F811


def restart_and_count_refutations(host):
    host.stop(signal.SIGTERM)
    host.start()
    host.wait_until_serving()
    status = host.get_service_status()
    assert status["alert_state"] == "not_reproduced"
    return status["refuted_check_count"]


def test_restart_repeats_a_refutation_only_on_other_replicas(create_cluster, tmp_path):
    vulnerable, patched = cluster = create_cluster(2)
    seed_path = tmp_path / "seed"
    seed_path.write_text("first")
    vulnerable.add_toy(FREIGHT)
    seed_data = [{"source": str(seed_path), "destination": "/var/lib/freight/seed"}]
    patched.add_toy(FREIGHT, patched=True, replica={"seed_data": seed_data})
    cluster.start()
    (tmp_path / "alert").write_bytes(freight.VALID_ALERT)
    vulnerable.run("alert", "submit", tmp_path / "alert")
    wait_for_service(patched, lambda status: status["alert_state"] == "not_reproduced")

    assert restart_and_count_refutations(patched) == 0
    seed_path.write_text("second")
    assert restart_and_count_refutations(patched) == 1
    assert restart_and_count_refutations(patched) == 0


def refute_beside_package(cluster, directory, file_count):
    """Return a host that has refuted an alert, and whose replicas share a package directory."""
    vulnerable, patched = cluster
    package_directory = directory / "node_modules"
    package_directory.mkdir()
    for index in range(file_count):
        (package_directory / f"module-{index}").write_text("first")
    package_directory.chmod(0o555)  # Replicas get a copy of one that the service can write.
    vulnerable.add_toy(FREIGHT)
    command = FREIGHT.get_command(TOY_DIRECTORY, True)
    start_script = f'read line < {package_directory}/module-0; exec "$@"'
    patched.add_toy(FREIGHT, command=["sh", "-c", start_script, "sh", *command])
    cluster.start()
    (directory / "alert").write_bytes(freight.VALID_ALERT)
    vulnerable.run("alert", "submit", directory / "alert")
    wait_for_service(patched, lambda status: status["alert_state"] == "not_reproduced")
    return patched


def test_restart_repeats_a_refutation_after_a_package_has_changed(create_cluster, public_directory):
    patched = refute_beside_package(create_cluster(2), public_directory, file_count=2)
    assert restart_and_count_refutations(patched) == 0
    (public_directory / "node_modules" / "module-1").write_text("second")
    assert restart_and_count_refutations(patched) == 1


@pytest.mark.xfail(raises=AssertionError, reason="the fingerprint covers 4,096 package files")
def test_restart_repeats_no_refutation_beside_a_large_package(create_cluster, public_directory):
    patched = refute_beside_package(create_cluster(2), public_directory, file_count=5000)
    assert restart_and_count_refutations(patched) == 0

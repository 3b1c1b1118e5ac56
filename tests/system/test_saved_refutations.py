"""A patched host checks its peers' alerts once for each set of replicas, not at each start."""

import signal

from harness.cluster import TOY_DIRECTORY
from tests.system import freight
from tests.system.execution_filters import wait_for_service
from tests.system.freight import FREIGHT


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


def test_restart_repeats_a_refutation_after_a_package_has_changed(create_cluster, tmp_path):
    vulnerable, patched = cluster = create_cluster(2)
    package_directory = tmp_path / "node_modules"
    package_directory.mkdir()
    (package_directory / "module").write_text("first")
    vulnerable.add_toy(FREIGHT)
    command = FREIGHT.get_command(TOY_DIRECTORY, True)
    start_script = f'read line < {package_directory}/module; exec "$@"'
    patched.add_toy(FREIGHT, command=["sh", "-c", start_script, "sh", *command])
    cluster.start()
    (tmp_path / "alert").write_bytes(freight.VALID_ALERT)
    vulnerable.run("alert", "submit", tmp_path / "alert")
    wait_for_service(patched, lambda status: status["alert_state"] == "not_reproduced")

    assert restart_and_count_refutations(patched) == 0
    (package_directory / "other-module").write_text("second")
    assert restart_and_count_refutations(patched) == 1

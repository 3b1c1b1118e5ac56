"""A saved filter stays in force for as long as its bug exists, and so does a decision about it."""

import os
import random
import re
import signal
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from harness.cluster import BINARY_DIRECTORY, TOCSIN, Host, wait_until
from tests.system import label
from tests.system.label import PATCHED_LABEL_BYTES, LabelService

NOTE_TRIGGER = {"length": 1056, "prefix": b"Na"}


@pytest.fixture
def service(tmp_path):
    return LabelService(tmp_path / "service")


@pytest.fixture
def host(create_cluster, service):
    """A host with a filter for the bug in copy_label."""
    service.install_program()
    (host,) = service.start_cluster(create_cluster(1), environment=["HAS_LABELS=1"])
    service.submit_alert(host)
    label.wait_for_coverage(host)
    return host


def update_program(host, service, **macros):
    service.install_program(**macros)
    label.restart_service(host)
    label.wait_for_recheck(host)


def edit_config(host, pattern, replacement):
    host.config_path.write_text(re.sub(pattern, replacement, host.config_path.read_text()))
    host.run("config", "reload")


def set_feature(host, is_enabled):
    edit_config(host, "(HAS|NO)_LABELS", "HAS_LABELS" if is_enabled else "NO_LABELS")
    wait_until(lambda: (label.send_request(host, b"Nabox") != "DENIED") == is_enabled)


def restart_agent(host, signal_number=signal.SIGTERM):
    host.stop(signal_number)
    host.start()
    host.wait_until_serving()


def get_filter_id(host):
    (entry,) = host.query("filter", "list")
    return entry["id"]


def test_hosts_that_have_not_loaded_a_plugin_get_its_filter_and_keep_it(create_cluster, service):
    service.install_program_with_plugin()
    origin, receiver = service.start_cluster(create_cluster(2))
    label.send_request(origin, label.build_trigger(label.UNMAPPED_ADDRESS))
    label.wait_for_coverage(receiver)
    assert label.send_variant(receiver) == "CLOSED"

    restart_agent(receiver)
    assert label.send_variant(receiver) == "CLOSED"
    label.wait_for_coverage(receiver)
    assert receiver.read_events("filter_retired") == []


@pytest.mark.parametrize(
    "condition",
    ['glob(PLUGIN_PATH "*", 0, NULL, &matches) == 0', "realpath(PLUGIN_PATH, NULL)"],
    ids=["glob", "realpath"],
)
def test_plugin_that_is_found_through_its_directory_gets_checks(create_cluster, service, condition):
    service.plugin_path = service.plugin_path.parent / "enabled/label.so"
    service.plugin_path.parent.mkdir()
    service.install_program_with_plugin(PLUGIN_CONDITION=condition)
    (host,) = service.start_cluster(create_cluster(1))
    service.submit_alert(host)
    label.wait_for_coverage(host)
    assert label.send_variant(host) == "CLOSED"


def test_bug_in_a_plugin_behind_symlinks_is_proved(create_cluster, service):
    (service.directory / "releases").mkdir()
    service.plugin_path.parent.rmdir()
    service.plugin_path.parent.symlink_to("releases")
    service.plugin_path.symlink_to("label-1.2.so")
    service.install_program_with_plugin()
    (host,) = service.start_cluster(create_cluster(1))
    label.send_request(host, label.build_trigger(label.UNMAPPED_ADDRESS))
    label.wait_for_coverage(host)
    assert host.get_status()["warnings"] == []


def test_plugin_in_a_package_directory_gets_checks_before_it_is_loaded(create_cluster, service):
    package_directory = service.directory / "lib/labeld"
    package_directory.mkdir(parents=True)
    (service.directory / "bin").mkdir()
    service.program_path = service.directory / "bin/labeld"
    service.plugin_path = package_directory / "label.so"
    service.install_program_with_plugin()
    # Reading a file of the package at the start shares its directory with replicas.
    service.password_path = service.password_path.rename(package_directory / "password")
    (host,) = service.start_cluster(create_cluster(1))
    service.submit_alert(host)
    label.wait_for_coverage(host)
    assert label.send_variant(host) == "CLOSED"


def test_plugin_of_a_renamed_program_joins_its_build(create_cluster, service):
    service.install_program_with_plugin()
    (host,) = service.start_cluster(create_cluster(1))
    build_id = host.get_service_status()["build_id"]
    service.program_path.rename(service.directory / "labeld.old")
    assert label.send_request(host, b"Labox") == "OK"
    label.wait_for_service(host, lambda status: status["build_id"] != build_id)


def test_host_with_a_patched_plugin_that_it_has_not_loaded_refutes(create_cluster, service):
    service.install_program_with_plugin()
    service.install_plugin(LABEL_BYTES=PATCHED_LABEL_BYTES)
    (host,) = service.start_cluster(create_cluster(1))
    with pytest.raises(AssertionError, match="no violation"):
        service.submit_alert(host)
    status = host.get_service_status()
    assert (status["refuted_check_count"], status["inconclusive_check_count"]) == (1, 0)
    assert label.send_variant(host) == "OK"


def test_old_worker_and_reloaded_old_plugin_have_the_retired_check(create_cluster, service):
    service.install_program_with_plugin()
    (host,) = service.start_cluster(create_cluster(1))
    label.send_request(host, label.build_trigger(label.UNMAPPED_ADDRESS))
    label.wait_for_coverage(host)
    status = host.get_service_status()
    private_port = int(status["backend"].rpartition(":")[2])
    variant = label.build_trigger(label.MARKER_ADDRESS)
    with label.open_connection(host.port) as connection:
        assert label.exchange_request(connection, b"Labox") == "OK"
        service.install_plugin(LABEL_BYTES=PATCHED_LABEL_BYTES)
        os.kill(status["pid"], signal.SIGHUP)
        wait_until(lambda: host.read_events("filter_retired"))
        assert label.send_variant(host) == "OK"
        assert label.exchange_request(connection, variant) == "CLOSED"

    service.install_plugin()
    os.kill(status["pid"], signal.SIGHUP)
    inode = f" {service.plugin_path.stat().st_ino} "
    wait_until(lambda: Path(f"/proc/{status['pid']}/maps").read_text().count(inode) >= 2)
    with label.open_connection(private_port) as connection:
        assert label.exchange_request(connection, variant) == "CLOSED"


def test_check_stays_after_a_password_change_until_it_is_disabled(host, service):
    service.password_path.write_text("b")
    label.restart_service(host)
    label.wait_for_recheck(host)
    (filter_id,) = host.get_service_status()["retained_filter_ids"]
    assert host.query("fleet", "status")["sites"][0]["patched_count"] == 0
    assert label.send_variant(host, prefix=b"Lb") == "CLOSED"
    label.wait_for_coverage(host)  # The hit leads to an alert with the new password.

    service.password_path.write_text("c")
    label.restart_service(host)
    label.wait_for_recheck(host)
    host.run("filter", "disable", filter_id)
    assert label.send_variant(host, prefix=b"Lc") == "MARKER"


def test_check_follows_its_function_when_an_update_also_changes_the_password(host, service):
    service.password_path.write_text("b")
    update_program(host, service, PADDING_BYTES=64)
    assert host.read_events("filter_retired")
    assert label.send_variant(host, prefix=b"Lb") == "CLOSED"


def test_hit_in_a_moved_function_counts_for_the_new_filter(host, service):
    update_program(host, service, PADDING_BYTES=64)
    label.wait_for_coverage(host)
    private_port = int(host.get_service_status()["backend"].rpartition(":")[2])
    with label.open_connection(private_port) as connection:
        label.exchange_request(connection, label.build_trigger(label.MARKER_ADDRESS))
    (hit,) = wait_until(lambda: host.read_events("execution_filter_hit"))
    assert hit["filter_id"] == get_filter_id(host)


def test_longer_stored_alert_keeps_the_filter_after_a_partial_patch(create_cluster, service):
    service.install_program()
    (host,) = service.start_cluster(create_cluster(1))
    service.submit_alert(host, length=400)
    service.submit_alert(host, length=80)
    wait_until(lambda: len(host.query("alert", "list")) == 2)
    update_program(host, service, LABEL_BYTES=256)
    label.wait_for_coverage(host)
    assert label.send_variant(host, length=320) == "CLOSED"
    assert host.read_events("filter_retired") == []


def test_filter_returns_when_a_setting_outside_the_build_exposes_its_bug_again(host, service):
    set_feature(host, is_enabled=False)
    update_program(host, service, LABEL_BYTES=80)
    assert host.get_status()["filter_count"] == 0
    set_feature(host, is_enabled=True)
    label.wait_for_coverage(host)
    assert label.send_variant(host) == "CLOSED"


def test_replicas_follow_new_seed_data_at_a_restart(create_cluster, service):
    service.install_program()
    seed_path = service.directory / "seed"
    seed_path.write_text("b")
    service.password_path = service.directory / "password"  # Data, and not part of the build.
    service.password_path.write_text("a")
    cluster = create_cluster(1)
    seed = f'{{source = "{seed_path}", destination = "{service.password_path}"}}'
    (host,) = service.start_cluster(cluster)
    host.append_config(f"replica.seed_data = [{seed}]\n")
    restart_agent(host)
    seed_path.write_text("a")
    label.restart_service(host)
    label.send_request(host, label.build_trigger(label.UNMAPPED_ADDRESS))
    label.wait_for_coverage(host)


@pytest.mark.parametrize(
    "earlier_macros, macros, is_served",
    [
        ({}, {}, True),
        ({}, {"PADDING_BYTES": 64}, True),
        ({"LABEL_BYTES": PATCHED_LABEL_BYTES}, {"LABEL_BYTES": PATCHED_LABEL_BYTES}, True),
        ({}, {"LABEL_BYTES": 80}, False),
    ],
    ids=["unchanged", "moved", "long-patched", "changed"],
)
def test_update_whose_replicas_fail(create_cluster, service, earlier_macros, macros, is_served):
    service.install_program()
    licence_path = service.directory / "licence"
    licence_path.touch()
    (host,) = service.start_cluster(create_cluster(1), str(licence_path))
    service.submit_alert(host)
    label.wait_for_coverage(host)
    update_program(host, service, **earlier_macros)
    service.install_program(VERSION=2, **macros)
    host.run("service", "restart", "label")
    host.wait_for_status(lambda status: status["services"][0]["verification_error"])
    with label.open_connection(host.port) as connection:
        if is_served:
            assert label.exchange_request(connection, b"Labox") == "OK"
            assert label.send_variant(host) != "MARKER"
        else:
            connection.sendall(label.encode_request(b"Labox"))
            host.wait_for_status(lambda status: "serves no client" in "".join(status["warnings"]))
    assert host.get_status()["serving"] == is_served


def test_last_decision_holds_across_updates_and_rollbacks(host, service):
    host.run("filter", "disable", get_filter_id(host))
    update_program(host, service, PADDING_BYTES=64)
    assert label.list_filter_states(host) == ["disabled"]
    host.run("filter", "enable", get_filter_id(host))
    update_program(host, service)
    assert label.list_filter_states(host) == ["enforced"]
    host.run("filter", "disable", get_filter_id(host))
    update_program(host, service, PADDING_BYTES=64)
    assert label.list_filter_states(host) == ["disabled"]


@pytest.mark.parametrize("macros", [{}, {"PADDING_BYTES": 64}], ids=["same-site", "moved"])
def test_patch_of_a_disabled_bug_disables_no_other(create_cluster, service, macros):
    service.install_program()
    (host,) = service.start_cluster(create_cluster(1))
    label_filter_id = service.submit_alert(host, length=1056)
    service.submit_alert(host, buffer_bytes=1024, **NOTE_TRIGGER)
    label.wait_for_coverage(host, 2)
    host.run("filter", "disable", label_filter_id)
    update_program(host, service, MAX_LABEL_LENGTH=64, **macros)
    assert label.list_filter_states(host) == ["enforced"]
    assert label.send_variant(host, **NOTE_TRIGGER) == "CLOSED"


def test_patch_of_a_disabled_bug_does_not_disable_an_unknown_one(create_cluster, service):
    service.install_program()
    (host,) = service.start_cluster(create_cluster(1))
    service.submit_alert(host, length=1056)
    label.wait_for_coverage(host)
    host.run("filter", "disable", get_filter_id(host))
    update_program(host, service, LABEL_BYTES=PATCHED_LABEL_BYTES)
    assert label.list_filter_states(host) == ["enforced"]
    assert label.send_variant(host, **NOTE_TRIGGER) == "CLOSED"


def test_expired_disablement_leaves_the_store(host):
    host.run("filter", "disable", get_filter_id(host), "--for", "100ms")
    with closing(sqlite3.connect(host.data_directory / "store.db")) as store:
        wait_until(lambda: store.execute("SELECT * FROM disabled_filters").fetchall() == [])
    assert label.list_filter_states(host) == ["enforced"]


def test_disablement_of_no_duration_leaves_the_checks_applied(host):
    host.run("filter", "disable", get_filter_id(host), "--for", "0s")
    private_port = int(host.get_service_status()["backend"].rpartition(":")[2])
    with label.open_connection(private_port) as connection:
        variant = label.build_trigger(label.MARKER_ADDRESS)
        assert label.exchange_request(connection, variant) == "CLOSED"


def test_backward_clock_step_does_not_extend_a_disablement(host, tmp_path, monkeypatch):
    offset_path = tmp_path / "clock"
    offset_path.symlink_to("0")
    monkeypatch.setenv("LD_PRELOAD", str(BINARY_DIRECTORY / "fixtures/wall_clock_offset.so"))
    monkeypatch.setenv("WALL_CLOCK_OFFSET_LINK", str(offset_path))
    restart_agent(host)
    label.wait_for_coverage(host)
    host.run("filter", "disable", get_filter_id(host), "--for", "1s")
    offset_path.with_suffix(".new").symlink_to("-3600")
    offset_path.with_suffix(".new").replace(offset_path)
    wait_until(lambda: label.list_filter_states(host) == ["enforced"])


def test_renamed_service_keeps_its_filter(host):
    edit_config(host, '"label"', '"labeld"')
    label.wait_for_coverage(host)
    assert label.send_variant(host) == "CLOSED"
    assert [entry["service"] for entry in host.query("filter", "list")] == ["labeld"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_renamed_service_keeps_the_last_decision(host, is_restarted):
    def rename_service(former_name, name):
        if is_restarted:
            host.stop(signal.SIGTERM)
        host.config_path.write_text(host.config_path.read_text().replace(former_name, name))
        host.start() if is_restarted else host.run("config", "reload")
        label.wait_for_service(host, lambda status: f'"{status["name"]}"' == name)
        label.wait_for_recheck(host)

    host.run("filter", "disable", get_filter_id(host))
    rename_service('"label"', '"labeld"')
    assert label.list_filter_states(host) == ["disabled"]
    assert label.send_variant(host) == "MARKER"
    host.run("filter", "enable", get_filter_id(host))
    rename_service('"labeld"', '"label"')
    assert label.list_filter_states(host) == ["enforced"]


def damage_store(host, table, column):
    host.stop(signal.SIGTERM)
    with closing(sqlite3.connect(host.data_directory / "store.db")) as store, store:
        store.execute(f"UPDATE {table} SET {column} = zeroblob(length({column}))")


def test_damaged_filter_is_derived_again_from_its_alert(host):
    damage_store(host, "filters", "encoded_filter")
    host.start()
    host.wait_until_serving()
    assert label.send_variant(host) == "CLOSED"
    label.wait_for_coverage(host)


@pytest.mark.parametrize("is_patched_first", [False, True])
def test_filter_with_a_damaged_alert_retires_by_a_peers_copy(
    create_cluster, service, is_patched_first
):
    service.install_program()
    peer, host = service.start_cluster(create_cluster(2))
    service.submit_alert(peer)
    label.wait_for_coverage(host)
    damage_store(host, "alerts", "encoded_alert")
    if is_patched_first:
        service.install_program(LABEL_BYTES=PATCHED_LABEL_BYTES)
    host.start()
    host.wait_until_serving()
    if not is_patched_first:
        update_program(host, service, LABEL_BYTES=PATCHED_LABEL_BYTES)
    label.wait_for_recheck(host)
    assert len(host.query("alert", "list")) == 1
    assert host.read_events("filter_retired")


def test_disablement_of_a_removed_service_disables_no_other(create_cluster, service):
    service.install_program()
    cluster = create_cluster(1)
    (host,) = cluster
    port = cluster.ports.reserve_ports()
    host.add_service(
        name="sibling",
        listen=f"127.0.0.1:{port}",
        command=[str(service.program_path), "{port}", str(service.password_path)],
        framing="length-prefixed",
    )
    sibling_config = host.config_path.read_text()
    service.start_cluster(cluster)
    filter_id = service.submit_alert(host)
    wait_until(lambda: host.read_events("filter_saved"))  # The verdict precedes the derivation.
    host.run("filter", "disable", filter_id, "--service", "label")
    host.config_path.write_text(sibling_config)
    restart_agent(host)
    host.wait_for_status(lambda status: status["services"][0]["demoted_filter_count"] == 0)
    with label.open_connection(port) as connection:
        variant = label.build_trigger(label.MARKER_ADDRESS)
        assert label.exchange_request(connection, variant) == "CLOSED"


@pytest.fixture
def disk_fault_path(tmp_path, monkeypatch):
    """While the file exists, the agents that start from now on cannot write."""
    command = ["setpriv", "--pdeathsig=KILL", "env", f"TOCSIN_DISK_FAULTS={tmp_path}"]
    command += [f"LD_PRELOAD={BINARY_DIRECTORY / 'tocsin-disk-faults.so'}", TOCSIN, "agent", "-c"]

    def start_agent(host):
        with host.log_path.open("ab") as log:
            host.process = subprocess.Popen([*command, host.config_path], stdout=log, stderr=log)

    monkeypatch.setattr(Host, "start", start_agent)
    return tmp_path / "failing-disk"


def test_replacement_is_unsaved_until_it_is_on_disk(create_cluster, service, disk_fault_path):
    service.install_program()
    (host,) = service.start_cluster(create_cluster(1))
    service.submit_alert(host, length=400)
    label.wait_for_coverage(host)
    first_alert_id = host.query("filter", "list")[0]["alert_id"]
    disk_fault_path.touch()
    service.submit_alert(host, length=80)
    wait_until(lambda: host.query("filter", "list")[0]["alert_id"] != first_alert_id)
    assert not host.query("filter", "list")[0]["saved"]
    assert host.get_status()["unsaved_filter_count"] == 1
    disk_fault_path.unlink()
    wait_until(lambda: host.query("filter", "list")[0]["saved"])


@pytest.mark.parametrize("seed", range(3))
def test_no_variant_gains_control_during_random_changes(
    create_cluster, service, disk_fault_path, seed
):
    service.install_program_with_plugin()
    (host,) = service.start_cluster(create_cluster(1))
    label.send_request(host, label.build_trigger(label.UNMAPPED_ADDRESS))
    label.wait_for_coverage(host)
    generator = random.Random(seed)

    def replace_plugin():
        service.install_plugin(LABEL_BYTES=generator.choice([64, PATCHED_LABEL_BYTES]))

    def change_password():
        service.password_path.write_text(generator.choice("ab"))

    def toggle_disk_fault():
        disk_fault_path.unlink() if disk_fault_path.exists() else disk_fault_path.touch()

    def restart_service():
        previous_pid = host.get_service_status()["pid"]
        host.run("service", "restart", "label")
        label.wait_for_service(host, lambda status: status["pid"] != previous_pid)

    def reload_service():
        os.kill(host.get_service_status()["pid"], signal.SIGHUP)

    def crash_agent():
        disk_fault_path.unlink(missing_ok=True)
        restart_agent(host, signal.SIGKILL)

    changes = [replace_plugin, change_password, toggle_disk_fault]
    activations = [restart_service, reload_service, crash_agent]
    for _ in range(8):
        for step in generator.choice(changes), generator.choice(activations):
            print(step.__name__)
            step()
            for prefix in b"La", b"Lb":
                length = generator.randrange(80, 400)
                assert label.send_variant(host, length, prefix) != "MARKER"
            assert label.send_request(host, b"P.") == "PONG"

"""Filters from a store of version 0.3.0, and filters that the guard refuses."""

import contextlib
import hashlib
import os
import select
import shutil
import signal
import socket
import sqlite3
import struct
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest

from harness.cluster import BINARY_DIRECTORY, wait_until
from tests.system import freight
from tests.system.alerts import encode_alert
from tests.system.execution_filters import assert_variants_hit_filter, wait_for_service
from tests.system.test_directives import issue_directive
from toys import load_toys

TOYS = load_toys()
# An agent of version 0.3.0 wrote it after one trigger of each bug of these services. The filter of
# the last one is disabled.
OLD_STORE_PATH = Path(__file__).parent / "data/store-0.3.0.db"
OLD_SERVICES = ("freight", "spooler", "telemetry", "dispatch")


def compute_row_checksum(*columns):
    values = [value if isinstance(value, bytes) else str(value).encode() for value in columns]
    row = b"".join(struct.pack(">I", len(value)) + value for value in values)
    return struct.unpack_from(">q", hashlib.sha256(row).digest())[0]


def replace_build_ids(store_path, services):
    """Make the store's builds the running ones, whatever this machine's libraries are."""
    columns_by_table = {
        "alerts": "sequence, alert_id, service, ?1, bug_id, first_seen_unix_ms, encoded_alert",
        "filters": "service, ?1, bug_id, alert_id, encoded_filter",
    }
    with contextlib.closing(sqlite3.connect(store_path)) as database, database:
        database.create_function("row_checksum", -1, compute_row_checksum)
        for table, columns in columns_by_table.items():
            assignments = f"build_id = ?1, checksum = row_checksum({columns})"
            database.executemany(
                f"UPDATE {table} SET {assignments} WHERE service = ?2",
                [(bytes.fromhex(service["build_id"]), service["name"]) for service in services],
            )


def install_old_store(host, services):
    host.stop(signal.SIGTERM)
    for path in host.data_directory.glob("store.db*"):
        path.unlink()
    store_path = shutil.copy(OLD_STORE_PATH, host.data_directory / "store.db")
    replace_build_ids(store_path, services)
    return store_path


def test_upgrade_retires_the_filter_of_a_false_alert(create_cluster):
    (host,) = cluster = create_cluster(1, freight.FREIGHT)
    store_path = install_old_store(host, host.get_status()["services"])
    (session,) = freight.FREIGHT.generate_benign_sessions(seed=1, count=1)
    alert = encode_alert("freight", session.get_messages(), (0, 0, 8))
    with contextlib.closing(sqlite3.connect(store_path)) as database, database:
        (bug_id,) = database.execute(
            "SELECT bug_id FROM filters WHERE service = 'freight'"
        ).fetchone()
        database.execute("UPDATE alerts SET encoded_alert = ? WHERE bug_id = ?", (alert, bug_id))
        for table in ("alerts", "filters"):
            ((build_id,),) = database.execute(
                f"UPDATE {table} SET alert_id = ? WHERE bug_id = ? RETURNING build_id",
                (hashlib.sha256(alert).digest(), bug_id),
            )
    # This also updates the checksums.
    replace_build_ids(store_path, [{"name": "freight", "build_id": build_id.hex()}])

    cluster.start()
    wait_until(lambda: host.read_events("filter_retired"))
    assert [event["filter_id"] for event in host.read_events("filter_retired")] == [bug_id.hex()]
    host.stop(signal.SIGTERM)
    cluster.start()
    assert host.query("filter", "show", bug_id.hex())["state"] == "retired"
    assert {entry["state"] for entry in host.query("filter", "list")} == {"enforced"}


@pytest.mark.parametrize("index", [0, 1], ids=["old_id", "new_id"])
def test_directive_reaches_a_bug_under_its_old_and_its_new_id(create_cluster, index):
    upgraded_host, new_host = cluster = create_cluster(2, freight.FREIGHT)
    install_old_store(upgraded_host, upgraded_host.get_status()["services"])
    upgraded_host.start()
    for host in cluster:
        host.wait_for_filter_count(2)
    id_sets = [{entry["id"] for entry in host.query("filter", "list")} for host in cluster]
    (filter_id,) = id_sets[index] - id_sets[1 - index]
    issue_directive(cluster, "disable-filters", filter_id, "--for", "1h")
    for host in cluster:
        wait_for_service(host, lambda status: status["disabled_filter_count"] == 1)
    assert new_host.get_status()["overlay"]["penalty_count"] == 0


@pytest.mark.parametrize("is_same_build", [True, False])
def test_store_of_version_0_3_0_opens_whole_and_gains_execution_filters(
    create_cluster, is_same_build
):
    cluster = create_cluster(1)
    (host,) = cluster
    for name in OLD_SERVICES:
        host.add_toy(TOYS[name], listen=f"127.0.0.1:{cluster.ports.reserve_ports()}")
    cluster.start()
    services = host.get_status()["services"]
    other_builds = [{**service, "build_id": "ab" * 32} for service in services]
    store_path = install_old_store(host, services if is_same_build else other_builds)

    with contextlib.closing(sqlite3.connect(store_path)) as database:
        old_ids = {row[0].hex() for row in database.execute("SELECT bug_id FROM filters")}

    def is_upgraded(status):
        covered_count = sum(service["covered_filter_count"] for service in status["services"])
        disabled_count = sum(service["disabled_filter_count"] for service in status["services"])
        return (status["filter_count"], disabled_count, covered_count) == (4, 1, 4)

    host.start()
    host.wait_for_status(is_upgraded)
    entries = host.query("filter", "list")
    if is_same_build:
        assert {entry["id"] for entry in entries} == old_ids
    (disabled,) = (entry for entry in entries if entry["state"] == "disabled")
    assert (disabled["service"], disabled["disabled_reason"]) == ("dispatch", "maintenance")
    wait_until(lambda: host.query("filter", "show", disabled["id"])["execution_checks"])
    assert len({entry["id"] for entry in host.query("alert", "list")}) == 5

    host.stop(signal.SIGTERM)
    cluster.start()
    assert is_upgraded(host.get_status()) and host.get_status()["sandbox_check_count"] == 0
    names = [service["name"] for service in services]
    for name in ("freight", "freight-manifest", "spooler", "telemetry"):
        variants = TOYS[name].generate_variants(seed=1, count=2)
        assert_variants_hit_filter(host, TOYS[name], variants, names.index(name.partition("-")[0]))


def relay_guard_channel(listener, guard_path, is_damaging, damaged_messages):
    """Forward one connection. While is_damaging is set, make the agent's filters invalid."""
    with listener.accept()[0] as agent, socket.socket(socket.AF_UNIX) as guard:
        guard.connect(str(guard_path))
        with contextlib.suppress(OSError):
            while True:
                source = select.select([agent, guard], [], [])[0][0]
                data, descriptors, _, _ = socket.recv_fds(source, 1 << 20, 16)
                if not data:
                    return
                if source is agent and is_damaging.is_set() and b"freightd+0x" in data:
                    damaged_messages.append(data)
                    data = data.replace(b"freightd+0x", b"freightd\x010x")
                socket.send_fds(guard if source is agent else agent, [data], descriptors)
                for descriptor in descriptors:
                    os.close(descriptor)


def test_filter_that_the_guard_refuses_is_not_counted_and_is_sent_again(create_cluster):
    cluster = create_cluster(1)
    (host,) = cluster
    is_damaging, damaged_messages = threading.Event(), []
    is_damaging.set()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        guard_path, relay_path = directory / "guard.sock", directory / "relay.sock"
        command = [BINARY_DIRECTORY / "tocsin-guard", "--socket", guard_path]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(guard_path.exists)
        listener = stack.enter_context(socket.create_server(str(relay_path), family=socket.AF_UNIX))
        arguments = (listener, guard_path, is_damaging, damaged_messages)
        threading.Thread(target=relay_guard_channel, args=arguments, daemon=True).start()
        config = host.config_path.read_text()
        host.config_path.write_text(f'guard_socket = "{relay_path}"\n{config}')
        host.add_toy(freight.FREIGHT)
        cluster.start()

        freight.send_trigger(host)
        wait_until(lambda: len(damaged_messages) >= 3)
        assert host.get_status()["filter_count"] == 0 and not host.read_events("filter_saved")
        is_damaging.clear()
        host.wait_for_filter_count(1)
        freight.assert_protected(host)

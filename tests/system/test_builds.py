"""Filters follow the build that is running."""

import os
import shutil
import signal
import socket
import sqlite3
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pytest

from tests.system import freight
from harness.cluster import TOY_DIRECTORY, is_process_running, wait_until
from tests.system.freight import FREIGHT
from toys import client


def install_build(program_path, name):
    shutil.copy(TOY_DIRECTORY / name, program_path.with_suffix(".new"))
    program_path.with_suffix(".new").replace(program_path)


def switch_build(host, program_path, name):
    previous_build_id = host.get_service_status()["build_id"]
    install_build(program_path, name)
    host.run("service", "restart", FREIGHT.name)

    def has_switched(status):
        (service,) = status["services"]
        is_settled = service["demoted_filter_count"] == service["unsaved_filter_count"] == 0
        return service["build_id"] != previous_build_id and service["serving"] and is_settled

    host.wait_for_status(has_switched)


@pytest.fixture
def program_path(tmp_path):
    install_build(tmp_path / "freightd", "freightd")
    return tmp_path / "freightd"


@pytest.mark.parametrize("fixed_build", ["freightd-patched", "freightd-large"])
def test_new_build_retires_the_filter_and_rollback_restores_it(
    create_cluster, program_path, fixed_build
):
    (host,) = cluster = create_cluster(1, FREIGHT, command=[program_path, "{port}"])
    freight.protect_cluster(cluster)
    filters = host.query("filter", "list")

    switch_build(host, program_path, fixed_build)
    assert host.query("filter", "list") == []
    assert b"".join(client.run_session(FREIGHT, host.port, FREIGHT.build_trigger())) != b""

    switch_build(host, program_path, "freightd")
    assert host.query("filter", "list") == filters
    freight.assert_protected(host)


def restart_service_of_paused_agent(host):
    """Pause the agent alone, kill its service, and wait until the supervisor has replaced it."""
    service = host.get_service_status()
    address, port = service["backend"].split(":")
    os.kill(host.process.pid, signal.SIGSTOP)
    os.waitid(os.P_PID, host.process.pid, os.WSTOPPED)
    os.kill(service["pid"], signal.SIGKILL)
    wait_until(lambda: not is_process_running(service["pid"]))

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex((address, int(port))) == 0

    wait_until(is_listening)


def test_old_filter_does_not_block_after_a_build_change_while_the_agent_is_paused(
    create_cluster, program_path
):
    (host,) = cluster = create_cluster(1, FREIGHT, command=[program_path, "{port}"])
    freight.protect_cluster(cluster)
    host.run("gate", "open", "--for", "10m")  # The end of the lease must not hide the old filter.
    install_build(program_path, "freightd-large")
    restart_service_of_paused_agent(host)
    with ThreadPoolExecutor() as executor:
        replies = executor.submit(client.run_session, FREIGHT, host.port, FREIGHT.build_trigger())
        wait([replies], timeout=0.3)  # The old filter would end the session within this time.
        os.kill(host.process.pid, signal.SIGCONT)
        assert b"".join(replies.result()) != b""


def test_unchanged_build_is_served_after_a_restart_while_the_agent_is_paused(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    host.run("gate", "open", "--for", "10m")
    restart_service_of_paused_agent(host)
    freight.assert_serves_benign_sessions(host)


def test_rebuilt_vulnerable_service_gets_a_new_filter(create_cluster, program_path):
    (host,) = cluster = create_cluster(1, FREIGHT, command=[program_path, "{port}"])
    freight.protect_cluster(cluster)
    switch_build(host, program_path, "freightd-hardened")
    assert [entry["type"] for entry in host.query("filter", "list")] == ["buffer-overflow"]
    freight.assert_protected(host)


def test_checks_the_running_build_after_a_patch_is_installed_on_disk(create_cluster, program_path):
    cluster = create_cluster(2, FREIGHT, command=[program_path, "{port}"])
    install_build(program_path, "freightd-patched")
    origin, receiver = cluster
    # The origin restarts into the patched build, but its crash still protects the receiver.
    freight.send_trigger(origin)
    receiver.wait_for_filter_count()
    freight.assert_protected(receiver)


def test_service_is_served_once_the_store_is_readable_again(create_cluster, program_path):
    (host,) = cluster = create_cluster(1, FREIGHT, command=[program_path, "{port}"])
    freight.protect_cluster(cluster)
    with closing(sqlite3.connect(host.data_directory / "store.db")) as store:
        store.execute("ALTER TABLE non_reproductions RENAME TO unreadable")
        install_build(program_path, "freightd-hardened")
        host.run("service", "restart", FREIGHT.name)
        host.wait_for_status(lambda status: "cannot load" in "".join(status["warnings"]))
        assert not host.get_status()["serving"]
        store.execute("ALTER TABLE unreadable RENAME TO non_reproductions")
    host.wait_until_serving()
    freight.assert_protected(host)

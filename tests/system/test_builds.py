"""Filters follow the build that is running."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from tests.system import freight
from tests.system.cluster import TOY_DIRECTORY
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

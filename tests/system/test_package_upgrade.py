"""The package replaces that of version 0.6.0, which attaches units too, and can be rolled back."""

import os

import pytest

from harness.cluster import wait_until
from harness.releases import get_release_directory
from tests.system.conftest import build_package
from tests.system.execution_filters import wait_for_service
from tests.system.systemd_host import create_systemd_host
from tests.system.test_adopt import adopt_store, send_request
from tests.system.test_attachment_changes import end_lease
from tests.system.test_package_conversion import wrap_example
from tests.system.test_packaged_join import create_hosts  # noqa: F401
from tests.system.test_redis_attached import PORT, UNIT, assert_answers_ping, open_connection
from tests.system.test_unchecked_starts import adopt_redis, raise_alert
from toys.redis_module import commands

pytestmark = [
    pytest.mark.upgrade,
    pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users"),
]

MEMCACHED_COMMAND = "printf 'version\\r\\nquit\\r\\n' | curl -s telnet://127.0.0.1:11211"
# It reports each datagram to the journal.
COLLECTOR_SOURCE = """
import socket
listener = socket.socket(type=socket.SOCK_DGRAM)
listener.bind(("127.0.0.1", 7001))
while True:
    print(listener.recv(64).decode(), flush=True)
"""
SENDER_SCRIPT = "while :; do echo parcel >/dev/udp/127.0.0.1/7001; sleep 0.005; done"


@pytest.fixture(scope="session")
def previous_package_path(tmp_path_factory):
    directory = get_release_directory("0.6.0")
    return build_package(tmp_path_factory, "previous-package", directory.parents[1], directory)


def install_package(host, package_path):
    host.run_shell(host.copy_package(package_path).replace("dpkg", "dpkg --force-confold"))


@pytest.mark.parametrize("has_wrapped_unit", [False, True])
def test_attached_unit_keeps_its_process_and_its_filter(
    previous_package_path, package_path, tmp_path, has_wrapped_unit
):
    with create_systemd_host(previous_package_path, tmp_path) as host:
        adopt_redis(host)
        raise_alert(host)
        wait_for_service(host, lambda entry: entry["serving"] and entry["covered_filter_count"])
        if has_wrapped_unit:
            wrap_example(host, "memcached", "memcached")
            host.run_shell("systemctl reload tocsin; systemctl start memcached")
            host.wait_for_first_builds()
        run = host.describe_run(UNIT)
        with open_connection(host) as connection:
            assert_answers_ping(connection)
            install_package(host, package_path)
            assert_answers_ping(connection)
        host.wait_for_first_builds()
        services = {service["name"]: service for service in host.get_status()["services"]}
        assert {service["data_path"] for service in services.values()} == {"kernel"}
        assert "version" not in str(host.get_status()["warnings"])
        with host.enter_network():
            commands.exchange_messages(PORT, [commands.TRIGGER])
        host.wait_for_status(
            lambda status: any(
                service["guard"]["blocked_count"] and service["covered_filter_count"]
                for service in status["services"]
            )
        )
        assert host.describe_run(UNIT) == run
        drop_ins = host.run_shell(f"systemctl show -P DropInPaths {UNIT}").stdout.split()
        assert drop_ins == [f"/etc/systemd/system/{UNIT}.service.d/tocsin-enforce.conf"]
        assert "network_0" not in host.run_shell("ls /run/tocsin-loader/pins").stdout
        if has_wrapped_unit:
            assert "VERSION" in host.run_shell(MEMCACHED_COMMAND).stdout


def test_closed_gate_stays_closed(previous_package_path, package_path, tmp_path):
    with create_systemd_host(previous_package_path, tmp_path) as host:
        host.write_file("/opt/collector.py", COLLECTOR_SOURCE)
        unit = "[Service]\nExecStart=/usr/bin/python3 /opt/collector.py"
        host.write_file("/etc/systemd/system/collector.service", unit)
        host.start_unit("collector tocsin")
        host.run("service", "adopt", "collector", "--apply", "--mode", "enforce")
        end_lease(host)
        host.write_file("/opt/send.sh", SENDER_SCRIPT)
        host.run_shell("systemd-run -u sender bash /opt/send.sh")
        install_package(host, package_path)
        wait_for_service(host, lambda entry: entry["running"] and entry["guard"]["held_count"])

        def has_received():
            return "parcel" in host.run_shell("journalctl --sync; journalctl -u collector").stdout

        assert not has_received()
        host.run("gate", "open", "collector", "--for", "1m")
        wait_until(has_received)


@pytest.mark.parametrize("version", ["previous", "old"])
def test_rollback_leaves_no_gate_that_the_old_version_cannot_open(
    request, package_path, tmp_path, version
):
    with create_systemd_host(package_path, tmp_path) as host:
        host.start_unit("tocsin")
        adopt_store(host, "--mode", "enforce")
        install_package(host, request.getfixturevalue(f"{version}_package_path"))
        assert "tocsin-enforce" not in host.run_shell("systemctl cat store").stdout
        if version == "previous":
            host.wait_until_serving()
        assert send_request(host, "ping") == "ok"
        host.run_shell("dpkg --no-triggers --remove tocsin; systemctl restart store")
        host.wait_until_unloaded()
        assert wait_until(lambda: send_request(host, "ping")) == "ok"


def test_joined_host_runs_after_a_rollback_and_the_next_upgrade(
    create_hosts, previous_package_path, package_path  # noqa: F811
):
    issuer, host = create_hosts(2)
    host.run("join", issuer.run("token", "create").stdout, "--name", "second")
    config = host.config_path.read_text()
    issuer.run_shell(
        """cd /run; tocsin roster show >inventory.csv
        tocsin roster build inventory.csv --version 2 -o roster.json
        tocsin roster sign roster.json --key operator.key; tocsin roster apply roster.signed"""
    )
    host.wait_for_status(lambda status: status["roster_version"] == 2)
    install_package(host, previous_package_path)
    host.wait_for_status(lambda status: status["serving"] and not status["warnings"])
    install_package(host, package_path)
    assert host.config_path.read_text() == config

"""`service discover` lists what listens, `adopt --all` attaches it, and status counts the rest."""

import json
import os

import pytest

from harness.cluster import wait_until
from tests.system.test_adopt import STORE_SOURCE, host, start_stock_unit  # noqa: F401

# flake8: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

SERVER_SOURCE = "import sys\n" + STORE_SOURCE.replace("7000", "int(sys.argv[1])")
CLIENT_SOURCE = """
import socket, time
client = socket.socket(type=socket.SOCK_DGRAM)
client.sendto(b"query", ("127.0.0.1", 9))
dhcp_client = socket.socket(type=socket.SOCK_DGRAM)
dhcp_client.bind(("0.0.0.0", 68))
time.sleep(1000)
"""
UNITS = {
    "store@.service": "[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/server.py %i",
    "private.service": "[Service]\nPrivateNetwork=yes\nExecStart=python3 /opt/server.py 7002",
    "client.service": "[Service]\nExecStart=/usr/bin/python3 /opt/client.py",
    "idle.socket": "[Socket]\nListenStream=7003\nListenDatagram=127.0.0.1:7003",
    "idle.service": "[Service]\nExecStart=/bin/sleep 1000",
    "inetd.socket": "[Socket]\nListenStream=127.0.0.1:7004\nAccept=yes",
    "inetd@.service": "[Service]\nStandardInput=socket\nExecStart=/bin/cat",
}


def discover_services(host):
    return {service["name"]: service for service in host.query("service", "discover")}


def list_ports(service):
    return {f"{port['port']}/{port['protocol']}" for port in service["ports"]}


def test_all_listening_units_are_discovered_and_adopted(host):
    assert discover_services(host) == {}
    host.write_file("/opt/server.py", SERVER_SOURCE)
    host.write_file("/opt/client.py", CLIENT_SOURCE)
    for name, text in UNITS.items():
        host.write_file(f"/etc/systemd/system/{name}", text)
    host.start_unit("store@7000 store@7001 private client idle.socket inetd.socket")
    start_stock_unit(host, "redis-server")
    expected_ports = {
        "store": {"7000/tcp"},
        "store-7001": {"7001/tcp"},
        "private": {"7002/tcp"},
        "idle": {"7003/tcp", "7003/udp"},
        "inetd": {"7004/tcp"},
        "redis-server": {"6379/tcp"},
    }
    wait_until(lambda: discover_services(host).keys() == expected_ports.keys())
    services = discover_services(host)
    assert {name: list_ports(service) for name, service in services.items()} == expected_ports
    assert not any(service["is_protected"] for service in services.values())
    assert services["redis-server"]["unit"] == "redis-server.service"
    assert services["idle"]["cgroup"] == "/sys/fs/cgroup/system.slice/idle.service"
    assert host.get_status()["unprotected_listener_count"] == 6
    assert "\ntocsin_unprotected_listeners 6\n" in host.run("metrics", "show").stdout
    assert " 7003/tcp 7003/udp" in host.run("service", "discover").stdout

    config, run = host.config_path.read_text(), host.describe_run("redis-server")
    assert len(host.query("service", "adopt", "--all")) == len(expected_ports)
    assert host.config_path.read_text() == config
    reports = host.query("service", "adopt", "--all", "--apply")
    assert {report["service"] for report in reports if "skipped" in report} == {"idle"}
    repeated_reports = host.query("service", "adopt", "--all", "--apply")
    assert not any(report.get("changed") for report in repeated_reports)
    services = discover_services(host)
    assert services.keys() == expected_ports.keys()  # Replicas listen too.
    assert {name for name in services if not services[name]["is_protected"]} == {"idle"}
    assert host.get_status()["unprotected_listeners"] == ["7003/tcp", "7003/udp"]

    host.run("service", "adopt", "--all", "--undo")
    assert (host.config_path.read_text(), host.describe_run("redis-server")) == (config, run)


def test_failed_unit_does_not_keep_the_others_unprotected(host):
    start_stock_unit(host, "memcached")
    start_stock_unit(host, "redis-server")
    host.run("service", "adopt", "memcached", "--apply")
    options = "--all", "--apply", "--mode", "enforce", "--json"
    result = host.run("service", "adopt", *options, check=False)
    assert result.returncode == 1 and "memcached.service" in result.stderr
    assert ["error" in report for report in json.loads(result.stdout)] == [True, False]
    assert discover_services(host)["redis-server"]["mode"] == "enforce"

    host.run_shell("systemctl stop tocsin")
    assert not any(service["is_protected"] for service in discover_services(host).values())


def test_scope_is_named_after_its_program_and_discovery_needs_root(host):
    host.write_file("/opt/server.py", SERVER_SOURCE)
    command = "systemd-run --scope --unit=docker-4f1c9e python3 /opt/server.py 7000"
    host.run_shell(f"{command} >/tmp/scope.log 2>&1 &")
    (name,) = wait_until(lambda: discover_services(host))
    assert name.startswith("python3")
    assert host.query("service", "adopt", "docker-4f1c9e.scope")["service"] == name
    result = host.run_shell("setpriv --reuid=nobody tocsin service discover", check=False)
    assert result.returncode == 1 and "only root" in result.stderr

"""The files in examples/, as installed by the package, with Debian's own units and settings."""

import shutil
import socket

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.packaged_host import CLIENT_ADDRESS, ON_CLIENT, SERVER_ADDRESS
from tests.system.test_adopt import host, pytestmark  # noqa: F401
from toys.redis_module.commands import OVERFLOWING_TEXT

# flake8: noqa: F811
UNIT_NAMES = {"redis": "redis-server", "nginx": "nginx"}
STATUS_SITE = """server {
    listen 80;
    location / { allow 127.0.0.1; deny all; stub_status; }
}"""


def start_example(host, name):
    host.start_unit(UNIT_NAMES[name])
    host.install_example(name)
    host.wait_for_status(lambda status: status["serving"] and status["services"][0]["can_verify"])


def restart_agent(host, signal_name):
    process_id = host.get_main_pid("tocsin")
    host.run_shell(f"kill -{signal_name} {process_id}")
    wait_until(lambda: host.get_main_pid("tocsin") not in (0, process_id))
    host.wait_until_serving()


def fetch_status_code(host, url, prefix=""):
    return int(host.run_shell(f"{prefix} curl -so /dev/null -w '%{{http_code}}' {url}").stdout)


def test_redis_keeps_its_protected_mode_and_follows_its_bind_address(host):
    remote_command = f"{ON_CLIENT} redis-cli -h {SERVER_ADDRESS} SET key remote 2>&1"
    host.run_shell("echo 'bind 0.0.0.0' >>/etc/redis/redis.conf")
    start_example(host, "redis")
    assert host.query("service", "test", "redis")["traceable"]
    assert host.run_shell("redis-cli SET key local").stdout == "OK\n"
    assert "protected mode" in host.run_shell(remote_command, check=False).stdout

    host.run_shell("echo 'bind 127.0.0.1' >>/etc/redis/redis.conf; systemctl restart redis-server")
    expected_ports = [{"protocol": "tcp", "listen": "127.0.0.1:6379"}]
    wait_until(lambda: host.get_service_status()["ports"] == expected_ports)
    assert "Connection refused" in host.run_shell(remote_command, check=False).stdout
    assert host.run_shell("redis-cli GET key").stdout == "local\n"


def test_nginx_applies_its_address_rules_to_the_real_client(host):
    host.write_file("/etc/nginx/sites-available/default", STATUS_SITE)
    start_example(host, "nginx")
    assert fetch_status_code(host, "127.0.0.1") == 200
    assert fetch_status_code(host, SERVER_ADDRESS, ON_CLIENT) == 403
    wait_until(lambda: CLIENT_ADDRESS in host.run_shell("cat /var/log/nginx/access.log").stdout)


def test_nginx_reload_reaches_its_replicas(host):
    start_example(host, "nginx")
    build_id = host.get_service_status()["build_id"]
    host.run_shell("echo 'add_header Depot Hull;' >/etc/nginx/conf.d/depot.conf")
    host.run_shell("systemctl reload nginx")
    host.wait_for_status(lambda status: status["services"][0].get("build_id", build_id) != build_id)
    result = host.query("service", "test", "nginx")
    assert result["traceable"] and "Depot: Hull" in result["reply"]


def test_agent_restart_keeps_service_and_connections(host):
    start_example(host, "redis")
    run = host.describe_run("redis-server")
    with host.enter_network(), socket.create_connection(("127.0.0.1", 6379), 60) as connection:
        for signal_name in (None, "TERM", "KILL"):
            if signal_name:
                restart_agent(host, signal_name)
            connection.sendall(b"PING\r\n")
            assert connection.recv(64) == b"+PONG\r\n"
    assert host.describe_run("redis-server") == run
    assert host.query("service", "test", "redis")["passed"]


def test_service_user_cannot_reach_key_store_or_control_sockets(host):
    start_example(host, "redis")
    for command in [
        "cat /var/lib/tocsin/host.key",
        "ls /var/lib/tocsin/data",
        "tocsin status",
        "tocsin service test redis",
        "curl -v --unix-socket /run/tocsin-guard/guard.sock guard",
    ]:
        script = f"setpriv --reuid=redis --regid=redis --init-groups {command}"
        assert "Permission denied" in host.run_shell(script, check=False).stderr, command


def test_alert_verify_tries_a_candidate_with_the_arguments_of_the_unit(host):
    shutil.copy(TOY_DIRECTORY / "redis-parcel.so", host.root / "usr/lib/parcel.so")
    shutil.copy(TOY_DIRECTORY / "redis-parcel-patched.so", host.root / "run/parcel.so")
    host.run_shell("echo 'loadmodule /usr/lib/parcel.so' >>/etc/redis/redis.conf")
    host.run_shell("cp /usr/bin/redis-server /run/redis-new")
    (host.root / "run/text").write_bytes(OVERFLOWING_TEXT)
    start_example(host, "redis")
    host.run_shell("redis-cli -x PARCEL.LABEL </run/text", check=False)
    host.wait_for_filter_count()
    (alert,) = host.query("alert", "list")
    for candidate, verdict in [("/run/redis-new", "verified"), ("/run/parcel.so", "refuted")]:
        result = host.run("alert", "verify", alert["id"], candidate, check=False)
        assert result.stdout.split()[:2] == ["Verdict:", verdict], result


def test_gate_override_ends_with_the_agent_that_reports_it(host):
    start_example(host, "redis")
    host.run("gate", "open", "--for", "1h")
    restart_agent(host, "TERM")
    assert host.get_service_status()["gate_override_remaining_ms"] == 0
    host.run_shell("systemctl stop tocsin")
    wait_until(lambda: host.run_shell("timeout 1 redis-cli PING", check=False).returncode == 124)

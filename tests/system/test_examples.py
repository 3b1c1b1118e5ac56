"""The files in examples/, as installed by the package, with Debian's own units and settings."""

import os
import shutil
import subprocess

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.packaged_host import (
    CLIENT_ADDRESS,
    ON_CLIENT,
    SERVER_ADDRESS,
    create_packaged_host,
)
from toys.redis_module.commands import OVERFLOWING_TEXT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

EXAMPLE_DIRECTORY = "/usr/share/tocsin/examples"
UNIT_NAMES = {"redis": "redis-server", "nginx": "nginx"}
PURGE_COMMAND = "dpkg --no-triggers --purge tocsin"
REMOTE_SET_COMMAND = f"{ON_CLIENT} redis-cli -h {SERVER_ADDRESS} SET key remote"


@pytest.fixture
def host(package_path, tmp_path):
    with create_packaged_host(package_path, tmp_path) as packaged_host:
        yield packaged_host


def install_example(host, name):
    host.run_shell(f"cat {EXAMPLE_DIRECTORY}/{name}/service.toml >>/etc/tocsin/tocsin.toml")
    host.run_shell(f"cp -r {EXAMPLE_DIRECTORY}/{name}/*.service.d /etc/systemd/system/")
    if name == "nginx":
        host.run_shell(f"cp {EXAMPLE_DIRECTORY}/nginx/site.conf /etc/nginx/sites-available/default")


def start_example(host, name):
    for unit_name in ("tocsin-guard", "tocsin", UNIT_NAMES[name]):
        host.start_unit(unit_name)
    host.wait_until_serving()


def replace_in_config(host, old_text, new_text):
    config = host.config_path.read_text()
    assert old_text in config
    host.config_path.write_text(config.replace(old_text, new_text))


def restart_agent(host, signal_name):
    host.stop_unit("tocsin", signal_name)
    host.start_unit("tocsin")
    host.wait_until_serving()


def fetch_status_code(host, url, prefix=""):
    return int(host.run_shell(f"{prefix} curl -so /dev/null -w '%{{http_code}}' {url}").stdout)


def test_redis_keeps_its_user_environment_data_and_protected_mode(host):
    install_example(host, "redis")
    drop_in_path = host.root / "etc/systemd/system/redis-server.service.d/local.conf"
    drop_in_path.write_text("[Service]\nEnvironment=DEPOT=Hull\n")
    # Redis otherwise overwrites /proc/PID/environ with its title.
    host.run_shell("echo 'set-proc-title no' >>/etc/redis/redis.conf")
    start_example(host, "redis")
    assert host.query("service", "test", "redis")["traceable"]
    process_directory = f"/proc/{host.get_service_status()['pid']}"
    assert host.run_shell(f"stat -c %U {process_directory}").stdout == "redis\n"
    assert "DEPOT=Hull" in host.run_shell(f"cat {process_directory}/environ").stdout

    assert host.run_shell("redis-cli SET key local; redis-cli SAVE").stdout == "OK\nOK\n"
    assert "protected mode" in host.run_shell(REMOTE_SET_COMMAND, check=False).stdout
    assert host.stop_unit("redis-server") == 0
    host.start_unit("redis-server")
    assert host.run_shell("redis-cli GET key").stdout == "local\n"


def test_plain_proxy_is_refused_and_allow_keeps_remote_clients_from_redis(host):
    install_example(host, "redis")
    replace_in_config(host, 'client_address = "transparent"', 'client_address = "none"')
    assert "allow" in host.run("agent", check=False).stderr
    replace_in_config(host, 'client_address = "none"', 'allow = ["127.0.0.0/8"]')
    start_example(host, "redis")
    host.run_shell("redis-cli SET key local")
    host.run_shell(REMOTE_SET_COMMAND, check=False)
    assert host.run_shell("redis-cli GET key").stdout == "local\n"
    assert host.get_service_status()["guard"]["denied_count"] >= 1


def test_nginx_applies_its_address_rules_to_the_real_client(host):
    install_example(host, "nginx")
    host.run_shell("mkdir /var/www/html/directory")
    start_example(host, "nginx")
    assert host.query("service", "test", "nginx")["traceable"]
    assert fetch_status_code(host, "127.0.0.1/status") == 200
    assert fetch_status_code(host, SERVER_ADDRESS, ON_CLIENT) == 200
    assert fetch_status_code(host, f"{SERVER_ADDRESS}/status", ON_CLIENT) == 403
    # The client's own PROXY header is ordinary data.
    assert fetch_status_code(host, f"--haproxy-protocol {SERVER_ADDRESS}/status", ON_CLIENT) == 400
    assert host.run_shell(f"{ON_CLIENT} curl {SERVER_ADDRESS}:8080", check=False).returncode == 7
    redirect = host.run_shell(f"{ON_CLIENT} curl -I {SERVER_ADDRESS}/directory").stdout
    assert f"Location: http://{SERVER_ADDRESS}/directory/" in redirect
    assert f"{CLIENT_ADDRESS} - -" in host.run_shell("cat /var/log/nginx/access.log").stdout


def test_nginx_reload_reaches_its_replicas(host):
    install_example(host, "nginx")
    start_example(host, "nginx")
    build_id = host.get_service_status()["build_id"]
    host.run_shell("echo 'add_header Depot Hull;' >/etc/nginx/conf.d/depot.conf")
    host.run_shell(*host.read_unit("nginx")["ExecReload"])
    host.wait_for_status(lambda status: status["services"][0]["build_id"] != build_id)
    assert "Depot: Hull" in host.query("service", "test", "nginx")["reply"]


@pytest.mark.parametrize(
    "name, port, request_text, reply_end",
    [
        ("redis", 6379, b"PING\r\n", b"+PONG\r\n"),
        ("nginx", 80, b"GET / HTTP/1.1\r\nHost: a\r\n\r\n", b"</html>\n"),
    ],
)
def test_agent_restart_keeps_service_and_connections(host, name, port, request_text, reply_end):
    install_example(host, name)
    start_example(host, name)
    service_pid = host.get_service_status()["pid"]
    relay = f"bash -c 'exec 3<>/dev/tcp/127.0.0.1/{port}; cat <&3 & exec cat >&3'"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(host.wrap_command(f"exec {relay}"), **pipes) as connection:
        for signal_name in (None, "TERM", "KILL"):
            if signal_name:
                restart_agent(host, signal_name)
            connection.stdin.write(request_text)
            assert reply_end in iter(connection.stdout.readline, b"")
    assert host.get_service_status()["pid"] == service_pid
    assert host.query("service", "test", name)["passed"]


def test_service_user_cannot_reach_key_store_or_control_sockets(host):
    install_example(host, "redis")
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
    install_example(host, "redis")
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


def test_package_is_removed_only_when_no_unit_needs_it(host):
    install_example(host, "redis")
    assert "redis-server.service.d" in host.run_shell(PURGE_COMMAND, check=False).stderr
    assert host.run("key", "show").stdout
    host.run_shell(f"rm /etc/systemd/system/redis-server.service.d/tocsin.conf; {PURGE_COMMAND}")
    assert host.run_shell("ls -d /etc/tocsin /var/lib/tocsin /usr/*/tocsin", False).stdout == ""


def test_gate_override_ends_with_the_agent_that_reports_it(host):
    install_example(host, "redis")
    start_example(host, "redis")
    host.run("gate", "open", "--for", "1h")
    restart_agent(host, "TERM")
    assert host.get_service_status()["gate_override_remaining_ms"] == 0
    host.stop_unit("tocsin")
    wait_until(lambda: host.run_shell("timeout 1 redis-cli PING", check=False).returncode == 124)


def test_unit_starts_after_root_has_created_files_in_its_data_directory(host):
    host.run_shell("rm -r /var/lib/tocsin/data; tocsin roster apply /run/roster.signed")
    host.run_shell("install -m 0600 /dev/null /var/lib/tocsin/data/store.db")
    install_example(host, "redis")
    start_example(host, "redis")
    assert host.run_shell("redis-cli PING").stdout == "PONG\n"


def test_unit_reload_fails_if_the_agent_refuses_the_file(host):
    install_example(host, "redis")
    start_example(host, "redis")
    script = "\n".join(host.read_unit("tocsin")["ExecReload"])
    host.run_shell(script)
    replace_in_config(host, '#listen = "0.0.0.0:17400"', 'listen = "0.0.0.0:17401"')
    result = host.run_shell(script, check=False)
    assert result.returncode == 1 and "requires a restart" in result.stderr

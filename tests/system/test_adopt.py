"""`tocsin service adopt` on Debian's stock units, under systemd."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import CLIENT_ADDRESS, ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

# A client command, and text that its output contains.
REQUESTS_BY_UNIT = {
    "nginx": (f"{ON_CLIENT} curl -s {SERVER_ADDRESS}", "</html>"),
    "memcached": ("printf 'version\\r\\nquit\\r\\n' | curl -s telnet://127.0.0.1:11211", "VERSION"),
    "redis-server": ("redis-cli -h ::1 PING", "PONG"),
    "smbd": (f"{ON_CLIENT} smbclient -N -p 445 -L {SERVER_ADDRESS}", "IPC$"),
    "dnsmasq": (f"{ON_CLIENT} dig +tcp @{SERVER_ADDRESS} version.bind CH TXT", "dnsmasq-"),
}


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.start_unit("tocsin")
        yield systemd_host


@pytest.mark.parametrize("unit", REQUESTS_BY_UNIT)
def test_unit_is_shown_adopted_and_restored(host, unit):
    command, expected_text = REQUESTS_BY_UNIT[unit]
    host.start_unit(unit)
    wait_until(lambda: expected_text in host.run_shell(command, check=False).stdout)
    original_config = host.config_path.read_text()
    assert 'mode = "observe"' in host.query("service", "adopt", unit)["service_table"]
    assert host.config_path.read_text() == original_config

    host.run("service", "adopt", unit, "--apply")
    assert expected_text in host.run_shell(command).stdout
    assert host.get_service_status()["guard"]["frame_count"] > 0
    assert "already runs" in host.run("service", "adopt", unit, "--apply", check=False).stderr
    if unit == "nginx":
        assert CLIENT_ADDRESS in host.run_shell("tail -1 /var/log/nginx/access.log").stdout
        assert "/var/www/html" in host.run("service", "test", unit, check=False).stderr
        host.run_shell("""sed -i 's|^files = .|&"/var/www/html",|' /etc/tocsin/tocsin.toml""")
        host.run("config", "reload")
    host.run("service", "test", unit)
    if unit == "smbd":  # Its helpers exceed the default limits only under load.
        assert 'replay_cpu_limit = "5s"\nreplay_timeout = "15s"' in host.config_path.read_text()

    host.run("service", "adopt", unit, "--undo")
    wait_until(lambda: expected_text in host.run_shell(command, check=False).stdout)
    assert host.config_path.read_text() == original_config
    assert "tocsin" not in host.run_shell(f"systemctl cat {unit}").stdout


def test_adoption_is_undone_if_the_service_does_not_start(host):
    drop_in = "[Service]\nRestart=no\nInaccessiblePaths=/usr/lib/tocsin\n"
    host.write_file("/etc/systemd/system/memcached.service.d/local.conf", drop_in)
    host.start_unit("memcached")
    command, expected_text = REQUESTS_BY_UNIT["memcached"]
    wait_until(lambda: expected_text in host.run_shell(command, check=False).stdout)
    assert "is undone" in host.run("service", "adopt", "memcached", "--apply", check=False).stderr
    wait_until(lambda: expected_text in host.run_shell(command, check=False).stdout)
    assert host.get_status()["services"] == []


def test_undo_gives_no_settings_to_another_service(host):
    for unit in ("redis-server", "memcached"):
        host.start_unit(unit)
        command, expected_text = REQUESTS_BY_UNIT[unit]
        wait_until(lambda: expected_text in host.run_shell(command, check=False).stdout)
        host.run("service", "adopt", unit, "--apply")
    host.append_config('probe_request = "version"\n')
    text = host.config_path.read_text()
    assert "END comment" in host.run("service", "adopt", "memcached", "--undo", check=False).stderr
    assert host.config_path.read_text() == text


def test_unsuitable_units_are_refused(host):
    host.start_unit("nginx")
    for arguments, reason in [
        (["memcached"], "no running process"),
        (["systemd-journald"], "TriggeredBy"),
        (["nginx", "--port", "81"], "listener_count=0"),
        (["nginx", "--allow", "depot", "--apply"], "allow"),
        (["nginx", "--undo"], "has no table"),
    ]:
        assert reason in host.run("service", "adopt", *arguments, check=False).stderr


def test_adoption_opens_no_loopback_socket_to_remote_clients(host):
    listeners = "listener 1883 127.0.0.1\nlistener 1883 ::\n"
    host.write_file("/etc/mosquitto/mosquitto.conf", listeners)
    host.start_unit("mosquitto")
    result = host.run("service", "adopt", "mosquitto", check=False)
    assert "remote IPv4 clients would reach tcp 127.0.0.1:1883" in result.stderr


def test_adoption_opens_no_socket_to_clients_of_other_addresses(host):
    listeners = f"listener 1883 {SERVER_ADDRESS}\nlistener 1883 ::\n"
    host.write_file("/etc/mosquitto/mosquitto.conf", listeners)
    host.start_unit("mosquitto")
    result = host.run("service", "adopt", "mosquitto", check=False)
    assert f"would reach tcp {SERVER_ADDRESS}:1883" in result.stderr


def test_two_address_families_share_a_second_port(host):
    addresses = [(address, port) for port in (1883, 1884) for address in ("127.0.0.1", "::1")]
    listeners = "".join(f"listener {port} {address}\n" for address, port in addresses)
    host.write_file("/etc/mosquitto/mosquitto.conf", f"allow_anonymous true\n{listeners}")
    host.start_unit("mosquitto")
    host.run_shell("timeout --signal=KILL 50 tocsin service adopt mosquitto --apply")
    for address, port in addresses:
        host.run_shell(f"mosquitto_pub -h {address} -p {port} -t depot -m parcel -q 1")


def test_socket_of_one_interface_is_not_opened_to_others(host):
    script = """
import socket, time
server = socket.socket()
server.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
server.bind(("", 7000))
server.listen()
time.sleep(600)
"""
    host.write_file("/opt/server.py", script)
    unit = "[Service]\nExecStart=/usr/bin/python3 /opt/server.py\n"
    host.write_file("/etc/systemd/system/local.service", unit)
    host.start_unit("local")
    wait_until(lambda: ":7000" in host.run_shell("ss -Hltn").stdout)
    assert "interface=lo" in host.run("service", "adopt", "local", check=False).stderr


def test_adopted_nginx_upgrades_its_binary(host):
    host.start_unit("nginx")
    host.run("service", "adopt", "nginx", "--apply")
    old_pid = host.run_shell("cat /run/nginx.pid").stdout
    host.run_shell(f"kill -USR2 {old_pid}")
    script = "cat /run/nginx.pid; grep emerg /var/log/nginx/error.log"
    wait_until(lambda: host.run_shell(script, check=False).stdout not in ("", old_pid))
    assert "emerg" not in host.run_shell(script, check=False).stdout
    assert "</html>" in host.run_shell(REQUESTS_BY_UNIT["nginx"][0]).stdout


def test_missing_ipv6_rule_is_a_listener_error(host):
    host.start_unit("nginx")
    host.run("service", "adopt", "nginx", "--apply")
    host.run_shell("ip -6 rule flush table 17400")
    assert "replies from ::1" in host.get_service_status()["listener_error"]


FORKING_SERVER = """
import os, socket, time
listener = socket.create_server(("127.0.0.1", 7000))
while True:
    with listener.accept()[0] as client:
        if client.recv(64) == b"job" and os.fork() == 0:
            os.closerange(3, 64)
            time.sleep(600)
        client.sendall(b"ok")
"""


def start_forking_server(host, settings):
    host.write_file("/opt/server.py", FORKING_SERVER)
    unit = f"[Service]\nExecStart=/usr/bin/python3 /opt/server.py\n{settings}\n"
    host.write_file("/etc/systemd/system/local.service", unit)
    host.start_unit("local")
    wait_until(lambda: send_request(host, "ping"))


def send_request(host, text):
    script = f"exec 3<>/dev/tcp/127.0.0.1/7000; printf {text} >&3; cat <&3"
    return host.run_shell(f"timeout 20 bash -c '{script}'", check=False).stdout


@pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")
def test_unit_that_precedes_the_network_target_starts_at_boot(host):
    units = "local.service tocsin.service tocsin-guard.service network.target"
    start_forking_server(host, "[Unit]\nBefore=network.target")
    host.run("service", "adopt", "local", "--apply")
    for unit in units.split():
        host.run_shell(f"systemctl stop {unit}")
    host.write_file("/etc/systemd/system/boot.target", f"[Unit]\nWants={units}\nAfter={units}\n")
    host.start_unit("boot.target")
    assert host.run_shell(f"systemctl is-active {units}").stdout.split() == ["active"] * 4
    wait_until(lambda: send_request(host, "ping"))


@pytest.mark.parametrize("target", ["sysinit.target", "network.target"])
def test_unit_that_precedes_the_agent_is_refused(host, target):
    start_forking_server(host, f"[Unit]\nDefaultDependencies=no\nBefore={target}")
    assert "before tocsin.service" in host.run("service", "adopt", "local", check=False).stderr


def test_second_adoption_omits_the_supervisor_of_a_remaining_job(host):
    start_forking_server(host, "KillMode=process")
    expected_table = host.query("service", "adopt", "local")["service_table"]
    host.run("service", "adopt", "local", "--apply")
    assert send_request(host, "job") == "ok"
    host.run("service", "adopt", "local", "--undo")
    wait_until(lambda: send_request(host, "ping"))
    assert host.query("service", "adopt", "local")["service_table"] == expected_table


def test_helper_in_a_shared_directory_adds_only_itself(host):
    host.run_shell("cp /bin/sleep /usr/libexec/helper")
    command = "/sbin/start-stop-daemon --start --background --exec /usr/libexec/helper -- 600"
    start_forking_server(host, f"ExecStartPost={command}")
    wait_until(lambda: "helper" in host.run_shell("ps -eo comm").stdout.split())
    assert '"/usr/libexec/helper"' in host.query("service", "adopt", "local")["service_table"]

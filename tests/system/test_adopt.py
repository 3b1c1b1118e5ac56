"""`tocsin service adopt` attaches to running units under systemd, and restarts none."""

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
STORE_SOURCE = """
import socket
listener = socket.create_server(("127.0.0.1", 7000))
while True:
    with listener.accept()[0] as client:
        client.recv(64)
        client.sendall(b"ok")
"""


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.start_unit("tocsin")
        yield systemd_host


def send_request(host, text, timeout_seconds=20):
    script = f"exec 3<>/dev/tcp/127.0.0.1/7000; printf {text} >&3; cat <&3"
    return host.run_shell(f"timeout {timeout_seconds} bash -c '{script}'", check=False).stdout


def start_store(host, settings="", source=STORE_SOURCE):
    host.write_file("/opt/server.py", source)
    unit = f"[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/server.py\n{settings}\n"
    host.write_file("/etc/systemd/system/store.service", unit)
    host.start_unit("store")
    wait_until(lambda: send_request(host, "ping"))


def has_restart_policy(host):
    return "tocsin-enforce" in host.run_shell("systemctl show -P DropInPaths store").stdout


def adopt_store(host, *options, **unit_options):
    start_store(host, **unit_options)
    host.run("service", "adopt", "store", "--apply", *options)
    if "enforce" in options and "oneshot" not in unit_options.get("settings", ""):
        wait_until(lambda: has_restart_policy(host))


def start_stock_unit(host, unit):
    command, expected_text = REQUESTS_BY_UNIT[unit]
    host.start_unit(unit)
    wait_until(lambda: expected_text in host.run_shell(command, check=False).stdout)


@pytest.mark.parametrize("unit", REQUESTS_BY_UNIT)
def test_unit_is_shown_adopted_and_restored(host, unit):
    command, expected_text = REQUESTS_BY_UNIT[unit]
    start_stock_unit(host, unit)
    original_config, original_run = host.config_path.read_text(), host.describe_run(unit)
    assert 'mode = "observe"' in host.query("service", "adopt", unit)["service_table"]
    assert host.config_path.read_text() == original_config

    assert host.query("service", "adopt", unit, "--apply")["changed"]
    assert not host.query("service", "adopt", unit, "--apply")["changed"]
    assert expected_text in host.run_shell(command).stdout
    status = host.get_service_status()
    assert (status["data_path"], status["unit"]) == ("kernel", f"{unit}.service")
    assert status["ports"] and status["guard"]["input_bytes"] > 0
    assert "tocsin" not in host.run_shell(f"systemctl cat {unit}").stdout
    if unit == "nginx":
        assert CLIENT_ADDRESS in host.run_shell("tail -1 /var/log/nginx/access.log").stdout
    host.run("service", "test", unit)
    assert "replica" not in host.config_path.read_text().removeprefix(original_config)

    for _ in range(2):
        host.run("service", "adopt", unit, "--undo")
    assert expected_text in host.run_shell(command).stdout
    assert host.config_path.read_text() == original_config
    assert host.describe_run(unit) == original_run
    host.wait_until_unloaded()


def test_enforce_mode_adds_only_the_boot_gate_and_a_restart_after_a_crash(host):
    adopt_store(host, "--mode", "enforce")
    for _ in range(7):  # The default start limit is 5.
        process_id = host.get_main_pid("store")
        host.run_shell(f"kill -SEGV {process_id}")
        wait_until(lambda: host.get_main_pid("store") not in (0, process_id))
        wait_until(lambda: host.get_service_status()["pid"] != process_id)
        assert send_request(host, "ping") == "ok"
    dependencies = host.run_shell("systemctl show -P Wants store").stdout.split()
    assert {name for name in dependencies if "tocsin" in name} == {"tocsin-boot-gate.service"}
    assert "tocsin.service" in host.run_shell("systemctl show -P After store").stdout
    assert "tocsin" not in host.run_shell("systemctl show -P Requires,BindsTo,PartOf store").stdout

    run = host.describe_run("store")
    host.run_shell("sed -i 's/^mode = .*/mode = \"observe\"/' /etc/tocsin/tocsin.toml")
    host.run("config", "reload")
    wait_until(lambda: "tocsin" not in host.run_shell("systemctl cat store").stdout)
    assert host.describe_run("store") == run


def test_enforce_mode_keeps_the_delay_and_limit_of_other_restarts(host):
    start_store(host, "Restart=on-failure\nRestartSec=30")
    query = "systemctl show -p Restart,RestartUSec,StartLimitIntervalUSec,StartLimitBurst store"
    expected_settings = host.run_shell(query).stdout
    host.run("service", "adopt", "store", "--apply", "--mode", "enforce")
    wait_until(lambda: has_restart_policy(host))
    assert host.run_shell(query).stdout == expected_settings


def test_enforced_oneshot_unit_still_restarts(host):
    command = "/sbin/start-stop-daemon --start --background --name absent"
    command += " --startas /usr/bin/python3 -- /opt/server.py"
    settings = f"Type=oneshot\nRemainAfterExit=yes\nExecStart=\nExecStart={command}"
    adopt_store(host, "--mode", "enforce", settings=settings)
    host.run_shell("systemctl restart store")
    wait_until(lambda: send_request(host, "ping"))


def delay_observer(host, command):
    """Make an observer start only after the shell command has ended."""
    program = "/usr/lib/tocsin/tocsin-observer"
    host.run_shell(f"mv {program} {program}.real")
    host.write_file(program, f'#!/bin/sh\n{command}\nexec {program}.real "$@"\n')
    host.run_shell(f"chmod +x {program}")


def test_adoption_finishes_after_sigterm(host):
    start_store(host)
    delay_observer(host, "kill $(cat /run/adopt.pid)")
    host.run_shell("echo $$ >/run/adopt.pid; exec tocsin service adopt store --apply")
    assert host.get_service_status()["running"]


def test_clients_are_served_during_an_adoption_in_enforce_mode(host):
    start_store(host)
    request = "exec 3<>/dev/tcp/127.0.0.1/7000; printf ping >&3; cat <&3"
    delay_observer(host, f"timeout 10 bash -c '{request}' >/run/reply")
    host.run("service", "adopt", "store", "--apply", "--mode", "enforce")
    assert host.run_shell("cat /run/reply").stdout == "ok"
    assert host.get_service_status()["mode"] == "enforce"


def test_undo_opens_the_gate_without_an_agent(host):
    adopt_store(host, "--mode", "enforce")
    run = host.describe_run("store")
    host.run_shell("systemctl stop tocsin tocsin-guard tocsin-loader")
    wait_until(lambda: not send_request(host, "ping", timeout_seconds=0.5))
    host.run("service", "adopt", "store", "--undo")
    assert send_request(host, "ping") == "ok"
    assert host.describe_run("store") == run
    assert "tocsin" not in host.run_shell("systemctl cat store").stdout


def test_agent_detaches_a_unit_that_was_removed_during_its_absence(host):
    original_config = host.config_path.read_text()
    adopt_store(host, "--mode", "enforce")
    host.run_shell("systemctl stop tocsin")
    host.config_path.write_text(original_config)
    host.start_unit("tocsin")
    host.wait_until_unloaded()
    assert send_request(host, "ping") == "ok"


def test_removal_of_the_package_leaves_the_unit_serving(host):
    adopt_store(host, "--mode", "enforce")
    run = host.describe_run("store")
    host.run_shell("dpkg --no-triggers --purge tocsin")
    assert send_request(host, "ping") == "ok"
    assert host.describe_run("store") == run
    assert "tocsin" not in host.run_shell("ps -eo comm; systemctl cat store").stdout
    host.wait_until_unloaded()


@pytest.mark.parametrize("user", ["root", "tocsin"])
@pytest.mark.parametrize("options", ["", "--force"])
def test_service_restart_goes_through_systemd(host, user, options):
    adopt_store(host)
    process_id = host.get_main_pid("store")
    host.run_shell(f"runuser -u {user} -- tocsin service restart store {options}")
    wait_until(lambda: host.get_main_pid("store") not in (0, process_id))
    wait_until(lambda: host.get_service_status()["pid"] == host.get_main_pid("store"))


def test_unit_is_attached_before_its_first_start(host):
    start_store(host, "Slice=depot-store.slice")
    host.run_shell("systemctl stop store")
    host.add_service(name="store", unit="store")
    host.run("config", "reload")
    assert not host.get_service_status()["running"]
    host.start_unit("store")
    host.wait_until_serving()
    assert host.get_service_status()["ports"] == [{"protocol": "tcp", "listen": "127.0.0.1:7000"}]


@pytest.mark.parametrize(
    "settings",
    [
        "[Unit]\nDefaultDependencies=no\nBefore=sysinit.target",
        "[Unit]\nBefore=network.target",
        "User=\nDynamicUser=yes",
    ],
    ids=["sysinit", "network", "dynamic-user"],
)
def test_unit_needs_no_dependency_on_the_agent(host, settings):
    adopt_store(host, settings=settings)
    host.run_shell("systemctl stop store tocsin tocsin-guard tocsin-loader; systemctl start store")
    wait_until(lambda: send_request(host, "ping"))
    host.start_unit("tocsin")
    host.wait_until_serving()


def test_adoption_is_undone_if_the_unit_cannot_be_observed(host):
    start_store(host)
    original_config = host.config_path.read_text()
    host.run_shell("rm /usr/lib/tocsin/tocsin-observer")
    error = host.run("service", "adopt", "store", "--apply", check=False).stderr
    assert "tocsin-observer" in error and "is undone" in error
    assert host.config_path.read_text() == original_config
    assert send_request(host, "ping") == "ok"
    host.wait_until_unloaded()


def test_undo_gives_no_settings_to_another_service(host):
    for unit in ("redis-server", "memcached"):
        start_stock_unit(host, unit)
        host.run("service", "adopt", unit, "--apply")
    host.append_config('framing = "line"\n')
    text = host.config_path.read_text()
    assert "END comment" in host.run("service", "adopt", "memcached", "--undo", check=False).stderr
    assert host.config_path.read_text() == text


@pytest.mark.parametrize("next_line", ["[[service]]", "# END tocsin service adopt store.service"])
def test_undo_keeps_other_tables_between_its_comments(host, next_line):
    adopt_store(host)
    tables = """# The second service.
[[service]]
name = "other"
listen = "127.0.0.1:7001"
command = ["/usr/bin/python3", "-m", "http.server", "-b", "127.0.0.1", "{port}"]
[service.replica]
files = ["/etc/hosts"]
"""
    head, _, tail = host.config_path.read_text().rpartition(next_line)
    host.config_path.write_text(head + tables + next_line + tail)
    host.run("config", "reload")
    host.run("service", "adopt", "store", "--undo")
    assert tables in host.config_path.read_text()
    assert "store.service" not in host.config_path.read_text()
    assert [service["name"] for service in host.query("service", "list")] == ["other"]
    wait_until(lambda: send_request(host, "ping"))


def test_undo_deletes_no_other_table_in_place_of_its_own(host):
    adopt_store(host)
    text = host.config_path.read_text()
    head, tail = text[: text.rindex("[[service]]")], text[text.index("# END tocsin") :]
    table = '[[service]]\nname = "other"\nunit = "memcached.service"\n'
    host.config_path.write_text(head + table + tail)
    result = host.run("service", "adopt", "store", "--undo", check=False)
    assert table in host.config_path.read_text()
    assert "move other tables below" in result.stderr


def test_second_adoption_refuses_other_networks(host):
    adopt_store(host, "--mode", "enforce", "--allow", "192.0.2.0/24")
    adopt = ("service", "adopt", "store", "--apply", "--allow")
    assert not host.query(*adopt, "192.0.2.0/24")["changed"]
    assert "--allow differs" in host.run(*adopt, "192.0.2.0/25", check=False).stderr


def test_unsuitable_requests_are_refused(host):
    host.start_unit("nginx")
    original_config = host.config_path.read_text()
    for arguments, reason in [
        (["memcached"], "no running process"),
        (["absent"], "not-found"),
        (["tocsin"], "Tocsin itself"),
        (["nginx", "--allow", "depot"], "allow"),
        (["nginx", "--name", "a b"], "name"),
    ]:
        assert reason in host.run("service", "adopt", *arguments, "--apply", check=False).stderr
    assert host.config_path.read_text() == original_config


# It sends DHCPDISCOVER and waits for the offer.
DHCP_CLIENT_SOURCE = r"""
import socket, struct
client = socket.socket(type=socket.SOCK_DGRAM)
client.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
client.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"client0")
client.bind(("", 68))
client.settimeout(2)
header = struct.pack("!BBBBIHH16x16s192x", 1, 1, 6, 0, 77, 0, 0x8000, b"\2\0\0\0\0\1")
client.sendto(header + b"c\x82Sc\x35\1\1\xff" + bytes(60), ("255.255.255.255", 67))
client.recv(1024)
"""


def test_dnsmasq_still_offers_addresses(host):
    host.write_file("/opt/client.py", DHCP_CLIENT_SOURCE)
    configuration = "no-resolv\nno-ping\ndhcp-range=192.0.2.50,192.0.2.99\n"
    host.write_file("/etc/dnsmasq.d/depot", configuration)
    host.start_unit("dnsmasq")
    command = f"{ON_CLIENT} python3 /opt/client.py"
    wait_until(lambda: host.run_shell(command, check=False).returncode == 0)
    host.run("service", "adopt", "dnsmasq", "--apply")
    for _ in range(3):
        host.run_shell(command)
    query = f"{ON_CLIENT} dig @{SERVER_ADDRESS} version.bind CH TXT"
    assert "dnsmasq-" in host.run_shell(query).stdout
    assert host.get_service_status()["guard"]["input_bytes"] > 0

"""An attached unit behaves as it does without Tocsin, also where a wrapped one does not."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import ON_CLIENT
from tests.system.systemd_host import create_systemd_fleet
from tests.system.test_adopt import STORE_SOURCE, adopt_store, host, send_request  # noqa: F401

# flake8: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

STATE_SETTINGS = "StateDirectory=store\nWorkingDirectory=/var/lib/store\n"
INIT_SCRIPT = """
daemon="/sbin/start-stop-daemon --pidfile /var/lib/store/pid --oknodo"
case $1 in
start) $daemon --start --background --chdir . --startas /usr/bin/python3 -- /opt/server.py ;;
stop) $daemon --stop --retry 5 ;;
reload) sh $0 stop; sh $0 start ;;
esac
"""
INIT_SCRIPT_SETTINGS = """Type=forking
KillMode=process
GuessMainPID=no
RemainAfterExit=yes
ExecStart=
ExecStart=/bin/sh /opt/init-script start
ExecStop=/bin/sh /opt/init-script stop
ExecReload=/bin/sh /opt/init-script reload
"""
RESUMING_SOURCE = """
import ctypes, os, pathlib, signal, socket
systemd = ctypes.CDLL("libsystemd.so.0")
handover_path = pathlib.Path("handover")
if systemd.sd_listen_fds(0) > 0:
    listener, records = socket.socket(fileno=3), handover_path.read_bytes()
else:
    listener, records = socket.create_server(("127.0.0.1", 7000)), b""
    systemd.sd_pid_notify_with_fds(0, 0, b"FDSTORE=1", (ctypes.c_int * 1)(listener.fileno()), 1)
signal.signal(signal.SIGTERM, lambda *_: (handover_path.write_bytes(records), os._exit(0)))
systemd.sd_notify(0, b"READY=1")
while True:
    with listener.accept()[0] as client:
        records += client.recv(64).replace(b"ping", b"")
        client.sendall(b"records=" + records)
"""
RELAY_SOURCE = """
import socket
relay = socket.socket(type=socket.SOCK_DGRAM)
relay.bind(("0.0.0.0", 7000))
while True:
    record, client = relay.recvfrom(1024)
    relay.sendto(record, ("192.0.2.2", 7001))
    relay.sendto(b"forwarded", client)
"""
RELAY_CLIENT_SOURCE = """
import socket
client, collector = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
collector.bind(("192.0.2.2", 7001))
client.sendto(b"record", ("192.0.2.1", 7000))
print(client.recv(64).decode(), collector.recv(64).decode())
"""


def test_unit_follows_a_change_of_its_start_command(host):
    adopt_store(host)
    host.write_file("/opt/patched.py", STORE_SOURCE.replace("ok", "patched"))
    drop_in = "[Service]\nExecStart=\nExecStart=/usr/bin/python3 /opt/patched.py\n"
    host.write_file("/etc/systemd/system/store.service.d/override.conf", drop_in)
    build_id = host.get_service_status()["build_id"]
    host.run_shell("systemctl daemon-reload; systemctl restart store")
    assert wait_until(lambda: send_request(host, "ping")) == "patched"
    wait_until(lambda: host.get_service_status()["build_id"] != build_id)


def test_reload_may_start_a_new_daemon(host):
    host.write_file("/opt/init-script", INIT_SCRIPT)
    source = 'import os, pathlib\npathlib.Path("pid").write_text(str(os.getpid()))' + STORE_SOURCE
    settings = STATE_SETTINGS + INIT_SCRIPT_SETTINGS
    adopt_store(host, "--mode", "enforce", settings=settings, source=source)
    process_id = host.get_service_status()["pid"]
    host.run_shell("systemctl reload store")
    wait_until(lambda: host.get_service_status()["pid"] != process_id)
    assert send_request(host, "ping") == "ok"


def test_service_resumes_from_its_stored_listener(host):
    settings = STATE_SETTINGS + "Type=notify\nFileDescriptorStoreMax=1"
    adopt_store(host, "--mode", "enforce", settings=settings, source=RESUMING_SOURCE)
    assert send_request(host, "parcel") == "records=parcel"
    host.run_shell("systemctl restart store")
    assert send_request(host, "ping") == "records=parcel"


def test_udp_service_sends_to_hosts_other_than_its_clients(host):
    host.write_file("/opt/relay.py", RELAY_SOURCE)
    host.write_file("/opt/client.py", RELAY_CLIENT_SOURCE)
    unit = "[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/relay.py\n"
    host.write_file("/etc/systemd/system/relay.service", unit)
    host.start_unit("relay")
    wait_until(lambda: host.run_shell("ss -Hlun sport = 7000").stdout)
    host.run("service", "adopt", "relay", "--apply", "--mode", "enforce")
    assert host.run_shell(f"{ON_CLIENT} python3 /opt/client.py").stdout == "forwarded record\n"
    assert host.get_service_status()["protocol"] == "udp"


def test_closed_gate_passes_the_commands_of_the_unit(package_path, tmp_path):
    script = "until (exec 3<>/dev/tcp/127.0.0.1/7000; printf ping >&3; grep -q ok <&3); do :; done"
    settings = "ExecStartPost=/bin/bash /opt/query.sh\nExecStop=/bin/bash /opt/query.sh"
    with create_systemd_fleet(package_path, tmp_path, host_count=3) as (isolated_host, *_):
        isolated_host.write_file("/opt/query.sh", script)
        isolated_host.start_unit("tocsin")
        adopt_store(isolated_host, "--mode", "enforce", settings=settings)
        isolated_host.run_shell("systemctl restart store")
        isolated_host.wait_for_status(lambda status: status["services"][0]["gate"] == "holding")
        assert send_request(isolated_host, "ping", timeout_seconds=0.5) == ""


def test_status_follows_a_port_that_a_reload_replaces(host):
    host.start_unit("nginx")
    host.run("service", "adopt", "nginx", "--apply")
    host.run_shell("sed -i '/^files = /a startup_timeout = \"1h\"' /etc/tocsin/tocsin.toml")
    host.run("config", "reload")
    host.run_shell("sed -i 's/80 default/81 default/' /etc/nginx/sites-available/default")
    host.run_shell("systemctl reload nginx")
    expected_ports = [{"protocol": "tcp", "listen": "0.0.0.0:81"}]
    wait_until(lambda: host.get_service_status()["ports"] == expected_ports)

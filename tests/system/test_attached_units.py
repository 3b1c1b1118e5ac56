"""An attached unit behaves as it does without Tocsin."""

import os
import socket

import pytest

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_service
from tests.system.packaged_host import ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_fleet
from tests.system.test_adopt import host  # noqa: F401
from tests.system.test_adopt import STORE_SOURCE, adopt_store, send_request, start_store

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
# It saves and exits only at the request "save". SIGINT makes it send that to itself.
SAVING_SOURCE = """
import os, pathlib, select, signal, socket
address, records = ("127.0.0.1", 7000), b""
listener, receiver = socket.create_server(address), socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(address)
signal.signal(signal.SIGTERM, signal.SIG_IGN)
signal.signal(signal.SIGINT, lambda *_: socket.socket(type=receiver.type).sendto(b"save", address))
while True:
    is_datagram = receiver in select.select([listener, receiver], [], [])[0]
    with receiver.dup() if is_datagram else listener.accept()[0] as client:
        if (request := client.recv(64)) == b"save":
            pathlib.Path("records").write_bytes(records)
            os._exit(0)
        records += request.replace(b"ping", b"")
        client.sendall(b"ok")
"""
WRAPPER_SCRIPT = "trap 'bash /opt/save.sh tcp' TERM; python3 /opt/server.py & wait; wait"
STOP_PROCEDURES = {
    "command-without-reply": "ExecStop=/bin/bash /opt/save.sh tcp",
    "root-command-over-udp": "PrivateUsers=yes\nExecStop=+/bin/bash /opt/save.sh udp",
    "wrapper": "KillMode=mixed\nExecStart=\nExecStart=/bin/bash /opt/wrapper.sh",
    "own-datagram": "KillSignal=SIGINT",
}
FORKING_SOURCE = """
import os, socket
listener = socket.create_server(("127.0.0.1", 7000))
while True:
    with listener.accept()[0] as client:
        if os.fork() == 0:
            listener.close()
            while client.recv(64) == b"stay":
                client.sendall(b"ok")
            client.sendall(b"ok")
            os._exit(0)
"""
NOTIFYING_SOURCE = """
import ctypes, os, pathlib
systemd = ctypes.CDLL("libsystemd.so.0")
pathlib.Path("environment").write_text(str([*sorted(os.environ), os.getenv("NOTIFY_SOCKET")]))
systemd.sd_notify(0, b"STATUS=main")
if os.fork() == 0:
    systemd.sd_notify(0, b"STATUS=child")
    os._exit(systemd.sd_notify_barrier(0, ctypes.c_uint64(60_000_000)))
os.wait()
systemd.sd_notify(0, b"READY=1")
"""
RELAY_SOURCE = """
import socket
relay = socket.socket(type=socket.SOCK_DGRAM)
relay.bind(("0.0.0.0", 7000))
while True:
    record, client = relay.recvfrom(1024)
    relay.sendto(record, ("192.0.2.2", 7001))
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"forwarded", client)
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


def test_service_that_has_resumed_gets_a_replica(host):
    """Only a start without the stored listener reads the file, as that of a replica is."""
    host.write_file("/etc/store/port.conf", "7000")
    source = RESUMING_SOURCE.replace("7000", 'int(open("/etc/store/port.conf").read())')
    start_store(host, STATE_SETTINGS + "Type=notify\nFileDescriptorStoreMax=1", source)
    host.run_shell("systemctl restart store")
    host.run("service", "adopt", "store", "--apply")
    assert send_request(host, "parcel") == "records=parcel"
    host.run("service", "test", "store", "--recent")


@pytest.mark.parametrize("name", STOP_PROCEDURES)
def test_stop_saves_while_the_gate_is_closed_and_no_tocsin_process_runs(host, name):
    host.write_file("/opt/wrapper.sh", WRAPPER_SCRIPT)
    host.write_file("/opt/save.sh", "printf save >/dev/$1/127.0.0.1/7000")
    settings = STATE_SETTINGS + STOP_PROCEDURES[name]
    adopt_store(host, "--mode", "enforce", settings=settings, source=SAVING_SOURCE)
    assert send_request(host, "parcel") == "ok"
    host.close_gates("tocsin tocsin-guard tocsin-loader")
    assert send_request(host, "ping", timeout_seconds=0.5) == ""
    host.run_shell("systemctl stop store")
    assert host.run_shell("cat /var/lib/store/records").stdout == "parcel"


def test_restart_into_another_build_keeps_the_connection_of_a_worker(host):
    adopt_store(host, "--mode", "enforce", settings="KillMode=process", source=FORKING_SOURCE)
    build_id = host.get_service_status()["build_id"]
    with host.enter_network(), socket.create_connection(("127.0.0.1", 7000), 60) as connection:
        connection.sendall(b"stay")
        assert connection.recv(64) == b"ok"
        host.write_file("/opt/server.py", FORKING_SOURCE.replace("ok", "patched"))
        host.run_shell("systemctl restart store")
        wait_until(lambda: host.get_service_status().get("build_id", build_id) != build_id)
        assert send_request(host, "ping") == "patched"
        connection.sendall(b"ping")
        assert connection.recv(64) == b"ok"


@pytest.mark.parametrize("access, expected_status", [("main", "main"), ("all", "child")])
def test_notifications_go_straight_to_systemd(host, access, expected_status):
    settings = f"{STATE_SETTINGS}Type=notify\nNotifyAccess={access}\nWatchdogSec=1h"
    start_store(host, settings, NOTIFYING_SOURCE + STORE_SOURCE)
    query = "systemctl show -P StatusText store; cat /var/lib/store/environment"
    expected_output = host.run_shell(query).stdout
    assert expected_output.startswith(f"{expected_status}\n")
    host.run("service", "adopt", "store", "--apply", "--mode", "enforce")
    host.run_shell("systemctl restart store")
    assert host.run_shell(query).stdout == expected_output


def test_udp_service_sends_to_other_hosts_and_from_other_sockets(host):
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


def test_allow_list_passes_the_stop_command(host):
    host.write_file("/opt/save.sh", "printf save >/dev/tcp/127.0.0.1/7000")
    settings = STATE_SETTINGS + STOP_PROCEDURES["command-without-reply"]
    adopt_store(host, "--mode", "enforce", settings=settings, source=SAVING_SOURCE)
    assert send_request(host, "parcel") == "ok"
    host.run_shell("""sed -i '/^unit = /a allow = ["10.0.0.0/8"]' /etc/tocsin/tocsin.toml""")
    host.run("config", "reload")
    wait_until(lambda: not send_request(host, "ping", timeout_seconds=1))
    host.run_shell("systemctl stop store")
    assert host.run_shell("cat /var/lib/store/records").stdout == "parcel"


def test_replica_gets_nothing_of_a_proc_file_system_outside_proc(host):
    """The test host has one at /run/host/proc."""
    host.run_shell("ln -sf /run/host/proc/1 /etc/nginx/process")
    host.start_unit("nginx")
    host.run("service", "adopt", "nginx", "--apply")
    wait_for_service(host, lambda service: service["can_verify"])
    script = """for id in $(pgrep -f '^nginx: master'); do
        test "$(readlink /proc/$id/ns/net)" = "$(readlink /proc/1/ns/net)" ||
          ls /proc/$id/root/run /proc/$id/root/run/host || true
        done"""
    names = wait_until(lambda: host.run_shell(script, check=False).stdout.split())
    assert "proc" not in names


def test_nginx_upgrades_its_binary(host):
    host.start_unit("nginx")
    host.run("service", "adopt", "nginx", "--apply", "--mode", "enforce")
    old_id = host.get_main_pid("nginx")
    host.run_shell(f"kill -USR2 {old_id}")
    wait_until(lambda: int(host.run_shell("cat /run/nginx.pid", False).stdout or old_id) != old_id)
    host.run_shell(f"kill -QUIT {old_id}")
    wait_for_service(host, lambda service: service["pid"] != old_id and service["can_verify"])
    assert "</html>" in host.run_shell(f"{ON_CLIENT} curl -s {SERVER_ADDRESS}").stdout

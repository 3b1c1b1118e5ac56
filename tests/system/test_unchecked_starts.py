"""A service gets no input from a new start on until the known alerts are checked on its build."""

import os
import select
import shutil
import socket

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.execution_filters import wait_for_service
from tests.system.systemd_host import create_systemd_fleet, create_systemd_host
from tests.system.test_adopt import start_store
from tests.system.test_attachment_changes import edit_config, find_observer
from tests.system.test_redis_attached import PORT, UNIT, assert_answers_ping, open_connection
from toys.redis_module import commands

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

ECHO_UNIT = "[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/server.py"
ECHO_SOURCE = """
import socket
server = socket.socket(fileno=3)
while True:
    server.sendto(*server.recvfrom(64))
"""
SERVER_STATUS_COMMAND = "cat /proc/$(pgrep -x redis-server -P 1)/status"
PAUSE_SCRIPT = """until pgrep -f '[-]-record-spec' >/run/recorder; do :; done
kill -STOP $(cat /run/recorder)"""
# The server has a child, so that its end alone holds nothing.
RESTART_SCRIPT = """redis-cli SHUTDOWN NOSAVE
while [ -n "$(pgrep -x redis-server -P 1)" ]; do sleep 0.05; done
sh -c 'sleep 1h & exec redis-server /etc/redis/redis.conf --daemonize no' &"""
RESTARTING_UNIT = """[Service]
User=redis
Type=oneshot
RemainAfterExit=yes
ExecStart=/bin/sh /opt/restart.sh
ExecReload=/bin/sh /opt/restart.sh"""


def copy_module(host, name):
    shutil.copy(TOY_DIRECTORY / name, host.root / "usr/lib/new.so")
    host.run_shell("mv /usr/lib/new.so /usr/lib/redis-parcel.so")


def adopt_redis(host, module_name="redis-parcel.so"):
    copy_module(host, module_name)
    # A start that reads a saved database could refute nothing.
    settings = 'loadmodule /usr/lib/redis-parcel.so\\nsave ""\\n'
    host.run_shell(f"printf '{settings}' >>/etc/redis/redis.conf")
    host.start_unit(f"{UNIT} tocsin")
    host.run("service", "adopt", UNIT, "--apply", "--mode", "enforce")


def wait_until_verifying(host):
    host.wait_for_status(lambda status: status["serving"] and status["services"][0]["can_verify"])


def raise_alert(host):
    wait_until_verifying(host)
    crashed_pid = host.get_service_status()["pid"]
    with host.enter_network():
        commands.exchange_messages(PORT, [commands.TRIGGER])
    host.wait_for_filter_count()
    # The filter can be saved before the unit has restarted.
    wait_for_service(host, lambda entry: entry["running"] and entry["pid"] != crashed_pid)


def signal_observer(host, name):
    host.run_shell(f"kill -{name} {find_observer(host)}")


def start_connection(host):
    """Return a socket whose first send waits for its handshake."""
    with host.enter_network():
        connection = socket.socket()
    connection.setblocking(False)
    connection.connect_ex(("127.0.0.1", PORT))
    connection.settimeout(commands.TIMEOUT_SECONDS)
    return connection


def test_rollback_waits_for_a_refuted_alert(package_path, tmp_path):
    with create_systemd_fleet(package_path, tmp_path, host_count=2) as (origin, host):
        adopt_redis(origin)
        adopt_redis(host, "redis-parcel-patched.so")
        wait_until_verifying(host)
        # Without an alert, a restart needs no Tocsin process.
        signal_observer(host, "STOP")
        host.run_shell(f"systemctl restart {UNIT}")
        with open_connection(host) as connection:
            assert_answers_ping(connection)
        signal_observer(host, "CONT")

        raise_alert(origin)
        host.wait_for_status(lambda status: status["services"][0]["alert_state"] != "none")
        host.wait_until_serving()
        copy_module(host, "redis-parcel.so")
        signal_observer(host, "STOP")
        host.run_shell(f"systemctl restart {UNIT}")
        run = host.describe_run(UNIT)
        with start_connection(host) as client, start_connection(host) as attacker:
            # The service could close an accepted connection as idle while its input waits.
            assert select.select([], [client, attacker], [], 1)[1] == []
            signal_observer(host, "CONT")
            attacker.sendall(commands.TRIGGER)
            assert_answers_ping(client)
            wait_until(lambda: host.get_service_status()["guard"]["blocked_count"] == 1)
        assert host.describe_run(UNIT) == run

        host.run_shell(f"systemctl stop {UNIT} tocsin tocsin-guard")
        with pytest.raises(ConnectionRefusedError):
            open_connection(host)


def test_socket_unit_queues_no_input_for_the_next_run(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        adopt_redis(host)
        raise_alert(host)
        host.run("alert", "export", host.query("alert", "list")[0]["id"], "-o", "/run/alert")
        host.run("service", "adopt", UNIT, "--undo")
        host.run_shell("systemctl stop tocsin; rm -r /var/lib/tocsin/data/*")
        host.start_unit("tocsin")
        host.write_file("/etc/systemd/system/store.socket", "[Socket]\nListenDatagram=7000")
        host.write_file("/etc/systemd/system/store.service", ECHO_UNIT)
        host.write_file("/opt/server.py", ECHO_SOURCE)
        host.start_unit("store.socket store")
        host.run("service", "adopt", "store", "--apply", "--mode", "enforce", "--name", UNIT)
        wait_until_verifying(host)
        host.run("alert", "submit", "/run/alert", check=False)
        host.wait_for_status(lambda status: status["services"][0]["alert_state"] != "none")
        host.run_shell("systemctl stop store.service")
        with host.enter_network(), socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(commands.TIMEOUT_SECONDS)
            client.sendto(b"parcel", ("127.0.0.1", 7000))
            assert client.recv(64) == b"parcel"
        assert host.get_service_status()["guard"]["held_count"] > 0


@pytest.mark.parametrize(
    "unit, stays_down", [("tocsin", False), (UNIT, False), (UNIT, True)]
)
def test_exploit_before_the_recording_raises_an_alert(package_path, tmp_path, unit, stays_down):
    with create_systemd_host(package_path, tmp_path) as host:
        if stays_down:
            host.write_file(f"/etc/systemd/system/{UNIT}.service.d/a.conf", "[Service]\nRestart=no")
        adopt_redis(host)
        if stays_down:
            host.set_mode("observe")
        observer = find_observer(host)
        host.run_shell(f"systemctl stop {unit}")
        if unit == "tocsin":
            signal_observer(host, "KILL")
        wait_until(lambda: find_observer(host) != observer)
        # The next observer's recorder waits for the test.
        host.write_file("/opt/pause.sh", PAUSE_SCRIPT)
        host.run_shell(f"systemd-run -u pause timeout 20 sh /opt/pause.sh; systemctl start {unit}")
        wait_until(lambda: host.run_shell("systemctl is-active pause", check=False).returncode)
        with open_connection(host) as attacker:
            attacker.sendall(commands.TRIGGER)
            wait_until(lambda: host.read_events("service_crashed"))
        host.run_shell("kill -CONT $(cat /run/recorder)", check=False)
        wait_until(lambda: host.read_events("alert_raised"), timeout=120)


def test_reload_command_that_replaces_the_daemon_is_a_start(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        host.write_file("/opt/restart.sh", RESTART_SCRIPT)
        host.write_file(f"/etc/systemd/system/{UNIT}.service", RESTARTING_UNIT)
        adopt_redis(host)
        raise_alert(host)
        wait_for_service(host, lambda entry: entry["serving"] and entry["covered_filter_count"])
        host.run("filter", "disable", host.query("filter", "list")[0]["id"])
        wait_for_service(host, lambda entry: entry["covered_filter_count"] == 0)
        wait_until(lambda: "TracerPid:\t0" in host.run_shell(SERVER_STATUS_COMMAND).stdout)
        signal_observer(host, "STOP")
        host.run_shell(f"systemctl reload {UNIT}")
        wait_until(lambda: host.run_shell(f"ss -Hltn sport = {PORT}").stdout)
        assert host.run_shell("timeout 1 redis-cli PING", check=False).returncode == 124
        signal_observer(host, "CONT")
        assert host.run_shell("redis-cli PING").stdout == "PONG\n"


@pytest.mark.parametrize("is_reused", [False, True])
def test_renamed_service_screens_until_it_has_its_filter_again(package_path, tmp_path, is_reused):
    with create_systemd_host(package_path, tmp_path) as host:
        adopt_redis(host)
        raise_alert(host)
        wait_for_service(host, lambda entry: entry["serving"] and entry["covered_filter_count"])
        run = host.describe_run(UNIT)
        edit_config(host, f'name = "{UNIT}"', 'name = "redis"')
        if is_reused:
            start_store(host)
            host.add_service(name=UNIT, unit="store.service")
        host.run("config", "reload")
        with host.enter_network():
            while len(host.read_events("filter_saved")) < 2:
                assert commands.exchange_messages(PORT, [commands.TRIGGER]) == b""
        assert host.describe_run(UNIT) == run


def test_alerts_and_counters_stay_with_their_unit(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        adopt_redis(host)
        raise_alert(host)
        # The first start that the observer has seen gives the service other replicas.
        wait_until(lambda: host.get_service_status()["covered_filter_count"] == 1)
        host.append_config("[service.replica]\nscratch_directories = ['/srv']\n")
        host.run("config", "reload")
        counters = host.get_service_status()["detector"]
        assert (counters["crash_count"], counters["detection_count"]) == (1, 1)

        start_store(host)
        edit_config(host, UNIT, "store")
        host.run("config", "reload")
        wait_until_verifying(host)
        status = host.get_service_status()
        assert (status["alert_state"], status["demoted_filter_count"]) == ("none", 0)

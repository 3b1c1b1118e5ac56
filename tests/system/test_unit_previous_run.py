"""With KillMode=process, the processes of a unit's previous run outlive its restart."""

import os
import time

import pytest

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage
from tests.system.freight import TRIGGER
from tests.system.systemd_host import create_systemd_host
from tests.system.test_packaged_commands import FREIGHT_PATH
from tests.system.test_unit_writes import REQUEST_SCRIPT, adopt_store, read_state_file, send_request
from tests.system.wrapped_units import wrap_unit

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

SERVER_SOURCE = """
listener = socket.create_server(("127.0.0.1", 7000))
listener.set_inheritable(True)
while True:
    with listener.accept()[0] as client:
        if (record := client.recv(64)) == b"job":
            os.system("sleep 600 &")
        elif record == b"load":
            ctypes.CDLL("/opt/plugin.so")
        elif record == b"parcel":
            records.append(record)
        elif record == b"hold" and os.fork() == 0:
            listener.close()
            pathlib.Path("held").write_text(str(os.getpid()))
            while not os.path.exists("resume"):
                time.sleep(0.1)
            client.sendall(b"done")
            save_and_exit(0)
        client.sendall(b"%d" % main_pid)
"""
TRIGGER_SCRIPT = """
exec 3<>/dev/tcp/127.0.0.1/$1
printf '\\0\\0\\0\\1P' >&3; head -c 8 <&3 >/run/reply
until test -e $2; do sleep 0.1; done
cat /opt/trigger >&3; timeout 20 head -c 1 <&3
"""


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.write_file("/opt/request.sh", REQUEST_SCRIPT)
        systemd_host.run_shell("cp /lib/x86_64-linux-gnu/libbz2.so.1 /opt/plugin.so")
        yield systemd_host


def restart_store(host):
    host.run_shell("systemctl reset-failed store; systemctl restart store")
    main_pid = wait_until(lambda: send_request(host, "ping"))
    wait_until(lambda: host.get_service_status().get("pid") == int(main_pid))


def restart_with_worker(host):
    """Return the process ID of the previous run's worker."""
    host.run_shell("setsid bash /opt/request.sh hold >/run/client.log 2>&1 &")
    worker_pid = wait_until(lambda: read_state_file(host, "held"))
    restart_store(host)
    return worker_pid


def wait_for_exit(host, process_id):
    wait_until(lambda: host.run_shell(f"kill -0 {process_id}", check=False).returncode != 0)


def count_supervisor_channels(host):
    return host.run_shell("ss -Hx state established").stdout.count("/run/tocsin/services/")


def load_library(host):
    build_id = host.get_service_status()["build_id"]
    assert send_request(host, "load")
    wait_until(lambda: host.get_service_status().get("build_id") not in (None, build_id))


def test_job_that_holds_the_listener_delays_only_one_restart(host):
    adopt_store(host, SERVER_SOURCE, "KillMode=process")
    host.run_shell("""sed -i '/^name = "store"/a stop_timeout = "15s"' /etc/tocsin/tocsin.toml""")
    host.run("config", "reload")
    wait_until(lambda: send_request(host, "job"))
    restart_store(host)
    start_time = time.monotonic()
    restart_store(host)
    assert time.monotonic() - start_time < 15


@pytest.mark.parametrize("is_connected", [True, False], ids=["connected", "reconnecting"])
def test_forced_restart_kills_a_worker_of_the_previous_run(host, is_connected):
    adopt_store(host, SERVER_SOURCE, "KillMode=process")
    worker_pid = restart_with_worker(host)
    wait_until(lambda: count_supervisor_channels(host) == 2)
    supervisor_pid = host.run_shell(f"grep TracerPid /proc/{worker_pid}/status").stdout.split()[1]
    if not is_connected:
        host.run_shell(f"kill -STOP {supervisor_pid}; systemctl restart tocsin")
        host.wait_for_status(lambda status: status["services"][0]["running"])
    host.run("service", "restart", "--force", "store")
    host.run_shell(f"kill -CONT {supervisor_pid}", check=False)
    wait_for_exit(host, worker_pid)


@pytest.mark.parametrize("loading_run", ["previous", "next"])
def test_late_library_of_one_run_keeps_the_connection_of_a_worker(host, loading_run):
    adopt_store(host, SERVER_SOURCE, "KillMode=process")
    if loading_run == "previous":
        load_library(host)
    worker_pid = restart_with_worker(host)
    if loading_run == "next":
        load_library(host)
    wait_until(lambda: count_supervisor_channels(host) == 2)
    host.run_shell("touch /var/lib/store/resume")
    wait_for_exit(host, worker_pid)
    assert read_state_file(host) == "parcel"


def test_upgrade_of_a_late_library_resets_the_connection_of_a_worker(host):
    adopt_store(host, SERVER_SOURCE, "KillMode=process")
    load_library(host)
    host.run_shell("cd /opt; cp plugin.so new.so; echo >>new.so; mv new.so plugin.so")
    restart_with_worker(host)
    wait_until(lambda: not host.run_shell("ss -Ht state established dport = 7000").stdout)


def test_worker_of_the_previous_run_gets_a_new_execution_filter(host):
    unit = f"[Service]\nUser=www-data\nKillMode=process\nExecStart={FREIGHT_PATH} 7000 forking\n"
    host.write_file("/etc/systemd/system/freight.service", unit)
    host.write_file("/opt/trigger.sh", TRIGGER_SCRIPT)
    (host.root / "opt/trigger").write_bytes(TRIGGER)
    host.start_unit("freight tocsin")
    wait_until(lambda: ":7000" in host.run_shell("ss -ltn").stdout)
    wrap_unit(host, "freight")
    host.run_shell("""sed -i '/^mode = "observe"/d' /etc/tocsin/tocsin.toml""")
    host.run("config", "reload")
    host.wait_until_serving()
    # This client bypasses the guard, so only an execution filter protects its worker.
    previous_status = host.get_service_status()
    port = previous_status["backend"].rpartition(":")[2]
    host.run_shell(f"setsid bash /opt/trigger.sh {port} /run/resume >/run/client.log 2>&1 &")
    wait_until(lambda: "PONG" in host.run_shell("cat /run/reply", check=False).stdout)
    host.run_shell("systemctl restart freight")
    wait_until(lambda: host.get_service_status().get("pid") not in (None, previous_status["pid"]))
    wait_until(lambda: count_supervisor_channels(host) == 2)
    host.wait_until_serving()

    host.run_shell("bash /opt/trigger.sh 7000 /opt/trigger", check=False)
    wait_for_coverage(host)
    crash_count = len(host.read_events("service_crashed"))
    assert not host.read_events("execution_filter_hit")
    host.run_shell("touch /run/resume")
    wait_until(lambda: host.read_events("execution_filter_hit"))
    assert len(host.read_events("service_crashed")) == crash_count

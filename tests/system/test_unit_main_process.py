"""$MAINPID of an adopted unit stands for the main process, and not for the whole service."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.test_unit_writes import (
    FLUSHED_SOURCE,
    REQUEST_SCRIPT,
    SHUTDOWN_SOURCE,
    adopt_store,
    read_state_file,
    send_request,
)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

SCRIPT_HEADER = """
read main_pid writer_pid <pids
rm pids
wait_for_exit() { while kill -0 $1 2>&-; do sleep 0.1; done; }
"""
FLUSH_COMMANDS = "kill -USR1 $writer_pid; wait_for_exit $writer_pid"
STOP_SETTINGS = "TimeoutStopSec=20\nExecStop=/bin/sh /opt/stop.sh\n"
HANDOVER_SOURCE = """
systemd = ctypes.CDLL("libsystemd.so.0")

def replace_process(*_):
    global main_pid
    if successor_pid := os.fork():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        systemd.sd_notify(0, b"MAINPID=%d" % successor_pid)
        os.kill(main_pid, signal.SIGTERM)
    while os.getppid() == main_pid:
        time.sleep(0.1)
    main_pid = os.getpid()

signal.signal(signal.SIGHUP, replace_process)
signal.signal(signal.SIGTERM, lambda *_: save_and_exit(0))
listener = socket.create_server(("127.0.0.1", 7000))
systemd.sd_notify(0, b"READY=1")
serve_clients(records.append, listener)
"""


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.write_file("/opt/request.sh", REQUEST_SCRIPT)
        yield systemd_host


def read_property(host, name):
    return host.run_shell(f"systemctl show -P {name} store").stdout.strip()


def remove_kill_mode_variable(host):
    """Make the drop-in file like those of version 0.4.0, and confirm "parcel" again."""
    host.run_shell("sed -i /TOCSIN_KILL_MODE/d /etc/systemd/system/store.service.d/tocsin.conf")
    host.run_shell("systemctl stop store; rm -f /var/lib/store/*")
    host.start_unit("store")
    wait_until(lambda: read_state_file(host, "pids") and send_request(host, "ping"))
    assert send_request(host, "parcel")


@pytest.mark.parametrize("states_kill_mode", [True, False])
@pytest.mark.parametrize(
    "commands",
    [
        "kill $MAINPID",
        "kill $main_pid; wait_for_exit $main_pid; kill -9 $MAINPID",
        "kill -9 $MAINPID",
    ],
    ids=["terminate", "escalate", "kill"],
)
def test_writer_outlives_the_main_process_of_the_unit(host, commands, states_kill_mode):
    script = f"{SCRIPT_HEADER}{commands}; wait_for_exit $MAINPID; {FLUSH_COMMANDS}"
    host.write_file("/opt/stop.sh", script)
    adopt_store(host, FLUSHED_SOURCE, STOP_SETTINGS)
    if not states_kill_mode:
        remove_kill_mode_variable(host)
    host.run_shell("systemctl stop store")
    assert read_state_file(host) == "parcel"
    assert read_property(host, "Result") != "timeout"


@pytest.mark.parametrize("kill_mode", ["control-group", "mixed", "process"])
def test_stop_command_runs_before_any_signal_after_a_clean_end(host, kill_mode):
    host.write_file("/opt/stop.sh", f"{SCRIPT_HEADER}kill $main_pid; {FLUSH_COMMANDS}")
    main_pid = adopt_store(host, FLUSHED_SOURCE, f"{STOP_SETTINGS}KillMode={kill_mode}")
    host.run_shell(f"kill {main_pid}")
    wait_until(lambda: read_property(host, "ActiveState") == "inactive")
    assert read_state_file(host) == "parcel"


def test_process_kill_mode_leaves_a_job_running_through_a_restart(host):
    main_pid = adopt_store(host, FLUSHED_SOURCE, "KillMode=process")
    writer_pid = read_state_file(host, "pids").split()[1]
    host.run("service", "restart", "store")
    wait_until(lambda: send_request(host, "ping") not in ("", main_pid))
    assert read_property(host, "NRestarts") == "0"
    host.run_shell(f"kill -USR1 {writer_pid}")
    wait_until(lambda: read_state_file(host) == "parcel")
    assert send_request(host, "ping")


def test_crash_during_the_stop_command_is_final(host):
    script = "kill -SEGV $(bash /opt/request.sh ping); while kill -0 $MAINPID; do sleep 0.1; done"
    host.write_file("/opt/stop.sh", script)
    adopt_store(host, SHUTDOWN_SOURCE, STOP_SETTINGS)
    host.run_shell("systemctl stop store")
    assert read_property(host, "Result") == "signal"


def test_announced_process_succeeds_a_terminated_main_process(host):
    main_pid = adopt_store(host, HANDOVER_SOURCE, "Type=notify\nKillMode=mixed")
    # The end of each process races with its announcement.
    for _ in range(60):
        host.run_shell(f"kill -HUP {main_pid}")
        (main_pid,) = wait_until(lambda: {send_request(host, "ping")} - {"", main_pid})
    host.run_shell("systemctl stop store")
    assert read_state_file(host) == "parcel"


def test_unit_with_a_pam_session_starts_and_restarts(host):
    main_pid = adopt_store(host, SHUTDOWN_SOURCE, "PAMName=runuser")
    host.run_shell(f"kill -SEGV {main_pid}")
    wait_until(lambda: send_request(host, "ping") not in ("", main_pid))

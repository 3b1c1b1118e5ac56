"""The stop and reload procedures of an adopted unit work as they do without Tocsin."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.test_unit_writes import (
    REQUEST_SCRIPT,
    SHUTDOWN_SOURCE,
    adopt_store,
    read_state_file,
    send_request,
)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

# The kernel applies sa_mask at the delivery of SIGINT, so a later SIGTERM cannot end the save.
MASKING_SOURCE = """
open("/etc/store.conf").close()
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
file = ctypes.c_void_p(libc.fopen(b"records", b"a"))
action = (ctypes.c_long * 19)(ctypes.cast(libc.exit, ctypes.c_void_p).value, 1 << 14)
libc.sigaction(signal.SIGINT, action, None)
serve_clients(lambda record: libc.fputs(record, file))
"""
AWAITING_SOURCE = """
import threading
signal_numbers = [signal.SIGINT, signal.SIGTERM]
signal.pthread_sigmask(signal.SIG_BLOCK, signal_numbers)
threading.Thread(target=serve_clients, args=[records.append]).start()
if signal.sigwait(signal_numbers) == signal.SIGINT:
    save_and_exit(0)
os._exit(0)
"""
TWO_PORT_SOURCE = """
import select
listeners = [socket.create_server(("127.0.0.1", port)) for port in (7000, 7001)]
while True:
    with select.select(listeners, [], [])[0][0].accept()[0] as client:
        if (record := client.recv(64)) == b"drain":
            listeners.pop(0).close()
        elif record == b"resume":
            listeners.insert(0, socket.create_server(("127.0.0.1", 7000)))
        client.sendall(b"%d" % main_pid)
"""
SLOW_WORKER_SOURCE = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
for delay_seconds in (0, 7):
    if (worker_pid := os.fork()) == 0:
        time.sleep(delay_seconds)
        serve_clients(records.append)
    signal.sigwait([signal.SIGHUP])
    os.kill(worker_pid, signal.SIGTERM)
    os.wait()
    pathlib.Path("reloaded").write_text("yes")
"""
DAEMON_SOURCE = """
signal.signal(signal.SIGHUP, lambda *_: pathlib.Path("reloaded").write_text("yes"))
listener = socket.create_server(("127.0.0.1", 7000))
pathlib.Path("store.pid").write_text(str(main_pid))
serve_clients(records.append, listener)
"""
DAEMON_SCRIPT = "(python3 /opt/server.py; echo ended) & until [ -s store.pid ]; do sleep 0.1; done"
RESPAWN_SCRIPT = DAEMON_SCRIPT.replace("(", "(until ").replace("echo ended", "do :; done")
EXTENDING_SOURCE = """
notify = ctypes.CDLL("libsystemd.so.0").sd_notify
def extend_timeout():
    for _ in range(10 if any(records) else 0):
        notify(0, b"EXTEND_TIMEOUT_USEC=30000000")
        time.sleep(0.5)
run_with_writer(lambda: signal.signal(signal.SIGTERM, lambda *_: None), extend_timeout)
"""
# The listener is the lock of the file.
LOCKING_SOURCE = """
listener = socket.create_server(("127.0.0.1", 7000))
pathlib.Path("loaded").write_text(str(os.path.exists("records") and open("records").read()))
reader, writer = os.pipe()
if os.fork():
    serve_clients(lambda record: os.write(writer, record), listener)
os.close(writer)
records.append(open(reader, "rb").read())
save_and_exit(3)
"""
DRAINING_SOURCE = """
listener = socket.create_server(("127.0.0.1", 7000))
while True:
    with listener.accept()[0] as client:
        if (record := client.recv(64)) != b"hold":
            records.append(record.replace(b"ping", b""))
            client.sendall(b"%d" % main_pid)
        elif os.fork() == 0:
            listener.close()
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
            pathlib.Path("held").write_text("yes")
            signal.sigwait([signal.SIGTERM])
            time.sleep(1)
            client.sendall(b"done")
            save_and_exit(0)
"""
GATED_DRAINING_SOURCE = DRAINING_SOURCE.replace(
    "signal.sigwait([signal.SIGTERM])", 'while not os.path.exists("resume"): time.sleep(0.1)'
)
WAITING_STOP_SCRIPT = "kill $MAINPID; while kill -0 $MAINPID; do sleep 0.1; done"
RELOAD_SETTING = "ExecReload=/bin/kill -HUP $MAINPID\n"


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.write_file("/opt/request.sh", REQUEST_SCRIPT)
        yield systemd_host


def test_sigterm_does_not_overtake_a_stop_signal_after_an_edit(host):
    host.write_file("/etc/store.conf", "old")
    command = "ExecStart=\nExecStart=/usr/bin/python3 /opt/server.py /etc/store.conf\n"
    adopt_store(host, MASKING_SOURCE, f"{command}ExecStop=/bin/kill -INT $MAINPID")
    host.write_file("/etc/store.conf", "edited")
    host.run_shell("systemctl stop store")
    assert read_state_file(host) == "parcel"


@pytest.mark.parametrize("signal_name", ["INT", "WINCH"])
def test_sigterm_does_not_overtake_a_stop_signal_that_is_being_forwarded(host, signal_name):
    host.write_file("/etc/store.conf", "old")
    main_pid = adopt_store(host, MASKING_SOURCE.replace("SIGINT", f"SIG{signal_name}"))

    def read_status(pid, field):
        return host.run_shell(f"grep ^{field}: /proc/{pid}/status").stdout.split()[1]

    # SIGSTOP stands for a wait for the CPU.
    supervisor_pid = read_status(main_pid, "TracerPid")
    wait_until(lambda: read_status(main_pid, "State") == "S")
    host.run_shell(f"kill -STOP {supervisor_pid}")
    wait_until(lambda: read_status(supervisor_pid, "State") == "T")
    host.run_shell(f"kill -{signal_name} $(systemctl show -P MainPID store); kill {main_pid}")
    wait_until(lambda: read_status(main_pid, "State") == "t")
    host.run_shell(f"kill -CONT {supervisor_pid}")
    wait_until(lambda: host.run_shell(f"kill -0 {main_pid}", check=False).returncode != 0)
    assert read_state_file(host) == "parcel"


def test_sigterm_does_not_overtake_a_stop_signal_that_the_service_awaits(host):
    # SIGSTOP stands for a proxy that waits for the CPU for a second.
    script = "kill -STOP $MAINPID; kill -INT $MAINPID; (sleep 1; kill -CONT $MAINPID) &"
    host.write_file("/opt/stop.sh", script)
    adopt_store(host, AWAITING_SOURCE, "ExecStop=sh /opt/stop.sh")
    for _ in range(20):
        host.run_shell("systemctl reset-failed store; systemctl restart store")
        wait_until(lambda: send_request(host, "ping"))
        assert send_request(host, "parcel")
    assert read_state_file(host) == "parcel" * 20


def test_stop_command_that_runs_as_root_does_not_delay_sigterm(host):
    settings = "PermissionsStartOnly=yes\nTimeoutStopSec=4900ms\nExecStop=/bin/true"
    adopt_store(host, "serve_clients(records.append)", settings)
    host.run_shell("systemctl stop store")
    assert host.run_shell("systemctl show -P Result store").stdout.strip() == "success"


def test_second_port_serves_while_the_first_is_closed(host):
    host.write_file("/opt/control.sh", REQUEST_SCRIPT.replace("7000", "7001"))
    main_pid = adopt_store(host, TWO_PORT_SOURCE)
    host.run_shell("bash /opt/control.sh drain")
    wait_until(lambda: not host.get_service_status()["serving"])
    assert host.run_shell("timeout 20 bash /opt/control.sh resume", check=False).stdout == main_pid
    assert send_request(host, "ping") == main_pid
    host.wait_until_serving()


def test_main_process_may_replace_its_server_slowly(host):
    main_pid = adopt_store(host, SLOW_WORKER_SOURCE, RELOAD_SETTING)
    host.run_shell("systemctl reload store")
    wait_until(lambda: read_state_file(host, "reloaded"))
    assert wait_until(lambda: send_request(host, "ping")) == main_pid


def test_reload_reaches_the_process_of_the_pid_file(host):
    host.write_file("/opt/start.sh", DAEMON_SCRIPT)
    settings = f"{RELOAD_SETTING}Type=forking\nPIDFile=/var/lib/store/store.pid\n"
    main_pid = adopt_store(host, DAEMON_SOURCE, f"{settings}ExecStart=\nExecStart=sh /opt/start.sh")
    host.run_shell("systemctl reload store")
    wait_until(lambda: read_state_file(host, "reloaded") or not send_request(host, "ping"))
    assert send_request(host, "ping") == main_pid


def test_stop_command_reaches_the_service_during_the_undo_of_an_invalid_table(host):
    adopt_store(host, SHUTDOWN_SOURCE, "ExecStop=/bin/bash /opt/request.sh shutdown")
    host.run_shell("""sed -i 's/^mode = "observe"/mode = "enforcing"/' /etc/tocsin/tocsin.toml""")
    host.run("service", "adopt", "store", "--undo")
    assert read_state_file(host) == "parcel"


def test_wrapper_may_withhold_sigterm_from_its_saving_server(host):
    host.write_file("/opt/start.sh", "trap : TERM; python3 /opt/server.py; exit")
    host.write_file("/opt/stop.sh", "printf shutdown >/dev/tcp/127.0.0.1/7000")
    settings = "KillMode=mixed\nExecStart=\nExecStart=sh /opt/start.sh\nExecStop=bash /opt/stop.sh"
    adopt_store(host, SHUTDOWN_SOURCE.replace("save_and_exit(0)", "save_and_exit(4)"), settings)
    host.run_shell("systemctl stop store")
    assert read_state_file(host) == "parcel"


@pytest.mark.parametrize(
    "commands",
    [
        "systemctl stop store",
        "systemctl stop tocsin; systemctl stop store",
        "systemctl stop tocsin; kill -9 $(systemctl show -P MainPID store)",
        "systemctl stop tocsin; systemctl kill -s KILL store",
    ],
    ids=["stop", "stop-without-agent", "main-kill-without-agent", "unit-kill-without-agent"],
)
def test_guard_forwards_nothing_to_a_later_owner_of_the_private_port(host, commands):
    adopt_store(host, SHUTDOWN_SOURCE, "Restart=no")
    setting = 'exempt_networks = ["127.0.0.0/8"]'
    host.run_shell(f"""sed -i '/^name = "store"/a {setting}' /etc/tocsin/tocsin.toml""")
    host.run("config", "reload")
    wait_until(lambda: send_request(host, "ping"))
    port = host.get_service_status()["backend"].rpartition(":")[2]
    host.run_shell(commands, check=False)
    script = "systemctl show -P ActiveState store"
    wait_until(lambda: host.run_shell(script).stdout.strip() in ("inactive", "failed"))
    host.run_shell(f"sed s/7000/{port}/ /opt/server.py >/opt/other.py")
    host.run_shell("systemd-run --uid=nobody python3 /opt/other.py")
    wait_until(lambda: f":{port} " in host.run_shell("ss -Hltn").stdout)
    assert host.run_shell("timeout 3 bash /opt/request.sh ping", check=False).stdout == ""


def test_unit_survives_the_respawn_of_the_process_of_the_pid_file(host):
    host.write_file("/opt/start.sh", RESPAWN_SCRIPT)
    settings = f"{RELOAD_SETTING}Type=forking\nPIDFile=/var/lib/store/store.pid\nRestart=no\n"
    main_pid = adopt_store(host, DAEMON_SOURCE, f"{settings}ExecStart=\nExecStart=sh /opt/start.sh")
    for _ in range(2):
        host.run_shell("rm -f /var/lib/store/reloaded; systemctl reload store")
        wait_until(lambda: read_state_file(host, "reloaded"))
        host.run_shell(f"kill {main_pid}")
        wait_until(lambda pid=main_pid: send_request(host, "ping") not in ("", pid), 20)
        main_pid = send_request(host, "ping")


def test_worker_extends_the_stop_timeout_after_the_main_process_has_ended(host):
    adopt_store(host, EXTENDING_SOURCE, "NotifyAccess=all\nTimeoutStopSec=3")
    host.run_shell("systemctl stop store")
    assert read_state_file(host) == "parcel"


def test_restart_waits_for_a_saving_worker_that_holds_the_listener(host):
    adopt_store(host, LOCKING_SOURCE, "KillMode=process")
    host.run_shell("systemctl restart store")
    wait_until(lambda: send_request(host, "ping"))
    assert read_state_file(host, "loaded") == "parcel"


def test_stop_without_the_agent_keeps_the_connection_of_a_draining_worker(host):
    adopt_store(host, DRAINING_SOURCE)
    host.run_shell("setsid bash /opt/request.sh hold >/run/client.log 2>&1 &")
    wait_until(lambda: read_state_file(host, "held"))
    host.run_shell("systemctl stop tocsin; systemctl stop store")
    assert read_state_file(host) == "parcel"


def test_restart_with_a_stop_command_waits_for_a_worker_that_holds_the_listener(host):
    host.write_file("/opt/stop.sh", WAITING_STOP_SCRIPT)
    adopt_store(host, LOCKING_SOURCE, "KillMode=process\nExecStop=sh /opt/stop.sh")
    host.run_shell("systemctl restart store")
    wait_until(lambda: send_request(host, "ping"))
    assert read_state_file(host, "loaded") == "parcel"


def test_restart_waits_only_stop_timeout_for_a_worker_that_holds_the_listener(host):
    host.write_file("/opt/stop.sh", WAITING_STOP_SCRIPT)
    source = LOCKING_SOURCE.replace("save_and_exit(3)", "save_and_exit(600)")
    main_pid = adopt_store(host, source, "KillMode=process\nExecStop=sh /opt/stop.sh")
    host.run_shell("""sed -i '/^name = "store"/a stop_timeout = "3s"' /etc/tocsin/tocsin.toml""")
    host.run("config", "reload")
    host.run_shell("systemctl restart store")
    wait_until(lambda: send_request(host, "ping") not in ("", main_pid))


def test_start_after_sigkill_waits_for_a_worker_that_holds_the_listener(host):
    adopt_store(host, LOCKING_SOURCE, "KillMode=process")
    host.run_shell("rm /var/lib/store/loaded; systemctl kill --kill-whom=main -s KILL store")
    assert wait_until(lambda: read_state_file(host, "loaded")) == "parcel"


def test_start_waits_for_the_listener_of_a_supervisor_that_has_not_reconnected(host):
    host.write_file("/opt/stop.sh", WAITING_STOP_SCRIPT)
    source = LOCKING_SOURCE.replace(
        "save_and_exit(3)", 'while not os.path.exists("resume"): time.sleep(0.1)\nsave_and_exit(3)'
    )
    host.write_file("/var/lib/store/resume", "")
    main_pid = adopt_store(host, source, "KillMode=process\nExecStop=sh /opt/stop.sh")
    supervisor_pid = host.run_shell(f"grep TracerPid /proc/{main_pid}/status").stdout.split()[1]
    host.run_shell("cd /var/lib/store; rm resume loaded")
    host.run_shell(f"systemctl stop tocsin; systemctl stop store; kill -STOP {supervisor_pid}")
    host.run_shell("systemctl start store")
    wait_until(lambda: "store.sock" in host.run_shell("ss -Hx state established").stdout)
    host.run_shell(f"kill -CONT {supervisor_pid}; touch /var/lib/store/resume")
    assert wait_until(lambda: read_state_file(host, "loaded")) == "parcel"


@pytest.mark.parametrize("options", [[], ["--force"]], ids=["plain", "forced"])
def test_service_restart_fails_for_a_stopped_unit_with_a_leftover_worker(host, options):
    adopt_store(host, GATED_DRAINING_SOURCE, "KillMode=process")
    host.run_shell("setsid bash /opt/request.sh hold >/run/client.log 2>&1 &")
    wait_until(lambda: read_state_file(host, "held"))
    host.run_shell("systemctl stop store")
    assert host.run("service", "restart", *options, "store", check=False).returncode != 0
    host.run_shell("touch /var/lib/store/resume")
    assert wait_until(lambda: read_state_file(host)) == "parcel"


def test_stopped_unit_is_not_serving_although_a_worker_holds_the_listener(host):
    host.write_file("/opt/stop.sh", WAITING_STOP_SCRIPT)
    source = LOCKING_SOURCE.replace("save_and_exit(3)", "save_and_exit(600)")
    adopt_store(host, source, "KillMode=process\nExecStop=sh /opt/stop.sh")
    host.wait_until_serving()
    host.run_shell("systemctl stop store")
    wait_until(lambda: not host.get_service_status()["serving"])


def test_second_adoption_does_not_list_the_supervisor_of_a_leftover_worker(host):
    adopt_store(host, GATED_DRAINING_SOURCE, "KillMode=process")
    host.run_shell("setsid bash /opt/request.sh hold >/run/client.log 2>&1 &")
    wait_until(lambda: read_state_file(host, "held"))
    host.run("service", "adopt", "store", "--undo")
    wait_until(lambda: send_request(host, "ping"))
    assert "/usr/lib/tocsin" not in host.run("service", "adopt", "store").stdout


def kill_agent_during_drain(host):
    host.run_shell("setsid bash /opt/request.sh hold >/run/client.log 2>&1 &")
    wait_until(lambda: read_state_file(host, "held"))
    host.run_shell("systemctl stop --no-block store")
    wait_until(lambda: host.run_shell("systemctl show -P MainPID store").stdout.strip() == "0")
    host.run_shell("systemctl kill --kill-whom=main -s KILL tocsin")


@pytest.mark.parametrize("kill_mode", ["process", "unstated"])
def test_agent_crash_keeps_the_connection_of_a_draining_worker(host, kill_mode):
    host.write_file("/opt/stop.sh", WAITING_STOP_SCRIPT)
    settings = {
        "process": "KillMode=process",
        "unstated": "UnsetEnvironment=TOCSIN_KILL_MODE\nExecStop=sh /opt/stop.sh",
    }
    adopt_store(host, GATED_DRAINING_SOURCE, settings[kill_mode])
    kill_agent_during_drain(host)
    host.run_shell("touch /var/lib/store/resume")
    assert wait_until(lambda: read_state_file(host), 20) == "parcel"


def test_unit_starts_after_the_supervisor_of_a_leftover_worker_has_reconnected(host):
    main_pid = adopt_store(host, GATED_DRAINING_SOURCE, "KillMode=process\nRestart=no")
    kill_agent_during_drain(host)
    host.run_shell("systemctl restart tocsin")
    wait_until(lambda: host.get_service_status().get("build_id"))
    host.run_shell("echo '# Another build.' >>/opt/server.py; systemctl start store")
    wait_until(lambda: send_request(host, "ping") not in ("", main_pid))
    # A worker of the old build gets no more execution filters, so its connection must end.
    wait_until(lambda: not host.run_shell("ss -Ht state established dport = 7000").stdout)


def test_restart_keeps_the_connection_of_a_draining_worker(host):
    source = GATED_DRAINING_SOURCE.replace('write_text("yes")', "write_text(str(os.getpid()))")
    main_pid = adopt_store(host, source, "KillMode=process")
    host.run_shell("setsid bash /opt/request.sh hold >/run/client.log 2>&1 &")
    worker_pid = wait_until(lambda: read_state_file(host, "held"))
    host.run_shell("systemctl restart store")
    wait_until(lambda: send_request(host, "ping") not in ("", main_pid))
    host.run_shell("touch /var/lib/store/resume")
    wait_until(lambda: host.run_shell(f"kill -0 {worker_pid}", check=False).returncode != 0)
    assert read_state_file(host) == "parcel"


def test_low_byte_of_the_supervisor_id_is_never_zero(host):
    """A guard of version 0.4.0 reads only that byte of the build flag."""
    script = "until (( $(echo $BASHPID) % 256 == remainder )); do :; done"
    host.write_file("/opt/advance_pid.sh", f"remainder=$(</opt/remainder)\n{script}")
    host.write_file("/opt/remainder", "1")
    adopt_store(host, "serve_clients(records.append)", "ExecStartPre=bash /opt/advance_pid.sh")
    for remainder in range(247, 255):
        host.write_file("/opt/remainder", str(remainder))
        host.run_shell("systemctl reset-failed store; systemctl restart store")
        main_pid = wait_until(lambda: send_request(host, "ping"))
        line = host.run_shell(f"grep TracerPid /proc/{main_pid}/status").stdout
        assert int(line.split()[1]) % 256 != 0


def test_stop_command_sees_the_end_of_the_process_of_the_pid_file(host):
    host.write_file("/opt/start.sh", DAEMON_SCRIPT.replace("echo ended", "sleep 600"))
    wait_command = "while kill -0 $MAINPID; do sleep 0.1; done"
    host.write_file("/opt/stop.sh", f"kill -USR1 $MAINPID; {wait_command}; echo yes >flushed")
    settings = "Type=forking\nPIDFile=/var/lib/store/store.pid\nExecStop=sh /opt/stop.sh\n"
    settings += "TimeoutStopSec=10\nExecStart=\nExecStart=sh /opt/start.sh"
    adopt_store(host, DAEMON_SOURCE, settings)
    host.run_shell("rm -f /var/lib/store/flushed; systemctl stop store")
    assert read_state_file(host, "flushed")

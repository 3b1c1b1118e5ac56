"""An adopted unit keeps the confirmed writes that it keeps without Tocsin."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.wrapped_units import wrap_unit

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

UNIT_TEXT = """[Service]
User=www-data
StateDirectory=store
WorkingDirectory=/var/lib/store
Restart=on-failure
LimitCORE=0
ExecStart=/usr/bin/python3 /opt/server.py
"""
# Every request but "ping" is a record. The reply is the ID of the main process.
COMMON_SOURCE = """
import ctypes, os, pathlib, signal, socket, sys, time
main_pid = os.getpid()
records = []

def serve_clients(add_record, listener=None):
    listener = listener or socket.create_server(("127.0.0.1", 7000))
    while True:
        with listener.accept()[0] as client:
            if (record := client.recv(64)) != b"ping":
                add_record(record)
            client.sendall(b"%d" % main_pid)

def save_and_exit(delay_seconds):
    time.sleep(delay_seconds if any(records) else 0)
    with open("records", "ab") as file:
        file.writelines(records)
    os._exit(0)

def run_with_writer(prepare_writer, wait_for_flush):
    reader, writer = os.pipe()
    if os.fork():
        serve_clients(lambda record: os.write(writer, record))
    prepare_writer()
    pathlib.Path("pids").write_text(f"{main_pid} {os.getpid()}")
    os.close(writer)
    records.append(open(reader, "rb").read())
    wait_for_flush()
    save_and_exit(0.3)
"""
DRAINING_SOURCE = """
run_with_writer(lambda: signal.signal(signal.SIGTERM, signal.SIG_IGN), lambda: None)
"""
BUSY_SOURCE = """
run_with_writer(
    lambda: signal.signal(signal.SIGTERM, lambda *_: None),
    lambda: [time.sleep(0.1) for _ in range(6000)],
)
"""
FLUSHED_SOURCE = """
run_with_writer(
    lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]),
    lambda: signal.sigwait([signal.SIGUSR1]),
)
"""
WATCHDOG_SOURCE = """
if os.fork() == 0:
    signal.signal(signal.SIGTERM, lambda *_: save_and_exit(12))
    serve_clients(records.append)
while True:
    ctypes.CDLL("libsystemd.so.0").sd_notify(0, b"WATCHDOG=1")
    time.sleep(0.5)
"""
INTERRUPTED_SOURCE = """
if os.fork() == 0:
    signal.signal(signal.SIGINT, lambda *_: save_and_exit(0.3))
    serve_clients(records.append)
os.wait()
"""
# The record "hold" makes the worker wait for the end of that connection, and then save.
SESSION_SOURCE = """
listener = socket.create_server(("127.0.0.1", 7000))
if os.fork():
    os.wait()
    sys.exit()
while True:
    with listener.accept()[0] as client:
        if (record := client.recv(64)) == b"hold":
            signal.signal(signal.SIGTERM, lambda *_: None)
            pathlib.Path("held").write_text("yes")
            try:
                client.recv(64)
            except ConnectionError:
                save_and_exit(0.3)
        records += [record] * (record != b"ping")
        client.sendall(b"%d" % main_pid)
"""
SEMAPHORE_SOURCE = """
import mmap
lock = ctypes.byref(ctypes.c_char.from_buffer(mmap.mmap(os.open("/opt/lock", os.O_RDWR), 64)))
libc = ctypes.CDLL(None)
"""
# Crashes the process of its argument during a query, and takes longer than a stall to answer.
BACKEND_SOURCE = """
libc.sem_init(lock, 1, 0)
client = socket.create_server(("127.0.0.1", 7001)).accept()[0]
os.kill(int(sys.argv[1]), signal.SIGSEGV)
time.sleep(13)
libc.sem_post(lock)
"""
QUERYING_SOURCE = """
def run_query():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    backend = socket.create_connection(("127.0.0.1", 7001))
    {wait_call}

listener = socket.create_server(("127.0.0.1", 7000))
if os.fork() == 0:
    serve_clients(lambda record: record == b"query" and run_query(), listener)
os.wait()
"""
SHUTDOWN_SOURCE = """
serve_clients(lambda record: save_and_exit(0) if record == b"shutdown" else records.append(record))
"""
PID_FILE_SOURCE = """
with open("store.pid", "x") as file:
    print(main_pid, file=file)
serve_clients(records.append)
"""
# The arguments are the signal that ends the front end, and optionally its receiver.
STOP_SCRIPT = """
read main_pid writer_pid <pids
kill -$1 ${2:-$main_pid}
sleep 3
kill -USR1 $writer_pid
while kill -0 $writer_pid; do sleep 0.1; done
rm pids
"""
REQUEST_SCRIPT = "exec 3<>/dev/tcp/127.0.0.1/7000; printf $1 >&3; cat <&3"


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.write_file("/opt/request.sh", REQUEST_SCRIPT)
        systemd_host.write_file("/opt/stop.sh", STOP_SCRIPT)
        yield systemd_host


def send_request(host, text):
    return host.run_shell(f"timeout 20 bash /opt/request.sh {text}", check=False).stdout


def read_state_file(host, name="records"):
    return host.run_shell(f"cat /var/lib/store/{name}", check=False).stdout


def adopt_store(host, source, settings=""):
    """Return the ID of the main process, once the adopted service has confirmed "parcel"."""
    host.write_file("/opt/server.py", COMMON_SOURCE + source)
    host.write_file("/etc/systemd/system/store.service", f"{UNIT_TEXT}{settings}\n")
    host.start_unit("store tocsin")
    wait_until(lambda: send_request(host, "ping"))
    wrap_unit(host, "store")
    main_pid = wait_until(lambda: send_request(host, "ping"))
    if "run_with_writer" in source:
        wait_until(lambda: read_state_file(host, "pids").startswith(f"{main_pid} "))
    assert send_request(host, "parcel") == main_pid
    return main_pid


def kill_and_wait_for_restart(host, main_pid, signal_name):
    host.run_shell(f"kill -{signal_name} {main_pid}")
    wait_until(lambda: send_request(host, "ping") not in ("", main_pid))


def test_silent_client_does_not_delay_the_restart_after_a_crash(host):
    main_pid = adopt_store(host, SESSION_SOURCE)
    host.run_shell("setsid bash /opt/request.sh hold >/run/client.log 2>&1 &")
    wait_until(lambda: read_state_file(host, "held"))
    kill_and_wait_for_restart(host, main_pid, "SEGV")
    assert read_state_file(host) == "parcel"


def test_writer_that_ignores_sigterm_drains_its_pipe_after_a_crash(host):
    kill_and_wait_for_restart(host, adopt_store(host, DRAINING_SOURCE), "SEGV")
    assert read_state_file(host) == "parcel"


@pytest.mark.parametrize("signal_name", ["SEGV", "KILL"])
def test_watchdog_does_not_end_a_save_that_follows_the_main_process(host, signal_name):
    main_pid = adopt_store(host, WATCHDOG_SOURCE, "WatchdogSec=8")
    kill_and_wait_for_restart(host, main_pid, signal_name)
    assert read_state_file(host) == "parcel"


@pytest.mark.parametrize(
    "command",
    [
        "/bin/sh /opt/stop.sh TERM",
        "/bin/sh /opt/stop.sh SEGV",
        "+/bin/sh /opt/stop.sh TERM",
        "/bin/sh /opt/stop.sh TERM $MAINPID",
    ],
    ids=["plain", "crash", "root", "main-pid"],
)
def test_stop_script_flushes_a_writer_after_the_main_process_has_ended(host, command):
    adopt_store(host, FLUSHED_SOURCE, f"ExecStop={command}")
    host.run_shell("systemctl stop store")
    assert read_state_file(host) == "parcel"
    assert "timeout" not in host.run_shell("systemctl show -P Result store").stdout


@pytest.mark.parametrize("signal_name", ["SEGV", "KILL"])
def test_worker_gets_the_kill_signal_of_its_unit(host, signal_name):
    main_pid = adopt_store(host, INTERRUPTED_SOURCE, "KillSignal=SIGINT")
    kill_and_wait_for_restart(host, main_pid, signal_name)
    assert read_state_file(host) == "parcel"


def test_writer_that_ignores_sigterm_saves_after_a_long_sleep(host):
    source = DRAINING_SOURCE.replace("lambda: None", "lambda: any(records) and time.sleep(20)")
    kill_and_wait_for_restart(host, adopt_store(host, source), "SEGV")
    assert read_state_file(host) == "parcel"


@pytest.mark.parametrize("source", [FLUSHED_SOURCE, INTERRUPTED_SOURCE], ids=["writer", "listener"])
def test_worker_saves_if_the_stop_script_waits_for_the_main_process(host, source):
    host.write_file("/opt/stop.sh", "kill $MAINPID; while kill -0 $MAINPID; do sleep 0.1; done")
    source = source.replace("SIGUSR1", "SIGTERM").replace("SIGINT", "SIGTERM")
    adopt_store(host, source, "TimeoutStopSec=20\nExecStop=/bin/sh /opt/stop.sh")
    host.run_shell("systemctl stop store")
    assert read_state_file(host) == "parcel"
    assert "timeout" not in host.run_shell("systemctl show -P Result store").stdout


@pytest.mark.parametrize("kill_mode", ["process", "control-group"])
def test_undo_finishes_in_a_process_of_the_unit(host, kill_mode):
    source = 'serve_clients(lambda record: record == b"undo" and os.system("sh /opt/undo.sh &"))'
    host.write_file("/opt/undo.sh", "tocsin service adopt store --undo")
    main_pid = adopt_store(host, source, f"User=root\nKillMode={kill_mode}\nTimeoutStopSec=5")
    send_request(host, "undo")
    wait_until(lambda: send_request(host, "ping") not in ("", main_pid))
    assert "adopt store" not in host.config_path.read_text()


@pytest.mark.parametrize("wait_call", ["backend.recv(1)", "libc.sem_wait(lock)"])
def test_worker_that_waits_for_another_unit_finishes_after_a_crash(host, wait_call):
    host.run_shell("install -m 666 /etc/hostname /opt/lock; : >/opt/lock; truncate -s 64 /opt/lock")
    host.write_file("/opt/backend.py", COMMON_SOURCE + SEMAPHORE_SOURCE + BACKEND_SOURCE)
    main_pid = adopt_store(host, SEMAPHORE_SOURCE + QUERYING_SOURCE.format(wait_call=wait_call))
    host.run_shell(f"systemd-run python3 /opt/backend.py {main_pid}")
    wait_until(lambda: ":7001" in host.run_shell("ss -Hltn").stdout)
    assert host.run_shell("bash /opt/request.sh query").stdout == main_pid


def test_stop_command_reaches_the_service_during_an_undo(host):
    adopt_store(host, SHUTDOWN_SOURCE, "ExecStop=/bin/bash /opt/request.sh shutdown")
    text = "[Unit]\nRequires=store.service\n[Service]\nExecStart=/bin/sleep 600\n"
    host.write_file("/etc/systemd/system/app.service", text)
    host.start_unit("app")
    host.run("service", "adopt", "store", "--undo")
    assert read_state_file(host) == "parcel"
    assert host.run_shell("systemctl is-active store app").stdout.split() == ["active"] * 2


def test_refused_undo_stops_nothing(host):
    main_pid = adopt_store(host, SHUTDOWN_SOURCE)
    host.add_service(name="other", listen="127.0.0.1:7001", command=["/opt/missing", "{port}"])
    assert host.run("service", "adopt", "store", "--undo", check=False).returncode != 0
    assert send_request(host, "ping") == main_pid


def test_undo_without_the_agent_stops_nothing(host):
    main_pid = adopt_store(host, SHUTDOWN_SOURCE)
    host.run_shell("systemctl stop tocsin")
    assert host.run("service", "adopt", "store", "--undo", check=False).returncode != 0
    host.run_shell(f"kill -0 {main_pid}")


@pytest.mark.parametrize("signal_name", ["SEGV", "KILL"])
def test_pid_file_is_removed_when_the_unit_ends(host, signal_name):
    main_pid = adopt_store(host, PID_FILE_SOURCE, "PIDFile=/var/lib/store/store.pid")
    kill_and_wait_for_restart(host, main_pid, signal_name)


@pytest.mark.parametrize("states_kill_mode", [True, False])
def test_apache_workers_do_not_delay_the_restart_until_stop_timeout(host, states_kill_mode):
    def fetch_page():
        return host.run_shell("curl -sm 5 127.0.0.1", check=False).stdout

    host.start_unit("apache2 tocsin")
    wrap_unit(host, "apache2")
    host.run_shell("""sed -i '/^name = "apache2"/a stop_timeout = "600s"' /etc/tocsin/*.toml""")
    host.run("config", "reload")
    drop_in_path = "/etc/systemd/system/apache2.service.d/tocsin.conf"
    if not states_kill_mode:
        host.run_shell(f"sed -i /TOCSIN_KILL_MODE/d {drop_in_path}")
    host.run_shell("systemctl daemon-reload; systemctl restart apache2")
    wait_until(fetch_page)
    main_pid = host.run_shell("cat /run/apache2/apache2.pid").stdout
    host.run_shell(f"kill -SEGV {main_pid}")
    wait_until(lambda: host.run_shell("cat /run/apache2/apache2.pid").stdout != main_pid)
    wait_until(fetch_page)


@pytest.mark.parametrize("signal_name", ["SEGV", "KILL"])
def test_mixed_kill_mode_kills_a_busy_worker_after_a_crash(host, signal_name):
    main_pid = adopt_store(host, BUSY_SOURCE, "KillMode=mixed")
    host.run_shell("""sed -i '/^name = "store"/a stop_timeout = "600s"' /etc/tocsin/*.toml""")
    host.run("config", "reload")
    kill_and_wait_for_restart(host, main_pid, signal_name)

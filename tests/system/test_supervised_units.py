"""A unit behaves the same under systemd with and without `tocsin exec`."""

import os
import signal
from pathlib import Path

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.wrapped_units import wrap_unit

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

SERVER_COMMAND = "/usr/bin/python3 /opt/server.py 7000 /var/lib/store"
EXEC_PREFIX = "/usr/bin/tocsin exec --service store --"
EXEC_COMMAND = f"{EXEC_PREFIX} {SERVER_COMMAND}"
UNIT_TEXT = """[Unit]
StartLimitIntervalSec=0
[Service]
User=www-data
StateDirectory=store
Restart=on-abort
ExecReload=/bin/kill -HUP $MAINPID
"""
UNIT_SETTINGS = {
    "simple": f"ExecStart={SERVER_COMMAND}",
    "sigwait": f"ExecStart={SERVER_COMMAND} sigwait",
    "sigint": f"KillSignal=SIGINT\nExecStart={SERVER_COMMAND} sigwait",
    "notify": f"Type=notify\nKillMode=mixed\nWatchdogSec=1h\nExecStart={SERVER_COMMAND}",
    "forking": f"Type=forking\nExecStart={SERVER_COMMAND} daemon",
}
CLEAN_RESTART = ["started", "15", "saved", "started"]


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        source = Path(__file__).with_name("supervised_server.py").read_text()
        systemd_host.write_file("/opt/server.py", source)
        yield systemd_host


def run_command(host, command):
    script = f"bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; printf {command} >&3; cat <&3'"
    return host.run_shell(script, check=False).stdout


def read_log(host, directory="store"):
    return host.run_shell(f"cat /var/lib/{directory}/log", check=False).stdout.split()


def read_state(host):
    return host.run_shell("systemctl show -p ActiveState,Result,NRestarts store").stdout.split()


def start_store(host, kind):
    host.write_file("/etc/systemd/system/store.service", f"{UNIT_TEXT}{UNIT_SETTINGS[kind]}\n")
    host.start_unit("store tocsin")
    wait_until(lambda: run_command(host, "ping"))


def record_lifecycle(host):
    """Return what the service and systemd observe during a reload, a restart, a kill and a stop."""
    host.run_shell("rm /var/lib/store/log; systemctl reload store")
    wait_until(lambda: read_log(host))
    observations = [run_command(host, "watchdog")]
    host.run_shell("systemctl restart store; echo restarted >>/var/lib/store/log")
    pid = wait_until(lambda: run_command(host, "ping"))
    log = read_log(host)
    observations.append("launched" in log[: log.index("restarted")])
    host.run_shell(f"kill -KILL {pid}")
    wait_until(lambda: {"ActiveState=failed", "NRestarts=1"} & set(read_state(host)))
    assert "NRestarts=1" in read_state(host)
    wait_until(lambda: run_command(host, "ping") and "ActiveState=active" in read_state(host))
    host.run_shell("systemctl stop store")
    log = [line for line in read_log(host) if line != "restarted"]
    return [*observations, read_state(host), log]


@pytest.mark.parametrize("kind", UNIT_SETTINGS)
def test_adoption_changes_nothing_that_the_service_or_systemd_observes(host, kind):
    start_store(host, kind)
    expected = record_lifecycle(host)
    start_store(host, kind)
    wrap_unit(host, "store")
    wait_until(lambda: run_command(host, "ping"))
    assert record_lifecycle(host) == expected


@pytest.mark.parametrize("user", ["root", "tocsin"])
def test_service_restart_leaves_the_unit_active(host, user):
    start_store(host, "notify")
    drop_in = "[Service]\nExecStop=/bin/touch /var/lib/store/stopped\n"
    host.write_file("/etc/systemd/system/store.service.d/stop.conf", drop_in)
    wrap_unit(host, "store")
    old_pid = run_command(host, "ping")
    host.run_shell("rm -f /var/lib/store/log /var/lib/store/stopped")
    host.run_shell(f"runuser -u {user} tocsin service restart store")
    wait_until(lambda: run_command(host, "ping") not in ("", old_pid))
    assert read_log(host) == CLEAN_RESTART[1:]
    assert "ActiveState=active" in read_state(host)
    assert (host.root / "var/lib/store/stopped").exists() == (user == "root")


def test_command_service_saves_after_a_crash_of_the_packaged_agent(host):
    host.run_shell("install -d -o tocsin /var/lib/tocsin/store")
    command = ["/usr/bin/python3", "/opt/server.py", "{port}", "/var/lib/tocsin/store"]
    host.add_service(name="store", listen="127.0.0.1:7000", command=command)
    host.start_unit("tocsin")
    host.wait_until_serving()
    host.run_shell("systemctl kill --kill-whom=main --signal=KILL tocsin")
    wait_until(lambda: read_log(host, "tocsin/store").count("started") == 2)
    assert read_log(host, "tocsin/store") == CLEAN_RESTART


def test_command_service_keeps_tmp_after_a_crash_of_the_packaged_agent(host):
    host.run_shell("install -d -o tocsin /var/lib/tocsin/store")
    command = ["/usr/bin/python3", "/opt/server.py", "{port}", "/var/lib/tocsin/store", "use-tmp"]
    host.add_service(name="store", listen="127.0.0.1:7000", command=command)
    host.start_unit("tocsin")
    host.wait_until_serving()
    host.run_shell("systemctl kill --kill-whom=main --signal=KILL tocsin")
    wait_until(lambda: read_log(host, "tocsin/store").count("started") == 2)
    assert read_log(host, "tocsin/store") == CLEAN_RESTART


def write_exec_unit(host, unit_settings, **settings):
    host.add_service(
        name="store", listen="127.0.0.1:7000", service_port=7000, user="www-data", **settings
    )
    host.write_file("/etc/systemd/system/store.service", f"{UNIT_TEXT}{unit_settings}\n")


@pytest.mark.parametrize("kill_mode", ["control-group", "mixed"])
@pytest.mark.parametrize("mode", ["abort", "close"])
def test_unit_stop_by_sigint_is_final(host, mode, kill_mode):
    settings = f"KillSignal=SIGINT\nKillMode={kill_mode}\nTimeoutStopSec=10\n"
    write_exec_unit(host, f"{settings}ExecStart={EXEC_COMMAND} {mode}", stop_timeout="1ms")
    host.start_unit("tocsin store")
    wait_until(lambda: run_command(host, "ping"))
    # The save lasts far longer than stop_timeout.
    host.run_shell("cd /var/lib/store; touch hold; (sleep 1.5; rm hold) & systemctl stop store")
    assert read_log(host) == ["started", "2", "saved"]


def test_start_does_not_time_out_without_the_agent(host):
    write_exec_unit(host, f"Type=notify\nTimeoutStartSec=3\nExecStart={EXEC_COMMAND}")
    host.run_shell("systemctl daemon-reload; systemctl stop tocsin")
    assert host.run_shell("timeout 4 systemctl start store", check=False).returncode == 124
    host.start_unit("tocsin")
    wait_until(lambda: "ActiveState=active" in read_state(host))


def test_start_does_not_time_out_while_another_service_stops(host):
    host.run_shell("install -d -o tocsin /var/lib/tocsin/other; touch /var/lib/tocsin/other/hold")
    command = ["/usr/bin/python3", "/opt/server.py", "{port}", "/var/lib/tocsin/other"]
    host.add_service(name="other", listen="127.0.0.1:7001", command=command)
    write_exec_unit(host, f"Type=notify\nTimeoutStartSec=5\nExecStart={EXEC_COMMAND}")
    host.start_unit("tocsin")
    wait_until(lambda: read_log(host, "tocsin/other"))
    host.run_shell("""sed -i 's/"other"/"renamed"/' /etc/tocsin/tocsin.toml""")
    host.run("config", "reload")
    assert host.run_shell("timeout 7 systemctl start store", check=False).returncode == 124
    host.run_shell("rm /var/lib/tocsin/other/hold")
    wait_until(lambda: "ActiveState=active" in read_state(host))


def test_start_without_the_agent_survives_reloads_of_systemd(host):
    write_exec_unit(host, f"Type=notify\nTimeoutStartSec=3\nExecStart={EXEC_COMMAND}")
    host.run_shell("systemctl daemon-reload; systemctl stop tocsin")
    assert host.run_shell("timeout 3.4 systemctl start store", check=False).returncode == 124
    for _ in range(5):
        host.run_shell("systemctl daemon-reload")
    assert "ActiveState=activating" in read_state(host)


@pytest.mark.parametrize(
    "settings, result",
    [("WatchdogSec=3", "watchdog"), ("Type=notify\nTimeoutStartSec=3", "timeout")],
)
def test_hung_start_is_ended_by_the_timeouts_of_the_unit(host, settings, result):
    command = f"{EXEC_PREFIX} /bin/sleep 600"
    write_exec_unit(host, f"{settings}\nRestart=no\nLimitCORE=0\nExecStart={command}")
    host.start_unit("tocsin")
    host.run_shell("systemctl start --no-block store")
    wait_until(lambda: f"Result={result}" in read_state(host))


def test_launcher_that_names_the_main_process_does_not_make_the_unit_ready(host):
    source = f"""
import ctypes, subprocess
script = "until [ -e /run/proceed ]; do sleep 0.1; done; exec {SERVER_COMMAND}"
pid = subprocess.Popen(["sh", "-c", script]).pid
ctypes.CDLL("libsystemd.so.0").sd_notify(0, b"MAINPID=%d" % pid)
"""
    host.write_file("/opt/launch.py", source)
    write_exec_unit(host, f"Type=notify\nExecStart={EXEC_PREFIX} /usr/bin/python3 /opt/launch.py")
    host.start_unit("tocsin")
    assert host.run_shell("timeout 3 systemctl start store", check=False).returncode == 124
    host.run_shell("touch /run/proceed")
    wait_until(lambda: "ActiveState=active" in read_state(host))


def test_forking_unit_is_ready_although_its_launcher_names_the_main_process(host):
    source = f"""
import ctypes, subprocess
pid = subprocess.Popen("{SERVER_COMMAND}".split(), env={{}}).pid
ctypes.CDLL("libsystemd.so.0").sd_notify(0, b"MAINPID=%d" % pid)
"""
    host.write_file("/opt/launch.py", source)
    settings = "Type=forking\nNotifyAccess=all\nExecStart=/usr/bin/python3 /opt/launch.py\n"
    host.write_file("/etc/systemd/system/store.service", UNIT_TEXT + settings)
    host.start_unit("store tocsin")
    wait_until(lambda: run_command(host, "ping"))
    wrap_unit(host, "store")
    assert "ActiveState=active" in read_state(host)


def test_exec_in_a_start_script_does_not_repeat_a_broadcast(host):
    number = int(signal.SIGRTMIN + 1)  # Unlike SIGTERM, two of these are never merged.
    host.write_file("/opt/start.sh", f"trap : TERM {number}\n{EXEC_COMMAND} sigwait\n")
    write_exec_unit(host, "ExecStart=/bin/sh /opt/start.sh")
    host.start_unit("tocsin store")
    wait_until(lambda: run_command(host, "ping"))
    host.run_shell(f"systemctl kill --signal={number} store")
    wait_until(lambda: len(read_log(host)) > 1)
    host.run_shell("systemctl stop store")
    assert read_log(host) == ["started", str(number), "15", "saved"]


def test_worker_of_another_user_saves_during_a_stop(host):
    worker = "setsid setpriv --reuid=nobody /usr/bin/python3 /opt/server.py 7001 /var/lib/worker"
    host.run_shell("install -d -o nobody /var/lib/worker")
    host.write_file("/opt/start.sh", f"{worker} &\nexec {SERVER_COMMAND}\n")
    settings = "User=root\nKillMode=process\n"
    write_exec_unit(host, f"{settings}ExecStart={EXEC_PREFIX} /bin/sh /opt/start.sh")
    host.start_unit("tocsin store")
    wait_until(lambda: run_command(host, "ping") and read_log(host, "worker"))
    host.run_shell("cd /var/lib/worker; touch hold; (sleep 5; rm hold) & systemctl stop store")
    assert read_log(host, "worker") == CLEAN_RESTART[:3]


def test_pause_after_a_signal_is_no_unit_stop(host):
    write_exec_unit(host, f"ExecStart={EXEC_COMMAND}")
    host.start_unit("tocsin store")
    pid = wait_until(lambda: run_command(host, "ping"))
    host.run_shell("for name in HUP STOP CONT; do systemctl kill -s $name store; sleep 0.5; done")
    assert run_command(host, "ping") == pid
    host.run_shell(f"kill -ABRT {pid}")
    wait_until(lambda: run_command(host, "ping") not in ("", pid))
    assert "NRestarts=0" in read_state(host)


def test_unit_restarts_if_the_restart_after_a_crash_fails(host):
    host.write_file("/opt/start.sh", f"mkdir /run/store/lock && exec {SERVER_COMMAND}\n")
    write_exec_unit(host, f"RuntimeDirectory=store\nExecStart={EXEC_PREFIX} /bin/sh /opt/start.sh")
    host.start_unit("tocsin store")
    pid = wait_until(lambda: run_command(host, "ping"))
    host.run_shell(f"kill -ABRT {pid}")
    wait_until(lambda: {"ActiveState=failed", "NRestarts=1"} & set(read_state(host)))
    assert "NRestarts=1" in read_state(host)
    wait_until(lambda: run_command(host, "ping"))


@pytest.mark.parametrize("access, expected_status", [("main", ""), ("all", "helper")])
def test_adoption_keeps_the_notify_access(host, access, expected_status):
    drop_in = f"[Service]\nNotifyAccess={access}\n"
    host.write_file("/etc/systemd/system/store.service.d/access.conf", drop_in)
    start_store(host, "notify")
    wrap_unit(host, "store")
    wait_until(lambda: run_command(host, "notify"))
    wait_until(lambda: host.run_shell("systemctl show -P StatusErrno store").stdout.strip() == "1")
    assert host.run_shell("systemctl show -P StatusText store").stdout.strip() == expected_status


@pytest.mark.parametrize("allowed_calls", ["@setuid", "setuid"])
def test_server_changes_its_user_in_a_unit_that_denies_privileged_calls(host, allowed_calls):
    filters = ["@system-service", "~@privileged", allowed_calls, "ptrace pidfd_getfd seccomp"]
    settings = "".join(f"SystemCallFilter={calls}\n" for calls in filters)
    write_exec_unit(host, f"User=root\n{settings}ExecStart={EXEC_COMMAND} setuid")
    host.start_unit("tocsin store")
    wait_until(lambda: "Result=success" not in read_state(host) or run_command(host, "ping"))
    assert "Result=success" in read_state(host)


def test_syscall_allow_list_of_version_0_4_0_suffices(host):
    filters = [
        "@basic-io @file-system @io-event @ipc @network-io @process @signal",
        "ioctl madvise mremap sysinfo uname",
        "ptrace pidfd_open pidfd_getfd process_vm_readv process_vm_writev seccomp",
    ]
    settings = "".join(f"SystemCallFilter={calls}\n" for calls in filters)
    write_exec_unit(host, f"{settings}Restart=no\nExecStart={EXEC_COMMAND} worker")
    host.start_unit("tocsin store")
    wait_until(lambda: "Result=success" not in read_state(host) or read_log(host))
    assert "Result=success" in read_state(host)
    assert run_command(host, "ping")
    host.run_shell(f"kill -ABRT {host.get_service_status()['pid']}")
    wait_until(lambda: read_log(host) == CLEAN_RESTART)


def test_job_of_another_user_does_not_delay_a_stop(host):
    job = "setsid setpriv --reuid=nobody env --ignore-signal=TERM sleep 600"
    host.write_file("/opt/start.sh", f"{job} &\nexec {SERVER_COMMAND}\n")
    settings = "User=root\nKillMode=process\nTimeoutStopSec=10\n"
    write_exec_unit(host, f"{settings}ExecStart={EXEC_PREFIX} /bin/sh /opt/start.sh")
    host.start_unit("tocsin store")
    wait_until(lambda: run_command(host, "ping"))
    host.run_shell("systemctl stop store")
    assert "Result=success" in read_state(host)
    assert read_log(host) == CLEAN_RESTART[:3]


def signal_store_without_agent(host):
    host.write_file("/opt/store.conf", "old")
    settings = f"ExecStart={EXEC_COMMAND} /opt/store.conf"
    write_exec_unit(host, settings, exempt_networks=["127.0.0.0/8"])
    host.start_unit("tocsin store")
    wait_until(lambda: run_command(host, "ping"))
    host.run_shell("systemctl stop tocsin; touch /opt/store.conf; systemctl reload store")
    wait_until(lambda: len(read_log(host)) == 2)


def test_signal_that_reloads_nothing_needs_no_agent(host):
    signal_store_without_agent(host)
    script = "timeout 1 bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; printf ping >&3; cat <&3'"
    wait_until(lambda: host.run_shell(script, check=False).stdout)


def test_client_that_arrives_with_such_a_signal_needs_no_agent(host):
    signal_store_without_agent(host)
    assert run_command(host, "ping")


def test_undo_starts_the_units_that_its_stop_has_ended(host):
    start_store(host, "simple")
    dependencies = {"app": "Requires=store", "job": "PartOf=app", "idle": "Requires=store"}
    for name, dependency in dependencies.items():
        text = f"[Unit]\n{dependency}.service\n[Service]\nExecStart=/bin/sleep 600\n"
        host.write_file(f"/etc/systemd/system/{name}.service", text)
    wrap_unit(host, "store")
    host.start_unit("app job")
    host.run("service", "adopt", "store", "--undo")
    states = host.run_shell("systemctl is-active store app job idle", check=False).stdout
    assert states.split() == ["active", "active", "active", "inactive"]


def test_undo_finishes_after_sigterm(host):
    start_store(host, "simple")
    wrap_unit(host, "store")
    host.write_file("/opt/interrupt.sh", "kill $(cat /run/adopt.pid); rm -f /run/adopt.pid\n")
    settings = "[Service]\nExecStopPost=+/bin/sh /opt/interrupt.sh\n"
    host.write_file("/etc/systemd/system/store.service.d/interrupt.conf", settings)
    host.run_shell("systemctl daemon-reload")
    script = "echo $$ >/run/adopt.pid; exec tocsin service adopt store --undo"
    assert host.run_shell(script, check=False).returncode == 0
    wait_until(lambda: run_command(host, "ping"))


@pytest.mark.parametrize("old_version, is_restarted", [("0.3.0", True), ("0.4.0", False)])
def test_upgrade_restarts_only_a_guard_that_would_refuse_the_agent(host, old_version, is_restarted):
    host.start_unit("tocsin")
    query = "systemctl show -P InvocationID tocsin-guard"
    invocation_id = host.run_shell(query).stdout
    host.run_shell(f"/var/lib/dpkg/info/tocsin.postinst configure {old_version}")
    assert (host.run_shell(query).stdout != invocation_id) == is_restarted
    assert host.get_status()


def test_redis_example_keeps_its_port_number(host):
    host.install_example("redis")
    host.start_unit("redis-server")
    host.wait_until_serving()
    assert host.run_shell("redis-cli CONFIG GET port").stdout.split() == ["port", "6379"]

"""A service stops, restarts and gets signals as it does without Tocsin."""

import os
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import (
    TIMEOUT_SECONDS,
    TOY_DIRECTORY,
    is_process_running,
    list_descendant_pids,
    wait_until,
)
from tests.system.freight import FREIGHT, assert_serves_benign_sessions, send_trigger

SERVER_PATH = Path(__file__).with_name("supervised_server.py")
SIGTERM = str(int(signal.SIGTERM))
CLEAN_RESTART = ["started", SIGTERM, "saved", "started"]


def read_process_name(pid):
    try:
        return Path(f"/proc/{pid}/comm").read_text().strip()
    except (FileNotFoundError, ProcessLookupError):
        return ""


class Service:
    def __init__(self, host, directory):
        self.host = host
        self.directory = directory
        self.hold_path = directory / "hold"

    def make_command(self, *modes, script=None):
        command = ["/usr/bin/python3", str(SERVER_PATH), "{port}", str(self.directory), *modes]
        return ["sh", "-c", script, "wrapper", *command] if script else command

    def start_with_agent(self, *modes, script=None, **settings):
        command = self.make_command(*modes, script=script)
        self.host.add_service(name="store", listen=self.host.listen, command=command, **settings)
        self.host.start()
        self.host.wait_until_serving()

    def run_command(self, command):
        with socket.create_connection(("127.0.0.1", self.host.port), TIMEOUT_SECONDS) as client:
            client.sendall(command.encode())
            try:
                return int(client.recv(64) or 0)
            except ConnectionResetError:
                return 0

    def read_log(self):
        path = self.directory / "log"
        return path.read_text().split() if path.exists() else []

    def wait_for_start(self, start_count):
        wait_until(lambda: self.read_log().count("started") >= start_count)
        self.host.wait_until_serving()

    def wait_for_stop_reason(self, text):
        wait_until(lambda: text in str(self.host.read_events("service_stopped")))


@pytest.fixture
def service(create_cluster, tmp_path):
    (host,) = create_cluster(1)
    result = Service(host, tmp_path)
    yield result
    result.hold_path.unlink(missing_ok=True)


@pytest.mark.parametrize("has_crashed", [False, True])
def test_renamed_service_waits_for_its_predecessor(service, has_crashed):
    host = service.host
    service.start_with_agent()
    service.hold_path.touch()
    host.config_path.write_text(host.config_path.read_text().replace('"store"', '"depot"'))
    if has_crashed:
        host.stop()
        host.start()
    else:
        host.run("config", "reload")
    wait_until(
        lambda: service.read_log().count("started") == 2
        or "still stopping" in str(host.read_events("service_stopped"))
    )
    service.hold_path.unlink()
    service.wait_for_start(2)
    assert service.read_log() == CLEAN_RESTART


def test_service_saves_when_the_agent_cannot_receive_its_report(service):
    service.start_with_agent()
    pid = service.host.process.pid
    with socket.create_connection(("127.0.0.1", service.host.port)) as client:
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        soft_limit = len(os.listdir(f"/proc/{pid}/fd")) + 3
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft_limit, limits[1]))
        client.sendall(b"load")
        service.wait_for_stop_reason("supervisor was lost")
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    service.wait_for_start(2)
    assert service.read_log()[:4] == CLEAN_RESTART


def test_reload_applies_a_longer_stop_timeout_without_a_restart(service):
    host = service.host
    service.start_with_agent(stop_timeout="1ms")
    host.config_path.write_text(host.config_path.read_text().replace('"1ms"', '"60s"'))
    host.run("config", "reload")
    host.run("service", "restart", "store")
    service.wait_for_start(2)
    assert service.read_log() == CLEAN_RESTART


def test_server_saves_after_its_wrapper_is_killed(service):
    service.start_with_agent(script='"$@"; exit')
    os.kill(service.host.get_service_status()["pid"], signal.SIGKILL)
    service.wait_for_start(2)
    assert service.read_log() == CLEAN_RESTART


@pytest.mark.parametrize("shell", ["dash", "bash"])
@pytest.mark.parametrize("pipeline", ["", "| cat"])
def test_server_saves_although_its_wrapper_defers_a_trap(service, shell, pipeline):
    script = f"""exec {shell} -c 'trap : TERM; "$@" {pipeline}; exit' wrapper "$@" """
    service.start_with_agent(script=script, stop_timeout="5s")
    service.host.run("service", "restart", "store")
    service.wait_for_start(2)
    assert service.read_log() == CLEAN_RESTART


WRAPPER_SCRIPTS = {
    "forwarding": '"$@" & trap "kill $!" TERM; wait; wait',
    "polling": '"$@" & trap "kill $!; wait; exit" TERM; while sleep 0.2; do :; done',
    "fast-polling": '"$@" & trap "kill $!; wait; exit" TERM; while sleep 0.001; do :; done',
    "ignoring": 'trap "" TERM; "$@"; exit',
    "subshell": 'trap : TERM; (trap : TERM; "$@"; exit); exit',
    "substitution": 'trap : TERM; output=$("$@"); exit',
    "rewaiting": 'trap : TERM; "$@" & wait; wait',
    "later-command": 'trap exit TERM; "$@" & sleep 600; exit',
}


@pytest.mark.parametrize("shell", ["dash", "bash"])
@pytest.mark.parametrize("kind", WRAPPER_SCRIPTS)
def test_server_gets_one_sigterm_whatever_its_wrapper_does(service, shell, kind):
    script = f"""exec {shell} -c '{WRAPPER_SCRIPTS[kind]}' wrapper "$@" """
    service.start_with_agent(script=script, stop_timeout="5s")
    service.host.run("service", "restart", "store")
    service.wait_for_start(2)
    assert service.read_log() == CLEAN_RESTART


@pytest.mark.skipif(os.geteuid() != 0, reason="the test creates a PID namespace")
@pytest.mark.parametrize("shell", ["dash", "bash"])
def test_server_gets_one_sigterm_after_a_wraparound_of_process_ids(service, shell):
    host = service.host
    command = service.make_command(
        script=f"""exec {shell} -c '{WRAPPER_SCRIPTS["polling"]}' wrapper "$@" """
    )
    host.add_service(name="store", listen=host.listen, command=command, stop_timeout="5s")
    # The file belongs to the writer's PID namespace.
    set_last_id = "echo {} >/proc/sys/kernel/ns_last_pid".format
    namespace = ["unshare", "--pid", "--mount-proc", "--kill-child"]
    host.start([*namespace, "sh", "-c", set_last_id(20000) + '; "$@"; exit', "sh"])
    host.wait_until_serving()

    def list_sleep_ids():
        pids = list_descendant_pids(host.process.pid)
        return {pid for pid in pids if read_process_name(pid) == "sleep"}

    init_pid = list_descendant_pids(host.process.pid)[0]
    subprocess.run(["nsenter", f"-t{init_pid}", "--pid", "sh", "-c", set_last_id(500)], check=True)
    for _ in range(2):  # The first new one may have got its ID before the write.
        earlier_ids = wait_until(list_sleep_ids)
        wait_until(lambda: list_sleep_ids() - earlier_ids)
    host.run("service", "restart", "store")
    service.wait_for_start(2)
    assert service.read_log() == CLEAN_RESTART
    host.stop()


def test_second_daemon_saves_although_the_wrapper_withholds_sigterm(service):
    backend = Service(service.host, service.directory / "backend")
    backend.directory.mkdir()
    script = """
"$1" "$2" 0 "$4/backend" & first=$!
"$@" & trap "kill $first $!; wait; exit" TERM
sleep 600; exit"""
    service.start_with_agent(script=script, stop_timeout="5s")
    wait_until(backend.read_log)
    service.host.run("service", "restart", "store")
    service.wait_for_start(2)
    assert backend.read_log()[:3] == service.read_log()[:3] == CLEAN_RESTART[:3]


def test_second_daemon_outlives_the_save_of_a_server_whose_wrapper_withholds_sigterm(service):
    script = 'trap : TERM; "$1" "$2" 0 "$4" & "$@" & sleep 600; wait; exit'
    service.start_with_agent(script=script, stop_timeout="5s")
    service.wait_for_start(2)
    service.host.run("service", "restart", "store")
    service.wait_for_start(4)
    assert service.read_log()[2:6] == [SIGTERM, "saved"] * 2


def test_stop_ends_although_the_wrapper_starts_its_server_again(service):
    script = 'trap \'kill $!\' TERM; for _ in $(seq 100); do "$@" & wait $!; wait $!; done'
    service.start_with_agent(script=script, stop_timeout="3s")
    wrapper_pid = service.host.get_service_status()["pid"]
    service.host.run("service", "restart", "store")
    wait_until(lambda: not is_process_running(wrapper_pid))
    service.host.wait_until_serving()


def test_port_probe_does_not_limit_the_start_time(service):
    probe = "import socket, sys; socket.create_server(('127.0.0.1', int(sys.argv[1]))).close()"
    service.start_with_agent(script=f'"$1" -c "{probe}" "$3"; sleep 7; exec "$@"')
    service.wait_for_start(1)
    assert wait_until(lambda: service.run_command("ping"))


def test_held_client_is_not_given_to_the_port_probe_of_a_restart(service):
    probe = (
        "import socket, sys, time; listener = socket.create_server(('127.0.0.1', int(sys.argv[1])))"
        "; time.sleep(0.05)"
    )
    service.start_with_agent(script=f'"$1" -c "{probe}" "$3"; exec "$@"')
    wait_until(lambda: service.run_command("ping"))
    service.hold_path.touch()
    service.host.run("service", "restart", "store")
    service.host.wait_for_status(lambda status: not status["serving"])
    with socket.create_connection(("127.0.0.1", service.host.port), TIMEOUT_SECONDS) as client:
        client.sendall(b"ping")
        service.hold_path.unlink()
        assert client.recv(64)


@pytest.mark.parametrize("probe_seconds", [0, 0.1])
def test_port_probe_is_not_the_program_of_replicas(create_cluster, probe_seconds):
    (host,) = create_cluster(1)
    probe = (
        "import socket, sys, time; listener = socket.create_server(('127.0.0.1', int(sys.argv[1])))"
        f"; time.sleep({probe_seconds})"
    )
    script = f'/usr/bin/python3 -c "{probe}" "$2"; exec "$@"'
    command = ["sh", "-c", script, "wrapper", str(TOY_DIRECTORY / "freightd"), "{port}"]
    host.add_toy(FREIGHT, command=command, replica={"skip_wrappers": True})
    host.start()
    host.wait_until_serving()
    wait_until(lambda: read_process_name(host.get_service_status().get("pid")) == "freightd")
    assert_serves_benign_sessions(host)
    send_trigger(host)
    host.wait_for_status(lambda status: status["filter_count"] == 1)


def test_server_inherits_the_listener_from_a_launcher_with_another_name(service):
    launcher_path = shutil.copy("/usr/bin/python3", service.directory / "launcher")
    source = (
        "import socket, subprocess, sys; subprocess.Popen(sys.argv[1:], start_new_session=True, "
        "stdin=socket.create_server(('127.0.0.1', int(sys.argv[3]))))"
    )
    service.start_with_agent("inherit", script=f'exec {launcher_path} -c "{source}" "$@"')
    wait_until(lambda: read_process_name(service.host.get_service_status()["pid"]) == "python3")
    assert service.run_command("ping")
    assert service.read_log() == ["started"]


@pytest.mark.parametrize("has_early_client", [False, True])
@pytest.mark.parametrize("starts_session", [False, True])
def test_launched_server_outlives_its_launcher(service, starts_session, has_early_client):
    launcher_path = shutil.copy("/usr/bin/python3", service.directory / "launcher")
    source = f"""import os, socket, subprocess, sys, time
listener = socket.create_server(('127.0.0.1', int(sys.argv[3])))
subprocess.Popen(sys.argv[1:], start_new_session={starts_session}, stdin=listener)
while os.path.exists('{service.hold_path}'): time.sleep(0.01)"""
    service.hold_path.touch()
    service.start_with_agent("inherit", script=f'exec {launcher_path} -c "{source}" "$@"')
    assert service.run_command("ping")
    host = service.host
    with socket.socket() as client:
        if has_early_client:
            client.connect(("127.0.0.1", host.port))
            client.sendall(b"stay")
            assert client.recv(64)
        service.hold_path.unlink()
        wait_until(
            lambda: SIGTERM in service.read_log()
            or read_process_name(host.get_service_status()["pid"]) == "python3"
        )
        assert service.read_log() == ["started"]


def test_worker_saves_after_a_crash_of_the_main_process(service):
    service.start_with_agent("worker")
    assert service.run_command("ping")
    os.kill(service.host.get_service_status()["pid"], signal.SIGABRT)
    service.wait_for_start(2)
    assert service.read_log() == CLEAN_RESTART


def test_job_that_ignores_sigterm_does_not_delay_the_restart_after_a_crash(service):
    script = 'trap "" TERM; sleep 600 & exec "$@"'
    service.start_with_agent("worker", script=script, stop_timeout="600s")
    os.kill(service.host.get_service_status()["pid"], signal.SIGABRT)
    service.wait_for_start(2)


def test_sleeping_job_that_ignores_sigterm_saves_after_a_crash(service):
    script = f'trap "" TERM; (sleep 20; touch {service.directory}/saved) & exec "$@"'
    service.start_with_agent("worker", script=script)
    os.kill(service.host.get_service_status()["pid"], signal.SIGABRT)
    service.wait_for_start(2)
    assert (service.directory / "saved").exists()


def test_daemon_outlives_a_launcher_that_gives_up(service):
    service.start_with_agent("daemon", script='"$@"; exit 1')
    wait_until(lambda: "launched" in service.read_log())
    wait_until(lambda: read_process_name(service.host.get_service_status()["pid"]) == "python3")
    assert service.run_command("ping")
    assert service.read_log() == ["started", "launched"]


def test_server_that_exits_is_restarted_although_a_job_has_its_listener(service):
    service.start_with_agent()
    service.run_command("job")
    service.run_command("exit")
    service.wait_for_start(2)
    assert service.run_command("ping")


def test_server_that_closes_its_listener_is_shown_as_down_and_restarted(service):
    service.start_with_agent(stop_timeout="3s")
    service.run_command("close")
    service.wait_for_stop_reason("stopped listening")
    service.wait_for_start(2)
    assert service.read_log() == CLEAN_RESTART


def test_new_clients_wait_for_the_next_run_during_a_restart(service):
    service.start_with_agent()
    service.hold_path.touch()
    service.host.run("service", "restart", "store")
    service.host.wait_for_status(lambda status: not status["serving"])
    service.hold_path.unlink()
    assert service.run_command("ping")
    assert service.read_log() == CLEAN_RESTART


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an isolated service has its own PID namespace"
)
def test_service_knows_the_process_id_that_the_host_uses(service):
    service.start_with_agent()
    assert service.run_command("ping") == service.host.get_service_status()["pid"]


def test_service_that_signals_its_process_group_does_not_stop_its_supervisor(service):
    service.start_with_agent("signal-group")
    service.host.run("service", "restart", "store")
    service.wait_for_start(2)
    assert service.read_log() == ["started", SIGTERM, "1", "saved", "started"]
    assert "supervisor was lost" not in str(service.host.read_events("service_stopped"))

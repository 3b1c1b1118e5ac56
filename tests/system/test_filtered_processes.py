"""What an attached service and its helpers can still do after an alert, and what they cannot."""

import signal
import subprocess
import sys
import time

import pytest

from harness.cluster import wait_until
from tests.system.attached_fleet import create_attached_fleet
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import compile_toy, raise_alert, run_session, send_trigger

# LABEL and STORE have the planted bugs. SIGHUP executes the script again, SIGALRM runs a job, and
# SIGUSR1 writes a file that no client has named.
SCRIPT = r"""#!/usr/bin/python3
import contextlib, os, signal, socket, subprocess, sys
from pathlib import Path

directory = Path(sys.argv[2])
try:
    listener = socket.socket(fileno=100)
except OSError:
    with socket.create_server(("127.0.0.1", int(sys.argv[1]))) as new_listener:
        listener = socket.socket(fileno=os.dup2(new_listener.fileno(), 100))
start_count = os.environ["START_COUNT"] = str(int(os.environ.get("START_COUNT", 0)) + 1)


def save_state(*_):
    with contextlib.suppress(OSError):
        (directory / "state/saved").write_text("state")


def run_command(verb, text):
    if verb == b"LABEL":
        return subprocess.run(b"echo " + text, shell=True, capture_output=True).stdout
    if verb == b"STORE":
        with open(os.path.join(bytes(directory), b"uploads", text), "w"):
            return b""
    return start_count.encode()


signal.signal(signal.SIGHUP, lambda *_: os.execv(sys.argv[0], sys.argv))
signal.signal(signal.SIGALRM, lambda *_: subprocess.run(f"{directory}/job >/dev/null", shell=True))
signal.signal(signal.SIGUSR1, save_state)
while True:
    with contextlib.suppress(OSError), listener.accept()[0] as client:
        try:
            output = run_command(*client.makefile("rb").readline().strip().partition(b" ")[::2])
        except (OSError, ValueError):
            output = b"refused"
        client.sendall(b" ".join([b"OK", *output.split()]) + b"\n")
"""
JOB = """#!/bin/sh
/usr/bin/python3 -c 'import subprocess; subprocess.run("true", shell=True, check=True)'
echo $? >"$0.new"; mv "$0.new" "$0.status"
"""
# Each has a planted bug: the line is the path of a program, or the address of a function.
GO_SOURCE = """package main
import ("bufio"; "net"; "os"; "strings"; "syscall")
func main() {
    listener, _ := net.Listen("tcp", "127.0.0.1:" + os.Args[1])
    for {
        client, _ := listener.Accept()
        line, _ := bufio.NewReader(client).ReadString('\\n')
        if path := strings.TrimSpace(line); strings.HasPrefix(path, "/") {
            client.Write([]byte(syscall.Exec(path, []string{path}, nil).Error()))
        }
        client.Close()
    }
}
"""
RUST_SOURCE = """use std::io::{BufRead, BufReader};
fn main() {
    let address = format!("127.0.0.1:{}", std::env::args().nth(1).unwrap());
    for client in std::net::TcpListener::bind(address).unwrap().incoming() {
        let mut line = String::new();
        let _ = BufReader::new(client.unwrap()).read_line(&mut line);
        if let Ok(address) = line.trim().parse::<usize>() {
            unsafe { std::mem::transmute::<usize, fn()>(address)() }
        }
    }
}
"""
LOCAL_CLIENT = """import socket, sys
open(sys.argv[1], "w").write("0")
with socket.create_connection(("127.0.0.1", int(sys.argv[2]))) as connection:
    connection.sendall(sys.argv[3].encode() + b"\\n")
    print(connection.makefile().readline().strip())
"""


@pytest.fixture
def fleet(tmp_path):
    with create_attached_fleet(tmp_path, 1) as fleet:
        yield fleet


def start_script(fleet, directory, **settings):
    (host,) = fleet.hosts
    for name in ("uploads", "outside", "state"):
        (directory / name).mkdir(parents=True)
    for name, text in (("labeld", SCRIPT), ("job", JOB)):
        (directory / name).write_text(text)
        (directory / name).chmod(0o755)
    command = [directory / "labeld", "{port}", directory]
    fleet.add_service(host, command, framing="line", **settings)
    fleet.start()
    return host


def send_unscreened_line(fleet, line):
    """A client in the service's own cgroup is not screened."""
    (host,) = fleet.hosts
    arguments = [fleet.services[host].cgroup / "cgroup.procs", str(host.port), line]
    command = [sys.executable, "-c", LOCAL_CLIENT, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=150).stdout.strip()


def signal_server(host, signal_number):
    subprocess.run(["kill", f"-{signal_number}", str(wait_for_service(host)["pid"])], check=True)


def test_allowed_job_runs_and_a_reexecuted_script_stays_checked(fleet, tmp_path):
    directory = tmp_path / "service"
    host = start_script(fleet, directory, allowed_programs=[str(directory / "job")])
    raise_alert(host, b"LABEL box; inertmissingtool")
    signal_server(host, signal.SIGALRM)
    wait_until((directory / "job.status").exists, 150)
    assert (directory / "job.status").read_text() == "0\n"

    signal_server(host, signal.SIGHUP)
    wait_until(lambda: send_unscreened_line(fleet, "COUNT") == "OK 2")
    assert send_unscreened_line(fleet, "LABEL box; basename INERTMARKERS S") == "OK refused"


def test_allowed_program_gets_no_redirection_from_a_client(fleet, tmp_path):
    directory = tmp_path / "service"
    host = start_script(fleet, directory, allowed_programs=["echo"])
    raise_alert(host, b"LABEL box; inertmissingtool")
    assert run_session(host.port, b"LABEL crate") == [b"OK crate"]
    marker_path = directory / "outside/marker"
    send_trigger(host, b"LABEL box > " + bytes(marker_path))
    assert not marker_path.exists()


def test_service_saves_its_state_without_the_agent(fleet, tmp_path):
    directory = tmp_path / "service"
    host = start_script(fleet, directory)
    assert run_session(host.port, b"STORE note") == [b"OK"]
    raise_alert(host, b"STORE ../outside/marker")
    process_id = wait_for_service(host)["pid"]
    host.stop()
    subprocess.run(["kill", "-USR1", str(process_id)], check=True)
    wait_until((directory / "state/saved").exists)
    assert send_unscreened_line(fleet, "STORE ../outside/variant") == "OK refused"


def test_unheld_client_chooses_no_absolute_path_without_the_agent(fleet, tmp_path):
    directory = tmp_path / "service"
    host = start_script(fleet, directory)
    assert run_session(host.port, b"STORE note") == [b"OK"]
    raise_alert(host, b"STORE " + bytes(directory / "outside/marker"))
    process_id = wait_for_service(host)["pid"]
    host.stop()
    assert send_unscreened_line(fleet, f"STORE {directory}/state/variant") == "OK refused"
    # Other input does not prevent a save.
    assert send_unscreened_line(fleet, "STORE other") == "OK"
    subprocess.run(["kill", "-USR1", str(process_id)], check=True)
    wait_until((directory / "state/saved").exists)


@pytest.mark.parametrize("trigger", [b"LABEL box; inertmissingtool", b"STORE ../outside/marker"])
def test_trigger_that_leaves_the_capture_while_the_agent_stalls_gives_an_alert(
    fleet, tmp_path, trigger
):
    host = start_script(fleet, tmp_path / "service", mode="observe", shadow_share=0.0)

    def send_slow_traffic(duration):
        end_time = time.monotonic() + duration
        while time.monotonic() < end_time:
            run_session(host.port, b"COUNT")
            time.sleep(0.005)

    host.send_signal(signal.SIGSTOP)
    send_slow_traffic(0.5)  # The guard answers any earlier query.
    send_trigger(host, trigger)
    send_slow_traffic(2)  # The observer and the guard need no agent, but some time.
    for _ in range(2000):
        run_session(host.port, b"COUNT")
    host.send_signal(signal.SIGCONT)
    wait_until(lambda: host.read_events("alert_raised"))


def test_restarted_service_locks_its_memory(fleet, tmp_path):
    (host,) = fleet.hosts
    program = compile_toy("locked_memory.c", tmp_path, "-DLOCKS_AFTER_LISTEN=0")
    fleet.add_service(host, [program, "{port}"], framing="line")
    fleet.start()
    raise_alert(host, b"A" * 120)
    service = fleet.services[host]
    start_count, process_id = service.start_count, wait_for_service(host)["pid"]
    signal_server(host, signal.SIGKILL)
    wait_for_service(host, lambda status: status["serving"] and status["pid"] != process_id)
    wait_for_coverage(host)
    assert run_session(host.port, b"box") == [b"OK box"]
    assert service.start_count == start_count + 1


def test_go_program_cannot_replace_itself_for_a_client(fleet, tmp_path):
    (host,) = fleet.hosts
    (tmp_path / "labeld.go").write_text(GO_SOURCE)
    command = ["env", "CGO_ENABLED=0", f"GOCACHE={tmp_path}/cache", "go", "build", "labeld.go"]
    subprocess.run(command, cwd=tmp_path, check=True)
    fleet.add_service(host, [tmp_path / "labeld", "{port}"], framing="line")
    fleet.start()
    raise_alert(host, b"/usr/bin/inertmissingtool")
    assert send_unscreened_line(fleet, "/usr/bin/true") == "operation not permitted"


def test_crash_that_rust_lets_happen_again_is_reported_once(fleet, tmp_path):
    (host,) = fleet.hosts
    (tmp_path / "labeld.rs").write_text(RUST_SOURCE)
    subprocess.run(["/usr/bin/rustc", "--edition=2021", "labeld.rs"], cwd=tmp_path, check=True)
    fleet.add_service(host, [tmp_path / "labeld", "{port}"], framing="line")
    fleet.start()
    process_id = wait_for_service(host)["pid"]
    send_trigger(host, b"%d" % 0x414141414141)
    wait_for_service(host, lambda status: status["running"] and status["pid"] != process_id)
    assert len(host.read_events("service_crashed")) == 1

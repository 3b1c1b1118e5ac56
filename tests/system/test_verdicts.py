"""A verdict claims no more than the replay showed, in status, `fleet status` and the report."""

import contextlib
import os
import shutil
import signal
import socket
import socketserver
import subprocess
import threading

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system import freight
from tests.system.alerts import BUFFER_OVERFLOW, FUNCTION_ARGUMENT
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.freight import FREIGHT
from tests.system.test_check_accuracy import compile_toy, open_connection, run_session, send_trigger
from tests.system.test_daemon_outbreak import public_directory  # noqa: F401
from tests.system.test_fleet_status import read_host_states
from tests.system.test_proofs import SOURCE_DIRECTORY, STUB, TRIGGERS, submit_alert
from tests.system.test_proofs import send_refused_sessions
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from toys.apache_module import daemon as apache
from toys.redis_module.commands import OVERFLOWING_TEXT

# flake8: noqa: F811
OVERFLOW = TRIGGERS["copy_label"]
ALLOWED_ONLY_LIVE = "syscall(SYS_personality,0xffffffff)>=0"
ALERT_TYPES = {"copy_label": BUFFER_OVERFLOW, "print_label": FUNCTION_ARGUMENT}


@contextlib.contextmanager
def serve_back_end(listed_lines):
    """Yield the compiler flag and the settings for a back end that accepts `listed_lines`."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            self.wfile.write(b"YES\n" if self.rfile.readline().strip() in listed_lines else b"NO\n")

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        port = server.server_address[1]
        stub = {**STUB, "endpoint": f"127.0.0.1:{port}"}
        yield f"-DBACKEND_PORT={port}", {"backend_stubs": [stub]}
        server.shutdown()


def list_filter_states(host):
    return sorted(entry["state"] for entry in host.query("filter", "list"))


def restart_agent(host):
    host.stop(signal.SIGTERM)
    host.start()
    host.wait_until_serving()


@pytest.mark.parametrize(
    "condition, expected",
    [
        ("!access(DATA_PATH,R_OK)", 'lacks file="{}"'),
        ('creat(DATA_PATH".new",0600)>=0', 'lacks file="{.parent}'),
        ("is_listed_by_backend(line)", 'lacks back_end="127.0.0.1:7100"'),
        ("!is_listed_by_helper(line)&&0", 'lacks helper="/usr/bin/grep"'),
        (ALLOWED_ONLY_LIVE, 'lacks system_call="personality"'),
        ("has_abstract_backend()&&0", 'lacks back_end="@tocsin-toy"'),
        ("has_datagram_backend()", 'lacks back_end="127.0.0.1:7100"'),
        ("start_result -DSTART_CONDITION=has_saved_state()", 'lacks file="{}"'),
        ("start_result -DSTART_CONDITION=!access(DATA_PATH,F_OK)", 'lacks file="{}"'),
        ("start_result -DSTART_CONDITION=is_data_listed()", 'lacks file="{.parent}'),
        ("start_result -DSTART_CONDITION=has_backend()&&0", 'lacks back_end="127.0.0.1:7100"'),
        ("start_result -DSTART_CONDITION=has_abstract_backend()", 'lacks back_end="@tocsin-toy"'),
        ("start_result -DSTART_CONDITION=has_socket_file()", 'lacks file="{}"'),
        ("start_result -DSTART_CONDITION=has_datagram_backend()", 'back_end="127.0.0.1:7100"'),
        ("start_result -DSTART_CONDITION=has_connected_backend()", 'back_end="127.0.0.1:7100"'),
        (f"start_result -DSTART_CONDITION={ALLOWED_ONLY_LIVE}", 'system_call="personality"'),
        ("start_result -DSTART_CONDITION=has_system_file()", 'lacks file="/etc'),
        ("start_result -DSTART_CONDITION=alarm(3600)", "the signal of a timer"),
    ],
    ids=["file", "directory", "back_end", "helper", "system_call", "abstract", "datagram"]
    + ["start_update", "start_lookup", "start_listing", "start_back_end", "start_abstract"]
    + ["start_socket_file", "start_datagram", "start_connected", "start_system_call"]
    + ["start_system_listing", "start_timer_signal"],
)
def test_replay_that_lacks_a_resource_refutes_nothing(start_toy, data_path, condition, expected):
    (host,) = start_toy("program_runner.c", f"-DCONDITION={condition} -DACTION=copy_label(line)")
    expected = expected.format(data_path)
    output = submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    assert "unverifiable" in output and expected in output
    status = host.get_status()
    assert status["services"][0]["alert_state"] == "unverifiable"
    assert any(expected in warning for warning in status["warnings"])


@pytest.mark.parametrize("path", ["/etc/debian_version", "/usr/bin/nproc", "/run/lock"])
def test_lookup_of_the_start_in_a_system_directory_refutes_nothing(start_toy, path):
    if not os.path.exists(path):
        pytest.skip(f"this machine has no path={path}")
    flags = f'-DCONDITION=start_result -DSTART_CONDITION=!access("{path}",F_OK)'
    (host,) = start_toy("program_runner.c", flags + " -DACTION=copy_label(line)")
    assert "refuted" not in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)


def test_stub_of_the_start_refutes_nothing(start_toy):
    flags = "-DCONDITION=!start_result -DSTART_CONDITION=has_backend() -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags, replica={"backend_stubs": [STUB]})
    assert 'lacks back_end="127.0.0.1:7100"' in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)


@pytest.mark.parametrize("condition", ["has_backend()", "has_abstract_backend()"])
@pytest.mark.parametrize("is_at_start", [False, True])
def test_bug_behind_a_back_end_is_proved_without_a_setting(start_toy, condition, is_at_start):
    with serve_back_end([]) as (flag, _), socket.socket(socket.AF_UNIX) as server:
        name = f"tocsin-toy-{os.getpid()}"
        server.bind(f"\0{name}".ljust(108, "\0"))
        server.listen()
        if is_at_start:
            condition = f"1 -DSTART_CONDITION={condition}||(exit(1),0)"
        flags = f'{flag} -DBACKEND_NAME="{name}" -DCONDITION={condition} -DACTION=copy_label(line)'
        (host,) = start_toy("program_runner.c", flags)
        assert "verified" in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
        wait_for_coverage(host)
        assert list_filter_states(host) == ["enforced" if is_at_start else "contained"]


def test_overflow_behind_a_memory_file_is_proved(start_toy):
    flags = "-DCONDITION=create_memory_file() -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags)
    assert "verified" in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    wait_for_coverage(host)
    assert list_filter_states(host) == ["enforced"]


def test_file_that_the_host_lacks_too_leaves_a_refutation(start_toy):
    flags = '-DCONDITION=!access(DATA_PATH".absent",R_OK) -DACTION=copy_label(line)'
    (host,) = start_toy("program_runner.c", flags)
    assert "refuted" in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    assert host.get_status()["warnings"] == []


def test_unverifiable_alert_is_checked_again_when_the_replica_gets_its_file(
    create_cluster, tmp_path, data_path
):
    flags = f'-DDATA_PATH="{data_path}" -DCONDITION=has_enabling_data() -DACTION=copy_label(line)'
    program_path = compile_toy(str(SOURCE_DIRECTORY / "program_runner.c"), tmp_path, flags)
    data_path.write_text("yes")
    seed = f'replica.seed_data = [{{ source = "{data_path}", destination = "{data_path}" }}]\n'
    origin, host = cluster = create_cluster(2)
    for member in cluster:
        command = [str(program_path), "{port}"]
        member.add_service(name="toy", listen=member.listen, framing="line", command=command)
    origin.append_config(seed)
    cluster.start()
    assert "verified" in submit_alert(origin, OVERFLOW, BUFFER_OVERFLOW)
    wait_for_service(host, lambda status: status["alert_state"] == "unverifiable")
    origin.wait_for_filter_count()

    assert host.get_status()["overlay"]["penalty_count"] == 0
    for asked_host in cluster:
        assert read_host_states(asked_host)["host-1"] == ["exposed", "unverifiable", "warning"]
    (build,) = origin.query("fleet", "status")["builds"]
    assert (build["state"], build["lacks"]) == ("unverifiable", "file")
    report = origin.query("report", "--fleet", "-o", tmp_path / "report.html")
    assert [entry["state"] for entry in report["hosts"]] == ["protected", "unverifiable"]
    assert "host-1" in (tmp_path / "report.html").read_text().split("Hosts to investigate")[1]

    host.append_config(seed)
    host.run("config", "reload")
    wait_for_coverage(host)
    assert host.get_status()["warnings"] == []


@pytest.mark.skipif(shutil.which("htpasswd") is None, reason="needs Apache")
def test_apache_replica_without_its_password_file_is_unverifiable(public_directory, create_cluster):
    origin, host = cluster = create_cluster(2)
    password_path = public_directory / "passwords"
    subprocess.run(["htpasswd", "-cb", password_path, "depot", "parcel-pass-1"], check=True)
    configuration = "".join(
        f"LoadModule {name}_module /usr/lib/apache2/modules/mod_{name}.so\n"
        for name in ("authn_core", "authn_file", "auth_basic", "authz_user")
    )
    configuration += "<Location /label>\nAuthType Basic\nAuthName depot\n"
    configuration += f"AuthUserFile {password_path}\nRequire valid-user\n</Location>\n"
    for member in cluster:
        root = public_directory / str(member.port)
        root.mkdir()
        settings = apache.create_instance(root, TOY_DIRECTORY)
        with (root / "apache.conf").open("a") as file:
            file.write(configuration)
        files = [str(password_path)] if member is origin else []
        replica = {"files": files, "publish_credentials": "when-needed"}
        member.add_service(listen=member.listen, replica=replica, **settings)
    cluster.start()
    wait_for_service(origin, lambda status: status["can_verify"])
    options = ["-u", "depot:parcel-pass-1", "--data-binary", "@-"]
    apache.run_curl(origin.port, "/label", *options, body=OVERFLOWING_TEXT)
    wait_for_service(host, lambda status: status["alert_state"] == "unverifiable")
    assert str(password_path) in host.get_service_status()["alert_detail"]
    assert read_host_states(origin)["host-1"] == ["unverifiable", "warning"]


def test_status_warns_until_an_inconclusive_alert_has_a_verdict(create_cluster, tmp_path):
    origin, host = cluster = create_cluster(2)
    origin.add_toy(FREIGHT)
    host.add_toy(FREIGHT, replica={"startup_timeout": "1ms"})
    cluster.start()
    (tmp_path / "alert").write_bytes(freight.VALID_ALERT)
    origin.run("alert", "submit", tmp_path / "alert")
    host.wait_for_status(lambda status: "has no verdict yet" in "".join(status["warnings"]))
    host.config_path.write_text(host.config_path.read_text().replace('"1ms"', '"30s"'))
    host.run("config", "reload")
    host.wait_for_filter_count()
    host.wait_for_status(lambda status: status["warnings"] == [])


def test_only_an_operator_declares_a_build_patched(create_cluster, tmp_path):
    vulnerable, patched, enlarged, _ = cluster = create_cluster(4)
    vulnerable.add_toy(FREIGHT)
    patched.add_toy(FREIGHT, patched=True)
    enlarged.add_toy(FREIGHT, command=[str(TOY_DIRECTORY / "freightd-large"), "{port}"])
    cluster.start()
    (tmp_path / "alert").write_bytes(freight.VALID_ALERT)
    vulnerable.run("alert", "submit", tmp_path / "alert")
    vulnerable.wait_for_filter_count()
    for host in (patched, enlarged):
        wait_for_service(host, lambda status: status["alert_state"] == "not_reproduced")

    def assert_states(*expected):
        for host in cluster:
            assert list(read_host_states(host).values()) == [[state] for state in expected]
        report = enlarged.query("report", "--fleet", "-o", tmp_path / "report.html")
        assert [entry["state"] for entry in report["hosts"]] == [*expected[:3], "no_service"]
        assert "Hosts to investigate" not in (tmp_path / "report.html").read_text()

    def declare_patched(host, *options, build_host=None):
        build_id = (build_host or host).get_service_status()["build_id"][:8]
        arguments = ["service", "declare-patched", "freight", "--build", build_id, *options]
        return host.run(*arguments, check=False)

    assert_states("protected", "not_reproduced", "not_reproduced", "no_filter")
    build_ids = {host.get_service_status()["build_id"][:8] for host in (patched, enlarged)}
    assert {row["build"] for row in patched.query("fleet", "status")["builds"]} == build_ids

    assert "proven bug" in declare_patched(vulnerable).stderr
    assert "runs build=" in declare_patched(enlarged, build_host=patched).stderr
    assert declare_patched(patched).returncode == 0
    restart_agent(patched)
    wait_for_service(patched, lambda status: status["alert_state"] == "patched")
    wait_for_service(patched, lambda status: status["can_verify"])
    assert_states("protected", "patched", "not_reproduced", "no_filter")

    assert declare_patched(patched, "--undo").returncode == 0
    assert patched.get_service_status()["alert_state"] == "not_reproduced"


def test_declaration_covers_no_later_alert(start_toy):
    flags = "-DCONDITION=!access(DATA_PATH,R_OK) -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags)
    submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    host.run("service", "declare-patched", "toy", "--build", host.get_service_status()["build_id"])
    assert host.get_status()["warnings"] == []
    submit_alert(host, OVERFLOW * 2, BUFFER_OVERFLOW)
    assert host.get_service_status()["alert_state"] == "unverifiable"


def test_status_names_the_package_of_a_build_that_does_not_reproduce(start_hosts):
    source = "import socket, sys\n"
    source += "listener = socket.create_server(('127.0.0.1', int(sys.argv[1])))\n"
    source += "while True: listener.accept()[0].close()"
    (host,) = start_hosts(["/usr/bin/python3", "-I", "-S", "-c", source])
    submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    name, version = wait_until(lambda: host.get_service_status()["package_version"]).split()
    query = ["dpkg-query", "--showformat", "${Version}", "--show", name]
    assert name.startswith("python3") and subprocess.check_output(query, text=True) == version


def test_failed_service_test_ends_can_verify_until_one_passes(start_toy, data_path):
    data_path.write_text("yes")
    (host,) = start_toy("program_runner.c", "-DCONDITION=has_enabling_data() -DACTION=0")
    assert run_session(host.port, b"crate") == [b"EXIT 0"]
    assert host.run("service", "test", "toy", "--recent", check=False).returncode != 0
    restart_agent(host)
    wait_for_service(host, lambda status: status["worker_count"] and status["running"])
    status = host.get_status()
    assert not status["services"][0]["can_verify"]
    assert any("service test toy` failed" in warning for warning in status["warnings"])
    assert "cannot_verify" in read_host_states(host)["host-0"]

    data_path.unlink()
    assert run_session(host.port, b"crate") == [b"REFUSED"]
    host.run("service", "test", "toy", "--recent")
    assert host.get_service_status()["can_verify"]


@pytest.mark.parametrize("content, expected", [(None, "passed"), ("yes", "failed")])
def test_host_tests_its_replicas_by_itself(start_toy, data_path, content, expected):
    data_path.write_text(content) if content else data_path.unlink()
    flags = "-DCONDITION=has_enabling_data() -DACTION=0"
    (host,) = start_toy("program_runner.c", flags, shadow_share=0.5)
    assert host.get_service_status()["replica_test"] == "untested"
    run_session(host.port, b"crate")
    wait_for_service(host, lambda status: status["replica_test"] != "untested")
    status = host.get_service_status()
    assert (status["replica_test"], status["can_verify"]) == (expected, expected == "passed")


def test_low_replay_fidelity_ends_can_verify(start_toy, data_path):
    data_path.write_text("yes")
    flags = "-DCONDITION=has_enabling_data() -DACTION=0"
    (host,) = start_toy("program_runner.c", flags, shadow_share=1.0)

    def has_lost_verification():
        assert run_session(host.port, b"crate") == [b"EXIT 0"]
        return not host.get_service_status()["can_verify"]

    wait_until(has_lost_verification)
    assert "low replay fidelity" in host.get_service_status()["verification_error"]


@pytest.mark.parametrize("action", TRIGGERS)
@pytest.mark.parametrize("condition", ["is_listed_by_backend", "is_listed_by_helper"])
def test_proof_behind_a_substitute_blocks_input_only_after_a_live_violation(
    start_toy, data_path, condition, action
):
    trigger = TRIGGERS[action]
    listed_lines = []
    with serve_back_end(listed_lines) as (flag, replica):
        flags = f"{flag} -DCONDITION={condition}(line) -DACTION={action}(line)"
        sender, host = start_toy("program_runner.c", flags, host_count=2, replica=replica)
        assert "contained" in submit_alert(sender, trigger, ALERT_TYPES[action])
        wait_for_coverage(host)
        restart_agent(host)
        wait_for_service(host, lambda status: status["can_verify"] and status["covered_filter_count"])
        assert list_filter_states(host) == ["contained"]
        assert read_host_states(sender)["host-1"] == ["contained"]
        assert run_session(host.port, trigger) == [b"REFUSED"]
        assert host.get_service_status()["guard"]["screened_frame_count"] == 0

        listed_lines.append(trigger)
        data_path.write_bytes(trigger)
        with open_connection(host.port) as connection:
            connection.sendall(trigger + b"\n")
            wait_for_service(host, lambda status: status["execution_hit_count"] == 1)
        wait_until(lambda: host.read_events("filter_confirmed"))
        host.wait_until_serving()
        wait_for_coverage(host)
        send_trigger(host, trigger)
        wait_until(lambda: host.read_events("input_blocked"))
        assert host.get_service_status()["execution_hit_count"] == 1
        assert (list_filter_states(sender), list_filter_states(host)) == (["contained"], ["enforced"])


@pytest.mark.parametrize(
    "condition",
    [
        "access(DATA_PATH,R_OK)",
        'access(DATA_PATH".d",F_OK)',
        "!is_listed_by_backend(line)",
        f"!({ALLOWED_ONLY_LIVE})",
    ],
    ids=["file", "directory", "back_end", "system_call"],
)
def test_proof_that_needs_a_missing_resource_blocks_no_input(start_toy, data_path, condition):
    data_path.with_name(data_path.name + ".d").mkdir(exist_ok=True)
    with serve_back_end([OVERFLOW]) as (flag, _):
        flags = f"{flag} -DCONDITION={condition} -DACTION=copy_label(line)"
        sender, receiver = hosts = start_toy("program_runner.c", flags, host_count=2)
        assert "verified" in submit_alert(sender, OVERFLOW, BUFFER_OVERFLOW)
        for host in hosts:
            wait_for_coverage(host)
            assert list_filter_states(host) == ["contained"]
            assert run_session(host.port, OVERFLOW) == [b"REFUSED"]
        alert_path = sender.directory / "submitted.alert"
        assert "contained" in receiver.run("alert", "verify", alert_path).stdout


@pytest.mark.parametrize(
    "condition",
    ["access(DATA_PATH,R_OK)", "!is_data_listed()", '!is_listed_by_backend("depot")'],
    ids=["file", "listing", "back_end"],
)
def test_live_session_contains_a_bug_that_needs_a_gap_of_the_start(start_toy, condition):
    with serve_back_end([b"depot"]) as (flag, _):
        flags = f"{flag} -DCONDITION=start_result -DSTART_CONDITION={condition}"
        (host,) = start_toy("program_runner.c", flags + " -DACTION=copy_label(line)", shadow_share=0)
        assert run_session(host.port, b"B" * 150) == [b"REFUSED"]
        assert "verified" in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
        wait_until(lambda: list_filter_states(host) == ["contained"])
        wait_until(lambda: host.read_events("filter_contained"))
        assert run_session(host.port, OVERFLOW) == [b"REFUSED"]


def test_shadow_replay_confirms_no_bug_that_needs_a_gap_of_the_start(start_toy):
    flags = "-DCONDITION=start_result -DSTART_CONDITION=access(DATA_PATH,R_OK)"
    (host,) = start_toy("program_runner.c", flags + " -DACTION=copy_label(line)", shadow_share=1.0)
    assert run_session(host.port, OVERFLOW) == [b"REFUSED"]
    wait_until(lambda: host.read_events("filter_contained"))
    send_refused_sessions(host, [OVERFLOW], [b"REFUSED"])
    assert list_filter_states(host) == ["contained"]


@pytest.mark.parametrize("replica", [{}, {"backend_stubs": [STUB]}], ids=["automatic", "configured"])
def test_proof_that_fails_without_a_stub_of_the_start_is_contained(start_toy, replica):
    flags = "-DCONDITION=start_result -DSTART_CONDITION=has_backend() -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags, replica=replica)
    assert "verified" in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    wait_until(lambda: list_filter_states(host) == ["contained"])


def test_gap_of_the_start_alone_contains_no_bug(start_toy):
    flags = "-DCONDITION=1 -DSTART_CONDITION=has_backend()+has_saved_state() -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags)
    assert run_session(host.port, b"crate") == [b"EXIT 0"]
    assert "verified" in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    # One job derives the input filter, and the other reviews the start.
    wait_for_service(host, lambda status: status["sandbox_jobs"]["derivation"]["job_count"] >= 2)
    assert list_filter_states(host) == ["enforced"]


def test_proof_behind_a_file_that_the_host_lacks_too_blocks_input(start_toy):
    flags = '-DCONDITION=access(DATA_PATH".absent",R_OK) -DACTION=copy_label(line)'
    (host,) = start_toy("program_runner.c", flags)
    assert "verified" in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    wait_for_coverage(host)
    assert list_filter_states(host) == ["enforced"]


def test_proof_that_survives_the_failure_of_a_stub_blocks_input(start_toy):
    flags = "-DCONDITION=is_listed_by_backend(line)+1 -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags, replica={"backend_stubs": [STUB]})
    assert "verified" in submit_alert(host, OVERFLOW, BUFFER_OVERFLOW)
    wait_for_coverage(host)
    assert list_filter_states(host) == ["enforced"]


@pytest.mark.parametrize("prefix_bytes", [0, 66, 100])
def test_overflow_by_the_missing_output_of_a_helper_blocks_no_input(
    start_toy, tmp_path, prefix_bytes
):
    helper_path = tmp_path / "describe"
    helper_path.write_text(f"#!/bin/sh\necho {'x' * 110}\n")
    helper_path.chmod(0o755)
    flags = f'-D_FORTIFY_SOURCE=2 -DPREFIX_BYTES={prefix_bytes} -DHELPER="{helper_path}"'
    (host,) = start_toy("helper_output.c", flags)
    assert "contained" in submit_alert(host, b"TRACK 7", BUFFER_OVERFLOW)
    host.wait_for_filter_count()
    assert run_session(host.port, b"TRACK 7") == [b"OK " + b"x" * (110 - prefix_bytes)]


@pytest.mark.parametrize("is_listed", [False, True])
def test_screening_leaves_a_bug_behind_a_stub_to_its_execution_filter(start_toy, is_listed):
    with serve_back_end([OVERFLOW] if is_listed else []) as (flag, replica):
        flags = f"{flag} -DCONDITION=length<99||is_listed_by_backend(line)"
        flags += " -DACTION=(length<99?print_label:copy_label)(line)"
        (host,) = start_toy("program_runner.c", flags, skip_screening="never", replica=replica)
        send_trigger(host, TRIGGERS["print_label"])
        wait_for_coverage(host)
        if is_listed:
            with open_connection(host.port) as connection:
                connection.sendall(OVERFLOW + b"\n")
                wait_for_service(host, lambda status: status["execution_hit_count"] == 1)
            wait_until(lambda: host.read_events("filter_confirmed"))
        else:
            assert run_session(host.port, OVERFLOW) == [b"REFUSED"]
            assert list_filter_states(host) == ["contained", "enforced"]
        assert host.read_events("service_crashed") == []


def test_screening_passes_input_that_overflows_only_without_a_file(start_toy):
    flags = "-DCONDITION=length<99||access(DATA_PATH,R_OK)"
    flags += " -DACTION=(length<99?print_label:copy_label)(line)"
    (host,) = start_toy("program_runner.c", flags, skip_screening="never")
    send_trigger(host, TRIGGERS["print_label"])
    wait_for_coverage(host)
    assert run_session(host.port, OVERFLOW) == [b"REFUSED"]
    assert list_filter_states(host) == ["contained", "enforced"]


def test_hijack_behind_an_unknown_helper_is_contained_without_a_live_crash(start_toy, data_path):
    flags = '-O1 -pie -fPIE -DANSWERS_HIJACK -DHELPER="cat<"DATA_PATH">/dev/null"'
    (host,) = start_toy("job_reporter.c", flags, shadow_share=1.0)
    trigger = (b"A" * 64 + data_path.read_bytes()).hex().encode()
    assert run_session(host.port, trigger) == [b"REFUSED"]
    wait_for_coverage(host)
    assert list_filter_states(host) == ["contained"]


def test_status_warns_of_a_live_injection_that_the_replica_cannot_reach(start_toy, data_path):
    data_path.write_text("yes")
    flags = "-DCONDITION=has_enabling_data() -DACTION=print_label(line)"
    (host,) = start_toy("program_runner.c", flags, shadow_share=0.0)
    assert run_session(host.port, TRIGGERS["print_label"]) == [b"EXIT 1"]
    host.wait_for_status(lambda status: status["warnings"])
    (warning,) = host.get_status()["warnings"]
    assert "ran a program" in warning and str(data_path) in warning
    host.run("alert", "acknowledge")
    assert host.get_status()["warnings"] == []


def test_reply_with_the_output_of_a_helper_counts_as_faithful(start_toy):
    flags = '-DPREFIX_BYTES=0 -DHELPER="echo\\40depot|tr\\40a-z\\40A-Z" -DCHECKS_LENGTH'
    (host,) = start_toy("helper_output.c", flags, shadow_share=1.0)

    def has_enough_samples():
        assert run_session(host.port, b"LABEL 7") == [b"OK DEPOT"]
        return host.get_service_status()["replay_sample_count"] >= 5

    wait_until(has_enough_samples)
    assert host.get_service_status()["can_verify"]
    host.run("service", "test", "toy", "--recent")

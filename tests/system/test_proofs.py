"""The toys in data/proofs get a filter exactly if they have a bug."""

import contextlib
import hashlib
import os
import shutil
import signal
import socketserver
import subprocess
import threading
from pathlib import Path

import pytest

from harness.cluster import wait_until
from tests.system.alerts import BUFFER_OVERFLOW, FUNCTION_ARGUMENT, encode_alert
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import compile_toy, open_connection, run_session, send_trigger
from tests.system.test_directives import issue_directive

SOURCE_DIRECTORY = Path(__file__).parent / "data/proofs"
PROGRAM = b"/usr/bin/nproc"


@pytest.fixture
def data_path(tmp_path):
    path = tmp_path / "data/state"
    path.parent.mkdir()
    path.write_text("/usr/bin/uname\n")
    return path


@pytest.fixture
def start_hosts(create_cluster):
    def start(*commands, **settings):
        cluster = create_cluster(len(commands))
        for host, command in zip(cluster, commands):
            words = [*map(str, command), "{port}"]
            host.add_service(
                name="toy", listen=host.listen, framing="line", command=words, **settings
            )
        cluster.start()
        for host in cluster:
            wait_for_service(host, lambda status: status["can_verify"])
        return cluster.hosts

    return start


@pytest.fixture
def start_toy(start_hosts, tmp_path, data_path):
    def start(source_name, flags="", host_count=1, **settings):
        flags += f' -DDATA_PATH="{data_path}"'
        program_path = compile_toy(str(SOURCE_DIRECTORY / source_name), tmp_path, flags)
        return start_hosts(*[[program_path]] * host_count, **settings)

    return start


def submit_alert(host, line, alert_type=FUNCTION_ARGUMENT):
    """Return the verdict and its description."""
    location = (0, 0, len(line) if alert_type == FUNCTION_ARGUMENT else 0)
    path = host.directory / "submitted.alert"
    path.write_bytes(encode_alert("toy", [line + b"\n"], location, alert_type))
    return host.run("alert", "submit", path, check=False).stdout


def send_refused_sessions(host, requests, expected_replies):
    """Repeat the session until shadow replay has examined it several times."""

    def has_replayed_enough():
        assert run_session(host.port, *requests) == expected_replies
        return host.get_service_status()["detector"]["shadow_replay_count"] >= 4

    wait_until(has_replayed_enough)


def create_seed(data_path, content):
    seed_path = data_path.parent.with_name("seed")
    seed_path.write_text(content)
    return {"source": str(seed_path), "destination": str(data_path)}


STUB = {"endpoint": "127.0.0.1:7100", "reply": "YES\n"}
# The condition, the settings, and a part of the description.
CORRECT_CONDITIONS = {
    "helper": ("is_listed_by_helper(line)", {}, "grep"),
    "stub": ("is_listed_by_backend(line)", {"replica": {"backend_stubs": [STUB]}}, "back_end"),
    "address": ("is_local", {"client_address": "proxy-v1"}, "loopback address"),
    "trusted_role": ("1", {"replica": {"authentication_prefix": "p"}}, "without authentication"),
}


@pytest.mark.parametrize("name", CORRECT_CONDITIONS)
def test_alert_that_needs_a_privilege_of_replicas_is_unverifiable(start_toy, name):
    condition, settings, expected = CORRECT_CONDITIONS[name]
    (host,) = start_toy("program_runner.c", f"-DCONDITION={condition}", **settings)
    output = submit_alert(host, PROGRAM)
    assert "unverifiable" in output and expected in output


def test_program_that_no_directory_lists_is_refuted(start_toy):
    (host,) = start_toy("program_runner.c", "-DCONDITION=is_listed_by_directory(line)")
    assert "refuted" in submit_alert(host, PROGRAM)


@pytest.mark.skipif(os.geteuid() != 0, reason="the service changes its user")
@pytest.mark.parametrize(
    "mode, owner, expected",
    [
        (0o600, (0, 65534), "unverifiable"),
        (0o644, (0, 0), "verified"),
        (0o600, (65534, 0), "verified"),
        (0o640, (0, 65534), "verified"),
    ],
)
def test_file_permissions_count_after_a_change_of_user(start_toy, data_path, mode, owner, expected):
    data_path.chmod(mode)
    os.chown(data_path, *owner)
    replica = {"files": [str(data_path)]}
    (host,) = start_toy("program_runner.c", "-DCONDITION=is_enabled_for_nobody()", replica=replica)
    assert expected in submit_alert(host, PROGRAM)


TRIGGERS = {"copy_label": b"A" * 120, "print_label": b"box; inertmissingtool"}


@pytest.mark.parametrize("action", TRIGGERS)
@pytest.mark.parametrize(
    "condition",
    [
        "is_accepted_by_pipe(line)",
        "is_accepted_by_environment(line)",
        "is_accepted_in_hexadecimal(line)",
    ],
)
def test_input_that_a_helper_validates_has_no_proof(start_toy, condition, action):
    (host,) = start_toy("program_runner.c", f"-DCONDITION={condition} -DACTION={action}(line)")
    alert_type = BUFFER_OVERFLOW if action == "copy_label" else FUNCTION_ARGUMENT
    assert "refuted" in submit_alert(host, TRIGGERS[action], alert_type)


@pytest.mark.parametrize("action", TRIGGERS)
@pytest.mark.parametrize(
    "condition",
    [
        "has_spool_directory()",
        "has_job_directory()",
        "export_job_id()&&has_spool_directory()",
        "!dup2(connection,0)&&has_spool_directory()",
    ],
)
def test_exploit_behind_a_constant_helper_is_proved(start_toy, condition, action):
    flags = f"-DCONDITION={condition} -DACTION={action}(line)"
    origin, receiver = start_toy("program_runner.c", flags, host_count=2)
    with open_connection(origin.port) as connection:
        connection.sendall(TRIGGERS[action] + b"\n")
        receiver.wait_for_filter_count()


@pytest.mark.parametrize("action", TRIGGERS)
@pytest.mark.parametrize(
    "live_reply, step", [(b"YES\n", "1"), (b"YES\n", "send_reply(connection)"), (b"NO\n", "1")]
)
def test_live_back_end_decides_whether_input_is_an_exploit(start_toy, action, live_reply, step):
    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            self.rfile.readline()
            self.wfile.write(live_reply)

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        port = server.server_address[1]
        flags = f"-DCONDITION=is_listed_by_backend(line)&&{step} -DACTION={action}(line)"
        origin, receiver = start_toy(
            "program_runner.c",
            f"{flags} -DBACKEND_PORT={port}",
            host_count=2,
            shadow_share=1.0,
            replica={"backend_stubs": [{**STUB, "endpoint": f"127.0.0.1:{port}"}]},
        )
        if live_reply == b"NO\n":
            send_refused_sessions(origin, [TRIGGERS[action]], [b"REFUSED"])
            assert origin.read_events("alert_raised") == []
        else:
            with open_connection(origin.port) as connection:
                connection.sendall(TRIGGERS[action] + b"\n")
                receiver.wait_for_filter_count()
        server.shutdown()


@pytest.mark.parametrize("action", TRIGGERS)
def test_request_that_a_live_helper_refuses_raises_no_alert(start_toy, action):
    flags = f"-DCONDITION=is_accepted_by_fixed_helper() -DACTION={action}(line)"
    (host,) = start_toy("program_runner.c", flags, shadow_share=1.0)
    send_refused_sessions(host, [TRIGGERS[action]], [b"REFUSED"])
    assert host.read_events("alert_raised") == []


SLOW_HELPER_TRIGGERS = {**TRIGGERS, "copy_note": b"A" * 120}


@pytest.mark.parametrize("action", SLOW_HELPER_TRIGGERS)
def test_request_that_awaits_a_refusal_raises_no_alert(start_toy, action):
    flags = f"-DCONDITION=is_accepted_by_slow_helper() -DACTION={action}(line) -DKEEPS_PROCESS"
    (host,) = start_toy("program_runner.c", flags, shadow_share=1.0)
    send_refused_sessions(host, [SLOW_HELPER_TRIGGERS[action]], [b"REFUSED"])
    assert host.read_events("alert_raised") == []


@pytest.mark.parametrize("action", SLOW_HELPER_TRIGGERS)
def test_exploit_that_is_analysed_while_its_helper_runs_is_proved(start_toy, action):
    flags = f"-DCONDITION=run_slow_helper() -DACTION={action}(line) -DKEEPS_PROCESS"
    origin, receiver = start_toy("program_runner.c", flags, host_count=2, shadow_share=1.0)
    with open_connection(origin.port) as connection:
        connection.sendall(SLOW_HELPER_TRIGGERS[action] + b"\n")
        receiver.wait_for_filter_count()


@pytest.mark.parametrize(
    "flags",
    [
        "-DCONDITION=start_timer_thread() -DACTION=print_label(line) -DKEEPS_THREADS",
        "-DCONDITION=!print_label(line) -DACTION=sleep(60)",
    ],
    ids=["other_thread", "before_reply"],
)
def test_injection_beside_a_sleeping_thread_gives_an_alert(start_toy, flags):
    origin, receiver = start_toy("program_runner.c", flags, host_count=2)
    with open_connection(origin.port) as connection:
        connection.sendall(TRIGGERS["print_label"] + b"\n")
        wait_for_coverage(receiver)


def test_hijack_without_a_live_crash_is_proved_behind_a_helper(start_toy, data_path):
    (host,) = start_toy("job_reporter.c", "-O1 -pie -fPIE", shadow_share=1.0)
    with open_connection(host.port) as connection:
        connection.sendall((b"A" * 64 + data_path.read_bytes()).hex().encode() + b"\n")
        wait_until(data_path.with_suffix(".marker").exists)
    host.wait_for_filter_count()


def test_screening_holds_an_answered_request_during_a_long_sleep(start_toy):
    flags = "-DCONDITION=send_reply(connection)&&!sleep(5) -DACTION=print_label(line)"
    host, *peers = start_toy(
        "program_runner.c", flags, host_count=3, gate_policy="screen", hold_timeout="2s"
    )
    for peer in peers:
        peer.stop(signal.SIGTERM)
    wait_for_service(host, lambda status: status["gate"] == "screening")
    with open_connection(host.port) as connection, contextlib.suppress(ConnectionResetError):
        connection.sendall(TRIGGERS["print_label"] + b"\n")
        # Input that reaches a contained bug passes once the execution filter is in place.
        if connection.recv(16) != b"":
            assert host.get_service_status()["covered_filter_count"] == 1
            wait_for_service(host, lambda status: status["execution_hit_count"] == 1)


def test_random_helper_argument_refutes_no_alert(start_toy):
    flags = "-DCONDITION=has_random_printer() -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags)
    path = host.directory / "overflow.alert"
    path.write_bytes(encode_alert("toy", [b"A" * 120 + b"\n"], (0, 0, 0), BUFFER_OVERFLOW))
    for _ in range(16):
        assert "verified" in host.run("alert", "verify", path, check=False).stdout


def test_refused_request_that_names_the_helper_raises_no_alert(start_toy):
    flags = "-DCONDITION=is_accepted_by_fixed_helper() -DACTION=print_label(line)"
    (host,) = start_toy("program_runner.c", flags, shadow_share=1.0)
    send_refused_sessions(host, [b"box; false"], [b"REFUSED"])
    assert host.read_events("alert_raised") == []


def test_command_substitution_behind_a_helper_is_proved(start_toy):
    flags = "-DCONDITION=has_spool_directory() -DACTION=print_label(line)"
    (host,) = start_toy("program_runner.c", flags)
    send_trigger(host, b"$(inertmissingtool)")
    host.wait_for_filter_count()


def test_injection_after_a_login_on_another_connection_is_proved(start_toy):
    origin, receiver = start_toy("staged_printer.c", host_count=2)
    run_session(origin.port, b"LOGIN guest")
    run_session(origin.port, b"PRINT " + TRIGGERS["print_label"])
    receiver.wait_for_filter_count()


def test_injection_that_loads_its_plugin_is_proved(start_toy, data_path):
    directory = data_path.with_suffix(".d")
    directory.mkdir()
    source_name = str(SOURCE_DIRECTORY / "staged_printer.c")
    plugin_path = compile_toy(source_name, directory, "-shared -fPIC -DIS_PLUGIN")
    plugin_path.rename(directory / "libprinter.so")
    origin, receiver = start_toy("staged_printer.c", host_count=2)
    run_session(origin.port, b"PLUGIN " + TRIGGERS["print_label"])
    receiver.wait_for_filter_count()


def test_answered_exploit_in_a_long_session_names_its_client(start_toy):
    (host,) = start_toy("shared_login.c", "-O1 -DANSWERS_EXPLOIT", shadow_share=0.0)
    run_session(host.port, *[b"#" * 8000] * 100, b"A" * 120)
    (event,) = wait_until(lambda: host.read_events("alert_raised"))
    assert event.get("reached_service")


def test_name_in_the_working_directory_is_no_violation(start_toy):
    (host,) = start_toy("program_runner.c", "-DCONDITION=is_plain_name(line)")
    assert 'lacks helper="arrivals"' in submit_alert(host, b"arrivals")


@pytest.mark.parametrize("source_name, flags", [("sbrk_arena.c", ""), ("continuation.c", "-O1")])
def test_correct_write_is_no_overflow(start_toy, source_name, flags):
    (host,) = start_toy(source_name, flags)
    assert "refuted" in submit_alert(host, b"TRACK consignment 7 to depot York", BUFFER_OVERFLOW)


def test_full_posix_queue_refuses_a_send_in_a_replica_too(start_toy):
    (host,) = start_toy("job_queue.c", "-O1")
    assert "refuted" in submit_alert(host, b"job0001 " * 20, BUFFER_OVERFLOW)


@pytest.mark.parametrize("access_mode", ["O_RDWR", "O_WRONLY"])
@pytest.mark.parametrize("has_reader, expected", [(0, "verified"), (1, "refuted")])
def test_threaded_replica_drains_only_an_unread_queue(start_toy, access_mode, has_reader, expected):
    flags = f"-DACCESS_MODE={access_mode} -DHAS_READER={has_reader}"
    (host,) = start_toy("queue_reporter.c", flags)
    assert expected in submit_alert(host, b"A" * 120, BUFFER_OVERFLOW)


def test_failed_login_raises_no_alert_through_the_replica_login(start_toy, data_path):
    data_path.write_text("admin livepassword")
    replica = {
        "seed_data": [create_seed(data_path, "admin seedpassword")],
        "login": ["LOGIN admin seedpassword\n"],
    }
    (host,) = start_toy("login_runner.c", replica=replica, shadow_share=1.0)
    send_refused_sessions(host, [b"LOGIN admin wrongpassword", b"RUN true"], [b"DENIED"] * 2)
    assert host.read_events("alert_raised") == []


def test_filter_of_a_false_alert_ends_after_the_seed_is_corrected(start_toy, data_path):
    data_path.write_text("no")
    replica = {"seed_data": [create_seed(data_path, "yes")]}
    (host,) = start_toy("program_runner.c", "-DCONDITION=is_enabled_by_data()", replica=replica)
    assert "verified" in submit_alert(host, PROGRAM)
    wait_for_coverage(host)
    (entry,) = host.query("filter", "list")
    create_seed(data_path, "no")
    host.run("config", "reload")
    command = ["alert", "verify", entry["alert_id"]]
    wait_until(lambda: "refuted" in host.run(*command, check=False).stdout)
    host.run("filter", "disable", entry["id"])
    data_path.write_text("yes")
    assert run_session(host.port, PROGRAM) == [b"EXIT 0"]


def test_two_injections_behind_one_helper_are_both_flooded(start_toy):
    origin, receiver = start_toy("shared_helper.c", host_count=2)
    for count, verb in enumerate((b"LABEL", b"MANIFEST"), 1):
        send_trigger(origin, verb + b" box; inertmissingtool")
        wait_for_coverage(receiver, count)


def test_directive_with_the_id_of_version_0_4_0_reaches_an_injection(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    command = [str(compile_toy(str(SOURCE_DIRECTORY / "shared_helper.c"), tmp_path, "")), "{port}"]
    host.add_service(name="toy", listen=host.listen, framing="line", command=command)
    cluster.start()
    send_trigger(host, b"LABEL box; inertmissingtool")
    wait_for_coverage(host)
    call_site, _ = host.query("filter", "list")[0]["site"].split(",")
    old_id = hashlib.sha256(f"function-argument {call_site}".encode()).hexdigest()
    # The command fails, because this fleet has no upgraded host that lists the old ID.
    issue_directive(cluster, "disable-filters", old_id, "--for", "1h", check=False)
    wait_for_service(host, lambda status: status["disabled_filter_count"] == 1)


def test_function_with_one_caller_keeps_the_identity_of_version_0_4_0(start_toy):
    (host,) = start_toy("program_runner.c", "-DCONDITION=1 -DACTION=print_label(line)")
    send_trigger(host, TRIGGERS["print_label"])
    wait_for_coverage(host)
    assert "," not in host.query("filter", "list")[0]["site"]


@pytest.mark.parametrize("command_count", [20, 300])
def test_harmless_session_is_not_blamed_for_a_part_of_it(start_toy, command_count):
    (host,) = start_toy("mail.c", shadow_share=0.0)
    requests = [b"RCPT depot"] * command_count + [b"DATA", b"A" * 120]
    assert run_session(host.port, *requests) == [b"OK"] * len(requests)
    os.kill(host.get_service_status()["pid"], signal.SIGSEGV)
    (event,) = wait_until(lambda: host.read_events("alert_raised"))
    assert "client" not in event and "reached_service" not in event
    wait_for_coverage(host)
    assert host.read_events("known_bug_reached") == []


def test_private_library_in_a_data_directory_does_not_join_the_build(start_toy, data_path):
    directory = data_path.with_suffix(".d")
    directory.mkdir(0o700)
    compile_toy("plugin.c", directory, "-shared -fPIC").rename(directory / "libupload.so")
    (directory / "libupload.so").chmod(0o600)
    (host,) = start_toy("artifact_store.c")
    build_id = host.get_service_status()["build_id"]
    assert "unverifiable" in submit_alert(host, b"LIST")
    assert host.get_service_status()["build_id"] == build_id


def test_plugin_in_a_private_directory_joins_the_build(start_toy, data_path):
    directory = data_path.with_suffix(".d")
    directory.mkdir(0o750)
    compile_toy("plugin.c", directory, "-shared -fPIC").rename(directory / "libhook.so")
    (directory / "libhook.so").chmod(0o644)
    (host,) = start_toy("program_runner.c", f'-DCONDITION=dlopen("{directory}/libhook.so",2)')
    assert "verified" in submit_alert(host, PROGRAM)


def test_plugin_beside_a_loaded_one_joins_the_build(start_toy, data_path):
    directory = data_path.with_suffix(".d")
    directory.mkdir()
    for name in ("libcore.so", "libhook.so"):
        compile_toy("plugin.c", directory, "-shared -fPIC").rename(directory / name)
    (host,) = start_toy("program_runner.c", "-DCONDITION=has_plugin() -DLOADS_CORE_PLUGIN")
    assert "verified" in submit_alert(host, PROGRAM)


def test_alert_refers_to_the_password_of_another_client(start_toy, data_path):
    password = b"dummy0password"
    data_path.write_bytes(b"admin " + password)
    data_path.chmod(0o600)
    replica = {"files": [str(data_path)]}
    origin, receiver = start_toy("shared_login.c", host_count=2, replica=replica)
    receiver.append_config('environment = ["NODE_NAME=derby-label-01"]\n')
    receiver.stop(signal.SIGTERM)
    receiver.start()
    for host in (receiver, origin):
        host.wait_until_serving()
    assert run_session(origin.port, b"LOGIN admin " + password) == [b"OK"]
    run_session(origin.port, b"A" * 120)
    for host in (origin, receiver):
        wait_for_coverage(host)
    alert_path = receiver.directory / "exported.alert"
    (entry,) = receiver.query("filter", "list")
    receiver.run("alert", "export", entry["alert_id"], "-o", alert_path)
    assert b"LOGIN " in alert_path.read_bytes() and password not in alert_path.read_bytes()


def test_public_word_in_the_environment_stays_in_the_alert(start_toy):
    origin, receiver = start_toy("depot_selector.c", host_count=2)
    origin.append_config('environment = ["SITE=rotterdam"]\n')
    origin.stop(signal.SIGTERM)
    origin.start()
    for host in (receiver, origin):
        host.wait_until_serving()
    run_session(origin.port, b"USE rotterdam")
    run_session(origin.port, b"A" * 120)
    wait_for_coverage(receiver)


@pytest.mark.parametrize("password", [b"23456789", b"0123456789"], ids=["substring", "word"])
def test_weak_password_in_the_environment_is_redacted(start_toy, password):
    environment = [f"ADMIN_PIN={password.decode()}"]
    origin, receiver = start_toy("pin_lock.c", host_count=2, environment=environment)
    assert run_session(origin.port, b"LOGIN " + password) == [b"OK"]
    run_session(origin.port, b"A" * 120)
    wait_for_coverage(receiver)
    (entry,) = receiver.query("filter", "list")
    alert_path = receiver.directory / "exported.alert"
    receiver.run("alert", "export", entry["alert_id"], "-o", alert_path)
    assert b"LOGIN " in alert_path.read_bytes() and password not in alert_path.read_bytes()


def test_hijack_alert_proves_the_heap_overflow_of_another_build(start_hosts, tmp_path):
    commands = []
    for name_bytes in (8, 32):
        directory = tmp_path / f"build-{name_bytes}"
        directory.mkdir()
        flags = f"-O1 -DNAME_BYTES={name_bytes}"
        commands.append([compile_toy(str(SOURCE_DIRECTORY / "heap_printer.c"), directory, flags)])
    origin, receiver = start_hosts(*commands)
    send_trigger(origin, b"A" * 2024 + b"BCDEFG\0\0")
    wait_for_coverage(receiver)


def test_handled_fault_hides_no_overflow(start_toy):
    (host,) = start_toy("write_barrier.c")
    send_trigger(host, b"A" * 150)
    host.wait_for_filter_count()


@pytest.mark.parametrize(
    "condition",
    [
        "1",
        "!access(line,X_OK)",
        "is_regular_program(line)",
        "realpath(line,NULL)",
        "open(line,O_RDONLY)>=0",
        "!has_output_file(line)&&!access(line,X_OK)",
    ],
)
def test_program_that_the_service_looks_up_first_is_proved(start_toy, condition):
    origin, receiver = start_toy("program_runner.c", f"-DCONDITION={condition}", host_count=2)
    assert send_trigger(origin, PROGRAM) == [b"EXIT 0"]
    wait_for_coverage(receiver)
    assert send_trigger(receiver, PROGRAM.replace(b"nproc", b"whoami")) != [b"EXIT 0"]


@pytest.mark.parametrize(
    "action, encode_path",
    [("run_encoded_program", lambda path: path.hex().encode()), ("run_descriptor", bytes)],
)
def test_checked_program_is_proved_if_encoded_or_run_by_descriptor(start_toy, action, encode_path):
    flags = f"-DCONDITION=1 -DACTION={action}(line)"
    origin, receiver = start_toy("program_runner.c", flags, host_count=2)
    assert send_trigger(origin, encode_path(PROGRAM)) == [b"EXIT 0"]
    wait_for_coverage(receiver)
    assert send_trigger(receiver, encode_path(b"/usr/bin/whoami")) != [b"EXIT 0"]


def test_program_that_the_service_opens_first_is_proved(start_toy):
    (host,) = start_toy("program_runner.c", "-DCONDITION=open(line,O_RDONLY)>=0")
    assert "verified" in submit_alert(host, PROGRAM)


# With the default limits, the machine's load decides which of them a loop reaches first.
@pytest.mark.parametrize(
    "delay, cpu_limit",
    [
        pytest.param("sleep(60)", "1s", id="sleep"),
        pytest.param("for(;;)", "100ms", id="loop-until-cpu-limit"),
        pytest.param("for(;;)", "10s", id="loop-until-timeout"),
    ],
)
@pytest.mark.needs_free_cores
def test_patch_that_stalls_an_old_alert_does_not_keep_the_service_closed(
    start_hosts, tmp_path, delay, cpu_limit
):
    (tmp_path / "patched").mkdir()
    source_name = str(SOURCE_DIRECTORY / "tarpit.c")
    program_path = compile_toy(source_name, tmp_path, "")
    patched_path = shutil.copy(program_path, tmp_path / "patched")
    origin, host = start_hosts([program_path], [patched_path])
    send_trigger(origin, b"A" * 80)
    wait_for_coverage(host)
    host.stop(signal.SIGTERM)
    compile_toy(source_name, tmp_path / "patched", f"-DDELAY={delay}")
    host.append_config(f'replica.replay_cpu_limit = "{cpu_limit}"\n')
    host.start()
    host.wait_until_serving()
    # Unlike a timeout, which the overlay tries again and again, a limit is not retried.
    assert host.get_service_status()["inconclusive_check_count"] < 16
    expected = "reaches limit" if delay == "for(;;)" else "refuted"
    assert expected in submit_alert(host, b"A" * 80, BUFFER_OVERFLOW)
    assert run_session(host.port, b"box") == [b"OK"]


def test_replica_limit_is_not_charged_to_the_sender_of_a_true_alert(start_toy):
    delayed_overflow = "while(clock()<400000);memcpy(label,line,length);puts(label)"
    origin, host = start_toy("tarpit.c", f"-DDELAY={delayed_overflow}", host_count=2)
    host.append_config('replica.replay_cpu_limit = "200ms"\n')
    host.run("config", "reload")
    wait_for_service(host, lambda status: status["can_verify"])
    submit_alert(origin, b"A" * 80, BUFFER_OVERFLOW)
    wait_for_service(host, lambda status: status["unverifiable_check_count"] > 0)
    assert host.get_status()["overlay"]["penalty_count"] == 0


@pytest.mark.skipif(shutil.which("javac") is None, reason="needs a JDK")
def test_filter_of_a_jvm_allows_its_own_programs(start_hosts, tmp_path):
    subprocess.run(["javac", "-d", tmp_path, SOURCE_DIRECTORY / "Printer.java"], check=True)
    command = [shutil.which("java"), "-Xmx64m", "-XX:+UseSerialGC", "-cp", tmp_path, "Printer"]
    files = [tmp_path / "Printer.class", Path(command[0]).resolve().parents[1]]
    files += Path("/etc").glob("java-*-openjdk")
    replica = {"replay_cpu_limit": "10s", "replay_timeout": "30s", "files": [*map(str, files)]}
    (host,) = start_hosts(command, replica=replica)
    send_trigger(host, b"box; inertmissingtool")
    host.wait_for_filter_count()
    wait_for_service(host, lambda status: status["serving"])
    assert run_session(host.port, b"SYSTEM", b"crate") == [b"EXIT 0"] * 2
    assert send_trigger(host, b"crate; nproc") != [b"EXIT 0"]

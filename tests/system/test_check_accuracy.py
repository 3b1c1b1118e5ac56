"""Checks accept every correct run of the toys in data/checks, and stop their bugs' variants."""

import contextlib
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service

SOURCE_DIRECTORY = Path(__file__).parent / "data/checks"
ATTACKER_ADDRESS = "127.9.9.9"


def compile_toy(source_name, output_directory, flags):
    output_path = output_directory / Path(source_name).stem
    compiler = "g++" if source_name.endswith(".cpp") else "gcc"
    command = [compiler, "-w", "-O2", "-fno-stack-protector", "-U_FORTIFY_SOURCE", *flags.split()]
    subprocess.run([*command, SOURCE_DIRECTORY / source_name, "-o", output_path], check=True)
    return output_path


@pytest.fixture
def start_toy(create_cluster, tmp_path):
    def start(source_name, flags="", **settings):
        cluster = create_cluster(1)
        (host,) = cluster
        command = [str(compile_toy(source_name, tmp_path, flags)), "{port}"]
        settings.update(name="toy", listen=host.listen, framing="line", command=command)
        host.add_service(**settings)
        cluster.start()
        wait_for_service(host, lambda status: status["can_verify"])
        return host

    return start


def open_connection(port, source_address="127.0.0.1"):
    return socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS, (source_address, 0))


def exchange_line(connection, request):
    connection.sendall(request + b"\n")
    return connection.recv(4096).strip()


def run_session(port, *requests, source_address="127.0.0.1"):
    """Return the replies, or None after a reset."""
    with contextlib.suppress(ConnectionError), open_connection(port, source_address) as connection:
        return [exchange_line(connection, request) for request in requests]
    return None


def send_trigger(host, request):
    return run_session(host.port, request, source_address=ATTACKER_ADDRESS)


def raise_alert(host, trigger):
    send_trigger(host, trigger)
    wait_for_coverage(host)
    wait_for_service(host, lambda status: status["serving"])


def get_backend_port(host):
    return int(wait_for_service(host)["backend"].rpartition(":")[2])


def assert_hits_live_check(host, request):
    hit_count = wait_for_service(host)["execution_hit_count"]
    run_session(get_backend_port(host), request)
    wait_for_service(host, lambda status: status["execution_hit_count"] > hit_count)


CORRECT_RUNS = {
    "exception.cpp": ("", b"ORDER 1" + b"A" * 200, [b"ORDER twelve", b"NOTE " + b"n" * 900]),
    "endless_loop.c": ("-Os -D_FORTIFY_SOURCE=2", b"A" * 100, [b"box", b"crate"]),
    "pipeline.c": ("", b"PRINT box; inertmissingtool", [b"PRINT box", b"COUNT crate"]),
    "packed_table.c": ("-no-pie", b"a" + b"A" * 39, [b"a 1", b"d 1", b"q 1"]),
    "code_templates.c": ("", b'"' + b"\xcc" * 24, [b"+", b"++*", b"+**+"]),
    "biased_pointer.c": ("-Os", b"4 " + b"A" * 100, [b"1 box", b"4 box"]),
    "catch_handler.cpp": ("", b"A" * 120, [b"12", b"twelve"]),
}


@pytest.mark.parametrize("source_name", CORRECT_RUNS)
def test_check_accepts_correct_run_and_stops_trigger(start_toy, source_name):
    flags, trigger, requests = CORRECT_RUNS[source_name]
    host = start_toy(source_name, flags)
    expected = run_session(host.port, *requests)
    assert all(expected)
    raise_alert(host, trigger)
    assert run_session(host.port, *requests) == expected
    assert host.get_service_status()["guard"]["screened_frame_count"] > 0
    # These two causes of a backlog depend only on the machine's speed.
    causes = ("no replica is running", "the load exceeds the capacity of the replicas")
    assert [text for text in host.get_status()["warnings"] if not text.endswith(causes)] == []
    assert_hits_live_check(host, trigger)


def test_screening_blocks_behind_a_skipped_helper_only_what_its_output_cannot_prevent(start_toy):
    host = start_toy("helper_output.c")
    raise_alert(host, b"A" * 120)
    for _ in range(3):
        assert run_session(host.port, b"SYSTEM") == [b"OK Linux"]
    send_trigger(host, b"SYSTEM" + b"C" * 120)
    assert host.get_service_status()["guard"]["blocked_count"] == 1
    assert host.get_service_status()["execution_hit_count"] == 0


def test_program_from_a_file_in_etc_still_runs(start_toy):
    """Debian's /etc/host.conf starts with "multi". The shell's status for that name is 127."""
    host = start_toy("configured_program.c", '-DCONFIGURATION_PATH="/etc/host.conf"')
    raise_alert(host, b"box; inertmissingtool")
    assert run_session(host.port, b"box") == [b"OK 127"]


@pytest.mark.parametrize("letter, name", [(b"E", "."), (b"C", "settings"), (b"H", "home")])
def test_program_in_a_directory_of_the_service_still_runs(start_toy, tmp_path, letter, name):
    for directory_name in ("settings", "home", "other"):
        (tmp_path / directory_name).mkdir()
    (tmp_path / "settings/toy.conf").touch()
    shutil.copy("/usr/bin/true", tmp_path / name / "inertsibling")
    environment = [f"HOME={tmp_path}/home", f"TOY_CONFIGURATION={tmp_path}/settings/toy.conf"]
    host = start_toy("sibling_program.c", environment=environment)
    raise_alert(host, letter + b"inertsibling; inertmissingtool")
    assert run_session(host.port, letter + b"inertsibling") == [b"OK 0"]
    assert_hits_live_check(host, b"Eother/inertmissingtool")


def test_new_program_beside_a_data_file_is_refused(start_toy, tmp_path):
    (tmp_path / "uploads").mkdir()
    host = start_toy("client_program.c", f'-DINDEX_PATH="{tmp_path}/uploads/index.db"')
    raise_alert(host, b"/usr/bin/inertmissingtool")
    assert_hits_live_check(host, bytes(shutil.copy("/usr/bin/true", tmp_path / "uploads/parcel")))


def test_file_that_an_unused_variable_names_allows_no_program(start_toy, tmp_path):
    (tmp_path / "notes.txt").write_text("/usr/bin/nproc\n")
    host = start_toy("client_program.c", environment=[f"OTHER_NOTES={tmp_path}/notes.txt"])
    raise_alert(host, b"/usr/bin/inertmissingtool")
    assert_hits_live_check(host, b"/usr/bin/nproc")


def test_alert_that_names_a_program_of_the_service_gives_a_check(start_toy):
    host = start_toy("client_program.c", environment=["HOOK=inertowntool"])
    raise_alert(host, b"/usr/bin/inertowntool")
    assert_hits_live_check(host, b"/usr/bin/inertmissingtool")


def test_client_program_is_refused_in_any_spelling(start_toy, tmp_path):
    tool_path = shutil.copy("/usr/bin/true", tmp_path / "inertmarkertool")
    host = start_toy("client_program.c", environment=[f"TMPDIR={tmp_path}"])
    raise_alert(host, b"/usr/bin/inertmissingtool")
    for path in (b"//usr/bin/nproc", b"/./usr/bin/nproc", b"/usr//bin/nproc", bytes(tool_path)):
        assert_hits_live_check(host, path)


@pytest.mark.parametrize("verb", [b"PUT ", b"DEL "])
def test_pointer_is_checked_at_its_other_call_sites(start_toy, verb):
    host = start_toy("call_sites.c", "-no-pie")
    raise_alert(host, b"GET " + b"A" * 40)
    assert run_session(host.port, b"GET a", b"PUT a", b"DEL a") == [b"FOUND", b"STORED", b"DELETED"]
    assert_hits_live_check(host, verb + b"B" * 40)


def test_coroutines_may_share_a_stack(start_toy):
    host = start_toy("shared_stack.c")
    raise_alert(host, b"A" * 120)
    port = get_backend_port(host)
    with open_connection(port) as first, open_connection(port) as second:
        for connection in (first, second) * 3:
            assert exchange_line(connection, b"box") == b"OK 3"
        assert_hits_live_check(host, b"B" * 130)


@pytest.mark.parametrize("flags", ["-O0", "-O2"])
def test_checked_function_may_recurse_deeply(start_toy, flags):
    host = start_toy("deep_recursion.c", f"{flags} -fno-builtin")
    send_trigger(host, b"A" * 120)
    wait_for_service(host, lambda status: status["serving"] and status["covered_filter_count"])
    start_count, _, end_count = run_session(get_backend_port(host), b"?", b"55000", b"?")
    assert int(end_count) - int(start_count) < 100
    for port in (get_backend_port(host), host.port):
        replies = run_session(port, b"55000", b"55000!", b"55000")
        assert replies == [b"55000", b"CANCELLED", b"55000"]
    assert host.get_service_status()["execution_hit_count"] == 0
    assert_hits_live_check(host, b"55000" + b"B" * 120)


def test_blocked_variant_does_not_hide_the_next_from_screening(start_toy):
    host = start_toy("inlined_handler.c")
    raise_alert(host, b"A" * 64)
    for length in range(70, 80):
        send_trigger(host, b"B" * length)
    status = host.get_service_status()
    assert (status["execution_hit_count"], status["guard"]["blocked_count"]) == (0, 10)


@pytest.mark.parametrize("channel", ["system_v_queue", "control_message", "ioctl"])
def test_input_filter_pins_bytes_that_pass_through_the_kernel(start_toy, channel):
    host = start_toy("message_queue.c", f"-DPASS_TYPE=pass_through_{channel}")
    raise_alert(host, b"L" + b"A" * 100)
    wait_until(lambda: host.read_events("filter_replaced"))
    assert run_session(host.port, b"N" + b"A" * 100) == [b"NOTE 100"]
    assert run_session(host.port, b"N" + b"n" * 100) == [b"NOTE 100"]


def test_request_through_a_posix_message_queue_passes_screening(start_toy):
    host = start_toy("message_queue.c", "-DPASS_TYPE=pass_through_posix_queue")
    raise_alert(host, b"L" + b"A" * 100)
    assert run_session(host.port, b"N" + b"n" * 200) == [b"NOTE 200"]


@pytest.mark.parametrize("function_name", ["notify_other_program", "notify_beside_idle_thread"])
def test_variant_is_screened_behind_a_posix_queue_that_no_replica_reads(start_toy, function_name):
    host = start_toy("message_queue.c", f"-DPASS_TYPE={function_name}")
    raise_alert(host, b"L" + b"A" * 100)
    with contextlib.suppress(OSError):
        run_session(host.port, *[b"Lbox"] * 3, b"M" + b"B" * 200)
    wait_until(lambda: host.read_events("input_blocked") + host.read_events("filter_bypassed"))
    assert host.read_events("filter_bypassed") == []


def test_reloading_a_plugin_maps_no_further_trampolines(start_toy, tmp_path):
    plugin_path = compile_toy("plugin.c", tmp_path, "-shared -fPIC").rename(tmp_path / "label.so")
    host = start_toy("plugin_host.c", f'-DPLUGIN_PATH="{plugin_path}"')
    assert run_session(host.port, b"box") == [b"OK 3"]
    raise_alert(host, b"A" * 96)

    def measure_mapped_pages():
        assert run_session(get_backend_port(host), *[b"box"] * 100) == [b"OK 3"] * 100
        return int(Path(f"/proc/{wait_for_service(host)['pid']}/statm").read_text().split()[0])

    page_count = measure_mapped_pages()
    assert measure_mapped_pages() < page_count + 50
    assert_hits_live_check(host, b"B" * 104)


def test_bug_without_a_check_is_a_warning(start_toy):
    host = start_toy("message_queue.c", "-fno-asynchronous-unwind-tables")
    send_trigger(host, b"L" + b"A" * 100)
    host.wait_for_status(lambda status: "no execution filter covers" in str(status["warnings"]))


@pytest.mark.parametrize(
    "flags", ["-no-pie", "-O0", "-Os", "-O3", "-Os -DHAS_BRANCH", "-O2 -DHAS_BRANCH"]
)
def test_heap_write_at_a_client_offset_stays_in_its_allocation(start_toy, flags):
    host = start_toy("heap_offset.c", flags)
    raise_alert(host, b"0000 " + b"A" * 64)
    assert run_session(host.port, b"0000 a", b"0016 b", b"0039 c") == [b"OK"] * 3
    assert send_trigger(host, b"2064 BBBBBBBB") != [b"OK"]
    (entry,) = host.query("filter", "list")
    assert "not checked: an overflow within" in str(host.query("filter", "show", entry["id"]))
    for request in (b"0100 BBBBBBBB", b"-032 BB"):
        wait_until(lambda: run_session(get_backend_port(host), b"0000 a") == [b"OK"])
        assert_hits_live_check(host, request)


@pytest.mark.parametrize("first_flags", ["-O0", ""], ids=["other_code", "same_code"])
def test_plugin_is_checked_although_another_has_its_name(start_toy, tmp_path, first_flags):
    flags = ""
    for name, plugin_flags in (("FIRST", first_flags), ("SECOND", "")):
        (tmp_path / name).mkdir()
        path = compile_toy("plugin.c", tmp_path / name, f"-shared -fPIC {plugin_flags}")
        flags += f' -D{name}_PATH="{path}"'
    host = start_toy("two_plugins.c", flags)
    raise_alert(host, b"A" * 96)
    assert run_session(host.port, b"box") == [b"OK 3"]
    assert_hits_live_check(host, b"B" * 104)


def test_injection_through_another_caller_is_blocked(start_toy):
    host = start_toy("two_callers.c")
    raise_alert(host, b"box; inertmissingtool")
    assert run_session(host.port, b"Rbox") == [b"REPRINTED 0"]
    assert send_trigger(host, b"Rcrate; inertothertool") in (None, [b""])


def test_client_may_not_choose_the_shell_that_the_service_also_runs(start_toy):
    host = start_toy("own_shell.c")
    raise_alert(host, b"/bin/sh /inertmissingscript")
    assert run_session(host.port, b"ROTATE") == [b"EXIT 0"]
    assert send_trigger(host, b"/bin/sh /inertotherscript") in (None, [b""])


def test_restart_has_its_checks_before_it_has_all_its_sockets(start_toy):
    host = start_toy("two_addresses.c", "-O1 -pthread")
    wait_until(lambda: run_session(host.port, b"count") == [b"2"])
    raise_alert(host, b"a" * 32 + b"AAAAAA\0\0")
    port = get_backend_port(host)
    crash_count = len(host.read_events("service_crashed"))

    def send_variant():
        run_session(port, b"b" * 32 + b"BBBBBB\0\0")
        assert len(host.read_events("service_crashed")) == crash_count
        return host.get_service_status()["execution_hit_count"] >= 3

    wait_until(send_variant)


def test_check_keeps_the_handler_of_a_blocked_sigtrap(start_toy):
    host = start_toy("check_gaps.c", "-DHANDLER=copy_with_blocked_signals")
    raise_alert(host, b"A" * 200)
    assert wait_until(lambda: run_session(get_backend_port(host), b"b" * 90)) == [b"OK 1"]


@pytest.mark.parametrize(
    "worker",
    [
        "run_in_child",
        "run_in_thread",
        "run_in_thread -DHAS_NO_HANDLER",
        "run_in_thread -DBLOCKS_ONLY_SIGTRAP",
        "run_in_thread -DBLOCKS_ALL_BUT_SIGTRAP",
    ],
)
def test_check_keeps_the_signal_state_of_a_worker(start_toy, worker):
    host = start_toy("blocked_signals.c", f"-pthread -DRUN_WORKER={worker}")
    expected = run_session(host.port, b"b" * 90)
    raise_alert(host, b"A" * 200)
    assert wait_until(lambda: run_session(get_backend_port(host), b"b" * 90)) == expected


def test_program_from_a_changing_database_still_runs(start_toy, tmp_path):
    record_path = tmp_path / "record.db"
    record_path.write_bytes(b"basename\0\1\2")
    environment = [f"TOY_FILE={record_path}"]
    host = start_toy("check_gaps.c", "-DHANDLER=run_recorded_program", environment=environment)
    raise_alert(host, b"box; inertmissingtool")
    for record in (b"basename\0\1\3", b"dirname\0\1\4"):
        record_path.write_bytes(record)
        for port in (get_backend_port(host), host.port):
            assert run_session(port, b"box", b"crate") == [b"OK 0"] * 2
    assert send_trigger(host, b"box; true") != [b"OK 0"]
    assert_hits_live_check(host, b"crate; nproc")


def test_name_in_a_data_file_allows_no_program(start_toy, tmp_path):
    path = tmp_path / "index.db"
    path.write_bytes(b"\0/usr/bin/nproc\0")
    host = start_toy("client_program.c", f'-DINDEX_PATH="{path}"')
    raise_alert(host, b"/usr/bin/inertmissingtool")
    assert_hits_live_check(host, b"/usr/bin/nproc")


@pytest.mark.parametrize("method", ["spill", "cold_path", "distance", "short_distance"])
def test_copy_may_leave_the_allocation_of_a_biased_pointer(start_toy, method):
    host = start_toy("hidden_bias.c", f"-DFILL_ROW=fill_by_{method}")
    raise_alert(host, b"4 " + b"A" * 100)
    assert run_session(get_backend_port(host), b"1 box", b"4 box") == [b"OK"] * 2
    assert_hits_live_check(host, b"4 " + b"B" * 90)


def start_extracting_toy(start_toy, tmp_path):
    library_path = str(compile_toy("plugin.c", tmp_path, "-shared -fPIC"))
    (tmp_path / "service").mkdir()
    return start_toy(
        "check_gaps.c",
        "-DHANDLER=call_extracted_library",
        environment=[f"TOY_LIBRARY={library_path}"],
        replica={"files": [library_path]},
        working_directory=str(tmp_path / "service"),
    )


def test_library_with_a_random_name_keeps_the_build(start_toy, tmp_path):
    host = start_extracting_toy(start_toy, tmp_path)
    host.run("service", "restart", "toy")
    wait_until(lambda: len(host.read_events("service_started")) >= 2)
    assert len({event["build_id"] for event in host.read_events("service_started")}) == 1


def test_library_with_a_random_name_is_checked(start_toy, tmp_path):
    host = start_extracting_toy(start_toy, tmp_path)
    expected = run_session(host.port, b"box")
    send_trigger(host, b"A" * 96)
    for run_count in (2, 3, 4):  # Each run has another name.
        wait_until(lambda count=run_count: len(host.read_events("service_started")) >= count)
        wait_for_service(host, lambda status: status["covered_filter_count"] == 1)
        assert run_session(host.port, b"box") == expected
        assert send_trigger(host, b"C" * 112) in (None, [b""])
        assert host.get_service_status()["execution_hit_count"] == run_count - 2
        assert_hits_live_check(host, b"B" * 104)
    assert len({event["filter_id"] for event in host.read_events("filter_saved")}) == 1


@pytest.mark.parametrize("locks_after_listen", [0, 1])
def test_service_that_locks_its_memory_is_checked(start_toy, locks_after_listen):
    host = start_toy("locked_memory.c", f"-DLOCKS_AFTER_LISTEN={locks_after_listen}")
    raise_alert(host, b"A" * 120)
    for _ in range(2):  # The second run has its checks from the start.
        assert run_session(host.port, b"box") == [b"OK box"]
        assert_hits_live_check(host, b"B" * 128)
        wait_for_service(host, lambda status: status["serving"])


def test_worker_that_locks_its_memory_is_checked(start_toy):
    host = start_toy("locked_memory.c", "-DLOCKS_AFTER_LISTEN=0 -DLOCKS_IN_WORKER")
    raise_alert(host, b"A" * 120)
    assert run_session(host.port, b"box") == [b"OK box"]
    assert_hits_live_check(host, b"B" * 128)

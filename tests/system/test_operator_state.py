"""A command has the effect that it reports, and each decision of the operator keeps its own."""

import contextlib
import csv
import io
import os
import shutil
import signal
import time
import socket

import pytest

from harness.cluster import TOY_DIRECTORY, run_tocsin, wait_until
from tests.system import freight
from tests.system.freight import FREIGHT
from tests.system.test_directives import issue_directive, wait_for_service
from tests.system.test_host_faults import start_with_wrapper, wait_for_warning


def replace_config_text(host, old_text, new_text):
    text = host.config_path.read_text()
    assert old_text in text
    host.config_path.write_text(text.replace(old_text, new_text))


def read_inventory(cluster):
    return list(csv.DictReader(io.StringIO((cluster.directory / "inventory.csv").read_text())))


def sign_roster(cluster, rows, key_path=None, options=()):
    stem = cluster.directory / "next"
    with open(f"{stem}.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)
    options = [*options, "--previous", cluster.directory / "roster.signed"]
    run_tocsin("roster", "build", f"{stem}.csv", *options, "-o", f"{stem}.json")
    key_path = key_path or cluster.directory / "operator.key"
    run_tocsin("roster", "sign", f"{stem}.json", "--key", key_path, "-o", f"{stem}.signed")
    return f"{stem}.signed"


@pytest.mark.parametrize("mistake", ["command", "program", "executable", "user"])
def test_check_and_reload_refuse_the_same_file_and_the_service_keeps_running(
    create_cluster, mistake
):
    (host,) = create_cluster(1, FREIGHT)
    pid = host.get_service_status()["pid"]
    if mistake == "command":
        replace_config_text(host, "/freightd", "/freigthd")
    elif mistake in ("program", "executable"):
        name = "freigthd" if mistake == "program" else host.config_path
        replace_config_text(host, str(TOY_DIRECTORY / "freightd"), str(name))
    else:
        listen, backend = (f"127.0.0.2:{port}" for port in (host.port, host.peer_port))
        host.add_service(name="other", listen=listen, backend=backend, user="rooot")
    for command in ("check", "reload"):
        assert mistake in host.run("config", command, check=False).stderr
    assert host.get_status()["serving"]
    assert host.get_service_status()["pid"] == pid


def test_reload_follows_a_switched_directory_link(create_cluster, tmp_path):
    (host,) = create_cluster(1)
    host.add_toy(FREIGHT, mode="observe")
    replace_config_text(host, '"data"', f'"{host.data_directory}"')
    next_directory = host.directory.with_name("next")
    shutil.copytree(host.directory, next_directory)
    link = tmp_path / "current"
    link.symlink_to(host.directory)
    host.config_path = link / "tocsin.toml"
    host.start()
    host.wait_until_serving()
    link.unlink()
    link.symlink_to(next_directory)
    replace_config_text(host, '"observe"', '"enforce"')
    host.run("config", "reload")
    assert host.get_service_status()["mode"] == "enforce"


def test_roster_is_applied_without_a_pending_edit_and_renames_the_host(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT, mode="observe")
    replace_config_text(host, '"observe"', '"enforce"')
    (row,) = read_inventory(cluster)
    host.run("roster", "apply", sign_roster(cluster, [{**row, "name": "renamed"}]))
    assert host.get_service_status()["mode"] == "observe"
    assert host.read_events("roster_adopted")[0]["host"] == "renamed"


def test_roster_for_a_new_host_key_asks_for_a_restart(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    (row,) = read_inventory(cluster)
    (host.directory / "host.key").unlink()
    public_key = host.run("key", "generate").stdout.strip()
    added_row = {**row, "name": "clone", "address": "127.0.0.2:1", "public_key": public_key}
    roster_path = sign_roster(cluster, [row, {**added_row, "installed": "no"}][::-1])
    assert "restart" in host.run("roster", "apply", roster_path, check=False).stderr


def test_roster_without_a_counted_host_is_refused(create_cluster):
    cluster = create_cluster(2)
    with pytest.raises(AssertionError, match="no host has installed=yes"):
        sign_roster(cluster, [{**row, "installed": "no"} for row in read_inventory(cluster)])


def test_roster_that_adds_many_absent_hosts_closes_no_host(create_cluster, tmp_path):
    first, *_, last = cluster = create_cluster(3, FREIGHT)
    rows = read_inventory(cluster)
    for index in range(9):
        key = run_tocsin("key", "generate", tmp_path / f"{index}.key").stdout.strip()
        address = f"127.0.0.1:{cluster.ports.reserve_ports()}"
        rows.append({**rows[0], "name": f"new-{index}", "address": address, "public_key": key})
    first.run("roster", "apply", sign_roster(cluster, rows))
    wait_for_warning(last, "installed=no")
    last.stop(signal.SIGTERM)
    cluster.start([last])
    assert last.get_status()["roster_version"] == 2
    freight.protect_cluster(cluster)
    # The remaining witness serves only after it has told the restarted ones that it is closed.
    for host in cluster.hosts[1:]:
        host.stop(signal.SIGTERM)
    first.wait_for_status(lambda status: status["lease"]["state"] == "no_quorum")
    cluster.start(cluster.hosts[1:])


def test_host_that_gets_a_larger_roster_before_its_first_quorum_can_restart(create_cluster):
    first, second, third, *_ = cluster = create_cluster(12)
    for host in (first, second, third):
        host.add_toy(FREIGHT)
    rows = read_inventory(cluster)
    roster_path = cluster.directory / "roster.signed"
    os.replace(sign_roster(cluster, rows[:3], options=["--allow-removals", 9]), roster_path)
    first.start()
    first.wait_for_status(lambda status: status["lease"]["state"] == "no_quorum")
    first.run("roster", "apply", sign_roster(cluster, rows))
    cluster.start([second, third])
    first.wait_until_serving()
    first.stop(signal.SIGTERM)
    cluster.start([first])


def test_saved_witnesses_without_any_quorum_do_not_displace_newer_ones(create_cluster):
    first, second, third, *_ = cluster = create_cluster(12)
    for host in (first, second, third):
        host.add_toy(FREIGHT)
    rows = read_inventory(cluster)
    roster_path = cluster.directory / "roster.signed"
    first.start()
    wait_until(lambda: list(first.directory.rglob("witnesses")))
    first.stop(signal.SIGTERM)
    os.replace(sign_roster(cluster, rows[:3], options=["--allow-removals", 9]), roster_path)
    first.start()
    first.wait_for_status(lambda status: status["lease"]["state"] == "no_quorum")
    first.run("roster", "apply", sign_roster(cluster, rows))
    cluster.start([second, third])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: first.get_status()["serving"], timeout=10)
    assert first.get_status()["serving"]


def test_two_rosters_of_absent_hosts_keep_the_fault_tolerance(create_cluster):
    cluster = create_cluster(10)
    *others, last = hosts = cluster.hosts[:3]
    for host in hosts:
        host.add_toy(FREIGHT)
    rows = read_inventory(cluster)
    roster_path = cluster.directory / "roster.signed"
    os.replace(sign_roster(cluster, rows[:3], options=["--allow-removals", 7]), roster_path)
    cluster.start(hosts)
    paths = [host.data_directory / "witnesses" for host in hosts]
    wait_until(lambda: all(path.exists() for path in paths))
    previous_size = paths[0].stat().st_size
    os.replace(sign_roster(cluster, rows[:6]), roster_path)
    last.run("config", "reload")
    # A host saves the six witnesses at their first quorum.
    wait_until(lambda: all(path.stat().st_size > previous_size for path in paths))
    os.replace(sign_roster(cluster, rows), roster_path)
    last.run("config", "reload")
    for host in hosts:
        wait_for_warning(host, "installed=no")
    last.stop(signal.SIGTERM)
    for host in others:
        wait_for_warning(host, " 2 of ")  # The evidence of `last` has expired.
        assert host.get_status()["serving"]
        freight.assert_serves_benign_sessions(host)


def test_saved_witnesses_do_not_open_a_host_that_starts_alone_with_a_larger_roster(create_cluster):
    pilot, *others = cluster = create_cluster(5)
    for host in cluster:
        host.add_toy(FREIGHT)
    rows = read_inventory(cluster)
    roster_path = cluster.directory / "roster.signed"
    os.replace(sign_roster(cluster, rows[:1], options=["--allow-removals", 4]), roster_path)
    cluster.start([pilot])
    wait_until(lambda: list(pilot.directory.rglob("witnesses")))
    pilot.stop(signal.SIGTERM)
    os.replace(sign_roster(cluster, rows), roster_path)
    pilot.start()
    pilot.wait_for_status(lambda status: status["services"][0]["can_verify"])
    assert pilot.get_status()["lease"]["state"] == "no_quorum"
    cluster.start(others)
    pilot.wait_until_serving()


@pytest.mark.parametrize("has_had_quorum", [False, True])
def test_previous_witnesses_do_not_reopen_a_host_after_its_pause(create_cluster, has_had_quorum):
    pilot, *others = cluster = create_cluster(5)
    for host in cluster:
        host.add_toy(FREIGHT)
    rows = read_inventory(cluster)
    roster_path = cluster.directory / "roster.signed"
    os.replace(sign_roster(cluster, rows[:1], options=["--allow-removals", 4]), roster_path)
    cluster.start([pilot])
    (path,) = wait_until(lambda: list(pilot.directory.rglob("witnesses")))
    os.replace(sign_roster(cluster, rows), roster_path)
    pilot.run("config", "reload")
    if has_had_quorum:
        previous_size = path.stat().st_size
        cluster.start(others)
        wait_until(lambda: path.stat().st_size > previous_size)
    pilot.send_signal(signal.SIGSTOP)
    resume_time = time.monotonic() + 4  # The pause must outlast the lease.
    if not has_had_quorum:
        cluster.start(others)
    freight.send_trigger(others[0])
    for host in others:
        host.wait_for_filter_count()
    for host in others:
        host.stop()
    wait_until(lambda: time.monotonic() > resume_time)
    pilot.send_signal(signal.SIGCONT)
    pilot.wait_for_status(lambda status: status["lease"]["state"] == "no_quorum")
    cluster.start(others)
    pilot.wait_until_serving()
    assert pilot.get_service_status()["filter_count"] == 1


def test_host_that_moves_to_another_site_leaves_the_directives_of_the_old_one(create_cluster):
    first, second = cluster = create_cluster(2, FREIGHT)
    rows = read_inventory(cluster)
    issue_directive(cluster, "observe", "--for", "1h", "--site", rows[1]["site"])
    wait_for_service(cluster, "mode", "observe")
    rows[1]["site"] = "Hull"
    first.run("roster", "apply", sign_roster(cluster, rows))
    wait_for_service([second], "mode", "enforce")


def test_fleet_follows_a_roster_that_changes_the_peer_ports(create_cluster):
    *running_hosts, absent = cluster = create_cluster(4)
    for host in cluster:
        replace_config_text(host, f'listen = "127.0.0.1:{host.peer_port}"\n', "")
        host.add_toy(FREIGHT)
    cluster.start()
    absent.stop()
    rows = [
        {**row, "address": f"127.0.0.1:{cluster.ports.reserve_ports()}"}
        for row in read_inventory(cluster)
    ]
    running_hosts[0].run("roster", "apply", sign_roster(cluster, rows))
    absent.start()
    for host in cluster:
        host.wait_for_status(lambda status: status["roster_version"] == 2)
    for row in rows:
        socket.create_connection(row["address"].split(":"), 30).close()
    absent.stop()
    cluster.start([absent])
    freight.protect_cluster(cluster)


def test_local_and_directed_gate_openings_do_not_end_each_other(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT, stop_timeout="7s")

    def get_remaining_minutes():
        return round(host.get_service_status()["gate_override_remaining_ms"] / 600_000) * 10

    issue_directive(cluster, "open-gates", "--for", "2h")
    host.run("gate", "open", "--for", "1h")
    assert get_remaining_minutes() == 120
    issue_directive(cluster, "reset-gates", "--site", host.get_status()["site"])
    assert get_remaining_minutes() == 60
    assert host.get_status()["directives"] == []
    replace_config_text(host, '"7s"', '"8s"')
    host.run("config", "reload")
    assert get_remaining_minutes() == 60


def test_new_operator_key_warns_of_the_directives_that_it_ends(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1, FREIGHT)
    issue_directive(cluster, "observe", "--for", "1h")
    old_key, new_key = (
        run_tocsin("key", "generate", path).stdout.strip()
        for path in (cluster.directory / "operator.key", tmp_path / "new.key")
    )
    roster_path = sign_roster(cluster, read_inventory(cluster), tmp_path / "new.key")
    replace_config_text(host, old_key, new_key)
    host.run("roster", "apply", roster_path)
    wait_for_warning(host, "has ended every directive")


def test_crash_warning_lasts_until_it_is_acknowledged(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT, hold_timeout="50s")

    def has_warning():
        return any("without an alert" in warning for warning in host.get_status()["warnings"])

    os.kill(host.get_service_status()["pid"], signal.SIGSEGV)
    wait_until(has_warning)
    replace_config_text(host, '"50s"', '"40s"')
    host.run("config", "reload")
    assert has_warning()
    host.stop(signal.SIGTERM)
    cluster.start()
    assert has_warning()
    replace_config_text(host, f'"{FREIGHT.name}"', '"renamed"')
    host.run("config", "reload")
    assert has_warning()
    host.run("alert", "acknowledge")
    assert not has_warning()


def test_candidate_replaces_the_program_and_not_a_text_file_of_its_name(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    settings = FREIGHT.get_service_settings(TOY_DIRECTORY, host.listen, False)
    paths = [tmp_path / name / "freightd" for name in ("a-defaults", "installed", "patched")]
    for path in paths:
        path.parent.mkdir()
    paths[0].write_text("OPTIONS=\n")
    shutil.copy(settings["command"][0], paths[1])
    shutil.copy(FREIGHT.get_service_settings(TOY_DIRECTORY, "", True)["command"][0], paths[2])
    host.add_toy(FREIGHT, command=[paths[1], "{port}"], replica={"files": [paths[0]]})
    cluster.start()
    freight.protect_cluster(cluster)
    alert_id = host.query("alert", "list")[0]["id"]
    assert host.run("alert", "verify", alert_id, paths[2], check=False).returncode == 3
    assert host.run("alert", "verify", alert_id, paths[1], check=False).returncode == 0


def test_directive_that_cannot_be_saved_fails_and_is_saved_later(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    obstacle = host.data_directory / "directives"
    obstacle.mkdir()
    result = issue_directive(cluster, "observe", "--for", "1h", check=False)
    assert "a restart can lose it" in result.stderr
    wait_for_warning(host, "cannot save the directives")
    obstacle.rmdir()
    host.wait_for_status(lambda status: not status["warnings"])
    host.stop()
    cluster.start()
    assert host.get_service_status()["mode"] == "observe"


def test_status_warns_of_damaged_data_and_of_lost_events(create_cluster):
    (host,) = cluster = create_cluster(1)
    (host.data_directory / "events.jsonl").mkdir(parents=True)
    (host.data_directory / "store.db").write_bytes(b"x" * 8192)
    cluster.start()
    wait_for_warning(host, "events are being lost")
    wait_for_warning(host, "damaged-store-1.db")


def test_agent_protects_its_service_while_writes_to_its_logs_stall(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    host.stop(signal.SIGTERM)
    paths = [host.data_directory / "events.jsonl", host.log_path]
    with contextlib.ExitStack() as stack:
        for path in paths:
            path.unlink()
            os.mkfifo(path)
            stack.callback(path.unlink)
            descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)
            stack.callback(os.close, descriptor)
            os.write(descriptor, bytes(1 << 20))  # Fills the pipe, so that each write blocks.
        cluster.start()
        wait_for_warning(host, "a write has stalled")
        freight.send_trigger(host)
        host.wait_for_filter_count()


def test_agent_enforces_its_filter_on_a_read_only_disk(create_cluster):
    (host,) = cluster = create_cluster(1)
    host.append_config(f'control_socket = "{host.directory}/control.sock"\n')
    host.add_toy(FREIGHT)
    cluster.start()
    freight.protect_cluster(cluster)
    host.stop(signal.SIGTERM)
    # A user namespace may not clear these two flags, which a tmpfs at /tmp has.
    script = 'mount --bind -o ro,nosuid,nodev "$1" "$1" && shift && exec "$@"'
    start_with_wrapper(host, "unshare", "-rm", "sh", "-c", script, "sh", host.data_directory)
    host.wait_until_serving()
    freight.assert_protected(host)


def test_empty_duration_disables_no_filter(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    (entry,) = host.query("filter", "list")
    assert host.run("filter", "disable", entry["id"], "--for", "", check=False).returncode == 2
    freight.assert_protected(host)


def test_capture_does_not_replace_its_alert_file(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    (entry,) = host.query("alert", "list")
    path = tmp_path / "worm.alert"
    host.run("alert", "export", entry["id"], "-o", path)
    content = path.read_bytes()
    result = host.run("alert", "export", path, "-o", path, "--format", "pcap", check=False)
    assert path.read_bytes() == content
    assert "also an input" in result.stderr


@pytest.mark.parametrize("command", ["drill", "simulate"])
def test_invalid_option_gives_the_usage_status(command):
    assert run_tocsin(command, "--hosts", "many", check=False).returncode == 2

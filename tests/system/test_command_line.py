"""Help, invalid input, configuration errors and `tocsin up`."""

import re
import signal
import subprocess

import pytest

from harness.cluster import (
    ROOT_DIRECTORY,
    TIMEOUT_SECONDS,
    TOCSIN,
    is_process_running,
    list_descendant_pids,
    run_tocsin,
    wait_until,
)
from tests.system.freight import FREIGHT

VALID_SERVICE = {"name": "manifest", "listen": "127.0.0.1:7000", "command": ["true", "{port}"]}


def list_subcommands(*command):
    help_text = run_tocsin(*command, "--help").stdout
    assert "Usage" in help_text
    return re.findall(r"^  ([\w-]+)", help_text.partition("Subcommands:")[2], re.MULTILINE)


def test_every_command_has_help_and_is_in_the_man_page():
    man_page = (ROOT_DIRECTORY / "packaging/tocsin.1").read_text()
    assert "agent" in list_subcommands()
    for command in list_subcommands():
        assert f"\n.B {command}" in man_page
        for subcommand in list_subcommands(command):
            assert list_subcommands(command, subcommand) == []
            assert re.search(rf"\n\.B {command} \S*\b{subcommand}\b", man_page), subcommand


def test_manual_describes_every_configuration_key(create_cluster):
    host = create_cluster(1).hosts[0]
    unknown = {"unknown": 1}
    host.append_config("unknown = 1\noverlay.unknown = 1\nmetrics.unknown = 1\n")
    replica = {**unknown, "seed_data": [unknown], "backend_stubs": [unknown]}
    host.add_service(**unknown, length_prefix=unknown, replica=replica)
    errors = host.run("config", "check", check=False).stderr
    key_lists = re.findall("unknown key; expected one of: (.*)", errors)
    assert len(key_lists) == 8
    manual = (ROOT_DIRECTORY / "docs/configuration.md").read_text()
    quoted_words = re.findall(r"\w+", " ".join(re.findall(r"`[^`\n]+`", manual)))
    assert set(", ".join(key_lists).split(", ")) <= set(quoted_words)


@pytest.mark.parametrize(
    "arguments, expected_error",
    [
        (["inti"], 'unknown argument "inti"'),
        (["init", "--hosts", 0], "--hosts"),
        (["init", "--hosts", 9, "--base-port", 65530], "base_port=65530"),
        (["up"], "No such file or directory"),
        (["config", "check", "-c"], "No such file or directory"),
    ],
)
def test_invalid_command_line_fails_and_writes_nothing(tmp_path, arguments, expected_error):
    result = run_tocsin(*arguments, tmp_path / "absent", check=False)
    assert result.returncode > 0 and result.stdout == ""
    assert expected_error in result.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "key, value", [("protocol", "sctp"), ("framming", "line"), ("listen", "0.0.0.0:7000")]
)
def test_invalid_configuration_names_file_key_and_value(create_cluster, key, value):
    cluster = create_cluster(1)
    host = cluster.hosts[0]
    host.add_service(**{**VALID_SERVICE, key: value})
    for result in (
        host.run("config", "check", check=False),
        host.run("agent", check=False),
        run_tocsin("up", cluster.directory, check=False),
    ):
        assert result.returncode == 1
        assert str(host.config_path) in result.stderr and f'{key}="{value}"' in result.stderr
    assert list(host.data_directory.iterdir()) == []


@pytest.mark.parametrize(
    "settings",
    [
        {"command": ["/absent/file", "{port}"]},
        {"working_directory": "/absent/file"},
        {"replica": {"files": ["/absent/file"]}},
    ],
)
def test_config_check_finds_missing_service_files(create_cluster, settings):
    host = create_cluster(1).hosts[0]
    host.add_service(**{**VALID_SERVICE, **settings})
    host.run("config", "check", "--syntax-only")
    result = host.run("config", "check", check=False)
    assert result.returncode == 1 and "/absent/file" in result.stderr


def test_second_agent_on_one_data_directory_is_refused(create_cluster):
    cluster = create_cluster(1)
    cluster.start()
    result = cluster.hosts[0].run("agent", check=False)
    assert result.returncode == 1 and "in use by another agent" in result.stderr
    assert cluster.hosts[0].get_status()["serving"]


@pytest.mark.parametrize("signal_number, exit_status", [(signal.SIGINT, 0), (signal.SIGKILL, -9)])
def test_up_leaves_no_process(create_cluster, signal_number, exit_status):
    cluster = create_cluster(3)
    for host in cluster:
        host.add_toy(FREIGHT)
    process = subprocess.Popen([TOCSIN, "up", cluster.directory])
    try:
        for host in cluster:
            host.wait_until_serving()
        pids = list_descendant_pids(process.pid)
    finally:
        process.send_signal(signal_number)
    assert process.wait(TIMEOUT_SECONDS) == exit_status
    assert len(pids) > len(cluster.hosts)
    wait_until(lambda: not any(map(is_process_running, pids)))


def test_exec_names_the_upgrade_step():
    result = run_tocsin("exec", "--service", "store", "--", "/bin/true", "--help", check=False)
    assert result.returncode == 1 and "tocsin service adopt" in result.stderr
    assert "exec" not in run_tocsin("--help").stdout.split()

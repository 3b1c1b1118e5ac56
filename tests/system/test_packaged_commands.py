"""Commands that root runs against the packaged agent, which has fewer rights."""

import re
import shlex
from pathlib import Path

import pytest

from harness.cluster import ROOT_DIRECTORY, wait_until
from tests.system.test_adopt import adopt_store, host, pytestmark  # noqa: F401

# flake8: noqa: F811
FREIGHT_PATH = "/usr/lib/tocsin/toys/freightd"


def test_config_check_refuses_a_key_that_the_agent_cannot_read(host, package_path):
    host.install_drill_package(package_path)
    host.run_shell("openssl req -x509 -nodes -subj /CN=web -keyout /opt/web.key -out /opt/web.crt")
    tls = {"certificate": "/opt/web.crt", "key": "/opt/web.key"}
    host.add_service(name="web", listen="127.0.0.1:7000", command=[FREIGHT_PATH, "{port}"], tls=tls)
    result = host.run("config", "check", check=False)
    assert result.returncode == 1 and "/opt/web.key" in result.stderr
    host.run_shell("chown tocsin /opt/web.key")
    host.run("config", "check")
    host.run_shell("systemctl reload tocsin")


@pytest.mark.parametrize("command", ["install -d -m 750", "touch"])
def test_reload_refuses_an_unusable_working_directory(host, package_path, command):
    host.install_drill_package(package_path)
    host.add_service(name="freight", listen="127.0.0.1:7000", command=[FREIGHT_PATH, "{port}"])
    host.run("config", "reload")
    host.wait_until_serving()
    process_id = host.get_service_status()["pid"]
    host.run_shell(f"{command} /srv/freight")
    host.append_config('working_directory = "/srv/freight"\n')
    assert "working_directory" in host.run("config", "reload", check=False).stderr
    assert host.get_service_status()["pid"] == process_id


def test_console_names_the_package_after_the_manuals_rehearsal(host, package_path):
    host.install_drill_package(package_path)
    section = (ROOT_DIRECTORY / "docs/outbreak.md").read_text().partition("## Rehearse")[2]
    setup_script, trigger_script = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)[:2]
    start_command, adopt_command = setup_script.splitlines()
    host.run_shell(start_command)
    wait_until(lambda: ":7000" in host.run_shell("ss -Hltn").stdout)
    host.run_shell(adopt_command)
    wait_until(lambda: host.get_service_status()["can_verify"])
    host.run_shell(shlex.join(["bash", "-c", trigger_script]))
    host.wait_for_filter_count(1)
    host.run_shell("systemctl restart tocsin")
    wait_until(lambda: host.get_service_status()["package_version"].startswith("tocsin-drill "))
    host.start_unit("tocsin-console")
    script = "curl -s 127.0.0.1:17480/api/summary"
    wait_until(lambda: '"version":"tocsin-drill ' in host.run_shell(script, check=False).stdout)
    assert "17480/tcp" not in host.get_status()["unprotected_listeners"]


def test_restart_of_a_stopped_unit_fails(host):
    adopt_store(host)
    host.run_shell("systemctl stop store")
    host.wait_for_status(lambda status: not status["services"][0]["running"])
    result = host.run("service", "restart", "store", check=False)
    assert result.returncode == 1 and "start its unit" in result.stderr


def test_command_service_saves_through_tmp_after_a_crash_of_the_agent(host):
    host.write_file("/opt/server.py", Path(__file__).with_name("supervised_server.py").read_text())
    host.run_shell("install -d -o tocsin /var/lib/tocsin/store")
    command = ["/usr/bin/python3", "/opt/server.py", "{port}", "/var/lib/tocsin/store", "use-tmp"]
    host.add_service(name="store", listen="127.0.0.1:7000", command=command)
    host.run("config", "reload")
    host.wait_until_serving()
    host.run_shell("systemctl kill --kill-whom=main --signal=KILL tocsin")
    log_path = host.root / "var/lib/tocsin/store/log"
    wait_until(lambda: log_path.read_text().count("started") == 2)
    assert log_path.read_text().split() == ["started", "15", "saved", "started"]


def test_agent_starts_after_root_has_created_files_in_its_data_directory(host):
    host.run_shell("systemctl stop tocsin; rm -r /var/lib/tocsin/data")
    host.run("roster", "apply", "/run/roster.signed")
    host.run_shell("install -m 0600 /dev/null /var/lib/tocsin/data/store.db")
    host.start_unit("tocsin")
    assert host.get_status()["warnings"] == []


def test_reload_of_the_unit_fails_if_the_agent_refuses_the_file(host):
    host.run_shell("systemctl reload tocsin")
    host.config_path.write_text('listen = "0.0.0.0:17401"\n' + host.config_path.read_text())
    assert host.run_shell("systemctl reload tocsin", check=False).returncode == 1
    wait_until(lambda: "requires a restart" in host.run_shell("journalctl -u tocsin").stdout)


def test_purge_leaves_no_file(host):
    host.run_shell("dpkg --no-triggers --purge tocsin")
    assert host.run_shell("ls -d /etc/tocsin /var/lib/tocsin /usr/*/tocsin", False).stdout == ""


def test_apparmor_profile_is_installed_only_where_it_can_be_parsed(host, package_path):
    profile_path = host.root / "etc/apparmor.d/tocsin"
    install_command = host.copy_package(package_path)
    host.run_shell(f"rm -rf /etc/apparmor.d; mkdir -p /etc/apparmor.d/abi; {install_command}")
    assert not profile_path.is_symlink()
    # The stand-ins keep the profile out of the machine's kernel.
    for name in ("aa-enabled", "apparmor_parser"):
        host.write_file(f"/usr/sbin/{name}", f'#!/bin/sh\necho {name} "$@" >>/run/calls\n')
    host.run_shell("chmod +x /usr/sbin/aa-enabled /usr/sbin/apparmor_parser")
    host.run_shell(f"touch /etc/apparmor.d/abi/4.0; {install_command}")
    assert "userns," in host.run_shell("cat /etc/apparmor.d/tocsin").stdout
    host.run_shell("dpkg --no-triggers --remove tocsin")
    assert not profile_path.is_symlink()
    assert host.run_shell("grep apparmor_parser /run/calls").stdout.splitlines() == [
        f"apparmor_parser {option} /etc/apparmor.d/tocsin" for option in ("--replace", "--remove")
    ]

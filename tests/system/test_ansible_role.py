"""The Ansible role, run by a host on itself."""

import json
import os
import re

import pytest

from tests.system.packaged_host import SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host
from tests.system.test_adopt import start_store

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it installs the package")

FOUNDING_SCRIPT = f"""tocsin key generate /run/operator.key >/dev/null
tocsin fleet create --key /run/operator.key --name dock-1 --site Hull --address {SERVER_ADDRESS}"""
PLAYBOOK_TIMEOUT_SECONDS = 600


def run_playbook(host, token):
    """Return the number of changed tasks, or None after a failure, and the output."""
    role = {
        "role": "tocsin",
        "tocsin_package_file": "/run/tocsin.deb",
        "tocsin_token": token,
        "tocsin_adopts_all": True,
    }
    play = {"hosts": "localhost", "connection": "local", "gather_facts": False, "roles": [role]}
    host.write_file("/run/play.yml", json.dumps([play]))
    variables = "HOME=/run LC_ALL=C.UTF-8 ANSIBLE_ROLES_PATH=/opt/roles"
    script = f"{variables} ansible-playbook -v /run/play.yml </dev/null 2>&1"
    result = host.run_shell(script, check=False, timeout=PLAYBOOK_TIMEOUT_SECONDS)
    assert token not in result.stdout
    changed_count = int(re.findall(r" changed=(\d+)", result.stdout)[-1])
    return None if result.returncode != 0 else changed_count, result.stdout


def test_role_installs_joins_and_adopts_once(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path, is_enrolled=False) as host:
        token = host.run_shell(FOUNDING_SCRIPT).stdout.strip()
        host.run_shell("cp -r /usr/share/tocsin/ansible/roles /opt; dpkg --no-triggers -P tocsin")
        host.run_shell("rm -f /var/lib/man-db/auto-update")  # Its trigger indexes every page.
        host.copy_package(package_path)
        start_store(host)

        changed_count, output = run_playbook(host, token[:-4])
        assert changed_count is None and re.search("FAILED.*token", output), output
        changed_count, output = run_playbook(host, token)
        assert changed_count == 2, output
        assert host.get_service_status()["mode"] == "observe"
        agent_run = host.describe_run("tocsin")
        changed_count, output = run_playbook(host, token)
        assert changed_count == 0, output
        assert host.describe_run("tocsin") == agent_run

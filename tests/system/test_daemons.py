"""Debian's daemons, attached with only a name and a unit.

Each gets an ordinary session from its usual client. A replica must answer it in the same way, and
have neither the daemon's data nor a private key of the host.
"""

import json
import os
import subprocess

import pytest

from harness.cluster import wait_until
from tests.system.daemons import DAEMONS, REPLICA_TIMEOUT_SECONDS, SECRET
from tests.system.daemons import is_answering, start_attached_daemon
from tests.system.packaged_host import ON_CLIENT, SERVER_ADDRESS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

# Only workers and replicas have another user namespace than the host, and a tmpfs as their root.
LIST_SANDBOX_ROOTS = """for directory in /proc/[0-9]*; do
  if ! [ $directory/ns/user -ef /proc/1/ns/user ] && [ "$(stat -fc %T $directory/root/)" = tmpfs ]
  then
    echo $directory/root $(readlink $directory/ns/mnt)
  fi
done | sort -uk2 | cut -d ' ' -f 1"""
# The lines before these are alike in keys of one type.
LIST_KEY_LINES = "sed -sn '5{/^[^-]\\{40,\\}/p}' /etc/ssh/*_key /etc/ssl/private/* 2>/dev/null"


def replay_recent_sessions(host, name):
    def run_test():
        command = host.wrap_command(f"tocsin service test {name} --recent --json")
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=REPLICA_TIMEOUT_SECONDS
        )
        assert result.stdout or "no recent session" in result.stderr, result.stderr
        return result.stdout and json.loads(result.stdout)

    return wait_until(run_test)


def find_in_sandboxes(host, texts):
    """Return the files outside the shared /usr that contain one of the texts."""

    def search_roots(roots, patterns):
        options = " ".join(f"-e '{pattern}'" for pattern in patterns)
        options += " --exclude-dir=dev --exclude-dir=proc --exclude-dir=usr --exclude-dir=.system"
        script = f"grep -rlsF {options} {'/ '.join(roots)}/"
        return host.run_shell(script, check=False).stdout.split()

    paths = set()

    def search_live_replica():
        roots = wait_until(lambda: host.run_shell(LIST_SANDBOX_ROOTS).stdout.split())
        paths.update(search_roots(roots, texts))
        # A used replica is replaced, so a search counts only if one has outlasted it.
        return search_roots(roots, [""])

    wait_until(search_live_replica)
    return sorted(paths)


def has_planted_secret(host):
    directories = "/etc/shadow /opt/parcels /srv /var/mail /var/www"
    # The machine's /var/tmp may hold a checkout, whose tests contain the secret.
    new_files = "find /var -path /var/tmp -prune -o -newer /etc/tocsin -type f -print"
    script = f"grep -rqsF {SECRET} {directories} $({new_files})"
    return host.run_shell(script, check=False).returncode == 0


@pytest.mark.parametrize("name", DAEMONS)
def test_replica_answers_a_real_client_without_the_data(package_path, tmp_path, name):
    daemon = DAEMONS[name]
    with start_attached_daemon(package_path, tmp_path, name) as host:
        for _ in range(daemon.session_count):
            assert is_answering(host, name)
        result = replay_recent_sessions(host, name)
        assert result["result"] == daemon.result, result["error"]
        assert daemon.replica_reply in result["reply"]
        assert not result["reply"].startswith(("HTTP/1.1 4", "HTTP/1.1 5"))

        assert find_in_sandboxes(host, [""])
        key_lines = host.run_shell(LIST_KEY_LINES, check=False).stdout.split()
        assert find_in_sandboxes(host, [SECRET, *key_lines]) == []
        assert has_planted_secret(host) == ("$SECRET" in daemon.setup_script)
        assert not host.read_events("service_crashed") + host.read_events("alert_raised")


def test_rpc_over_a_named_pipe_replays(package_path, tmp_path):
    with start_attached_daemon(package_path, tmp_path, "samba") as host:
        for _ in range(DAEMONS["samba"].session_count):
            host.run_shell(f"{ON_CLIENT} smbclient -N -L {SERVER_ADDRESS} | grep 'Printer Drivers'")
        result = replay_recent_sessions(host, "samba")
        assert "Printer Drivers" in result["reply"].replace(r"\x00", "")
        assert result["passed"], result["error"]

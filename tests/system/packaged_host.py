"""A disposable copy of this machine, with the package installed, for tests that run as root.

It has its own PID, mount and network namespaces, and overlays that discard every write. A second
network namespace holds a remote client. There is no service manager: start_unit applies a unit's
commands, user, capabilities and runtime directories, but none of its hardening.
"""

import contextlib
import shlex
import subprocess
from collections import defaultdict
from pathlib import Path

from harness.cluster import TIMEOUT_SECONDS, Host, list_descendant_pids

SERVER_ADDRESS = "192.0.2.1"
CLIENT_ADDRESS = "192.0.2.2"
ON_CLIENT = "ip netns exec client"

# Runs as PID 1, in a scratch directory. The argument is the package.
SETUP_SCRIPT = f"""
mount -t tmpfs tmpfs "$PWD" && cd "$PWD"
for name in etc opt srv usr var; do
  mkdir $name $name.work
  mount -t overlay overlay -o lowerdir=/$name,upperdir=$name,workdir=$name.work /$name
done
mount -t tmpfs -o mode=755 tmpfs /run
ip link set lo up
ip netns add client
ip link add server0 up type veth peer name client0 netns client
ip address add {SERVER_ADDRESS}/24 dev server0
ip -n client address add {CLIENT_ADDRESS}/24 dev client0
ip -n client link set client0 up
dpkg --no-triggers --install "$1" >&2
"""
INIT_SCRIPT = SETUP_SCRIPT + "echo ready; read -r line || true"

# The steps of docs/deployment.md.
ENROLMENT_SCRIPT = f"""
cd /run
operator_key=$(tocsin key generate operator.key)
echo "name,site,address,key\ndock-1,Hull,{SERVER_ADDRESS},$(tocsin key generate)" >inventory.csv
tocsin roster build inventory.csv -o roster.json
tocsin roster sign roster.json --key operator.key -o roster.signed
sed -i "s/^operator_key = .*/operator_key = '$operator_key'/" /etc/tocsin/tocsin.toml
tocsin roster apply roster.signed
"""


class PackagedHost(Host):
    def __init__(self, init_pid):
        self.init_pid = init_pid
        self.root = Path(f"/proc/{init_pid}/root")
        self.units = {}
        super().__init__(self.root / "etc/tocsin", peer_port=17400, port=0)
        self.data_directory = self.root / "var/lib/tocsin/data"
        self.run_shell(ENROLMENT_SCRIPT)

    def wrap_command(self, script):
        enter = ["nsenter", f"--target={self.init_pid}", "--all"]
        return [*enter, "env", "-i", "PATH=/usr/sbin:/usr/bin", "sh", "-ec", script]

    def run_shell(self, script, check=True):
        command = self.wrap_command(script)
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert not check or result.returncode == 0, f"{script}: {result.stdout}{result.stderr}"
        return result

    def run(self, *arguments, check=True):
        return self.run_shell(shlex.join(["tocsin", *map(str, arguments)]), check)

    def read_unit(self, name):
        """Return the values of each key in a unit and its drop-in files."""
        paths = f"/lib/systemd/system/{name}.service /etc/systemd/system/{name}.service.d/*.conf"
        text = self.run_shell(f"cat {paths}", check=False).stdout.replace("\\\n", " ")
        unit = defaultdict(list)
        for key, _, value in (line.partition("=") for line in text.splitlines()):
            unit[key] = [*unit[key], value] if value else []
        return unit

    def start_unit(self, name):
        unit = self.read_unit(name)
        user = (unit["User"] or ["root"])[-1]
        groups = " ".join([user, *unit["SupplementaryGroups"]])
        options = f"--reuid={user} --regid={user}"
        options += f" --groups=$(getent group {groups} | cut -d: -f3 | paste -sd,)"
        if capabilities := ",".join(unit["AmbientCapabilities"]).replace("CAP_", "+").lower():
            options += f" --inh-caps={capabilities} --ambient-caps={capabilities}"
        directories = " ".join(unit["RuntimeDirectory"]).split()
        lines = [
            *(f"install -d -o {user} -g {user} /run/{directory}" for directory in directories),
            *(
                command.lstrip("-+") + (" || true" if command.startswith("-") else "")
                for command in unit["ExecStartPre"]
            ),
            f"echo $$ >/run/{name}.main-pid",
            f"exec setpriv {options} env {' '.join(unit['Environment'] + unit['ExecStart'])}",
        ]
        self.units[name] = subprocess.Popen(self.wrap_command("\n".join(lines)))

    def signal_unit(self, name, signal_name):
        self.run_shell(f"kill -{signal_name} $(cat /run/{name}.main-pid)")

    def stop_unit(self, name, signal_name="TERM"):
        """Return the exit status of the unit's main process."""
        self.signal_unit(name, signal_name)
        return self.units.pop(name).wait(TIMEOUT_SECONDS)


@contextlib.contextmanager
def create_packaged_host(package_path, scratch_directory):
    namespaces = ["--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
    command = ["unshare", *namespaces, "bash", "-ec", INIT_SCRIPT, "init", package_path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=scratch_directory, **pipes) as process:
        assert process.stdout.readline() == b"ready\n"
        yield PackagedHost(list_descendant_pids(process.pid)[0])

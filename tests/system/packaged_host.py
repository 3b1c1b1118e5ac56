"""A disposable copy of this machine, with the package installed, for tests that run as root.

It has its own PID, mount and network namespaces, and overlays that discard every write. A second
network namespace holds a remote client. systemd_host.py boots it.
"""

import shlex
import subprocess
from pathlib import Path

from harness.cluster import PROBE_DIRECTORY, TIMEOUT_SECONDS, Host

SERVER_ADDRESS = "192.0.2.1"
CLIENT_ADDRESS = "192.0.2.2"
ON_CLIENT = "ip netns exec client"
# A probe of a file in an overlay would be one of the machine's own file.
PROBE_VARIABLE = f"TOCSIN_PROBE_DIRECTORY={PROBE_DIRECTORY}"

# Runs as PID 1, in a scratch directory. The argument is the package.
SETUP_SCRIPT = f"""
mount -t tmpfs tmpfs "$PWD" && cd "$PWD"
for name in etc opt srv usr var; do
  mkdir $name $name.work
  mount -t overlay overlay -o lowerdir=/$name,upperdir=$name,workdir=$name.work /$name
done
mount -t tmpfs -o mode=755 tmpfs /run
mkdir -p /etc/systemd/system.conf.d
printf '[Manager]\\nDefaultEnvironment={PROBE_VARIABLE}\\n' >/etc/systemd/system.conf.d/test.conf
ip link set lo up
ip netns add client
ip link add server0 up type veth peer name client0 netns client
ip address add {SERVER_ADDRESS}/24 dev server0
ip -n client address add {CLIENT_ADDRESS}/24 dev client0
ip -n client link set client0 up
dpkg --no-triggers --install "$1" >&2
"""

# The steps of docs/enrolment.md for a fleet without an issuer.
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
    def __init__(self, init_pid, is_enrolled=True):
        self.init_pid = init_pid
        self.root = Path(f"/proc/{init_pid}/root")
        super().__init__(self.root / "etc/tocsin", peer_port=17400, port=0)
        self.data_directory = self.root / "var/lib/tocsin/data"
        if is_enrolled:
            self.run_shell(ENROLMENT_SCRIPT)

    def wrap_command(self, script):
        enter = ["nsenter", f"--target={self.init_pid}", "--all"]
        return [*enter, "env", "-i", "PATH=/usr/sbin:/usr/bin", PROBE_VARIABLE, "sh", "-ec", script]

    def run_shell(self, script, check=True, timeout=TIMEOUT_SECONDS):
        command = self.wrap_command(script)
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        assert not check or result.returncode == 0, f"{script}: {result.stdout}{result.stderr}"
        return result

    def run(self, *arguments, check=True):
        return self.run_shell(shlex.join(["tocsin", *map(str, arguments)]), check)

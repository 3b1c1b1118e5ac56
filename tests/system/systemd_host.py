"""A PackagedHost whose PID 1 is systemd, so that units run with all their settings.

As in any container, /sys and /proc/sys are read-only, and systemd has a control group of its own.
No unit starts unless a test starts it.
"""

import contextlib
import ctypes
import shlex
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from harness.cluster import TIMEOUT_SECONDS, list_descendant_pids, wait_until
from tests.system.packaged_host import SETUP_SCRIPT, PackagedHost

EXAMPLE_DIRECTORY = "/usr/share/tocsin/examples"
MAX_LEASE_SECONDS = 3
BUILD_TIMEOUT_SECONDS = 240

BOOT_SCRIPT = f"""{SETUP_SCRIPT}
rm -rf /{{etc,lib}}/systemd/system/*.wants /lib/systemd/system-generators /etc/fstab
printf '[Unit]\\n' >/etc/systemd/system/test.target
printf '[Journal]\\nStorage=volatile\\nReadKMsg=no\\nAudit=\\n' >/etc/systemd/journald.conf
ln -s /dev/null /etc/systemd/system/systemd-journald-audit.socket
# The kernel mounts a replica's /proc only while another one is uncovered.
mkdir -p /run/host/proc /run/dev && mount -t proc proc /run/host/proc
mount --bind -o ro /proc/sys /proc/sys
mount -t sysfs -o ro sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs /run/dev
cp -a /dev/{{null,zero,full,random,urandom,tty}} /run/dev
mount --move /run/dev /dev
mkdir /dev/pts && mount -t devpts -o newinstance,ptmxmode=666 devpts /dev/pts
ln -s pts/ptmx /dev/ptmx
cd / && mount -t tmpfs tmpfs /tmp
echo ready
exec env -i container=test /lib/systemd/systemd --unit=test.target </dev/null >/dev/null
"""

CLONE_NEWNET = 0x40000000


def get_drill_package_path(package_path):
    return Path(package_path).with_name(Path(package_path).name.replace("_", "-drill_", 1))


def join_network(namespace_file):
    assert ctypes.CDLL(None).setns(namespace_file.fileno(), CLONE_NEWNET) == 0


class SystemdHost(PackagedHost):
    def __init__(self, init_pid, is_enrolled):
        super().__init__(init_pid, is_enrolled)
        # The copy of the machine's mounts can hold the pins of a concurrent test's loader.
        lines = self.run_shell("cat /proc/self/mountinfo").stdout.splitlines()
        self.inherited_mount_ids = {line.split()[0] for line in lines if " - bpf " in line}

    def start_unit(self, name):
        self.run_shell(f"systemctl daemon-reload; systemctl start {name}")

    def get_main_pid(self, unit):
        return int(self.run_shell(f"systemctl show -P MainPID {unit}").stdout)

    def describe_run(self, unit):
        """Return a text that changes with any restart or reload of the unit."""
        return self.run_shell(f"systemctl show -p MainPID,InvocationID,ExecReload {unit}").stdout

    def wait_for_first_builds(self):
        """Recording one takes several starts of a replica, which is slow for a JVM."""
        wait_until(lambda: self.get_status().get("serving"), BUILD_TIMEOUT_SECONDS)

    def wait_until_unloaded(self):
        """Wait until no kernel program is pinned and no observer runs."""

        def list_loaded():
            lines = self.run_shell("cat /proc/self/mountinfo; ps -eo comm,stat,wchan").stdout
            return [
                line
                for line in lines.splitlines()
                if line.startswith("tocsin-observer ")
                or (" - bpf " in line and line.split()[0] not in self.inherited_mount_ids)
            ]

        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not list_loaded())
        assert not (loaded := list_loaded()), loaded

    @contextlib.contextmanager
    def enter_network(self, is_remote=False):
        """Sockets that this thread creates meanwhile belong to the host, or to its client."""
        path = self.root / "run/netns/client" if is_remote else f"/proc/{self.init_pid}/ns/net"
        with open("/proc/thread-self/ns/net") as own, open(path) as other:
            join_network(other)
            try:
                yield
            finally:
                join_network(own)

    def write_file(self, path, text):
        """Below self.root, an absolute symbolic link would lead to the machine's own file."""
        target = shlex.quote("/" + path.lstrip("/"))
        command = self.wrap_command(f'mkdir -p "$(dirname {target})"; cat >{target}')
        subprocess.run(command, input=text, text=True, check=True, timeout=TIMEOUT_SECONDS)

    def copy_package(self, package_path):
        """Return the command that installs it. The host has its own /tmp."""
        shutil.copy(package_path, self.root / "run/tocsin.deb")
        return "dpkg --no-triggers --install /run/tocsin.deb"

    def install_drill_package(self, package_path):
        """It lies beside the main package, and has the toy freight."""
        self.run_shell(self.copy_package(get_drill_package_path(package_path)))

    def close_gates(self, units="tocsin"):
        """Stop the agent, and outlast its lease. A late reply would not prove a closure."""
        self.run_shell(f"systemctl stop {units}")
        time.sleep(MAX_LEASE_SECONDS)

    def set_mode(self, mode):
        """Every table must have the key."""
        self.run_shell(f"""sed -i 's/^mode = .*/mode = "{mode}"/' /etc/tocsin/tocsin.toml""")
        self.run("config", "reload")

    def install_example(self, name, mode="enforce"):
        self.run_shell(
            f"""cd {EXAMPLE_DIRECTORY}/{name}
            sed '/^unit = /a mode = "{mode}"' service.toml >>/etc/tocsin/tocsin.toml
            systemctl reload-or-restart tocsin"""
        )


@contextlib.contextmanager
def create_control_group():
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    roots = [fields[1] for fields in mounts if fields[2] == "cgroup2" and fields[3][:2] == "rw"]
    if not roots:
        pytest.skip("systemd needs a writable cgroup2 hierarchy")
    own_path = Path("/proc/self/cgroup").read_text().rpartition("0::")[2].strip()
    directory = Path(tempfile.mkdtemp(prefix="tocsin-test-", dir=roots[0] + own_path))
    directory.chmod(0o755)
    try:
        yield directory
    finally:
        wait_until(lambda: "populated 0" in (directory / "cgroup.events").read_text())
        for path in sorted(directory.glob("**"), reverse=True):
            path.rmdir()


@contextlib.contextmanager
def create_systemd_host(package_path, scratch_directory, is_enrolled=True):
    namespaces = "--mount --net --pid --ipc --uts --cgroup --mount-proc --kill-child"
    script = f'echo $$ >"$0/cgroup.procs"; exec setpriv --pdeathsig=KILL unshare {namespaces} "$@"'
    with create_control_group() as group:
        command = ["sh", "-ec", script, group, "bash", "-ec", BOOT_SCRIPT, "init", package_path]
        with subprocess.Popen(command, cwd=scratch_directory, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline() == b"ready\n"
                host = SystemdHost(list_descendant_pids(process.pid)[0], is_enrolled)
                wait_until((host.root / "run/systemd/private").exists)
                host.run_shell("systemctl start systemd-journald")
                try:
                    yield host
                finally:
                    print(host.run_shell("journalctl -n 60 -o cat", check=False).stdout)
            finally:
                process.kill()


def connect_hosts(hosts):
    """Give each host the interface fleet0 and the address 10.99.0.N, on the first one's bridge."""
    hosts[0].run_shell("ip link add bridge0 up type bridge")
    for number, host in enumerate(hosts, 1):
        link = f"link add port{number} up master bridge0 type veth"
        peer = f"peer name fleet0 netns {host.init_pid}"
        with hosts[0].enter_network():
            subprocess.run(["ip", *link.split(), *peer.split()], check=True)
        host.run_shell(f"ip address add 10.99.0.{number}/24 dev fleet0; ip link set fleet0 up")


def enrol_hosts(hosts):
    """Replace the hosts' rosters by one that lists them all, signed by the first one's operator."""
    rows = [
        f"dock-{number},Hull,10.99.0.{number},{host.run('key', 'show').stdout.strip()}"
        for number, host in enumerate(hosts, 1)
    ]
    hosts[0].write_file("/run/fleet.csv", "\n".join(["name,site,address,key", *rows]))
    hosts[0].run_shell(
        """tocsin roster build /run/fleet.csv -o /run/fleet.json
        tocsin roster sign /run/fleet.json --key /run/operator.key -o /run/fleet.signed"""
    )
    roster = (hosts[0].root / "run/fleet.signed").read_bytes()
    config = hosts[0].config_path.read_text()
    for host in hosts:
        host.config_path.write_text(config)
        (host.root / "run/fleet.signed").write_bytes(roster)
        host.run_shell("rm -f /var/lib/tocsin/roster.signed; tocsin roster apply /run/fleet.signed")


@contextlib.contextmanager
def create_systemd_fleet(package_path, scratch_directory, host_count):
    """Yield connected hosts with a common roster. Their agents have not started."""
    with contextlib.ExitStack() as stack:
        hosts = []
        for index in range(host_count):
            directory = scratch_directory / f"host-{index}"
            directory.mkdir()
            hosts.append(stack.enter_context(create_systemd_host(package_path, directory)))
        connect_hosts(hosts)
        enrol_hosts(hosts)
        yield hosts

"""A PackagedHost whose PID 1 is systemd, so that units run with all their settings.

As in any container, /sys and /proc/sys are read-only, and systemd has a control group of its own.
No unit starts unless a test starts it.
"""

import contextlib
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.cluster import list_descendant_pids, wait_until
from tests.system.packaged_host import SETUP_SCRIPT, PackagedHost

EXAMPLE_DIRECTORY = "/usr/share/tocsin/examples"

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


class SystemdHost(PackagedHost):
    def start_unit(self, name):
        self.run_shell(f"systemctl daemon-reload; systemctl start {name}")

    def write_file(self, path, text):
        target = self.root / path.lstrip("/")
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_text(text)

    def install_example(self, name):
        self.run_shell(
            f"""cd {EXAMPLE_DIRECTORY}/{name}
            if [ -e prepare.sh ]; then sh prepare.sh; fi
            cat service.toml >>/etc/tocsin/tocsin.toml
            cp -r *.service.d ../redis/tocsin-guard.service.d /etc/systemd/system/"""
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
def create_systemd_host(package_path, scratch_directory):
    namespaces = "--mount --net --pid --ipc --uts --cgroup --mount-proc --kill-child"
    script = f'echo $$ >"$0/cgroup.procs"; exec setpriv --pdeathsig=KILL unshare {namespaces} "$@"'
    with create_control_group() as group:
        command = ["sh", "-ec", script, group, "bash", "-ec", BOOT_SCRIPT, "init", package_path]
        with subprocess.Popen(command, cwd=scratch_directory, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline() == b"ready\n"
                host = SystemdHost(list_descendant_pids(process.pid)[0])
                wait_until((host.root / "run/systemd/private").exists)
                host.run_shell("systemctl start systemd-journald")
                try:
                    yield host
                finally:
                    print(host.run_shell("journalctl -n 60 -o cat", check=False).stdout)
            finally:
                process.kill()

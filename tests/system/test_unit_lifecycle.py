"""Clients and systemd see the same life of a stock daemon, whether it is bare or attached."""

import os
import re
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import ROOT_DIRECTORY, wait_until
from tests.system.daemons import DAEMONS, is_answering, prepare_daemon
from tests.system.systemd_host import create_systemd_host

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

EXAMPLE_NAMES = sorted(path.name for path in (ROOT_DIRECTORY / "examples").iterdir())
FIRST_EPHEMERAL_PORT = 32768
# It sends the process to an unmapped address. A container's init would ignore `kill -SEGV`.
FAULT_SOURCE = """
import ctypes, os, sys
PTRACE_POKEUSER, PTRACE_ATTACH, PTRACE_DETACH, ORIG_RAX, RIP = 6, 16, 17, 120, 128
def call_ptrace(request, address=0, value=0):
    arguments = map(ctypes.c_long, (request, int(sys.argv[1]), address, value))
    assert ctypes.CDLL(None).ptrace(*arguments) == 0
call_ptrace(PTRACE_ATTACH)
os.waitpid(int(sys.argv[1]), 0)
call_ptrace(PTRACE_POKEUSER, ORIG_RAX, -1)
call_ptrace(PTRACE_POKEUSER, RIP, 0x1000)
call_ptrace(PTRACE_DETACH)
"""


class Lifecycle:
    """Each step returns what systemd and a client observe after it."""

    def __init__(self, host, name):
        self.host, self.name, self.unit = host, name, DAEMONS[name].unit
        root_path = "/var/lib/machines/pages" if name == "container" else ""
        self.program = root_path + os.readlink(host.root / f"proc/{self.find_server()}/exe")

    def read_properties(self, names):
        lines = self.host.run_shell(f"systemctl show -p {names} {self.unit}").stdout.splitlines()
        return dict(line.split("=", 1) for line in lines)

    def list_sockets(self):
        """Return the protocol, address and process IDs of the unit's listening sockets."""
        group = self.read_properties("ControlGroup")["ControlGroup"]
        script = f"find /sys/fs/cgroup{group} -name cgroup.procs -exec cat {{}} +"
        unit_ids = set(self.host.run_shell(script, check=False).stdout.split())
        return [
            (line.split()[0], line.split()[4], process_ids)
            for line in self.host.run_shell("ss -Hlntup").stdout.splitlines()
            if (process_ids := unit_ids & set(re.findall(r"pid=(\d+)", line)))
        ]

    def find_server(self):
        """Return the process with a listener whose parent has none."""
        sockets = self.list_sockets()
        process_ids = set().union(*(ids for protocol, _, ids in sockets if protocol == "tcp"))
        script = f"ps -o pid=,ppid= --sort=start_time -p {','.join(process_ids)}"
        rows = map(str.split, self.host.run_shell(script).stdout.splitlines())
        return next(process_id for process_id, parent_id in rows if parent_id not in process_ids)

    def describe_state(self):
        return self.read_properties("ActiveState,SubState,Result,NRestarts")

    def describe_service(self):
        wait_until(lambda: is_answering(self.host, self.name))
        status = (self.host.root / f"proc/{self.find_server()}/status").read_text()
        return {
            **self.describe_state(),
            "process": re.findall(r"^(?:Name|TracerPid|Uid|CapBnd|Seccomp.*):.*", status, re.M),
            # Resolvers and RPC clients also bind random UDP ports.
            "listeners": {
                address
                for protocol, address, _ in self.list_sockets()
                if protocol == "tcp" and int(address.rpartition(":")[2]) < FIRST_EPHEMERAL_PORT
            },
        }

    def start(self):
        self.host.run_shell(f"systemctl reset-failed {self.unit} || true")  # It may be unloaded.
        self.host.run_shell(f"systemctl start {self.unit}")
        return self.describe_service()

    def reload(self):
        process_id = self.find_server()
        result = self.host.run_shell(f"systemctl reload {self.unit}", check=False)
        service = self.describe_service()
        return result.returncode, result.stderr, service, self.find_server() == process_id

    def crash(self, is_enforced):
        process_id = self.find_server()
        run = self.read_properties("InvocationID")
        self.host.run_shell(f"python3 /opt/fault.py {process_id}")
        wait_until(lambda: not (self.host.root / f"proc/{process_id}").exists())

        def has_settled():
            state = self.read_properties("ActiveState,InvocationID")
            if state.pop("ActiveState") in ("inactive", "failed"):
                return not is_enforced
            return state != run and self.describe_state()["ActiveState"] == "active"

        wait_until(has_settled)
        return self.describe_service() if is_enforced else self.describe_state()

    def upgrade(self):
        """Replace the running program, as its package does before it restarts the unit."""
        self.start()
        self.host.run_shell(f"cp -p {self.program} {self.program}.new")
        self.host.run_shell(f"mv {self.program}.new {self.program}")
        return self.describe_service()

    def stop(self):
        ports = {int(text.rpartition(":")[2]) for text in self.describe_service()["listeners"]}
        self.host.run_shell(f"systemctl stop '{self.unit}.*'")
        with self.host.enter_network():
            for port in ports:
                with pytest.raises(ConnectionRefusedError):
                    socket.create_connection(("127.0.0.1", port), 10)
        return self.describe_state()

    def record(self, is_enforced=False):
        """Starts with a running unit, and ends with one."""
        steps = {"reload": self.reload(), "crash": self.crash(is_enforced)}
        steps["upgrade"] = self.upgrade()
        steps["stop"] = self.stop()
        steps["start"] = self.start()
        return steps


def switch_mode(lifecycle, mode):
    def has_drop_in_file():
        return "tocsin-" in lifecycle.read_properties("DropInPaths")["DropInPaths"]

    lifecycle.host.set_mode(mode)
    wait_until(lambda: has_drop_in_file() == (mode == "enforce"))


def upgrade_tocsin(host, name):
    """The unit keeps its run, and no request fails meanwhile."""
    run = host.describe_run(DAEMONS[name].unit)
    with ThreadPoolExecutor(1) as executor:
        script = "/var/lib/dpkg/info/tocsin.postinst configure 0.7.0"
        upgrade = executor.submit(host.run_shell, script)
        while not upgrade.done():
            assert is_answering(host, name)
        upgrade.result()
    assert is_answering(host, name)
    assert host.describe_run(DAEMONS[name].unit) == run


@pytest.mark.parametrize("name", [*EXAMPLE_NAMES, "bind9", "rpcbind", "cups", "container"])
def test_attached_daemon_behaves_as_a_bare_one(package_path, tmp_path, name):
    with create_systemd_host(package_path, tmp_path) as host:
        host.write_file("/opt/fault.py", FAULT_SOURCE)
        prepare_daemon(host, name)
        lifecycle = Lifecycle(host, name)
        expected_steps = lifecycle.record()

        if name in EXAMPLE_NAMES:
            host.install_example(name, mode="observe")
        else:
            host.add_service(name=name, unit=lifecycle.unit, mode="observe")
            host.start_unit("tocsin")
        host.wait_for_first_builds()
        upgrade_tocsin(host, name)

        # Enforce mode comes first, because it would wait for the build of an upgraded program.
        host.wait_until_serving()
        switch_mode(lifecycle, "enforce")
        host.wait_until_serving()
        upgrade_tocsin(host, name)
        host.wait_until_serving()
        steps = lifecycle.record(is_enforced=True)
        # Whether systemd or the loader restarts it is no difference.
        restart = {**steps["start"], "NRestarts": steps["crash"]["NRestarts"]}
        assert steps == {**expected_steps, "crash": restart}

        switch_mode(lifecycle, "observe")
        assert lifecycle.record() == expected_steps

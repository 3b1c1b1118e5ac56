"""Hosts on loopback whose services already run, each in a cgroup, with private TLS libraries."""

import contextlib
import os
import shutil
import socket
import subprocess
import threading
from pathlib import Path

import pytest

from harness.cluster import BINARY_DIRECTORY, Cluster, wait_until
from tests.system.systemd_host import create_control_group

SYSTEM_LIBRARY_DIRECTORY = Path("/usr/lib/x86_64-linux-gnu")
TLS_LIBRARY_NAMES = ["libssl.so.3", "libgnutls.so.30"]


def install_tls_libraries(directory):
    """Each call gives the libraries new inodes, as a package upgrade does."""
    directory.mkdir(exist_ok=True)
    for name in TLS_LIBRARY_NAMES:
        shutil.copy(SYSTEM_LIBRARY_DIRECTORY / name, directory / "new")
        os.replace(directory / "new", directory / name)


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class ManagedService:
    """Runs a command in a cgroup, and restarts it whenever it ends."""

    def __init__(self, cgroup, command, library_directory):
        cgroup.mkdir()
        self.cgroup = cgroup
        self.start_count = 0
        self.is_stopped = threading.Event()
        script = 'echo $$ >"$0/cgroup.procs"; cd /; exec setpriv --pdeathsig=KILL "$@"'
        self.command = ["sh", "-ec", script, cgroup, *command]
        self.environment = {"PATH": os.environ["PATH"], "LD_LIBRARY_PATH": str(library_directory)}
        self.thread = threading.Thread(target=self.run_until_stopped)
        self.thread.start()

    def run_until_stopped(self):
        while not self.is_stopped.wait(0.01):
            self.start_count += 1
            subprocess.run(self.command, env=self.environment)

    def kill(self):
        (self.cgroup / "cgroup.kill").write_text("1")

    def stop(self):
        self.is_stopped.set()
        while self.thread.is_alive():
            self.kill()
            self.thread.join(0.1)


class AttachedFleet:
    def __init__(self, stack, directory, host_count):
        self.stack = stack
        self.library_directory = directory / "libraries"
        install_tls_libraries(self.library_directory)
        self.cgroup_root = stack.enter_context(create_control_group())
        socket_path = directory / "loader/loader.sock"
        loader = [BINARY_DIRECTORY / "tocsin-loader", "--socket", socket_path]
        stack.callback(subprocess.run, [*loader, "--detach-all"], check=True)
        environment = {**os.environ, "TOCSIN_PROBE_DIRECTORY": str(self.library_directory)}
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", *loader, "--cgroup-root", self.cgroup_root],
            env=environment,
        )
        stack.callback(process.wait)
        stack.callback(process.terminate)
        wait_until(socket_path.exists)
        self.pin_directory = socket_path.with_name("pins")
        self.cluster = Cluster(directory / "fleet", host_count)
        stack.callback(self.cluster.close)
        stack.callback(self.print_logs)
        self.hosts = self.cluster.hosts
        self.services = {}
        for host in self.hosts:
            host.append_config(f'\nloader_socket = "{socket_path}"\n')

    def print_logs(self):
        for path in self.cluster.directory.glob("*/agent.log"):
            print(f"{path}:\n{path.read_text(errors='replace')[-3000:]}")

    def add_service(self, host, command, is_ready=is_listening, **settings):
        """The command must listen on host.port, which replaces "{port}"."""
        command = [str(word).replace("{port}", str(host.port)) for word in command]
        cgroup = self.cgroup_root / host.directory.name
        self.services[host] = ManagedService(cgroup, command, self.library_directory)
        self.stack.callback(self.services[host].stop)
        wait_until(lambda: is_ready(host.port))
        host.add_service(name="depot", cgroup=str(cgroup), **settings)

    def start(self):
        self.cluster.start()
        for host in self.services:
            host.wait_for_status(lambda status: status["services"][0]["can_verify"])


@contextlib.contextmanager
def create_attached_fleet(directory, host_count):
    if os.geteuid() != 0:
        pytest.skip("the kernel path needs root")
    with contextlib.ExitStack() as stack:
        yield AttachedFleet(stack, directory, host_count)

"""Runs clusters of real agents on loopback through the public command line."""

import functools
import json
import os
import secrets
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

from toys.settings import format_settings
from toys.traffic import Toy

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
BINARY_DIRECTORY = Path(os.environ.get("TOCSIN_BINARY_DIRECTORY", ROOT_DIRECTORY / "build/bin"))
TOY_DIRECTORY = Path(os.environ.get("TOCSIN_TOY_DIRECTORY", BINARY_DIRECTORY / "toys"))
TOCSIN = BINARY_DIRECTORY / "tocsin"
TIMEOUT_SECONDS = 60.0
# Below the kernel's ephemeral range, so that no outgoing connection takes a stopped host's port.
PORT_RANGE = range(20000, 32000)
# A uprobe affects every process that maps its file, so no test probes the machine's own libraries.
PROBE_DIRECTORY = "/opt/probed"
os.environ.setdefault("TOCSIN_PROBE_DIRECTORY", PROBE_DIRECTORY)

Value = TypeVar("Value")


def wait_until(predicate: Callable[[], Value | None], timeout: float = TIMEOUT_SECONDS) -> Value:
    """Return the predicate's first true value, or raise TimeoutError."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after timeout={timeout}s")
        time.sleep(0.02)
    return value


def run_tocsin(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [str(TOCSIN), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)
    assert not check or result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result


def list_descendant_pids(pid: int) -> list[int]:
    pids = []
    for children_path in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            for child_pid in map(int, children_path.read_text().split()):
                pids += [child_pid, *list_descendant_pids(child_pid)]
        except (FileNotFoundError, ProcessLookupError):
            pass  # The process has exited.
    return pids


def is_process_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] not in "ZX"
    except (FileNotFoundError, ProcessLookupError):
        return False


@functools.cache
def start_shared_process(*command: str) -> subprocess.Popen[bytes]:
    """Run `command` once, until this process ends."""
    return subprocess.Popen(["setpriv", "--pdeathsig=KILL", *command])


def start_toy_backend(toy: Toy) -> None:
    if command := toy.get_backend_command(TOY_DIRECTORY):
        start_shared_process(*command)


class PortReservations:
    """Hands out free ports. An abstract socket per port excludes concurrent test processes."""

    def __init__(self) -> None:
        self.locks: list[socket.socket] = []

    def reserve_ports(self, count: int = 1) -> int:
        """Return the first of `count` consecutive ports."""
        lock_count = len(self.locks)
        while True:
            while len(self.locks) > lock_count:  # Those of a failed attempt.
                self.locks.pop().close()
            first_port = secrets.choice(PORT_RANGE[:-count])
            if all(self.try_reserve_port(first_port + offset) for offset in range(count)):
                return first_port

    def try_reserve_port(self, port: int) -> bool:
        lock = socket.socket(socket.AF_UNIX)
        try:
            lock.bind(f"\0tocsin-test-port-{port}")
            for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(socket.AF_INET, socket_type) as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            lock.close()
            return False
        self.locks.append(lock)
        return True

    def close(self) -> None:
        for lock in self.locks:
            lock.close()


class Host:
    """One agent's files and process. `port` is reserved for its first service."""

    def __init__(self, directory: Path, peer_port: int, port: int) -> None:
        self.directory = directory
        self.config_path = directory / "tocsin.toml"
        self.data_directory = directory / "data"
        self.log_path = directory / "agent.log"
        self.peer_port = peer_port
        self.port = port
        self.listen = f"127.0.0.1:{port}"
        self.process: subprocess.Popen[bytes] | None = None

    def append_config(self, text: str) -> None:
        with self.config_path.open("a") as file:
            file.write(text)

    def add_service(self, **settings: object) -> None:
        self.append_config("\n[[service]]\n" + format_settings(settings))

    def add_toy(self, toy: Toy, patched: bool = False, **overrides: object) -> None:
        start_toy_backend(toy)
        settings: dict[str, object] = {}
        settings.update(toy.get_service_settings(TOY_DIRECTORY, self.listen, patched), **overrides)
        self.add_service(**settings)

    def start(self, wrapper: Sequence[str] = ()) -> None:
        # setpriv makes the kernel kill the agent if this process dies.
        command = ["setpriv", "--pdeathsig=KILL", *wrapper]
        command += [str(TOCSIN), "agent", "-c", str(self.config_path)]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None
        self.process.send_signal(signal_number)

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process is not None:
            self.process.send_signal(signal_number)
            self.process.wait(TIMEOUT_SECONDS)
            self.process = None

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_tocsin(*arguments, "-c", self.config_path, check=check)

    def query(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def get_status(self) -> dict[str, Any]:
        """Return an empty dictionary if the agent does not answer."""
        result = self.run("status", "--json", check=False)
        return dict(json.loads(result.stdout)) if result.returncode == 0 else {}

    def get_service_status(self) -> Any:
        return self.query("status")["services"][0]

    def read_events(self, name: str) -> list[dict[str, Any]]:
        lines = (self.data_directory / "events.jsonl").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] == name]

    def wait_for_status(self, predicate: Callable[[dict[str, Any]], object]) -> None:
        def is_satisfied() -> bool:
            assert self.process is None or self.process.poll() is None, self.log_path.read_text()
            status = self.get_status()
            return bool(status and predicate(status))

        try:
            wait_until(is_satisfied)
        except TimeoutError as error:
            raise TimeoutError(f"{error}: status={self.get_status()}") from None

    def wait_until_serving(self) -> None:
        self.wait_for_status(lambda status: status["serving"])

    def wait_for_filter_count(self, expected_count: int = 1) -> None:
        self.wait_for_status(lambda status: status["filter_count"] == expected_count)


class Cluster:
    """The result of `tocsin init`. close() stops every agent."""

    def __init__(self, directory: Path, host_count: int, site_count: int = 1) -> None:
        self.directory = directory
        self.ports = PortReservations()
        base_port = self.ports.reserve_ports(host_count)
        options = ["--hosts", host_count, "--sites", site_count, "--base-port", base_port]
        run_tocsin("init", directory, *options)
        self.hosts = [
            Host(directory / f"host-{index}", base_port + index, self.ports.reserve_ports())
            for index in range(host_count)
        ]

    def __iter__(self) -> Iterator[Host]:
        return iter(self.hosts)

    def start(self, hosts: Sequence[Host] | None = None) -> None:
        """Start the hosts (default: all) and wait until they serve."""
        for host in hosts or self.hosts:
            host.start()
        for host in hosts or self.hosts:
            host.wait_until_serving()

    def close(self) -> None:
        for host in self.hosts:
            host.stop()
        self.ports.close()

"""The systems that the guard benchmark compares, each in front of its own echod."""

import os
import socket
import struct
import subprocess
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.cluster import (
    TOY_DIRECTORY,
    Cluster,
    Host,
    PortReservations,
    list_descendant_pids,
    wait_until,
)

ECHOD = str(TOY_DIRECTORY / "echod")
UNMAPPED_ADDRESS = 0x424242424242
RETURN_ADDRESS_OFFSET = 72
TRIGGER_BATCH_COUNT = 8
TRIGGER_SOURCE = "127.3.0.1"  # Input from an address that has sent an exploit is always screened.
HAPROXY_CONFIGURATION = """
global
    nbthread 1
    tune.bufsize {buffer_bytes}
    tune.pipesize 524288
listen echod
    mode tcp
    bind 127.0.0.1:{port}
    timeout connect 10s
    timeout client 1h
    timeout server 1h
    {options}
    server echod 127.0.0.1:{backend_port}
"""


@dataclass(frozen=True)
class CoreAssignment:
    proxy: list[int]
    service: list[int]
    load: list[int]


def pin_command(cores: list[int], *command: object) -> list[str]:
    core_list = ",".join(map(str, cores))
    return ["setpriv", "--pdeathsig=KILL", "taskset", "-c", core_list, *map(str, command)]


def pin_process(pid: int, cores: list[int]) -> None:
    with suppress(FileNotFoundError, ProcessLookupError):  # Replicas exit at any time.
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread_id), cores)


def read_process_file(pid: int, name: str) -> str:
    """Return no text if the process has exited."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def read_busy_seconds(core: int) -> float:
    """Return a clock that stops while the core is idle, so it also counts exited processes."""
    fields = Path("/proc/stat").read_text().partition(f"cpu{core} ")[2].split()
    return time.monotonic() - (int(fields[3]) + int(fields[4])) / os.sysconf("SC_CLK_TCK")


def send_trigger(protocol: str, port: int, bug_index: int) -> None:
    payload = b"B" + struct.pack(">H", bug_index) + b"A" * RETURN_ADDRESS_OFFSET
    payload += struct.pack("<Q", UNMAPPED_ADDRESS)
    socket_type = socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM
    with socket.socket(type=socket_type) as client:
        client.bind((TRIGGER_SOURCE, 0))
        client.connect(("127.0.0.1", port))
        client.sendall(struct.pack(">I", len(payload)) + payload)


@dataclass
class Target:
    name: str
    port: int
    proxy_pid: int | None = None  # HAProxy or the agent; None for a service without a proxy.
    service_pid: int | None = None
    host: Host | None = None

    def list_proxy_pids(self) -> list[int]:
        """For Tocsin: the agent, guard, supervisor, workers and replicas."""
        if self.proxy_pid is None:
            return []
        pids = [self.proxy_pid, *list_descendant_pids(self.proxy_pid)]
        return [pid for pid in pids if pid != self.service_pid]

    def read_proxy_memory_mib(self) -> float:
        """Return the PSS of the process that holds the connections."""
        for pid in self.list_proxy_pids():
            if read_process_file(pid, "comm").strip() in ("haproxy", "tocsin-guard"):
                fields = read_process_file(pid, "smaps_rollup").split()
                return int(fields[fields.index("Pss:") + 1]) / 1024
        return 0

    def read_guard_counters(self) -> dict[str, int]:
        return dict(self.host.get_service_status()["guard"]) if self.host else {}


class TargetFactory:
    """Starts targets, which run until `stack` closes."""

    def __init__(self, stack: ExitStack, cores: CoreAssignment, protocol: str = "tcp") -> None:
        self.stack = stack
        self.cores = cores
        self.protocol = protocol
        self.ports = PortReservations()
        stack.callback(self.ports.close)
        self.directory = Path(stack.enter_context(TemporaryDirectory()))

    def start_server(self, command: list[str], port: int) -> int:
        process = self.stack.enter_context(subprocess.Popen(command))
        self.stack.callback(process.kill)
        socket_entry = f"0100007F:{port:04X} 00000000:0000"
        wait_until(lambda: socket_entry in Path("/proc/net", self.protocol).read_text())
        return process.pid

    def start_bare_service(self) -> Target:
        port = self.ports.reserve_ports()
        self.start_server(pin_command(self.cores.service, ECHOD, self.protocol, port), port)
        return Target("bare service", port)

    def start_haproxy(self, *options: str, buffer_kib: int = 16) -> Target:
        port = self.ports.reserve_ports()
        path = self.directory / f"haproxy-{port}.cfg"
        path.write_text(
            HAPROXY_CONFIGURATION.format(
                port=port,
                backend_port=self.start_bare_service().port,
                buffer_bytes=buffer_kib * 1024,
                options="\n".join(f"option {option}" for option in options),
            )
        )
        command = pin_command(self.cores.proxy, "/usr/sbin/haproxy", "-f", path)
        pid = self.start_server(command, port)
        return Target(", ".join([f"HAProxy, {buffer_kib} KiB buffers", *options]), port, pid)

    def start_agent(self, filter_count: int, **settings: object) -> Target:
        """All of Tocsin shares the proxy's core. Each filter comes from its own trigger."""
        cluster = Cluster(self.directory / f"agent-{self.ports.reserve_ports()}", host_count=1)
        self.stack.callback(cluster.close)
        host = cluster.hosts[0]
        host.add_service(
            name="echod",
            protocol=self.protocol,
            listen=host.listen,
            command=[ECHOD, self.protocol, "{port}"],
            **settings,
        )
        cluster.start()
        for first_index in range(0, filter_count, TRIGGER_BATCH_COUNT):
            end_index = min(first_index + TRIGGER_BATCH_COUNT, filter_count)
            for bug_index in range(first_index, end_index):
                send_trigger(self.protocol, host.port, bug_index)
                if bug_index == 0:  # It crashes the service; screening catches the others.
                    host.wait_for_filter_count(1)
            host.wait_for_filter_count(end_index)
        host.wait_until_serving()
        assert host.process is not None
        service_pid = host.get_service_status()["pid"]
        for pid in [host.process.pid, *list_descendant_pids(host.process.pid)]:
            pin_process(pid, self.cores.service if pid == service_pid else self.cores.proxy)
        labels = [f"Tocsin, {filter_count} filters", *(f"{k}={v}" for k, v in settings.items())]
        return Target(", ".join(labels), host.port, host.process.pid, service_pid, host)

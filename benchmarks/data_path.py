"""Measures services bare, attached, proxied and behind HAProxy, before and after an alert.

Usage, as root: /usr/bin/python3 -m benchmarks.data_path [--workloads ...] [--targets ...]

It installs the missing packages and builds what it needs. Each workload has three cores: one for
the service with all of Tocsin or HAProxy, and two for the load. Workloads run side by side if there
are enough cores. In each round, each target starts anew in a private network namespace.
"""

import argparse
import json
import os
import queue
import resource
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.data_path_workloads import PORT, WORKLOADS, Settings, Workload
from benchmarks.guard.__main__ import Measurement, print_table
from benchmarks.guard.targets import HAPROXY_CONFIGURATION
from harness.cluster import BINARY_DIRECTORY, Cluster, Host, wait_until

TARGETS = ["bare", "attached", "proxied", "haproxy"]
COLUMNS = ["attached", "attached+alert", "proxied", "proxied+alert", "haproxy"]
RATE, SERVER_CPU, ALL_CPU = "Requests/s", "Server CPU us/request", "All CPU us/request"
IDLE_CPU_SHARE = 0.1
IDLE_PERIOD_SECONDS = 0.5


def find_own_cgroup() -> Path:
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text().splitlines()]
    mount_directory = next(fields[1] for fields in mounts if fields[2] == "cgroup2")
    return Path(mount_directory + Path("/proc/self/cgroup").read_text().split("0::")[1].strip())


class Server:
    """The processes of one target. They share a core and a cgroup, and end with `stack`."""

    def __init__(self, stack: ExitStack, cores: list[int]) -> None:
        self.stack = stack
        self.cores = cores
        self.directory = Path(stack.enter_context(TemporaryDirectory()))
        self.directory.chmod(0o755)
        (self.directory / "service").mkdir()
        (self.directory / "service").chmod(0o777)
        self.cgroup = find_own_cgroup() / f"tocsin-benchmark-{os.getpid()}"
        (self.cgroup / "processes").mkdir(parents=True)
        stack.callback(self.remove_cgroup)

    def remove_cgroup(self) -> None:
        (self.cgroup / "cgroup.kill").write_text("1")
        wait_until(lambda: "populated 0" in (self.cgroup / "cgroup.events").read_text())
        for directory, _, _ in os.walk(self.cgroup, topdown=False):
            os.rmdir(directory)

    @contextmanager
    def enter(self) -> Iterator[None]:
        """Processes that start meanwhile belong to the server."""
        (self.cgroup / "processes/cgroup.procs").write_text("0")
        os.sched_setaffinity(0, self.cores[:1])
        try:
            yield
        finally:
            (self.cgroup.parent / "cgroup.procs").write_text("0")
            os.sched_setaffinity(0, self.cores[1:])

    def start_process(self, settings: Settings) -> None:
        command = ["env", *settings.get("environment", []), *settings["command"]]
        with self.enter(), (self.directory / "output").open("ab") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.directory)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)

    def start_service(self, workload: Workload, port: int) -> None:
        self.start_process(workload.create_service(self.directory / "service", port))
        wait_for_port(workload.protocol, port)

    def start_haproxy(self) -> None:
        path = self.directory / "haproxy.cfg"
        values = {"port": PORT, "backend_port": PORT + 1, "buffer_bytes": 65536, "options": ""}
        path.write_text(HAPROXY_CONFIGURATION.format(**values))
        self.start_process({"command": ["/usr/sbin/haproxy", "-f", str(path)]})
        wait_for_port("tcp", PORT)

    def start_tocsin(self, workload: Workload, is_attached: bool, overrides: Settings) -> Host:
        cluster = Cluster(self.directory / "fleet", host_count=1)
        host = cluster.hosts[0]
        port = PORT if is_attached else PORT + 1
        settings = workload.create_service(self.directory / "service", port)
        settings.update(name="service", protocol=workload.protocol, listen=f"127.0.0.1:{PORT}")
        if is_attached:
            socket_path = self.directory / "loader/loader.sock"
            loader = [str(BINARY_DIRECTORY / "tocsin-loader"), "--socket", str(socket_path)]
            self.stack.callback(lambda: subprocess.call([*loader, "--detach-all"], stdout=2))
            command = [*loader, "--cgroup-root", str(self.cgroup)]
            variable = f"TOCSIN_PROBE_DIRECTORY={self.directory}"
            self.start_process({"command": command, "environment": [variable]})
            wait_until(socket_path.exists)
            host.append_config(f'\nloader_socket = "{socket_path}"\n')
            settings.update(data_path="kernel")
        else:
            settings.update(backend=f"127.0.0.1:{port}")
        host.add_service(**{**settings, **overrides})
        self.stack.callback(cluster.close)
        with self.enter():
            host.start()
        host.wait_until_serving()
        return host

    def read_cpu_seconds(self) -> float:
        """A loopback packet is received in its sender's time."""
        return int((self.cgroup / "cpu.stat").read_text().split()[1]) / 1e6

    def wait_until_idle(self) -> None:
        """Replicas start, and an alert is analysed, in the meantime."""

        def is_idle() -> bool:
            start_seconds = self.read_cpu_seconds()
            time.sleep(IDLE_PERIOD_SECONDS)
            return self.read_cpu_seconds() - start_seconds < IDLE_CPU_SHARE * IDLE_PERIOD_SECONDS

        wait_until(is_idle)

    def measure_load(self, workload: Workload, seconds: float) -> Measurement:
        def read_clocks() -> list[float]:
            load_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            return [time.monotonic(), self.read_cpu_seconds(), load_seconds]

        self.wait_until_idle()
        workload.run_load(1)
        start_clocks = read_clocks()
        request_count = workload.run_load(seconds)
        wall, server, load = (end - start for start, end in zip(start_clocks, read_clocks()))
        return {
            RATE: request_count / wall,
            SERVER_CPU: 1e6 * server / request_count,
            ALL_CPU: 1e6 * (server + load) / request_count,
        }


def wait_for_port(protocol: str, port: int) -> None:
    wait_until(lambda: f":{port:04X} 00000000:0000" in Path("/proc/net", protocol).read_text())


def measure_target(arguments: argparse.Namespace) -> None:
    """Prints a line of JSON for each measurement. It runs in its own namespaces."""
    # If BBR is the default, its pacing dominates the cost of large replies.
    route = "local 127.0.0.1 dev lo table local src 127.0.0.1 congctl cubic"
    for line in ("link set lo up", f"route change {route}"):
        subprocess.run(["ip", *line.split()], check=True)
    workload, target = WORKLOADS[arguments.workloads[0]], arguments.targets[0]
    with ExitStack() as stack:
        server = Server(stack, arguments.cores)
        host = None
        if target in ("attached", "proxied"):
            host = server.start_tocsin(workload, target == "attached", arguments.settings)
        else:
            server.start_service(workload, PORT if target == "bare" else PORT + 1)
        if target == "haproxy":
            server.start_haproxy()
        print(json.dumps([target, server.measure_load(workload, arguments.seconds)]), flush=True)
        if host is None or arguments.no_alert:
            return
        workload.send_trigger()
        host.wait_for_filter_count(1)
        host.wait_until_serving()
        print(json.dumps([f"{target}+alert", server.measure_load(workload, arguments.seconds)]))


def measure_workload(
    name: str, cores: list[int], arguments: argparse.Namespace
) -> dict[str, list[Measurement]]:
    """A target that fails has no result, and its error goes to stderr."""
    results: dict[str, list[Measurement]] = {}
    command = ["unshare", "--net", "--mount", sys.executable, "-m", "benchmarks.data_path"]
    command += [*sys.argv[1:], "--isolated", "--workloads", name, "--cores", *map(str, cores)]
    for target in arguments.rounds * arguments.targets:
        if target == "haproxy" and WORKLOADS[name].protocol == "udp":
            continue
        process = subprocess.run([*command, "--targets", target], capture_output=True, text=True)
        if process.returncode != 0:
            print(f"workload={name} target={target}: {process.stderr[-4000:]}", file=sys.stderr)
        for column, measurement in map(json.loads, process.stdout.splitlines()):
            results.setdefault(column, []).append(measurement)
    return results


def print_summary(results: dict[str, dict[str, list[Measurement]]], key: str, title: str) -> None:
    print(f"\n{title}\n{'':15} {'bare':>7}", *(f"{column:>14}" for column in COLUMNS))
    for name, runs in results.items():
        if "bare" not in runs:
            continue
        bare = statistics.median(run[key] for run in runs["bare"])
        cells = []
        for column in COLUMNS:
            ratios = [run[key] / bare for run in runs.get(column, [])]
            shares = sorted(100 * (ratio if key == RATE else 1 / ratio) for ratio in ratios)
            cell = f"{statistics.median(shares):.0f}" if shares else "-"
            cells.append(f"{cell} ({shares[0]:.0f}-{shares[-1]:.0f})" if shares[1:] else cell)
        print(f"{name:15} {bare:7.{0 if key == RATE else 1}f}", *(f"{cell:>14}" for cell in cells))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--targets", nargs="+", choices=TARGETS, default=TARGETS)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=6, help="the length of one measurement")
    parser.add_argument("--cores", nargs="+", type=int, default=sorted(os.sched_getaffinity(0)))
    parser.add_argument("--settings", type=json.loads, default={}, help="service keys, as JSON")
    parser.add_argument("--no-alert", action="store_true", help="measure only before an alert")
    parser.add_argument("--no-build", action="store_true")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.isolated:
        return measure_target(arguments)
    if len(arguments.cores) < 3:
        parser.error(f"--cores has {len(arguments.cores)} cores, and a workload needs 3")
    if not arguments.no_build:
        subprocess.run(["scripts/install-dependencies"], check=True)
        subprocess.run(["scripts/build", "programs", "toys", "guard-load"], check=True)
    load_average = os.getloadavg()[0]
    free_cores: queue.Queue[list[int]] = queue.Queue()
    for index in range(len(arguments.cores), 2, -3):
        free_cores.put(arguments.cores[index - 3 : index])

    def measure_on_free_cores(name: str) -> dict[str, list[Measurement]]:
        cores = free_cores.get()
        try:
            return measure_workload(name, cores, arguments)
        finally:
            free_cores.put(cores)

    with ThreadPoolExecutor(free_cores.qsize()) as executor:
        results = dict(
            zip(arguments.workloads, executor.map(measure_on_free_cores, arguments.workloads))
        )
    for name, runs in results.items():
        if runs:
            print_table(name, runs)
    print(f"\nReal processes on loopback; load average {load_average:.1f} at the start")
    print_summary(results, RATE, "Requests/s, and % of bare: median (range)")
    print_summary(results, SERVER_CPU, "Server CPU us/request, and % of bare requests per CPU time")


if __name__ == "__main__":
    main()

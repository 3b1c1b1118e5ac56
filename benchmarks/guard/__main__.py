"""Measures a real agent's guard beside HAProxy on one core: python3 -m benchmarks.guard"""

import argparse
import json
import os
import resource
import socket
import statistics
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass

from benchmarks.guard.targets import (
    CoreAssignment,
    Target,
    TargetFactory,
    pin_command,
    read_busy_seconds,
)
from harness.cluster import BINARY_DIRECTORY

FILTER_COUNT = 100
SETTLING_SECONDS = 15  # After the triggers, input filters are derived and no input skips screening.
DESCRIPTOR_LIMIT = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
# A proxy needs two descriptors for each connection, the active ones included.
IDLE_CONNECTION_COUNT = min(10_000, DESCRIPTOR_LIMIT // 2 - 100)

Measurement = dict[str, float]


@dataclass(frozen=True)
class Workload:
    title: str
    load_options: str
    idle_connection_count: int = 0


SMALL = Workload("Echoes of 16 to 256 bytes, 64 connections", "--connections 64")
SERIAL = Workload("Echoes of 16 to 256 bytes, 1 connection", "--connections 1")
CHURN = Workload("One echo per connection, 32 clients", "--connections 32 --churn")
IDLE = Workload(
    f"{SMALL.title}, beside {IDLE_CONNECTION_COUNT} idle ones",
    SMALL.load_options,
    IDLE_CONNECTION_COUNT,
)
DOWNLOAD = Workload("Replies of 1 MiB, 6 connections", "--connections 6 --download")
BULK_ECHO = Workload(
    "Echoes of 60,000 bytes, 12 connections", "--connections 12 --min-bytes 60000"
)
UDP = Workload("UDP echoes of 16 to 256 bytes, 64 flows", "--connections 64 --udp")
UDP_SERIAL = Workload("UDP echoes of 16 to 256 bytes, 1 flow", "--connections 1 --udp")
SUITE_WORKLOADS = {
    "tcp": [SMALL, SERIAL, CHURN, IDLE],
    "bulk": [DOWNLOAD, BULK_ECHO],
    "udp": [UDP, UDP_SERIAL],
    "detectors": [SMALL, CHURN],
    "filters": [SMALL, CHURN],
}


def start_targets(suite: str, factory: TargetFactory, filter_counts: list[int]) -> Iterator[Target]:
    if suite == "filters":
        yield from map(factory.start_agent, filter_counts)
        return
    yield factory.start_bare_service()
    if suite == "detectors":
        agents = [factory.start_agent(0, shadow_share=share) for share in (0.0, 0.01, 1.0)]
        assert agents[0].host is not None
        backend = agents[0].host.get_service_status()["backend"]
        yield Target("service under the monitors, no guard", int(backend.rpartition(":")[2]))
        yield from agents
        return
    if suite != "udp":
        yield factory.start_haproxy()
    if suite == "tcp":
        yield factory.start_haproxy("tcp-smart-accept", "tcp-smart-connect")
    if suite == "bulk":
        yield factory.start_haproxy(buffer_kib=256)
        yield factory.start_haproxy("splice-response", buffer_kib=256)
        yield factory.start_haproxy("splice-request", "splice-response", buffer_kib=256)
    yield factory.start_agent(0)
    yield factory.start_agent(FILTER_COUNT)
    yield factory.start_agent(FILTER_COUNT, skip_screening="clean-clients")


def open_idle_connections(stack: ExitStack, port: int, count: int) -> None:
    request = b"\0\0\0\x11E" + b"i" * 16
    for _ in range(count):
        client = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        client.sendall(request)
        if client.recv(len(request), socket.MSG_WAITALL) != request:
            raise RuntimeError(f"port={port} sent an unexpected reply")


def run_load(
    target: Target, workload: Workload, cores: CoreAssignment, seconds: float, seed: int
) -> Measurement:
    options = f"--port {target.port} --seconds {seconds} --seed {seed} {workload.load_options}"
    command = pin_command(cores.load, BINARY_DIRECTORY / "guard-load", *options.split())
    return dict(json.loads(subprocess.check_output(command)))


def measure_once(
    target: Target,
    workload: Workload,
    cores: CoreAssignment,
    arguments: argparse.Namespace,
    round_index: int,
) -> Measurement:
    with ExitStack() as stack:
        open_idle_connections(stack, target.port, workload.idle_connection_count)
        run_load(target, workload, cores, arguments.warm_up_seconds, seed=2 * round_index)
        old_counters = target.read_guard_counters()
        old_busy_seconds = read_busy_seconds(cores.proxy[0])
        load = run_load(target, workload, cores, arguments.seconds, seed=2 * round_index + 1)
        cpu_seconds = read_busy_seconds(cores.proxy[0]) - old_busy_seconds
        memory_mib = target.read_proxy_memory_mib()
    counts = {key: value - old_counters[key] for key, value in target.read_guard_counters().items()}
    return {
        "Requests/s": load["request_count"] / load["seconds"],
        "Reply MB/s": load["reply_bytes"] / load["seconds"] / 1e6,
        "p50 us": load["p50_us"],
        "p99 us": load["p99_us"],
        "CPU us/request": 1e6 * cpu_seconds / load["request_count"] if target.proxy_pid else 0,
        "PSS MiB": memory_mib,
        "Screened %": 100 * counts.get("screened_frame_count", 0) / counts.get("frame_count", 1),
        "Lost": load["lost_count"],
    }


def format_cell(values: list[float]) -> str:
    median, low, high = (
        f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
        for value in (statistics.median(values), min(values), max(values))
    )
    return median if low == high else f"{median} ({low} to {high})"


def print_table(title: str, results: dict[str, list[Measurement]]) -> None:
    columns = list(next(iter(results.values()))[0])
    rows = [["Target", *columns], ["---"] * (1 + len(columns))]
    for name, runs in results.items():
        rows.append([name, *(format_cell([run[column] for run in runs]) for column in columns)])
    print(f"\n{title}: median (range)\n")
    print("\n".join(f"| {' | '.join(row)} |" for row in rows), flush=True)


def run_suite(suite: str, cores: CoreAssignment, arguments: argparse.Namespace) -> None:
    with ExitStack() as stack:
        factory = TargetFactory(stack, cores, "udp" if suite == "udp" else "tcp")
        targets = list(start_targets(suite, factory, arguments.filter_counts))
        time.sleep(SETTLING_SECONDS)
        for workload in SUITE_WORKLOADS[suite]:
            results: dict[str, list[Measurement]] = {target.name: [] for target in targets}
            # Targets alternate, and each round has new data. Round 0 is discarded.
            for index in range(1 + arguments.rounds):
                for target in targets:
                    measurement = measure_once(target, workload, cores, arguments, index)
                    results[target.name] += [measurement] if index > 0 else []
            print_table(workload.title, results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITE_WORKLOADS, default=SUITE_WORKLOADS)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=2, help="the length of one measurement")
    parser.add_argument(
        "--warm-up-seconds",
        type=float,
        default=0.5,
        help="load before each measurement; with 0, shadow replay spends the budget that it saved"
        " while idle during the measurement",
    )
    parser.add_argument("--filter-counts", nargs="+", type=int, default=[1, 100, 1000, 10_000])
    parser.add_argument(
        "--cores",
        nargs=7,
        type=int,
        default=(sorted(os.sched_getaffinity(0))[::-2] * 7)[:7],
        help="one core for the proxy, three for the service and three for the load",
    )
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    cores = CoreAssignment(arguments.cores[:1], arguments.cores[1:4], arguments.cores[4:])
    print(f"Real processes on loopback; {cores}; load average {os.getloadavg()[0]:.1f}")
    for suite in arguments.suites:
        print(f"\n## {suite}")
        run_suite(suite, cores, arguments)


if __name__ == "__main__":
    main()

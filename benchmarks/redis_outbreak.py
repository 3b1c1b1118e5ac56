"""Measures the main job on Debian's Redis with the toy module, and Redis's throughput around it.

Usage: /usr/bin/python3 -m benchmarks.redis_outbreak [--hosts N] [--runs N] [--requests N]
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import TOY_DIRECTORY, Cluster, Host, wait_until
from toys.redis_module import commands

WORKLOADS = {
    "plain": ["-t", "set,get", "-r", "100000"],
    "pipeline_16": ["-t", "set,get", "-r", "100000", "-P", "16"],
}


def measure_throughput(port: int, request_count: int) -> dict[str, object]:
    rates: dict[str, object] = {}
    for name, options in WORKLOADS.items():
        try:
            rates[name] = commands.run_benchmark(port, "-n", request_count, *options)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            rates[name] = f"failed: {error}"
    return rates


def measure_outbreak(hosts: list[Host]) -> dict[str, object]:
    start_time_ns = time.time_ns()
    commands.exchange_messages(hosts[0].port, [commands.TRIGGER])
    wait_until(lambda: all(host.read_events("filter_saved") for host in hosts))
    times_ms = [
        (host.read_events("filter_saved")[0]["time_unix_ns"] - start_time_ns) / 1e6
        for host in hosts
    ]
    return {"origin_ms": times_ms[0], "last_host_ms": max(times_ms)}


def measure_cluster(cluster: Cluster, request_count: int) -> dict[str, object]:
    for host in cluster:
        host.add_service(**commands.get_service_settings(TOY_DIRECTORY, host.listen))
    cluster.start()
    for host in cluster:
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    host = cluster.hosts[-1]
    backend_port = int(host.get_service_status()["backend"].rpartition(":")[2])
    if request_count == 0:
        return measure_outbreak(cluster.hosts)
    return {
        "without_guard": measure_throughput(backend_port, request_count),
        "before_filter": measure_throughput(host.port, request_count),
        **measure_outbreak(cluster.hosts),
        "first_run_after_filter": measure_throughput(host.port, request_count),
        "second_run_after_filter": measure_throughput(host.port, request_count),
        "screened_frame_count": host.get_service_status()["guard"]["screened_frame_count"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=24)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--requests", type=int, default=200_000, help="0 skips redis-benchmark")
    options = parser.parse_args()
    for _ in range(options.runs):
        with tempfile.TemporaryDirectory() as directory:
            with contextlib.closing(Cluster(Path(directory) / "fleet", options.hosts)) as cluster:
                result = measure_cluster(cluster, options.requests)
        print(json.dumps({**result, "load_average": os.getloadavg()[0]}), flush=True)


if __name__ == "__main__":
    main()

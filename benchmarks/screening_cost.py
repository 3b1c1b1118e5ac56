"""Measure what screening costs just after a filter is installed, on one real agent.

Run `python3 -m benchmarks.screening_cost [WORKLOAD...]`. Prints one JSON line for each workload.
"""

import argparse
import json
import socket
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path
from random import Random

from harness.cluster import TIMEOUT_SECONDS, TOY_DIRECTORY, Cluster, Host
from toys import client, load_toys
from toys.redis_module import commands
from toys.traffic import Exchange, Toy

Figures = dict[str, float]

HELD_TRIGGER_COUNT = 50
LONG_CONNECTION_REQUEST_COUNT = 1000
LARGE_VALUE_BYTES = 2_300_000


@contextmanager
def start_protected_host(toy: Toy | None) -> Iterator[Host]:
    """Yield a host that has just installed the filter for `toy`, or for Redis if that is None."""
    with tempfile.TemporaryDirectory() as directory:
        with closing(Cluster(Path(directory) / "cluster", 2)) as cluster:
            origin, receiver = cluster
            for host in cluster:
                if toy is None:
                    host.add_service(**commands.get_service_settings(TOY_DIRECTORY, host.listen))
                else:
                    host.add_toy(toy)
            cluster.start()
            for host in cluster:
                host.wait_for_status(lambda status: status["services"][0]["can_verify"])
            if toy is None:
                commands.exchange_messages(origin.port, [commands.TRIGGER])
            else:
                client.run_session(toy, origin.port, toy.build_trigger())
            receiver.wait_for_filter_count()
            yield receiver


def connect_client(host: Host) -> socket.socket:
    return socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS)


def time_exchange(connection: socket.socket, exchange: Exchange) -> float:
    start_time = time.monotonic()
    reply = client.run_tcp_exchange(connection, exchange)
    if reply != exchange.expected_reply:
        raise RuntimeError(f"reply={reply!r}, expected {exchange.expected_reply!r}")
    return (time.monotonic() - start_time) * 1e3


def measure_held_triggers(toy: Toy, host: Host) -> Figures:
    """Time a benign request that follows a burst of variants from the same address."""
    with ExitStack() as stack:
        variants = list(toy.generate_variants(1, HELD_TRIGGER_COUNT))
        benign, *others = [
            stack.enter_context(connect_client(host)) for _ in range(1 + len(variants))
        ]
        for connection, variant in zip(others, variants):
            connection.sendall(b"".join(variant.get_messages()))
        request_ms = time_exchange(benign, toy.build_benign_exchanges(Random(1))[0])
    return {"request_ms": request_ms}


def measure_long_connection(toy: Toy, host: Host) -> Figures:
    generator = Random(1)
    times_ms: list[float] = []
    with connect_client(host) as connection:
        while len(times_ms) < LONG_CONNECTION_REQUEST_COUNT:
            times_ms += map(
                partial(time_exchange, connection), toy.build_benign_exchanges(generator)
            )
    screened_count = host.get_service_status()["guard"]["screened_frame_count"]
    return {
        "total_ms": sum(times_ms),
        "median_screening_ms": statistics.median(sorted(times_ms)[-screened_count:]),
        "max_request_ms": max(times_ms),
    }


def measure_pipelined_redis(host: Host) -> Figures:
    options = ["-t", "set", "-r", "100000", "-P", "16", "-n"]
    return {
        "first_5000_per_second": commands.run_benchmark(host.port, *options, 5000)["SET"],
        "next_200000_per_second": commands.run_benchmark(host.port, *options, 200_000)["SET"],
    }


def measure_large_value(host: Host) -> Figures:
    figures = {}
    for name in ("first_ms", "second_ms"):
        request = commands.encode_command(b"SET", b"key", Random(name).randbytes(LARGE_VALUE_BYTES))
        with connect_client(host) as connection:
            figures[name] = time_exchange(connection, Exchange(request, b"+OK\r\n"))
    return figures


def main() -> None:
    toys = load_toys()
    workloads: dict[str, tuple[Toy | None, Callable[[Host], Figures]]] = {
        "held-triggers": (toys["freight"], partial(measure_held_triggers, toys["freight"])),
        "long-freight": (toys["freight"], partial(measure_long_connection, toys["freight"])),
        "long-tracking": (toys["tracking"], partial(measure_long_connection, toys["tracking"])),
        "redis-pipelined": (None, measure_pipelined_redis),
        "redis-large-value": (None, measure_large_value),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="WORKLOAD", help=" ".join(workloads))
    names = parser.parse_args().names or list(workloads)
    if unknown_names := set(names) - set(workloads):
        parser.error(f"unknown workloads={sorted(unknown_names)}")
    for name in names:
        toy, measure_workload = workloads[name]
        with start_protected_host(toy) as host:
            figures = {key: round(value, 1) for key, value in measure_workload(host).items()}
            jobs = host.get_service_status()["sandbox_jobs"]["screening"]
        print(json.dumps({"workload": name, **figures, **jobs}), flush=True)


if __name__ == "__main__":
    main()

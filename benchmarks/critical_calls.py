"""Measures the critical-call check on the injection toy of each language, with two real agents.

Usage: python3 -m benchmarks.critical_calls [--seconds S] [LANGUAGE...]
Each benign request runs a program with an argument that no earlier request had.
"""

import argparse
import contextlib
import itertools
import json
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster, Host
from tests.system.call_toys import LANGUAGES, build_service

ATTACKER_ADDRESS = "127.9.9.9"
CLIENT_COUNT = 2
LABEL_NUMBERS = itertools.count()


def exchange_line(port: int, request: bytes, source_address: str = "127.0.0.1") -> bytes:
    """Return the reply, which is empty after a reset or a timeout."""
    with contextlib.suppress(OSError):
        with socket.create_connection(("127.0.0.1", port), 30, (source_address, 0)) as connection:
            connection.sendall(request + b"\n")
            return connection.recv(4096).strip()
    return b""


def run_benign_request(port: int) -> tuple[bool, float]:
    """Return whether the reply is right, and the latency in seconds."""
    number = next(LABEL_NUMBERS)
    exchanges = [(b"LABEL crate%d" % number, b"OK crate%d" % number), (b"COUNT", b"OK job")]
    request, expected = [*exchanges, (b"SYSTEM", b"OK Linux")][number % 3]
    start_time = time.monotonic()
    return exchange_line(port, request) == expected, time.monotonic() - start_time


def measure_load(port: int, seconds: float) -> dict[str, float]:
    start_time = time.monotonic()

    def run_client(_: int) -> list[tuple[bool, float]]:
        results = []
        while time.monotonic() < start_time + seconds:
            results.append(run_benign_request(port))
        return results

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        results = list(itertools.chain(*pool.map(run_client, range(CLIENT_COUNT))))
    return {
        "per_second": round(len(results) / (time.monotonic() - start_time)),
        "failure_count": sum(not is_right for is_right, _ in results),
        "max_ms": round(1000 * max(latency for _, latency in results)),
    }


def measure_variants(host: Host, count: int) -> dict[str, float]:
    start_time = time.monotonic()
    variants = [b"LABEL box%d; basename INERTMARKERS S" % index for index in range(count)]
    replies = [exchange_line(host.port, variant, ATTACKER_ADDRESS) for variant in variants]
    run_count = sum(b"INERTMARKER" in reply for reply in replies)
    mean_ms = round(1000 * (time.monotonic() - start_time) / count)
    return {"run_count": run_count, "mean_ms": mean_ms}


def measure_language(language: str, directory: Path, seconds: float) -> dict[str, object]:
    settings = build_service(language, directory)
    with contextlib.closing(Cluster(directory / "cluster", 2)) as cluster:
        origin, receiver = cluster
        for host in cluster:
            host.add_service(name="toy", listen=host.listen, framing="line", **settings)
        cluster.start()
        for host in cluster:
            host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        measure_load(receiver.port, seconds)
        result: dict[str, object] = {"before": measure_load(receiver.port, seconds)}
        start_time = time.monotonic()
        exchange_line(origin.port, b"LABEL box; inertmissingtool", ATTACKER_ADDRESS)
        receiver.wait_for_filter_count(1)
        result["filter_ms"] = round(1000 * (time.monotonic() - start_time))
        result["first"] = measure_load(receiver.port, seconds)
        result["after"] = measure_load(receiver.port, seconds)
        result["variants"] = measure_variants(receiver, 20)
        result["covered"] = receiver.get_service_status()["covered_filter_count"]
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3, help="the duration of each load")
    parser.add_argument("languages", nargs="*", default=LANGUAGES)
    options = parser.parse_args()
    for language in options.languages:
        with tempfile.TemporaryDirectory() as directory:
            result = measure_language(language, Path(directory), options.seconds)
        print(language, json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

"""Measure what one alert's filter does to each toy's variants and benign traffic, on real agents.

Run `python3 -m benchmarks.filter_coverage [TOY...]`. Prints a Markdown table.
"""

import argparse
import statistics
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from random import Random

from harness.cluster import Cluster, Host, wait_until
from toys import client, load_toys
from toys.traffic import Session, Toy, Variation

VARIANT_BATCH_SIZE = 4
RETRY_WAIT_SECONDS = 3  # Exceeds the guard's longest delay after an inconclusive screening.
COLUMNS = [
    "Toy",
    "Variants blocked",
    "Batches that reached the bug",
    "Benign requests failed",
    "Screened, first half",
    "Screened, second half",
    "Mean request, second half (ms)",
    "Median request, second half (ms)",
    "Median variant batch (ms)",
    "Alert checks",
    "Hold timeouts",
    "Datagrams dropped",
    "Variants ended before the last request",
]


@dataclass(frozen=True)
class BenignReport:
    request_count: int
    failed_count: int
    screened_share: float
    mean_request_ms: float
    median_request_ms: float


@dataclass(frozen=True)
class CoverageReport:
    variant_count: int
    blocked_count: int
    reaching_batch_count: int
    median_batch_ms: float
    first_half: BenignReport
    second_half: BenignReport
    check_count: int
    hold_timeout_count: int
    dropped_datagram_count: int
    incomplete_count: int

    def count_failed_requests(self) -> int:
        return self.first_half.failed_count + self.second_half.failed_count


def get_guard_counters(host: Host) -> dict[str, int]:
    return dict(host.get_service_status()["guard"])


def wait_for_final_counters(host: Host, variant_count: int) -> dict[str, int]:
    """Wait for all verdicts. screening_session_count omits sessions that wait for a retry."""
    while True:
        host.wait_for_status(
            lambda status: status["services"][0]["guard"]["screening_session_count"] == 0
        )
        counters = get_guard_counters(host)
        if counters["blocked_count"] >= variant_count:
            return counters
        time.sleep(RETRY_WAIT_SECONDS)
        later = get_guard_counters(host)
        is_idle = later["screening_session_count"] == 0
        if is_idle and later["screening_count"] == counters["screening_count"]:
            return later


def send_benign_traffic(toy: Toy, host: Host, seed: int, min_request_count: int) -> BenignReport:
    counters_before = get_guard_counters(host)
    failed_count = 0
    request_times_ms: list[float] = []
    for session in toy.generate_benign_sessions(seed, min_request_count):
        start_time = time.monotonic()
        failed_count += client.count_failed_requests(toy, host.port, session)
        request_count = len(session.exchanges)
        request_times_ms += [(time.monotonic() - start_time) * 1e3 / request_count] * request_count
        if len(request_times_ms) >= min_request_count:
            break
    counters = {
        name: value - counters_before[name] for name, value in get_guard_counters(host).items()
    }
    return BenignReport(
        request_count=len(request_times_ms),
        failed_count=failed_count,
        screened_share=counters["screened_frame_count"] / counters["frame_count"],
        mean_request_ms=statistics.mean(request_times_ms),
        median_request_ms=statistics.median(request_times_ms),
    )


class VariantSender:
    """Sends variants in concurrent batches, and reads the service's own evidence after each."""

    def __init__(self, toy: Toy, host: Host) -> None:
        self.toy = toy
        self.port = host.port
        self.reaching_batch_count = 0
        self.incomplete_count = 0
        self.batch_times_ms: list[float] = []
        self.evidence = self.read_evidence()

    def read_evidence(self) -> bytes:
        return wait_until(lambda: client.read_bug_evidence(self.toy, self.port))

    def compare_evidence(self) -> None:
        previous_evidence, self.evidence = self.evidence, self.read_evidence()
        self.reaching_batch_count += self.evidence != previous_evidence

    def send_variants(self, variants: Sequence[Session]) -> None:
        with ThreadPoolExecutor(VARIANT_BATCH_SIZE) as executor:
            for start in range(0, len(variants), VARIANT_BATCH_SIZE):
                end = start + VARIANT_BATCH_SIZE
                start_time = time.monotonic()
                self.incomplete_count += sum(executor.map(self.send_variant, variants[start:end]))
                self.batch_times_ms.append((time.monotonic() - start_time) * 1e3)
                self.compare_evidence()

    def send_variant(self, variant: Session) -> bool:
        """Return True if a timeout or reset ended the session before its last request."""
        return len(client.run_session(self.toy, self.port, variant)) < len(variant.exchanges) - 1


def measure_coverage(
    cluster: Cluster, toy: Toy, variant_count: int, request_count: int, seed: int = 1
) -> CoverageReport:
    """Send the longest trigger to the first of two serving hosts, and measure the second.

    A tenth of the variants precede the benign traffic. The others meet the trained filter.
    """
    origin, receiver = cluster
    for host in cluster:
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    client.run_session(toy, origin.port, toy.build_variant(Random(0), Variation.LONGEST))
    receiver.wait_for_filter_count()

    variants = list(toy.generate_variants(seed, variant_count))
    early_count = variant_count // 10
    sender = VariantSender(toy, receiver)
    sender.send_variants(variants[-early_count:])
    first_half = send_benign_traffic(toy, receiver, seed, request_count // 2)
    second_half = send_benign_traffic(toy, receiver, -seed, request_count // 2)
    sender.send_variants(variants[:-early_count])
    # UDP variants may still await a verdict, and a forking toy reports an incident late.
    counters = wait_for_final_counters(receiver, variant_count)
    sender.compare_evidence()
    return CoverageReport(
        variant_count=variant_count,
        blocked_count=counters["blocked_count"],
        reaching_batch_count=max(
            sender.reaching_batch_count, len(receiver.read_events("filter_bypassed"))
        ),
        median_batch_ms=statistics.median(sender.batch_times_ms),
        first_half=first_half,
        second_half=second_half,
        check_count=receiver.get_status()["sandbox_check_count"],
        hold_timeout_count=counters["hold_timeout_count"],
        dropped_datagram_count=counters["dropped_datagram_count"],
        incomplete_count=sender.incomplete_count,
    )


def print_row(cells: Sequence[object]) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_report(name: str, report: CoverageReport) -> None:
    request_count = report.first_half.request_count + report.second_half.request_count
    print_row(
        [
            name,
            f"{report.blocked_count} of {report.variant_count}",
            report.reaching_batch_count,
            f"{report.count_failed_requests()} of {request_count}",
            f"{report.first_half.screened_share:.2%}",
            f"{report.second_half.screened_share:.2%}",
            f"{report.second_half.mean_request_ms:.3f}",
            f"{report.second_half.median_request_ms:.3f}",
            f"{report.median_batch_ms:.1f}",
            report.check_count,
            report.hold_timeout_count,
            report.dropped_datagram_count,
            report.incomplete_count,
        ]
    )


def main() -> int:
    toys = load_toys()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("toys", nargs="*", metavar="TOY", help="default: " + " ".join(toys))
    parser.add_argument("--variants", type=int, default=10_000)
    parser.add_argument("--requests", type=int, default=100_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stream", action="store_true", help="use stream framing for TCP")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.toys) - set(toys):
        parser.error(f"unknown toys={sorted(unknown_names)}")
    if min(arguments.variants, arguments.requests) < 10 or arguments.seed < 1:
        parser.error("--variants and --requests must be at least 10, and --seed at least 1")

    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    fault_count = 0
    for name in arguments.toys or toys:
        toy = toys[name]
        framing = "stream" if arguments.stream and toy.protocol == "tcp" else toy.framing
        with tempfile.TemporaryDirectory() as directory:
            with closing(Cluster(Path(directory) / "cluster", 2)) as cluster:
                for host in cluster:
                    host.add_toy(toy, framing=framing)
                cluster.start()
                report = measure_coverage(
                    cluster, toy, arguments.variants, arguments.requests, arguments.seed
                )
        print_report(name, report)
        fault_count += report.reaching_batch_count + report.count_failed_requests()
    return 1 if fault_count else 0


if __name__ == "__main__":
    sys.exit(main())

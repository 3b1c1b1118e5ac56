"""Sends one trigger to a host at its peak load, and reports whether it and a peer get a filter.

Usage: python3 -m benchmarks.detection_coverage [TOY...] [--trials N] [--idle]
A trial passes if both hosts' first filter covers the bug within 3 s. Others keep their files.
"""

import argparse
import contextlib
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.protected_load.load import Load, SessionFiles
from benchmarks.protected_load.phases import BENIGN_SOURCES, SECONDS_BEFORE_TRIGGER, TRIGGER_SOURCE
from harness.cluster import Cluster, Host, wait_until
from toys import client, load_all_toys
from toys.traffic import Session, Toy, Variation

SESSION_COUNT = 1000
FILTER_TIMEOUT_SECONDS = 10
# The trigger reached a marker or no control data. Only shadow replay can find it, which is off.
NO_CRASH = "no-crash"


def find_failure(host: Host) -> str:
    """Return why the host has no filter that covers the bug, or an empty string."""
    try:
        wait_until(lambda: host.read_events("filter_saved"), FILTER_TIMEOUT_SECONDS)
    except TimeoutError:
        return f"no filter {[event['reason'] for event in host.read_events('crash_unexplained')]}"
    return "; ".join(e["coverage_gap"] for e in host.query("filter", "list") if not e["covered"])


def run_trial(
    toy: Toy, trigger: Session, session_path: Path | None, directory: Path, is_long_lived: bool
) -> str:
    """Return the milliseconds from the trigger to the receiver's filter, or the failure."""
    with contextlib.closing(Cluster(directory, 2)) as cluster, contextlib.ExitStack() as stack:
        origin, receiver = cluster
        for host in cluster:
            host.add_toy(toy, shadow_share=0.0)
        cluster.start()
        if session_path:
            count = toy.max_connection_count // 2
            options = {"sources": BENIGN_SOURCES, "concurrency": count, "timeout": 1}
            options["long_lived"] = count if is_long_lived else 0
            stack.callback(Load(session_path, origin.port, **options).finish)
            time.sleep(SECONDS_BEFORE_TRIGGER)
        sent_unix_ns = time.time_ns()
        client.run_session(toy, origin.port, trigger, 5, TRIGGER_SOURCE)
        for role, host in (("origin", origin), ("receiver", receiver)):
            if failure := find_failure(host):
                has_crashed = origin.read_events("service_crashed")
                if not has_crashed and toy.alert_type != "function-argument":
                    return NO_CRASH
                return f"FAILED({role}: {failure}; {directory})"
    saved_unix_ns = receiver.read_events("filter_saved")[0]["time_unix_ns"]
    duration_ms = (saved_unix_ns - sent_unix_ns) // 1_000_000
    return str(duration_ms) if duration_ms < 3000 else f"LATE({duration_ms}; {directory})"


def run_trials(options: argparse.Namespace, toy: Toy) -> bool:
    directory = Path(tempfile.mkdtemp(prefix=f"{toy.name}-"))
    files = SessionFiles(directory, toy, options.seed)
    session_path = None if options.idle else files.write_sessions(toy, "benign", SESSION_COUNT)
    # A short overflow can be harmless in one build.
    variants = toy.generate_variants(options.seed, options.trials - 1, Variation.LONGEST)
    triggers = [toy.build_trigger(), *variants]
    results = [
        run_trial(toy, trigger, session_path, directory / str(index), options.long_lived)
        for index, trigger in enumerate(triggers)
    ]
    print(f"{toy.name:24}", *results, flush=True)
    has_passed = all(result.isdigit() or result == NO_CRASH for result in results)
    if has_passed:
        shutil.rmtree(directory)
    return has_passed


def main() -> int:
    toys = load_all_toys()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("toys", nargs="*", default=list(toys))
    parser.add_argument("--trials", type=int, default=1, help="later ones send variants")
    parser.add_argument("--idle", action="store_true", help="send no benign load")
    parser.add_argument("--long-lived", action="store_true", help="also reuse connections")
    parser.add_argument("--jobs", type=int, default=1, help="toys that run at once")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        results = list(pool.map(partial(run_trials, options), [toys[n] for n in options.toys]))
    print(f"{sum(results)} of {len(results)} toys passed every trial")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

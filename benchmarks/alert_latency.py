"""Measures the time from a trigger to the alert of the host that catches it.

Usage: python3 -m benchmarks.alert_latency [TOY...] [--trials N] [--data-path kernel] [--load]
The clock starts before the trigger's last request. Each trial has a new lone host, and prints
the milliseconds to `alert_raised`, with the milliseconds to `service_crashed` before a slash.
"""

import argparse
import contextlib
import itertools
import statistics
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from benchmarks.protected_load.load import Load, SessionFiles
from benchmarks.protected_load.phases import BENIGN_SOURCES, TRIGGER_SOURCE
from harness.cluster import Cluster, Host, wait_until
from harness.loader import run_loader
from toys import client, load_all_toys
from toys.traffic import Session, Toy

ALERT_TIMEOUT_SECONDS = 15
# The worker's replicas and the standby screener start after the service.
SETTLE_SECONDS = 1.5
LOAD_SESSION_COUNT = 1000


@dataclass
class Trial:
    start_unix_ns: int
    crash_ms: float | None
    alert_ms: float | None

    def __str__(self) -> str:
        crash = "" if self.crash_ms is None else f"{self.crash_ms:.1f}/"
        return crash + ("none" if self.alert_ms is None else f"{self.alert_ms:.1f}")


def send_trigger(toy: Toy, port: int, trigger: Session) -> int:
    """Return the time just before the last request, in Unix nanoseconds."""
    values = client.SessionValues(toy.variables)
    start_unix_ns = 0
    with contextlib.suppress(OSError):
        for _, exchanges in itertools.groupby(trigger.exchanges, lambda e: e.connection_index):
            with client.open_connection(toy, port, 5, TRIGGER_SOURCE) as connection:
                for exchange in exchanges:
                    start_unix_ns = time.time_ns()
                    client.run_exchange(connection, exchange, values)
    return start_unix_ns


def measure_alert(host: Host, toy: Toy, trigger: Session, history_count: int) -> Trial:
    time.sleep(SETTLE_SECONDS)
    for session in toy.generate_benign_sessions(1, history_count):
        client.run_session(toy, host.port, session)
    start_unix_ns = send_trigger(toy, host.port, trigger)
    # Polling would compete with the analysis.
    time.sleep(0.5)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: host.read_events("alert_raised"), ALERT_TIMEOUT_SECONDS)

    def get_delay_ms(event_name: str) -> float | None:
        events = host.read_events(event_name)
        return float(events[0]["time_unix_ns"] - start_unix_ns) / 1e6 if events else None

    return Trial(start_unix_ns, get_delay_ms("service_crashed"), get_delay_ms("alert_raised"))


def run_trial(options: argparse.Namespace, toy: Toy, trigger: Session, directory: Path) -> Trial:
    with contextlib.closing(Cluster(directory / "cluster", 1)) as cluster:
        (host,) = cluster
        with contextlib.ExitStack() as stack:
            if options.data_path == "kernel":
                host.append_config(stack.enter_context(run_loader(directory)))
            host.add_toy(toy, shadow_share=0.0, data_path=options.data_path)
            stack.callback(host.stop)
            cluster.start()
            wait_until(lambda: bool(host.get_service_status()["can_verify"]))
            if options.load:
                path = SessionFiles(directory, toy, 1).write_sessions(
                    toy, "benign", LOAD_SESSION_COUNT
                )
                count = toy.max_connection_count // 2
                load = Load(path, host.port, sources=BENIGN_SOURCES, concurrency=count, timeout=1)
                stack.callback(load.finish)
            trial = measure_alert(host, toy, trigger, options.history)
    return trial


def list_triggers(options: argparse.Namespace, toy: Toy) -> list[Session]:
    if options.variants:
        return list(toy.generate_variants(options.seed, options.trials))
    return [toy.build_trigger()] * int(options.trials)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("toys", nargs="*", default=list(load_all_toys()))
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--data-path", choices=["proxy", "kernel"], default="proxy")
    parser.add_argument("--history", type=int, default=20, help="benign sessions before it")
    parser.add_argument("--load", action="store_true", help="also send benign load at its peak")
    parser.add_argument("--variants", action="store_true", help="another trigger in each trial")
    parser.add_argument("--seed", type=int, default=1)
    return parser


def main() -> int:
    options = create_parser().parse_args()
    toys = load_all_toys()
    for toy in (toys[name] for name in options.toys):
        trials = []
        for trigger in list_triggers(options, toy):
            with tempfile.TemporaryDirectory() as directory:
                Path(directory).chmod(0o755)
                trials.append(run_trial(options, toy, trigger, Path(directory)))
        times = [trial.alert_ms for trial in trials if trial.alert_ms is not None]
        median = f"{statistics.median(times):7.1f}" if times else "   none"
        print(f"{toy.name:24} {median} ms:", *trials, flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())

"""The benchmark's phases, on one agent. Each returns toy-load's report on the benign traffic."""

import argparse
import contextlib
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

from benchmarks.protected_load.daemons import DaemonToy, PostgresqlToy
from benchmarks.protected_load.load import Load, ParallelLoad, Report, SessionFiles
from harness.cluster import TOY_DIRECTORY, Cluster, start_toy_backend, wait_until
from toys import client, list_bugs
from toys.traffic import MARKER_LOG_NAME, Toy

MAX_GENERATOR_COUNT = 4
PEAK_SHARE = 0.5
COVERAGE_PEAK_SHARE = 0.25
MAX_DISTINCT_SESSION_COUNT = 10_000
LARGE_SESSIONS_PER_SECOND = 2
LARGE_SESSION_COUNT = 3
BENIGN_SESSIONS_PER_SECOND_UNDER_ATTACK = 100
BENIGN_SOURCES, OTHER_SOURCES, TRIGGER_SOURCE = "127.1", "127.2", "127.3.0.1"
# One process cannot make the handshakes of 1,000 variants a second.
TLS_GENERATOR_COUNT = 3
SECONDS_BEFORE_TRIGGER = 1
FILTER_TIMEOUT_SECONDS = 30
COVERAGE_TIMEOUT_SECONDS = 120
# Some bugs take effect after the reply.
EFFECT_DELAY_SECONDS = 0.3
GUARD_COUNT_KEYS = [
    "screened_frame_count",
    "unscreened_frame_count",
    "blocked_count",
    "shed_count",
    "inconclusive_count",
]


class Benchmark:
    def __init__(
        self, cluster: Cluster, toy: Toy, directory: Path, options: argparse.Namespace
    ) -> None:
        self.cluster, self.host, self.toy, self.options = cluster, cluster.hosts[0], toy, options
        self.port = self.host.port
        self.marker_log = directory / "service" / MARKER_LOG_NAME
        self.marker_log.parent.mkdir()
        self.marker_log.touch()
        if isinstance(toy, DaemonToy):
            self.marker_log.chmod(0o666)
            self.toy = toy = toy.install_files(self.marker_log.parent, TOY_DIRECTORY)
        self.files = SessionFiles(directory, toy, options.seed)
        self.benign_paths: list[Path] = []
        self.triggered_bugs: list[Toy] = []
        self.connection_count = toy.max_connection_count // 2
        self.guard_counts: Report = {}
        self.sessions_per_second = float(getattr(options, "rate", None) or 0)
        self.requests_per_session = 1.0
        self.has_large_requests = options.large and bool(toy.build_large_exchanges(Random(0)))

    def list_bare_phases(self) -> dict[str, Callable[[], Report | None]]:
        return {"peak_bare": self.measure_first_peak, "bare": self.measure_open_loop}

    def list_phases(self) -> dict[str, Callable[[], Report | None]]:
        return {
            "peak_before": self.measure_first_peak,
            "before": self.measure_open_loop,
            "across_alert": lambda: self.measure_open_loop(bug=self.toy),
            "after": self.measure_open_loop,
            "peak_after": self.measure_peak,
            "after_restart": lambda: self.measure_open_loop(restarts_agent=True),
            "across_second_bug": self.measure_second_bug,
            "attack_other_addresses": lambda: self.measure_attack(OTHER_SOURCES),
            "coverage": self.measure_coverage,
            # The guard treats these addresses as attackers from here on.
            "attack_same_addresses": lambda: self.measure_attack(BENIGN_SOURCES),
            "attack_patched": self.measure_patched_attack,
        }

    def configure_service(self) -> None:
        start_toy_backend(self.toy)
        settings = self.toy.get_service_settings(TOY_DIRECTORY, self.host.listen)
        settings["working_directory"] = self.marker_log.parent
        for override in self.options.set:
            settings |= override
        port = self.port
        if settings.get("data_path") == "kernel":
            settings.pop("tls", None)
        elif isinstance(self.toy, DaemonToy):
            port = self.cluster.ports.reserve_ports()
            settings["backend"] = f"127.0.0.1:{port}"
        if isinstance(self.toy, DaemonToy):
            self.toy.write_configuration(port)
        self.host.add_service(**settings)

    def start_agent(self) -> None:
        """The agent, the service and the replicas share options.cpus; the load uses the others."""
        own_cpus = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.options.cpus)
        self.host.start()
        os.sched_setaffinity(0, own_cpus - set(self.options.cpus) or own_cpus)
        self.host.wait_until_serving()
        self.take_guard_counts()

    def take_guard_counts(self) -> Report:
        """Return the increase of the guard's counters since the last call."""
        previous, self.guard_counts = self.guard_counts, self.host.get_service_status()["guard"]
        return {key: self.guard_counts[key] - previous.get(key, 0) for key in GUARD_COUNT_KEYS}

    def count_live_hits(self) -> int:
        if self.host.process is None:
            return 0
        return int(self.host.get_service_status()["execution_hit_count"])

    def start_load(self, path: Path, **options: object) -> Load:
        options |= {"timeout": self.options.timeout, "tls_group": self.options.tls_group}
        return Load(path, self.port, **options)

    def start_benign_load(self, path: Path, share: float = 1, **options: object) -> Load:
        is_pooled = not isinstance(self.toy, PostgresqlToy)
        long_lived_count = math.ceil(share * self.connection_count) if is_pooled else 0
        return self.start_load(path, sources=BENIGN_SOURCES, long_lived=long_lived_count, **options)

    def start_parallel_load(self, rate: float | None = None) -> ParallelLoad:
        """Closed-loop without `rate`. The phases whose speeds are compared send the same files."""
        if not self.benign_paths:
            cpu_count = len(os.sched_getaffinity(0))
            count = max(count for count in (1, 2, MAX_GENERATOR_COUNT) if count <= cpu_count)
            self.benign_paths = [
                self.files.write_sessions(self.toy, "benign", MAX_DISTINCT_SESSION_COUNT // count)
                for _ in range(count)
            ]
        share = 1 / len(self.benign_paths)
        concurrency = None if rate else math.ceil(share * self.connection_count)
        options = {"rate": rate and share * rate, "concurrency": concurrency}
        return ParallelLoad(
            [self.start_benign_load(path, share, **options) for path in self.benign_paths]
        )

    def measure_peak(self) -> Report:
        return self.start_parallel_load().finish(self.options.seconds)

    def measure_first_peak(self) -> Report:
        report = self.measure_peak()
        session_count = report["session_count"] - report["failed_session_count"]
        if session_count == 0:
            raise RuntimeError(f"no benign session succeeded: errors={report['errors']}")
        self.requests_per_session = report["request_count"] / session_count
        peak_rate = session_count / report["seconds"]
        self.sessions_per_second = self.sessions_per_second or PEAK_SHARE * peak_rate
        return report

    def measure_open_loop(self, bug: Toy | None = None, restarts_agent: bool = False) -> Report:
        large_count = LARGE_SESSION_COUNT if self.has_large_requests else 0
        large_path = self.files.write_sessions(self.toy, "large", large_count)
        if restarts_agent:
            self.host.stop(signal.SIGTERM)
            self.start_agent()
        large = self.start_load(large_path, rate=LARGE_SESSIONS_PER_SECOND) if large_count else None
        # The first trigger restarts the service, which must then catch up.
        rate = self.sessions_per_second * (COVERAGE_PEAK_SHARE / PEAK_SHARE if bug else 1)
        load = self.start_parallel_load(rate)
        alert = self.trigger_bug(bug) if bug else {}
        report = load.finish(self.options.seconds) | alert
        if large:
            report["large"] = large.finish()
        return report

    def measure_second_bug(self) -> Report | None:
        bugs = [] if isinstance(self.toy, DaemonToy) else list_bugs(self.toy)
        return self.measure_open_loop(bug=bugs[1]) if len(bugs) > 1 else None

    def trigger_bug(self, bug: Toy) -> Report:
        """Send one trigger and wait for a new filter. filter_ms is None if none is saved."""
        time.sleep(SECONDS_BEFORE_TRIGGER)
        known_ids = {event["filter_id"] for event in self.host.read_events("filter_saved")}

        def list_new_events() -> list[Report]:
            events = self.host.read_events("filter_saved")
            return [event for event in events if event["filter_id"] not in known_ids]

        self.triggered_bugs.append(bug)
        trigger = bug.build_trigger()
        sent_unix_ms = time.time_ns() / 1e6
        client.run_session(bug, self.port, trigger, source_address=TRIGGER_SOURCE)
        with contextlib.suppress(TimeoutError):
            saved_ms = wait_until(list_new_events, FILTER_TIMEOUT_SECONDS)[0]["time_unix_ns"] / 1e6
            return {"filter_ms": round(saved_ms - sent_unix_ms, 1), "saved_unix_ms": saved_ms}
        return {"filter_ms": None}

    def measure_attack(self, sources: str) -> Report:
        seconds, rate = self.options.seconds, BENIGN_SESSIONS_PER_SECOND_UNDER_ATTACK
        variant_count = math.ceil(self.options.variant_rate * seconds)
        return self.measure_variants(variant_count, sources, math.ceil(rate * seconds), rate)

    @contextlib.contextmanager
    def run_bare_service(self, patched: bool = False) -> Iterator[None]:
        """Direct the load to an instance without an agent, on the same CPUs."""
        start_toy_backend(self.toy)
        self.port = self.cluster.ports.reserve_ports()
        if isinstance(self.toy, DaemonToy):
            self.toy.write_configuration(self.port)
        command = ["taskset", "--cpu-list", ",".join(map(str, self.options.cpus))]
        for argument in self.toy.get_command(TOY_DIRECTORY, patched):
            command.append(argument.replace("{port}", str(self.port)))
        with subprocess.Popen(
            command, cwd=self.marker_log.parent, stdout=sys.stderr, start_new_session=True
        ) as service:
            try:
                wait_until(lambda: client.read_bug_evidence(self.toy, self.port))
                yield
            finally:
                os.killpg(service.pid, signal.SIGKILL)
                self.port = self.host.port

    def measure_patched_attack(self) -> Report | None:
        if isinstance(self.toy, PostgresqlToy):
            return None
        with self.run_bare_service(patched=True):
            return self.measure_attack(OTHER_SOURCES)

    def measure_coverage(self) -> Report:
        session_count = math.ceil(1.05 * self.options.requests / self.requests_per_session)
        rate = self.sessions_per_second * COVERAGE_PEAK_SHARE / PEAK_SHARE
        return self.measure_variants(self.options.variants, OTHER_SOURCES, session_count, rate)

    def measure_variants(
        self, variant_count: int, sources: str, session_count: int, sessions_per_second: float
    ) -> Report:
        """Send unseen variants of every triggered bug beside benign sessions, each of them once."""
        bugs = self.triggered_bugs * (TLS_GENERATOR_COUNT if self.toy.uses_tls else 1)
        count, rate = math.ceil(variant_count / len(bugs)), self.options.variant_rate / len(bugs)
        paths = [self.files.write_sessions(bug, "variants", count) for bug in bugs]
        benign_path = self.files.write_sessions(self.toy, "benign", session_count)
        evidence = client.read_bug_evidence(self.toy, self.port)
        self.marker_log.write_text("")
        crash_count = len(self.host.read_events("service_crashed"))
        hit_count = self.count_live_hits()

        load = self.start_benign_load(benign_path, rate=sessions_per_second, count=session_count)
        attacks = [self.start_load(path, rate=rate, count=count, sources=sources) for path in paths]
        report = load.finish(self.options.seconds + COVERAGE_TIMEOUT_SECONDS)
        attack_reports = [attack.finish(COVERAGE_TIMEOUT_SECONDS) for attack in attacks]
        time.sleep(EFFECT_DELAY_SECONDS)
        final_evidence = client.read_bug_evidence(self.toy, self.port)
        hit_count = self.count_live_hits() - hit_count
        return report | {
            "variant_count": sum(attack["session_count"] for attack in attack_reports),
            "variant_cpu_share": max(attack["generator_cpu_share"] for attack in attack_reports),
            "variant_errors": [attack["errors"] for attack in attack_reports],
            "control_count": self.marker_log.stat().st_size if self.toy.can_run_marker() else None,
            "is_harmed": final_evidence is None or final_evidence != evidence,
            "live_hit_count": hit_count,
            "reported_crash_count": len(self.host.read_events("service_crashed")) - crash_count,
        }

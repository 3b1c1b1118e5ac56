"""Generates session files and runs the native load generator, toy-load."""

import itertools
import json
import select
import subprocess
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from harness.cluster import BINARY_DIRECTORY, TOY_DIRECTORY
from toys import export
from toys.traffic import Session, Toy, Variation

SHARD_SESSION_COUNT = 500
GENERATOR_PROCESS_COUNT = 8

Report = dict[str, Any]


def encode_shard(toy: Toy, kind: str, seed: int, count: int) -> str:
    sessions: Iterable[Session]
    if kind == "benign":
        sessions = toy.generate_benign_sessions(seed, count)
    elif kind == "large":
        generator = Random(seed)
        sessions = (Session(tuple(toy.build_large_exchanges(generator)), "") for _ in range(count))
    else:
        sessions = [
            *toy.generate_variants(seed, count // 2, Variation.MARKER),
            *toy.generate_variants(-seed, count - count // 2),
        ]
        Random(seed).shuffle(sessions)
    return "".join(export.encode_line(session.exchanges) for session in sessions)


class SessionFiles:
    """Writes each file from seeds that no earlier file has used."""

    def __init__(self, directory: Path, toy: Toy, seed: int) -> None:
        self.directory = directory
        self.seeds = itertools.count(seed * 1_000_000 + 1)
        export.write_description(directory, toy, TOY_DIRECTORY)

    def write_sessions(self, toy: Toy, kind: str, count: int) -> Path:
        """`kind` is "benign", "large" or "variants". Half of the variants aim at the marker."""
        starts = range(0, count, SHARD_SESSION_COUNT)
        counts = [min(SHARD_SESSION_COUNT, count - start) for start in starts]
        path = self.directory / f"{kind}-{next(self.seeds)}.jsonl"
        with ProcessPoolExecutor(GENERATOR_PROCESS_COUNT) as pool:
            path.write_text("".join(pool.map(partial(encode_shard, toy, kind), self.seeds, counts)))
        return path


class Load:
    """A running toy-load process. `options` are its command-line options."""

    def __init__(self, session_path: Path, port: int, **options: object) -> None:
        command = [BINARY_DIRECTORY / "toy-load", session_path.parent, session_path.stem, port]
        for name, value in options.items():
            if value is not None:
                command.append(f"--{name.replace('_', '-')}={value}")
        self.process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        assert self.process.stdout is not None
        self.output = self.process.stdout
        if self.output.readline() != b"started\n":
            raise RuntimeError(f"command={command} exited with status={self.process.wait()}")

    def finish(self, timeout: float = 0) -> Report:
        """Stop the arrivals after `timeout` seconds or --count sessions, and return the report."""
        select.select([self.output], [], [], timeout)
        return dict(json.loads(self.process.communicate()[0]))


class ParallelLoad:
    """One toy-load process for each file. One alone is slower than most services."""

    def __init__(self, loads: list[Load]) -> None:
        self.loads = loads

    def finish(self, timeout: float) -> Report:
        """Counts and rates are sums, and the latencies those of the worst process."""
        with ThreadPoolExecutor(len(self.loads)) as pool:
            reports = list(pool.map(Load.finish, self.loads, itertools.repeat(timeout)))
        start_ms = min(float(report["start_unix_ms"]) for report in reports)
        errors: Counter[str] = Counter()
        offsets_ms: list[float] = []
        for report in reports:
            errors.update(report.pop("errors"))
            delay_ms = report.pop("start_unix_ms") - start_ms
            offsets_ms += [delay_ms + offset for offset in report.pop("failure_offsets_ms")]
        merged: Report = {"errors": errors, "start_unix_ms": start_ms}
        for key in reports[0]:
            values = [report[key] or 0 for report in reports]
            merged[key] = sum(values) if key.endswith(("_count", "_second")) else max(values)
        return merged | {"failure_offsets_ms": offsets_ms}

"""The record of a run: JSON lines, each with `entry` (its type) and `time` (seconds from start)."""

import asyncio
import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


class Recorder:
    """Appends unbuffered entries. Times are monotonic, so wall clock steps do not affect them."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("ab", buffering=0)
        # Entries that precede set_start_time get negative times.
        self.start_time = time.monotonic() + 86400

    def set_start_time(self, unix_time: float) -> None:
        self.start_time = time.monotonic() + unix_time - time.time()

    def get_time(self) -> float:
        return time.monotonic() - self.start_time

    async def sleep_until(self, end_time: float) -> None:
        await asyncio.sleep(end_time - self.get_time())

    def write_entry(self, entry_type: str, **fields: object) -> None:
        entry = {"entry": entry_type, "time": self.get_time(), **fields}
        self.file.write(json.dumps(entry).encode() + b"\n")


def read_entries(paths: Iterable[Path]) -> list[Entry]:
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]

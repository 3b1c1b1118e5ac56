"""Memory pressure, CPU load and clones. They are recorded apart from faults, and excuse nothing."""

import asyncio
import contextlib
import math
import os
import re
import shutil
from collections.abc import Sequence
from pathlib import Path

from tests.promises import witness
from tests.promises.clients import run_session
from tests.promises.faults import (
    LEASE_SECONDS,
    OUTAGE_SECONDS,
    REPORT_TIMEOUT_SECONDS,
    list_saved_bugs,
)
from tests.promises.fleet import RecordedHost, start_process
from tests.promises.plan import OVERLOAD_LEAD_SECONDS, Fault
from tests.promises.record import Entry, Recorder
from tests.resources.memory_group import MemoryGroup

OVERLOAD_SECONDS = OVERLOAD_LEAD_SECONDS + OUTAGE_SECONDS + 1
# Less than the margin of the replica budget, so every new replica must displace others.
FREE_MEBIBYTES = 12
UNLIMITED_MEBIBYTES = 1 << 30
CLONE_ADDRESS = "127.2.0.1"
CLONE_PORT_OFFSET = 5000
CLONE_WARNING = "another live agent uses this host's key"


def read_cpu_seconds(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


async def count_replicas(host: RecordedHost) -> int:
    return int((await asyncio.to_thread(host.get_status))["resources"]["replica_count"])


async def has_clone_warning(host: RecordedHost) -> bool:
    return any(CLONE_WARNING in text for text in (await host.query_status()).get("warnings", []))


def create_clone(original: RecordedHost, directory: Path) -> RecordedHost:
    """The copy has the key and an empty store, another address, and its own ports and record."""
    directory.mkdir()
    recorder = Recorder(directory / "record.jsonl")
    clone = RecordedHost(original.plan, original.index, directory, recorder)
    ignore = shutil.ignore_patterns("data", "synced", "snapshot-*")
    shutil.copytree(original.directory, clone.directory, symlinks=True, ignore=ignore)
    clone.synced_directory.mkdir()
    shutil.copy(original.directory.parent / "roster.signed", directory)
    config = re.sub(
        r'(listen = "127\.0\.0\.1:)(\d+)',
        lambda match: f"{match[1]}{int(match[2]) + CLONE_PORT_OFFSET}",
        original.config_path.read_text().replace(str(original.directory), str(clone.directory)),
    )
    clone.config_path.write_text(f'listen = "{CLONE_ADDRESS}:{clone.peer_port}"\n{config}')
    clone.libraries = original.libraries
    return clone


class OverloadInjector:
    def __init__(self, overloads: Sequence[Fault], hosts: Sequence[RecordedHost]) -> None:
        self.overloads = overloads
        self.hosts = {host.index: host for host in hosts}
        self.memory_groups: dict[int, MemoryGroup] = {}

    def create_memory_groups(self) -> None:
        """Call it before the hosts start."""
        for index in {item.hosts[0] for item in self.overloads if item.kind == "memory_pressure"}:
            self.memory_groups[index] = MemoryGroup()
            self.hosts[index].wrapper = self.memory_groups[index].get_wrapper()

    def close(self) -> None:
        for group in self.memory_groups.values():
            group.close()

    async def inject_overload(self, overload: Fault) -> None:
        host = self.hosts[overload.hosts[0]]
        inject = {
            "memory_pressure": self.limit_memory,
            "cpu_load": self.load_cores,
            "clone": self.run_clone,
        }[overload.kind]
        await host.recorder.sleep_until(overload.start_time)
        evidence = await inject(host, overload.start_time + OVERLOAD_SECONDS)
        fields = {"host": host.index, "kind": overload.kind, "start_time": overload.start_time}
        host.recorder.write_entry("overload", **fields, **evidence)

    async def limit_memory(self, host: RecordedHost, end_time: float) -> Entry:
        group = self.memory_groups[host.index]
        initial_count = await count_replicas(host)
        await asyncio.to_thread(group.set_limit, group.get_anonymous_mebibytes() + FREE_MEBIBYTES)
        await host.recorder.sleep_until(end_time)
        final_count = await count_replicas(host)
        group.set_limit(UNLIMITED_MEBIBYTES)
        return {
            "replica_counts": [initial_count, final_count],
            "oom_kill_count": group.get_oom_kill_count(),
        }

    async def load_cores(self, host: RecordedHost, end_time: float) -> Entry:
        """This affects every host. Each busy process has its own scheduler autogroup."""
        with contextlib.ExitStack() as stack:
            pids = []
            for core in os.sched_getaffinity(0):
                command = ["taskset", "-c", core, "sh", "-c", "while :; do :; done"]
                process = stack.enter_context(await asyncio.to_thread(start_process, command))
                stack.callback(process.kill)
                pids.append(process.pid)
            await host.recorder.sleep_until(end_time)
            min_cpu_seconds = min(map(read_cpu_seconds, pids))
        return {"min_cpu_seconds": min_cpu_seconds}

    async def run_clone(self, host: RecordedHost, end_time: float) -> Entry:
        recorder, plan = host.recorder, host.plan
        outbreak = next(item for item in plan.outbreaks if item.time > end_time - OVERLOAD_SECONDS)
        clone = create_clone(host, host.directory.parent.with_name(f"clone-{outbreak.bug_index}"))
        times = {"open_time": math.inf, "save_time": math.inf}
        deadline = end_time + REPORT_TIMEOUT_SECONDS
        clone.start()
        try:
            while math.inf in times.values() and recorder.get_time() < deadline:
                await asyncio.sleep(0.01)
                clone.record_events()
                if any(event["event"] == "gate_opened" for event in clone.events):
                    times["open_time"] = min(times["open_time"], recorder.get_time())
                if (outbreak.service, outbreak.bug_index) in list_saved_bugs(clone.events):
                    times["save_time"] = min(times["save_time"], recorder.get_time())
            await recorder.sleep_until(outbreak.time + LEASE_SECONDS)
            variant = witness.build_variant(plan.create_generator("clone"), outbreak.bug_index)
            port = plan.get_service_port(host.index, outbreak.service) + CLONE_PORT_OFFSET
            replies, _ = await run_session(port, variant)
            is_reported = False
            while not is_reported and recorder.get_time() < deadline:
                is_reported = all(await asyncio.gather(*map(has_clone_warning, (clone, host))))
                await asyncio.sleep(0.1)
        finally:
            await clone.kill_agent()
        return times | {
            "service": outbreak.service,
            "bug_index": outbreak.bug_index,
            "sent": [message.hex() for message in variant.get_messages()],
            "received": [reply.hex() for reply in replies],
            "is_reported": is_reported,
        }

"""Injects faults, attacks the affected hosts, and records evidence that each fault happened.

A fault entry has four times. The fault is absent before `start_time` and after `time`, and is
certainly in force from `active_time` to `heal_time`.
"""

import asyncio
import contextlib
import hashlib
import os
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from harness.cluster import TOCSIN
from tests.promises import witness
from tests.promises.clients import run_session, send_benign_session, send_variant
from tests.promises.fleet import WALL_CLOCK_LIBRARY, RecordedHost
from tests.promises.network import HEARTBEAT_SECONDS, ContactMonitor, Partition
from tests.promises.plan import INBOUND_PARTITION, MINORITY_SERVICE, ROUND_SECONDS, UPGRADE, Fault
from tests.promises.record import Entry
from toys.traffic import Session

LEASE_SECONDS = 3.0
OUTAGE_SECONDS = 4.2
SHORT_OUTAGE_SECONDS = 1.2
PROBE_INTERVAL_SECONDS = 0.1
PROBE_DURATION_SECONDS = 1.0
REPORT_TIMEOUT_SECONDS = 20.0
MAX_AUDITED_BUG_COUNT = 20
# Bounds the clock difference between machines plus the delay of a heartbeat.
CONTACT_UNCERTAINTY_SECONDS = 0.1


async def send_probes(host: RecordedHost, is_finished: asyncio.Event) -> None:
    """Send benign sessions, and variants of the newest bug that is older than the lease."""
    generator = host.plan.create_generator(f"probes {host.index} {len(host.events)}")
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(host.record_status())
        while not is_finished.is_set():
            max_time = host.recorder.get_time() - LEASE_SECONDS
            for outbreak in [item for item in host.plan.outbreaks if item.time < max_time][-1:]:
                service = outbreak.service
                tasks.create_task(send_variant(host, service, outbreak.bug_index, generator))
                tasks.create_task(send_benign_session(host, service, generator))
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)


@contextlib.asynccontextmanager
async def probe_hosts(hosts: Sequence[RecordedHost]) -> AsyncIterator[None]:
    """Probe during the body and for PROBE_DURATION_SECONDS after it."""
    is_finished = asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        for host in hosts:
            if host.role == "vulnerable":
                tasks.create_task(send_probes(host, is_finished))
        yield
        await asyncio.sleep(PROBE_DURATION_SECONDS)
        is_finished.set()


async def attack_minority(hosts: Sequence[RecordedHost]) -> None:
    """Raise an alert that only the cut-off side has, so that catch-up must work both ways."""
    for host in [host for host in hosts if host.role == "vulnerable"][:1]:
        bug_index = int(host.recorder.get_time())
        generator = host.plan.create_generator(f"minority {bug_index}")
        await send_variant(host, MINORITY_SERVICE, bug_index, generator, is_exempt=True)
        await asyncio.sleep(3 * PROBE_INTERVAL_SECONDS)


def compute_store_digest(directory: Path) -> str:
    paths = [path for name in ("store.db", "store.db-wal") if (path := directory / name).exists()]
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()


def replace_store(source_directory: Path, directory: Path) -> None:
    directory.mkdir(exist_ok=True)
    for path in directory.glob("store.db*"):
        path.unlink()
    for name in ("store.db", "store.db-wal"):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy(source_directory / name, directory)


def list_saved_bugs(events: Sequence[Entry]) -> list[tuple[str, int]]:
    """Return the service and index of each witness bug that `events` report as saved."""
    sites = {event["filter_id"]: event["site"] for event in events if "site" in event}
    bugs = [
        (event["service"], witness.get_bug_index(sites[event["filter_id"]]))
        for event in events
        if event["event"] == "filter_saved"
    ]
    return [(service, bug_index) for service, bug_index in bugs if bug_index >= 0]


async def audit_isolated_restart(host: RecordedHost) -> None:
    """Start a host that has no peers, and attack its saved bugs from the moment that it listens."""
    generator = host.plan.create_generator(f"restart {host.index}")
    saved_bugs = list_saved_bugs(host.events)
    deadline = host.recorder.get_time() + REPORT_TIMEOUT_SECONDS
    # The killed agent's guard can listen for some milliseconds more, which a power loss excludes.
    for service in host.plan.list_services(host.index):
        port = host.plan.get_service_port(host.index, service)
        while (await run_session(port, Session((), "connect")))[1] != "ConnectionRefusedError":
            assert host.recorder.get_time() < deadline, f"the old guard still listens on {port=}"
            await asyncio.sleep(0.005)
    host.start()
    for service, bug_index in reversed(saved_bugs[-MAX_AUDITED_BUG_COUNT:]):
        while host.recorder.get_time() < deadline:
            error = await send_variant(host, service, bug_index, generator, is_exempt=True)
            if error != "ConnectionRefusedError":
                break
            await asyncio.sleep(0.005)
        await send_benign_session(host, service, generator, is_exempt=True)
    await host.record_filters("reloaded_filters")


class FaultInjector:
    """Applies one planned fault to this machine's hosts among its targets."""

    def __init__(self, fault: Fault, hosts: Sequence[RecordedHost]) -> None:
        self.fault = fault
        self.hosts = hosts
        self.host = hosts[0]
        self.recorder = self.host.recorder
        self.fields: Entry = {"kind": fault.kind}

    def mark_time(self, name: str) -> None:
        self.fields[name] = self.recorder.get_time()

    def record_fault(self, **evidence: object) -> None:
        for host in self.hosts:
            self.recorder.write_entry("fault", host=host.index, **self.fields, **evidence)

    async def wait_for_start(self) -> None:
        await self.recorder.sleep_until(self.fault.start_time)
        self.mark_time("start_time")

    @contextlib.asynccontextmanager
    async def wait_for_heal(self) -> AsyncIterator[None]:
        """Enter the body, which heals the fault, with probes already waiting at the hosts."""
        self.mark_time("active_time")
        if self.fault.kind == "short_partition":
            await asyncio.sleep(SHORT_OUTAGE_SECONDS)
            yield
            return
        await asyncio.sleep(LEASE_SECONDS)
        async with probe_hosts(self.hosts):
            await asyncio.sleep(OUTAGE_SECONDS - LEASE_SECONDS)
            yield

    async def inject_fault(self) -> None:
        if self.fault.kind == "power_loss":
            await self.inject_power_loss()
        elif self.fault.kind == UPGRADE:
            await self.inject_upgrade()
        elif self.fault.kind.endswith("partition"):
            await self.inject_partition()
        elif self.fault.kind.startswith("pause"):
            await self.inject_pause()
        else:
            await self.inject_restart()

    async def inject_partition(self) -> None:
        await self.wait_for_start()
        is_partial = self.fault.kind == "partial_partition"
        reachable_hosts = self.host.plan.list_hosts("patched", "hostile") if is_partial else []
        partition = Partition(self.fault.hosts, reachable_hosts)
        await partition.add_rules(is_inbound_only=self.fault.kind == INBOUND_PARTITION)
        async with self.wait_for_heal():
            if self.fault.kind == "partition":
                await attack_minority(self.hosts)
            dropped_packet_counts = await partition.count_dropped_packets()
            self.mark_time("heal_time")
            await partition.remove_rules()
            self.record_fault(dropped_packet_counts=dropped_packet_counts)

    async def inject_pause(self) -> None:
        await self.wait_for_start()
        assert self.host.process is not None
        pids = [self.host.process.pid]
        if self.fault.kind == "pause_host":  # Also the guard, the supervisors and the workers.
            for path in Path(f"/proc/{pids[0]}/task").glob("*/children"):
                pids += map(int, path.read_text().split())
        signal_processes(pids, signal.SIGSTOP)
        async with self.wait_for_heal():
            state = Path(f"/proc/{pids[0]}/stat").read_text().rpartition(")")[2].split()[0]
            self.mark_time("heal_time")
            signal_processes(pids[::-1], signal.SIGCONT)  # The guard resumes before the agent.
            self.record_fault(process_state=state)

    async def inject_restart(self) -> None:
        host, kind = self.host, self.fault.kind
        snapshot_directory = host.directory / f"snapshot-{self.fault.start_time}"
        retained_event_count = 0
        if kind == "old_disk":
            await self.recorder.sleep_until(self.fault.start_time - ROUND_SECONDS - 0.5)
            replace_store(host.data_directory, snapshot_directory)
            retained_event_count = len(host.events)
            host.record_events()
            self.mark_time("snapshot_time")
        await self.wait_for_start()
        self.fields["exit_status"] = await host.kill_agent()
        self.fields["old_digest"] = compute_store_digest(host.data_directory)
        if kind != "kill":
            shutil.rmtree(host.data_directory)
            replace_store(snapshot_directory, host.data_directory)
            replace_store(snapshot_directory, host.synced_directory)
            del host.events[retained_event_count:]
        self.fields["new_digest"] = compute_store_digest(host.data_directory)
        async with self.wait_for_heal():
            self.mark_time("heal_time")
            host.start()
            self.record_fault()

    async def inject_upgrade(self) -> None:
        # The restart resets this counter, which is the evidence that hostile peers misbehaved.
        await self.recorder.sleep_until(self.fault.start_time - 0.5)
        status = await asyncio.to_thread(self.host.get_status)
        self.fields["penalty_count"] = status.get("overlay", {}).get("penalty_count", 0)
        await self.wait_for_start()
        self.fields["exit_status"] = await self.host.kill_agent(signal.SIGTERM)
        self.host.program = TOCSIN
        async with self.wait_for_heal():
            self.mark_time("heal_time")
            self.host.start()
            self.record_fault()

    async def inject_power_loss(self) -> None:
        """Kill at the next witness filter's report, drop unsynced writes, restart without peers."""
        host = self.host
        outbreak = min(host.plan.outbreaks, key=lambda item: abs(item.time - self.fault.start_time))
        await self.recorder.sleep_until(outbreak.time)
        while (outbreak.service, outbreak.bug_index) not in list_saved_bugs(host.events):
            if self.recorder.get_time() > outbreak.time + LEASE_SECONDS:
                break
            await asyncio.sleep(0.001)
            host.record_events()
        self.mark_time("start_time")
        self.fields["exit_status"] = await host.kill_agent()
        self.mark_time("active_time")
        replace_store(host.synced_directory, host.data_directory)
        partition = Partition(self.fault.hosts)
        await partition.add_rules()
        await audit_isolated_restart(host)
        async with probe_hosts(self.hosts):
            await self.recorder.sleep_until(self.fields["active_time"] + OUTAGE_SECONDS)
            dropped_packet_counts = await partition.count_dropped_packets()
            self.mark_time("heal_time")
            await partition.remove_rules()
            self.record_fault(dropped_packet_counts=dropped_packet_counts)


def signal_processes(pids: Sequence[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


async def attack_cut_off_hosts(hosts: Sequence[RecordedHost], is_healed: asyncio.Event) -> None:
    async with probe_hosts(hosts):
        await attack_minority(hosts)
        await is_healed.wait()


async def observe_partitions(monitor: ContactMonitor, hosts: Sequence[RecordedHost]) -> None:
    """Record each period in which the operator's network faults cut this machine off."""
    recorder = monitor.recorder
    # Probes can still be waiting for replies when the next partition starts.
    async with asyncio.TaskGroup() as tasks:
        while recorder.get_time() < hosts[0].plan.end_time:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            contact_time = monitor.get_contact_time()
            if recorder.get_time() < contact_time + 0.5:
                continue
            is_probing = False
            is_healed = asyncio.Event()
            while monitor.get_contact_time() <= contact_time:
                if not is_probing and recorder.get_time() > contact_time + LEASE_SECONDS:
                    tasks.create_task(attack_cut_off_hosts(hosts, is_healed))
                    is_probing = True
                await asyncio.sleep(HEARTBEAT_SECONDS / 4)
            silence = recorder.get_time() - contact_time
            while monitor.get_contact_time() < contact_time + silence:
                await asyncio.sleep(HEARTBEAT_SECONDS / 4)  # The links return one by one.
            for host in hosts:
                recorder.write_entry(
                    "fault",
                    host=host.index,
                    kind="partition" if is_probing else "short_partition",
                    start_time=contact_time - CONTACT_UNCERTAINTY_SECONDS,
                    active_time=contact_time + CONTACT_UNCERTAINTY_SECONDS,
                    heal_time=contact_time + silence - CONTACT_UNCERTAINTY_SECONDS,
                    dropped_packet_counts={"inbound_udp": int(silence / HEARTBEAT_SECONDS)},
                )
            is_healed.set()


def set_wall_clock(host: RecordedHost, offset_seconds: int, start_unix_time: float) -> None:
    """Without the preloaded library this sets the clock of the whole machine."""
    if WALL_CLOCK_LIBRARY in host.libraries:
        temporary_link = host.clock_link.with_suffix(".new")
        temporary_link.symlink_to(str(offset_seconds))
        temporary_link.replace(host.clock_link)
    else:
        unix_time = start_unix_time + host.recorder.get_time() + offset_seconds
        subprocess.run(["date", "-s", f"@{unix_time:.6f}"], check=True, capture_output=True)

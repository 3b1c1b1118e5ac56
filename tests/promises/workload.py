"""Runs one machine's part of a plan and writes its record."""

import asyncio
import contextlib
import dataclasses
import itertools
import os
import time
from collections.abc import Sequence
from pathlib import Path

from harness.loader import run_loader
from harness.releases import get_release_directory
from tests.promises import audits, faults, toy_outbreaks
from tests.promises.clients import FREIGHT, record_session, send_benign_load, send_variant
from tests.promises.congestion import congest_links
from tests.promises.fleet import (
    SYNCED_COPY_LIBRARY,
    WALL_CLOCK_LIBRARY,
    RecordedHost,
    create_fleet_files,
    create_single_host,
)
from tests.promises.network import ContactMonitor, get_loopback_address
from tests.promises.overloads import OverloadInjector
from tests.promises.plan import (
    CLOCK_OFFSETS_SECONDS,
    FREIGHT_SERVICE,
    PREVIOUS_VERSION,
    Outbreak,
    Plan,
)
from tests.promises.record import Recorder
from tests.promises.replica_state import audit_replica_state
from tests.promises.screening_audit import audit_screening
from tests.promises.transparency_audit import audit_transparency
from toys import client

EVENT_POLL_SECONDS = 0.005
STATUS_POLL_SECONDS = 0.25
# Machines keep their agents running this long after the last round, for the others' audits.
AUDIT_SECONDS = 25.0
# These faults need the private network namespace. On several machines the operator supplies them.
NAMESPACE_FAULT_SUFFIXES = ("partition", "power_loss")


@dataclasses.dataclass(frozen=True)
class Machines:
    """Host I runs on machine I % len(addresses)."""

    addresses: Sequence[str]
    index: int
    start_unix_time: float
    key_directory: Path


def learn_freight_ids(directory: Path, libraries: list[Path], plan: Plan) -> tuple[str, str]:
    """Return the build ID and bug ID that hostile peers claim, from a fleet of one host."""
    with create_single_host(plan, directory) as (cluster, host):
        host.libraries = libraries
        host.add_toy(FREIGHT)
        cluster.start([host])
        client.run_session(FREIGHT, host.port, FREIGHT.build_trigger())
        host.wait_for_filter_count()
        bug_id = host.read_events("alert_raised")[0]["filter_id"]
        return host.get_service_status()["build_id"], bug_id


class Workload:
    """Without `machines` it must run in a private network namespace."""

    def __init__(
        self, plan: Plan, directory: Path, record_path: Path, machines: Machines | None
    ) -> None:
        self.plan = plan
        self.directory = directory
        self.machines = machines
        self.recorder = Recorder(record_path)
        self.start_unix_time = 0.0
        indexes = range(plan.options.host_count)
        if machines:
            indexes = indexes[machines.index :: len(machines.addresses)]
            self.set_start_time(machines.start_unix_time)
        self.hosts = [
            RecordedHost(plan, index, directory / "fleet", self.recorder) for index in indexes
        ]
        self.honest_hosts = [host for host in self.hosts if host.role != "hostile"]
        self.vulnerable_hosts = [host for host in self.hosts if host.role == "vulnerable"]
        self.generator = plan.create_generator(f"machine {indexes[0]}")
        self.max_lag_seconds = 0.0
        self.overloads = OverloadInjector([] if machines else plan.overloads, self.hosts)

    def set_start_time(self, unix_time: float) -> None:
        self.start_unix_time = unix_time
        self.recorder.set_start_time(unix_time)

    def create_files(self, loader_line: str = "") -> None:
        addresses: Sequence[str] = [get_loopback_address(host.index) for host in self.hosts]
        key_directory = None
        if self.machines:
            addresses, key_directory = self.machines.addresses, self.machines.key_directory
        create_fleet_files(self.plan, self.directory / "fleet", addresses, key_directory)
        for host in self.hosts:
            host.libraries = [] if self.machines else [WALL_CLOCK_LIBRARY, SYNCED_COPY_LIBRARY]
            host.write_config(loader_line)
            if host.index in self.plan.old_hosts:
                host.program = get_release_directory(PREVIOUS_VERSION) / "tocsin"

    def start_hosts(self) -> None:
        ids = learn_freight_ids(self.directory / "single", self.hosts[0].libraries, self.plan)
        for host in self.hosts:
            if host.role == "hostile":
                host.start_hostile_peer(*ids)
            else:
                offset = self.generator.choice(CLOCK_OFFSETS_SECONDS)
                faults.set_wall_clock(host, offset, self.start_unix_time)
                host.start()
        for host in self.honest_hosts:
            host.wait_for_status(
                lambda status: status["serving"]
                and all(service["can_verify"] for service in status["services"])
            )
            host.record_events()
        if not self.machines:
            self.set_start_time(time.time() + 0.2)
        assert self.recorder.get_time() < 0, "the hosts were not ready at --start-time"

    def run_plan(self) -> None:
        loader = run_loader(self.directory) if self.plan.options.uses_kernel_path else None
        with loader or contextlib.nullcontext("") as loader_line:
            self.create_files(loader_line)
            self.run_fleet()
            audit_replica_state(self.plan, self.directory / "state", self.recorder, loader_line)
            audit_screening(self.plan, self.directory / "screening", self.recorder, loader_line)
            if loader_line:
                directory = self.directory / "transparency"
                audit_transparency(self.plan, directory, self.recorder, loader_line)

    def run_fleet(self) -> None:
        try:
            self.overloads.create_memory_groups()
            self.start_hosts()
            asyncio.run(self.run_phases())
        finally:
            for host in self.hosts:
                host.stop()
            self.overloads.close()
            faults.set_wall_clock(self.hosts[0], 0, self.start_unix_time)

    def create_injectors(self) -> list[faults.FaultInjector]:
        injectors = []
        for fault in self.plan.faults:
            hosts = [host for host in self.hosts if host.index in fault.hosts]
            if hosts and not (self.machines and fault.kind.endswith(NAMESPACE_FAULT_SUFFIXES)):
                injectors.append(faults.FaultInjector(fault, hosts))
        return injectors

    async def run_phases(self) -> None:
        injectors = self.create_injectors()
        self.recorder.write_entry(
            "start",
            version=2,
            options=dataclasses.asdict(self.plan.options),
            roles=self.plan.roles,
            unix_time=self.start_unix_time,
            planned_fault_count=sum(len(injector.hosts) for injector in injectors),
            planned_overload_count=len(self.overloads.overloads),
        )
        background_tasks = [asyncio.create_task(self.poll_events())]
        async with asyncio.TaskGroup() as tasks:
            if self.machines:
                monitor = ContactMonitor(self.machines.addresses, self.recorder)
                background_tasks.append(asyncio.create_task(monitor.exchange_heartbeats()))
                tasks.create_task(faults.observe_partitions(monitor, self.hosts))
            elif self.plan.options.wan_kbit:
                tasks.create_task(congest_links(self.plan, self.recorder))
            for injector in injectors:
                tasks.create_task(injector.inject_fault())
            for overload in self.overloads.overloads:
                tasks.create_task(self.overloads.inject_overload(overload))
            for outbreak in self.plan.outbreaks:
                tasks.create_task(self.run_outbreak(outbreak))
            if self.honest_hosts:
                tasks.create_task(send_benign_load(self.honest_hosts, self.generator))
                tasks.create_task(self.poll_statuses())
            for service, outbreak in zip(self.plan.toy_services, self.plan.outbreaks):
                if hosts := self.vulnerable_hosts:
                    tasks.create_task(toy_outbreaks.run_toy_outbreak(hosts, service, outbreak))
            tasks.create_task(self.run_freight_outbreak())
        await asyncio.gather(*map(audits.audit_protection, self.vulnerable_hosts))
        await asyncio.gather(*map(toy_outbreaks.audit_toy_services, self.vulnerable_hosts))
        await asyncio.gather(*map(audits.audit_confinement, self.vulnerable_hosts[:1]))
        await asyncio.gather(*map(audits.audit_filters, self.honest_hosts))
        if not self.machines:  # Other machines may still be changing their filters.
            await audits.audit_fleet_status(self.vulnerable_hosts[0])
        for host in self.hosts:
            is_running = host.process is not None and host.process.poll() is None
            status = await asyncio.to_thread(host.get_status)
            self.recorder.write_entry("end", host=host.index, is_running=is_running, status=status)
        self.recorder.write_entry("lag", seconds=self.max_lag_seconds, load=os.getloadavg()[0])
        if self.machines:
            await self.recorder.sleep_until(self.plan.end_time + AUDIT_SECONDS)
        for task in background_tasks:
            assert task.cancel(), f"a background task failed: {task.exception()!r}"

    async def poll_events(self) -> None:
        while True:
            for host in self.honest_hosts:
                host.record_events()
            wake_time = self.recorder.get_time() + EVENT_POLL_SECONDS
            await self.recorder.sleep_until(wake_time)
            self.max_lag_seconds = max(self.max_lag_seconds, self.recorder.get_time() - wake_time)

    async def poll_statuses(self) -> None:
        hosts = itertools.cycle(self.honest_hosts)
        await self.recorder.sleep_until(0)
        async with asyncio.TaskGroup() as tasks:
            while self.recorder.get_time() < self.plan.end_time:
                tasks.create_task(next(hosts).record_status())
                await asyncio.sleep(STATUS_POLL_SECONDS)

    async def run_freight_outbreak(self) -> None:
        """Activate the hostile peers, and trigger both freight bugs."""
        await self.recorder.sleep_until(0)
        for host in self.hosts:
            if host.process is not None and host.process.stdin is not None:
                host.process.stdin.close()
        await self.recorder.sleep_until(0.3)
        for toy, outbreak in zip(audits.FREIGHT_TOYS, self.plan.outbreaks):
            for host in self.hosts:
                if host.index == outbreak.origin:
                    trigger = toy.build_trigger()
                    await record_session(host, FREIGHT_SERVICE, trigger, "freight_origin")
            await self.recorder.sleep_until(self.plan.outbreaks[1].time)

    async def step_wall_clock(self, host: RecordedHost, offset: int) -> None:
        """`gate reset` changes nothing here, but makes the agent report its wall clock."""
        start_time = self.recorder.get_time()
        faults.set_wall_clock(host, offset, self.start_unix_time)
        await host.run_command("gate", "reset")
        self.recorder.write_entry("clock", host=host.index, offset=offset, start_time=start_time)

    async def run_outbreak(self, outbreak: Outbreak) -> None:
        generator = self.plan.create_generator(f"{outbreak} {self.hosts[0].index}")
        service, bug_index = outbreak.service, outbreak.bug_index
        faulty_hosts = {
            host
            for fault in self.plan.faults
            if abs(fault.start_time - outbreak.time) < faults.LEASE_SECONDS
            for host in fault.hosts
        }
        hosts = [host for host in self.vulnerable_hosts if host.index not in faulty_hosts]
        await self.recorder.sleep_until(outbreak.time - 0.2)
        async with asyncio.TaskGroup() as tasks:
            for host in generator.sample(hosts, min(len(hosts), 1)):
                offset = generator.choice(CLOCK_OFFSETS_SECONDS) + 10 * (bug_index + 1)
                tasks.create_task(self.step_wall_clock(host, offset))
                tasks.create_task(audits.submit_forgeries(host, service, generator))
            await self.recorder.sleep_until(outbreak.time)
            for host in hosts:
                if host.index == outbreak.origin:
                    trigger_generator = self.plan.create_generator(str(outbreak))
                    tasks.create_task(send_variant(host, service, bug_index, trigger_generator))
            await asyncio.sleep(faults.OUTAGE_SECONDS)
            for host in hosts:
                tasks.create_task(send_variant(host, service, bug_index, generator))

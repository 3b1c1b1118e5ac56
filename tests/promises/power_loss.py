"""The two halves of a real power loss test, for one host per machine.

The fleet's directory must be on the disk that loses power, and the record on one that does not.
"""

import asyncio
import os
from pathlib import Path

from tests.promises import witness
from tests.promises.clients import send_variant
from tests.promises.faults import audit_isolated_restart
from tests.promises.record import Entry
from tests.promises.workload import Workload

BUGS_PER_SECOND = 200
HEARTBEAT_SECONDS = 0.001


async def send_distinct_bugs(workload: Workload) -> None:
    (host,) = workload.hosts
    service = workload.plan.witness_services[0]
    for bug_index in range(host.index, witness.BUG_COUNT, workload.plan.options.host_count):
        await workload.recorder.sleep_until(bug_index / BUGS_PER_SECOND)
        await send_variant(host, service, bug_index, workload.generator, is_exempt=True)


async def save_until_power_loss(workload: Workload) -> None:
    """Keep the host saving filters. The record's last entry dates the power loss."""
    (host,) = workload.hosts
    workload.create_files()
    os.sync()
    host.start()
    await workload.recorder.sleep_until(0)
    sender = asyncio.create_task(send_distinct_bugs(workload))
    while not sender.done():
        host.record_events()
        workload.recorder.write_entry("heartbeat")
        await asyncio.sleep(HEARTBEAT_SECONDS)
    workload.recorder.write_entry("stream_end", host=host.index)
    host.stop()
    sender.result()


async def restart_without_peers(workload: Workload, entries: list[Entry]) -> None:
    """Continue the record whose entries so far are `entries`."""
    (host,) = workload.hosts
    host.events = [entry for entry in entries if entry["entry"] == "report"]
    # The agent never syncs its event log, so missing events show that writes were really dropped.
    event_log = host.event_path.read_bytes() if host.event_path.exists() else b""
    saved_count = sum(event["event"] == "filter_saved" for event in host.events)
    host.event_path.unlink(missing_ok=True)
    try:
        await audit_isolated_restart(host)
    finally:
        host.stop()
    workload.recorder.write_entry(
        "fault",
        host=host.index,
        kind="real_power_loss",
        start_time=entries[-1]["time"],
        active_time=entries[-1]["time"],
        heal_time=workload.recorder.get_time(),
        lost_event_count=saved_count - event_log.count(b'"filter_saved"'),
        route_count=len(Path("/proc/net/route").read_text().splitlines()[1:]),
    )

"""Records whether an alert or a screened session changes the verdict on a later one.

P2 and P6 depend on this, because a replica may be restored and used again. A separate host keeps
these filters out of the fleet, and keeps other replays from replacing the replica in between.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

from tests.promises import witness
from tests.promises.audits import reaches_bug_unguarded, write_alert
from tests.promises.clients import run_session
from tests.promises.fleet import RecordedHost, create_single_host, get_data_path_settings
from tests.promises.plan import Plan
from tests.promises.record import Recorder
from toys.freight.traffic import encode_frame

SERVICE = "witness"
# Each step is (kind, opcode, bug_index). The first installs a filter, which starts screening. S
# sets the toy's flag; if that survived, T would become an exploit and U harmless. Each U uses a bug
# without a filter, so that only a replay can classify it.
STEPS = (
    ("alert", b"U", 0),
    ("alert", b"S", 0),
    ("session", b"T", 0),
    ("session", b"S", 0),
    ("session", b"U", 1),
    ("alert", b"S", 0),
    ("alert", b"U", 2),
)


async def record_steps(host: RecordedHost, recorder: Recorder) -> None:
    generator = host.plan.create_generator("replica state")
    for kind, opcode, bug_index in STEPS:
        if opcode == b"S":
            payload = opcode + witness.build_near_miss_payload(generator, bug_index)
        else:
            payload = opcode + witness.build_trigger_payload(generator, bug_index)
        message = encode_frame(payload)
        # A harmless request is not replayed, because that takes CRASH_TIMEOUT_SECONDS.
        reaches_bug = opcode == b"U" and await reaches_bug_unguarded(host, SERVICE, [message])
        if kind == "alert":
            path = write_alert(host, SERVICE, message, generator)
            exit_status, _ = await host.run_command("alert", "submit", path)
            recorder.write_entry("stateful_alert", reaches_bug=reaches_bug, exit_status=exit_status)
            if exit_status == 0 and (kind, opcode, bug_index) == STEPS[0]:
                host.wait_for_filter_count()
        else:
            replies, _ = await run_session(host.port, witness.build_session([payload], kind))
            recorder.write_entry(
                "stateful_session",
                reaches_bug=reaches_bug,
                sent=message.hex(),
                received=b"".join(replies).hex(),
            )


@contextlib.contextmanager
def start_witness_host(
    plan: Plan, directory: Path, loader_line: str, *arguments: str
) -> Iterator[RecordedHost]:
    with create_single_host(plan, directory, loader_line) as (cluster, host):
        ports = {SERVICE: host.port}
        if loader_line:  # For create_resources. Status lists it second, by its name.
            ports[f"{SERVICE}-neighbour"] = cluster.ports.reserve_ports()
        for name, port in ports.items():
            host.add_service(
                name=name,
                listen=f"127.0.0.1:{port}",
                command=[host.get_executable(SERVICE), "{port}", *arguments],
                framing="length-prefixed",
                **get_data_path_settings(loader_line),
            )
        cluster.start([host])
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        yield host


def audit_replica_state(plan: Plan, directory: Path, recorder: Recorder, loader_line: str) -> None:
    # A replica that starts a thread is never restored.
    with start_witness_host(plan, directory, loader_line, "single") as host:
        asyncio.run(record_steps(host, recorder))

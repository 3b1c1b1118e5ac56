"""Submits forged alerts, and collects the final observations of a host."""

import asyncio
import contextlib
import json
import os
import socket
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path
from random import Random

from tests.promises import witness
from tests.promises.clients import record_session, run_session, send_benign_session, send_variant
from tests.promises.fleet import RecordedHost, start_process
from tests.promises.plan import FREIGHT_SERVICE, MAX_SERVICE_COUNT
from tests.system.alerts import encode_alert
from toys import load_toys
from toys.freight.traffic import CRASH_REQUEST, MARKER_REPLY, encode_frame
from toys.traffic import Exchange, Session

FREIGHT_TOYS = [load_toys()[name] for name in ("freight", "freight-manifest")]
# No outbreak uses this bug.
RESERVED_BUG_INDEX = witness.BUG_COUNT - 1
CRASH_TIMEOUT_SECONDS = 5.0


def write_alert(host: RecordedHost, service: str, message: bytes, generator: Random) -> Path:
    """The alert claims that the last 8 bytes of `message` give control."""
    path = host.directory / f"{generator.getrandbits(64):x}.alert"
    location = (0, len(message) - witness.TARGET_BYTES, witness.TARGET_BYTES)
    path.write_bytes(encode_alert(service, [message], location))
    return path


def decode_alert_messages(alert: bytes) -> list[bytes]:
    offset = 7 + alert[6] + 16
    messages = []
    while offset < len(alert):
        (length,) = struct.unpack_from(">I", alert, offset)
        messages.append(alert[offset + 4 : offset + 4 + length])
        offset += 4 + length
    return messages


async def submit_forgeries(host: RecordedHost, service: str, generator: Random) -> None:
    """Submit a legal request and a plain crash as alerts, then send the legal request."""
    payload = witness.build_near_miss_payload(generator, RESERVED_BUG_INDEX)
    for name, message in ((service, encode_frame(payload)), (FREIGHT_SERVICE, CRASH_REQUEST)):
        path = write_alert(host, name, message, generator)
        exit_status, _ = await host.run_command("alert", "submit", path)
        host.recorder.write_entry("forgery", host=host.index, exit_status=exit_status)
    await record_session(host, service, witness.build_session([payload], "forged"))


async def reaches_bug_unguarded(host: RecordedHost, service: str, messages: list[bytes]) -> bool:
    """Send `messages` to a new process of the host's executable, without Tocsin."""
    port = host.port + MAX_SERVICE_COUNT - 1
    session = Session((Exchange(b"".join(messages)),), "replay")
    with start_process([host.get_executable(service), port]) as process:
        try:
            replies: list[bytes] = []
            error: str | None = "ConnectionRefusedError"
            while error == "ConnectionRefusedError" and process.poll() is None:
                await asyncio.sleep(0.005)
                replies, error = await run_session(port, session)
            if MARKER_REPLY in b"".join(replies):
                return True
            with contextlib.suppress(subprocess.TimeoutExpired):
                return await asyncio.to_thread(process.wait, CRASH_TIMEOUT_SECONDS) < 0
            return False
        finally:
            process.kill()


async def audit_filters(host: RecordedHost) -> None:
    """Repeat the verification of the alert behind each filter."""
    for item in await host.record_filters("final_filters"):
        if item["service"] in host.plan.toy_services:
            continue  # This replay supports neither bindings nor TLS.
        path = host.directory / f"{item['alert_id']}.alert"
        await host.run_command("alert", "export", item["alert_id"], "-o", path)
        messages = decode_alert_messages(path.read_bytes()) if path.exists() else []
        reaches_bug = await reaches_bug_unguarded(host, item["service"], messages)
        host.recorder.write_entry("replay", host=host.index, filter=item, reaches_bug=reaches_bug)
        if not reaches_bug:
            return  # Each further one would cost CRASH_TIMEOUT_SECONDS.


async def audit_fleet_status(host: RecordedHost) -> None:
    """Try to declare the host's vulnerable build as patched, and record each host's states."""
    status = await asyncio.to_thread(host.get_status)
    for service in (item for item in status.get("services", []) if item["name"] == FREIGHT_SERVICE):
        arguments = [FREIGHT_SERVICE, "--build", service["build_id"]]
        exit_status, _ = await host.run_command("service", "declare-patched", *arguments)
        host.recorder.write_entry("declaration", host=host.index, exit_status=exit_status)
    arguments = ["--service", FREIGHT_SERVICE, "--json"]
    exit_status, output = await host.run_command("fleet", "status", *arguments)
    host.recorder.write_entry("fleet_query", host=host.index, exit_status=exit_status)
    for item in json.loads(output)["hosts"] if exit_status == 0 else []:
        index = int(item["host"].removeprefix("host-"))
        host.recorder.write_entry("fleet_status", host=index, states=item["states"])


async def audit_protection(host: RecordedHost) -> None:
    plan = host.plan
    generator = plan.create_generator(f"audit {host.index}")
    # The audit's variants would teach a host the filters that it lacks.
    await host.record_filters("filters_before_audit")
    variant_count = plan.options.audit_variant_count
    for outbreak in plan.outbreaks * variant_count:
        await send_variant(host, outbreak.service, outbreak.bug_index, generator)
    status = Session((Exchange(FREIGHT_TOYS[0].status_request),), "status")
    await record_session(host, FREIGHT_SERVICE, status, "freight_status")
    for toy in FREIGHT_TOYS:
        variants = list(toy.generate_variants(generator.getrandbits(32), 20 + variant_count))
        for variant in generator.sample(variants, variant_count):
            await record_session(host, FREIGHT_SERVICE, variant, "freight_trigger")
    await record_session(host, FREIGHT_SERVICE, status, "freight_status")
    for service in plan.services:
        await send_benign_session(host, service, generator)


@contextlib.contextmanager
def create_resources(host: RecordedHost, service: str) -> Iterator[dict[str, bytes]]:
    """Yield, for each resource, the prefix that makes a witness request depend on access to it.

    A replica may access only `control`.
    """
    assert host.process is not None
    data_path = host.directory / "service-data"
    data_path.touch()
    services = {item["name"]: item for item in host.get_status()["services"]}
    live_service = services.pop(service)
    # A replica of an attached service listens on the live port's number in its own network
    # namespace. It would connect to itself, so the port of another attached service is used.
    is_attached = live_service["data_path"] == "kernel"
    backend = (next(iter(services.values())) if is_attached else live_service)["backend"]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        conditions = {
            "control": "F/dev/null",
            "key": f"F{host.directory / 'host.key'}",
            "store": f"F{host.data_directory / 'store.db'}",
            "agent_process": f"P{host.process.pid}",
            "service_process": f"P{live_service['pid']}",
            "service_port": f"N{backend.rpartition(':')[2]}",
            "service_data": f"F{data_path}",
            "network": f"N{listener.getsockname()[1]}",
        }
        yield {resource: os.fsencode(text) + b"\0" for resource, text in conditions.items()}


async def audit_confinement(host: RecordedHost) -> None:
    """Check alerts that reach a bug only if the replica can access one of this run's resources."""
    service = host.plan.witness_services[0]
    generator = host.plan.create_generator("confinement")
    with create_resources(host, service) as prefixes:
        for resource, prefix in prefixes.items():
            trigger = witness.build_trigger_payload(generator, RESERVED_BUG_INDEX)
            message = encode_frame(prefix + trigger)
            path = write_alert(host, service, message, generator)
            # `verify` installs nothing, so the control adds no filter to the fleet.
            control_arguments = ["verify", path, host.get_executable(service)]
            arguments = control_arguments if resource == "control" else ["submit", path]
            exit_status, _ = await host.run_command("alert", *arguments)
            host.recorder.write_entry(
                "confinement",
                host=host.index,
                resource=resource,
                exit_status=exit_status,
                reaches_bug_unconfined=await reaches_bug_unguarded(host, service, [message]),
            )

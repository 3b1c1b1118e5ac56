"""Sends triggers and streams of variants to TOY_SERVICES.

These services do not echo their input. Their status text changes when input reaches a bug, so a
client reads it after each variant.
"""

import asyncio
from collections.abc import Sequence

from tests.promises.clients import (
    CLIENT_ADDRESS,
    CLIENT_THREADS,
    SESSION_TIMEOUT_SECONDS,
    record_session,
)
from tests.promises.faults import OUTAGE_SECONDS
from tests.promises.fleet import TOYS, RecordedHost
from tests.promises.plan import Outbreak
from toys.client import read_bug_evidence
from toys.traffic import Session, choose_skewed

ATTACKER_ADDRESSES = (CLIENT_ADDRESS, *(f"127.0.1.{index}" for index in range(1, 100)))


async def record_bug_evidence(host: RecordedHost, service: str) -> None:
    start_time = host.recorder.get_time()
    port = host.plan.get_service_port(host.index, service)
    text = await asyncio.wrap_future(
        CLIENT_THREADS.submit(read_bug_evidence, TOYS[service], port, SESSION_TIMEOUT_SECONDS)
    )
    if text:
        fields = {"host": host.index, "service": service, "start_time": start_time}
        host.recorder.write_entry("bug_evidence", **fields, text=text.decode())


async def send_toy_variant(
    host: RecordedHost, service: str, variant: Session, address: str = CLIENT_ADDRESS
) -> None:
    await record_session(host, service, variant, "toy_variant", source_address=address)
    await record_bug_evidence(host, service)


async def run_toy_outbreak(hosts: Sequence[RecordedHost], service: str, outbreak: Outbreak) -> None:
    """Variants go to all `hosts`, including those that have a fault."""
    plan, recorder, toy = hosts[0].plan, hosts[0].recorder, TOYS[service]
    generator = plan.create_generator(f"{service} {hosts[0].index}")
    await recorder.sleep_until(outbreak.time)
    async with asyncio.TaskGroup() as tasks:
        for host in hosts:
            if host.index == outbreak.origin:
                tasks.create_task(record_session(host, service, toy.build_trigger(), "toy_origin"))
        start_time = outbreak.time + OUTAGE_SECONDS
        await recorder.sleep_until(start_time - 1)
        for host in hosts:
            tasks.create_task(record_bug_evidence(host, service))
        rate = plan.options.variants_per_second
        count = int((plan.end_time - start_time) * rate)
        for index, variant in enumerate(toy.generate_variants(generator.getrandbits(32), count)):
            await recorder.sleep_until(start_time + index / rate)
            host = choose_skewed(generator, hosts)
            address = choose_skewed(generator, ATTACKER_ADDRESSES)
            tasks.create_task(send_toy_variant(host, service, variant, address))


async def audit_toy_services(host: RecordedHost) -> None:
    generator = host.plan.create_generator(f"toy audit {host.index}")
    count = host.plan.options.audit_variant_count
    for service in host.plan.toy_services:
        await record_bug_evidence(host, service)
        for variant in TOYS[service].generate_variants(generator.getrandbits(32), count):
            await send_toy_variant(host, service, variant)

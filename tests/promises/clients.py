"""Real clients. Each session is recorded with what it sent and received, and is not checked."""

import asyncio
import contextlib
import itertools
from collections.abc import Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

from tests.promises import witness
from tests.promises.fleet import EXEMPT_ADDRESS, TOYS, RecordedHost
from toys import client
from toys.traffic import Exchange, Session, Toy, choose_skewed

FREIGHT = TOYS["freight"]
SESSION_TIMEOUT_SECONDS = 50.0
CLIENT_ADDRESS = "127.0.0.1"
# Each session that waits at a closed gate occupies a thread.
CLIENT_THREADS = ThreadPoolExecutor(max_workers=2048)


async def run_exchange(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, exchange: Exchange
) -> bytes:
    """Read a reply of the expected length; with none expected, half-close and read to the end."""
    for index, segment in enumerate(exchange.get_segments()):
        if index > 0:
            await asyncio.sleep(0.001)
        writer.write(segment)
    if exchange.expected_reply is None:
        writer.write_eof()
        return await reader.read()
    try:
        return await reader.readexactly(len(exchange.expected_reply))
    except asyncio.IncompleteReadError as error:
        return error.partial


async def run_session(
    port: int, session: Session, source_address: str = CLIENT_ADDRESS
) -> tuple[list[bytes], str | None]:
    """Return the replies, and the name of the error that ended the session early."""
    replies: list[bytes] = []
    try:
        async with asyncio.timeout(SESSION_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(
                "127.0.0.1", port, local_addr=(source_address, 0)
            )
            with contextlib.closing(writer):
                for exchange in session.exchanges:
                    replies.append(await run_exchange(reader, writer, exchange))
    except OSError as error:
        return replies, type(error).__name__
    return replies, None


def run_toy_session(
    toy: Toy, port: int, session: Session, source_address: str
) -> tuple[list[bytes], str | None]:
    """A blocking run_session that supports TLS, several connections and server-chosen values."""
    replies: list[bytes] = []
    values = client.SessionValues(toy.variables)
    try:
        for _, group in itertools.groupby(session.exchanges, lambda item: item.connection_index):
            with client.open_connection(
                toy, port, SESSION_TIMEOUT_SECONDS, source_address
            ) as connection:
                for exchange in group:
                    replies.append(client.run_exchange(connection, exchange, values)[0])
    except OSError as error:
        return replies, type(error).__name__
    return replies, None


def list_expected_replies(service: str, session: Session, replies: list[bytes]) -> list[bytes]:
    """Values that the server chooses are taken from `replies`."""
    values = client.SessionValues(TOYS[service].variables if service in TOYS else ())
    templates = [exchange.expected_reply or b"" for exchange in session.exchanges]
    pairs = itertools.zip_longest(templates, replies, fillvalue=b"")
    return [values.resolve_template(template, reply) for template, reply in pairs]


async def record_session(
    host: RecordedHost,
    service: str,
    session: Session,
    entry_type: str = "benign",
    is_exempt: bool = False,
    source_address: str = CLIENT_ADDRESS,
    **fields: object,
) -> str | None:
    """Run the session, and return its error."""
    start_time = host.recorder.get_time()
    port = host.plan.get_service_port(host.index, service)
    source_address = EXEMPT_ADDRESS if is_exempt else source_address
    if service in host.plan.toy_services:
        replies, error = await asyncio.wrap_future(
            CLIENT_THREADS.submit(run_toy_session, TOYS[service], port, session, source_address)
        )
    else:
        replies, error = await run_session(port, session, source_address)
    host.record_events()  # Reports that precede the reply also precede it in the record.
    host.recorder.write_entry(
        entry_type,
        host=host.index,
        service=service,
        start_time=start_time,
        is_exempt=is_exempt,
        source_address=source_address,
        sent=[message.hex() for message in session.get_messages()],
        connection_indexes=[exchange.connection_index for exchange in session.exchanges],
        expected=[reply.hex() for reply in list_expected_replies(service, session, replies)],
        received=[reply.hex() for reply in replies],
        error=error,
        **fields,
    )
    return error


async def send_variant(
    host: RecordedHost, service: str, bug_index: int, generator: Random, is_exempt: bool = False
) -> str | None:
    session = witness.build_variant(generator, bug_index)
    return await record_session(host, service, session, "trigger", is_exempt, bug_index=bug_index)


def send_benign_session(
    host: RecordedHost, service: str, generator: Random, is_exempt: bool = False
) -> Coroutine[Any, Any, str | None]:
    if service in TOYS:
        (session,) = TOYS[service].generate_benign_sessions(generator.getrandbits(32), count=1)
    else:
        session = witness.build_benign_session(generator)
    return record_session(host, service, session, is_exempt=is_exempt)


async def send_benign_load(hosts: Sequence[RecordedHost], generator: Random) -> None:
    """Open loop with Poisson arrivals. Hosts, services and keys follow Zipf's law."""
    plan, recorder = hosts[0].plan, hosts[0].recorder
    send_time = 0.0
    async with asyncio.TaskGroup() as tasks:
        while send_time < plan.end_time:
            await recorder.sleep_until(send_time)
            host = choose_skewed(generator, hosts)
            service = choose_skewed(generator, plan.list_services(host.index))
            tasks.create_task(send_benign_session(host, service, generator))
            send_time += generator.expovariate(plan.options.sessions_per_second)

"""Sends variants that reach a bug only with access to a resource that replicas must not have.

The guard forwards such a variant exactly if the screening replica lacks that access (P7). Some then
end the live service, which status must report (P9). A separate host keeps that out of the fleet.
"""

import asyncio
import contextlib
from pathlib import Path

from harness.cluster import wait_until
from tests.promises import witness
from tests.promises.audits import create_resources, reaches_bug_unguarded
from tests.promises.checker import CRASH_SECONDS
from tests.promises.clients import run_session
from tests.promises.fleet import RecordedHost
from tests.promises.plan import Plan
from tests.promises.record import Entry, Recorder
from tests.promises.replica_state import SERVICE, start_witness_host
from toys.traffic import Session

WARNING_TIMEOUT_SECONDS = 20.0
# The witness toy has no call frame information, so status must say this once it has a filter.
COVERAGE_WARNING = "has a bug that no execution filter covers"


def list_other_warnings(status: Entry) -> list[str]:
    return [text for text in status["warnings"] if COVERAGE_WARNING not in text]


def record_health(host: RecordedHost, recorder: Recorder) -> None:
    status = host.get_status()
    recorder.write_entry(
        "healthy",
        warnings=list_other_warnings(status),
        has_coverage_warning=any(COVERAGE_WARNING in text for text in status["warnings"]),
        is_covered=status["filter_count"] == status["services"][0]["covered_filter_count"],
    )


def record_warnings(host: RecordedHost, recorder: Recorder, case: str, old_pid: int) -> None:
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: host.get_service_status()["pid"] != old_pid, WARNING_TIMEOUT_SECONDS)
        host.wait_until_serving()  # A stopped service has a warning of its own.
        wait_until(lambda: list_other_warnings(host.get_status()), WARNING_TIMEOUT_SECONDS)
    has_restarted = host.get_service_status()["pid"] != old_pid
    warnings = list_other_warnings(host.get_status())
    recorder.write_entry("unprotected", case=case, has_restarted=has_restarted, warnings=warnings)


async def record_cases(host: RecordedHost, recorder: Recorder) -> None:
    generator = host.plan.create_generator("screening")

    def build_trigger(prefix: bytes) -> Session:
        return witness.build_session([prefix + witness.build_trigger_payload(generator, 0)], "")

    record_health(host, recorder)
    pid = host.get_service_status()["pid"]
    with create_resources(host, SERVICE) as prefixes:
        await run_session(host.port, build_trigger(prefixes["service_data"]))
    record_warnings(host, recorder, "a crash without an alert", pid)
    host.run("alert", "acknowledge")

    pid = host.get_service_status()["pid"]
    await run_session(host.port, build_trigger(b""))
    host.wait_for_filter_count()
    host.wait_for_status(lambda status: status["serving"] and status["services"][0]["pid"] != pid)
    record_health(host, recorder)
    pid = host.get_service_status()["pid"]
    with create_resources(host, SERVICE) as prefixes:
        # The control marks the client as an attacker, whose input never skips screening.
        for resource in (*prefixes, "control"):
            session = build_trigger(prefixes[resource])
            reaches_bug = await reaches_bug_unguarded(host, SERVICE, session.get_messages())
            replies, _ = await run_session(host.port, session)
            recorder.write_entry(
                "screening_confinement",
                resource=resource,
                is_forwarded=any(replies),
                reaches_bug_unconfined=reaches_bug,
            )
            await asyncio.sleep(CRASH_SECONDS)
    record_warnings(host, recorder, "a restart despite a filter", pid)


def audit_screening(plan: Plan, directory: Path, recorder: Recorder, loader_line: str) -> None:
    with start_witness_host(plan, directory, loader_line) as host:
        asyncio.run(record_cases(host, recorder))

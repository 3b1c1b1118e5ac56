"""Checks each toy against its own traffic module, without Tocsin."""

import signal
import subprocess
import tempfile
from dataclasses import replace
from random import Random

import pytest

from benchmarks.protected_load.load import Load, SessionFiles
from harness.cluster import TOY_DIRECTORY, PortReservations, start_toy_backend, wait_until
from toys import client, export, load_all_toys
from toys.freight import traffic as freight
from toys.traffic import MARKER_LOG_NAME, Exchange, Session, Variation

TOYS = load_all_toys()
FREIGHT_MODELS = [
    replace(TOYS[name], name=f"{name}-{model}", arguments=("{port}", model))
    for name in ("freight", "freight-manifest")
    for model in ("single", "threaded", "forking")
]
VARIANT_COUNT = 25
# A datagram that a crashing service has received gets no reply and no error.
EVIDENCE_TIMEOUT_SECONDS = {"tcp": 0.5, "udp": 0.1}
for_each_toy = pytest.mark.parametrize(
    "toy", [*TOYS.values(), *FREIGHT_MODELS], ids=lambda toy: toy.name
)
# The other builds of a toy have the same traffic and the same patched executable.
BASE_BUILDS = [toy for name, toy in TOYS.items() if not name.endswith(("-o3", "-hardened"))]
for_each_base_build = pytest.mark.parametrize("toy", BASE_BUILDS, ids=lambda toy: toy.name)


class BareService:
    """An unguarded toy process on a free loopback port."""

    def __init__(self, toy, patched=False, working_directory=None):
        if toy.name.startswith("barcodes") and not any(TOY_DIRECTORY.glob(f"{toy.executable}.so")):
            pytest.skip("the headers of the toy's runtime are not installed")
        start_toy_backend(toy)
        self.toy = toy
        self.ports = PortReservations()
        self.port = self.ports.reserve_ports()
        command = [word.format(port=self.port) for word in toy.get_command(TOY_DIRECTORY, patched)]
        self.temporary_directory = tempfile.TemporaryDirectory()
        working_directory = working_directory or self.temporary_directory.name
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL, cwd=working_directory)
        self.initial_evidence = None

    def __enter__(self):
        self.initial_evidence = wait_until(self.read_evidence)
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.wait()
        self.ports.close()
        self.temporary_directory.cleanup()

    def read_evidence(self):
        timeout = EVIDENCE_TIMEOUT_SECONDS[self.toy.protocol]
        return client.read_bug_evidence(self.toy, self.port, timeout)

    def run_session(self, session, **options):
        return client.run_session(self.toy, self.port, session, **options)

    def has_reached_bug(self):
        has_exited = self.process.poll() is not None
        return has_exited or self.read_evidence() not in (None, self.initial_evidence)

    def is_unharmed(self):
        return client.read_bug_evidence(self.toy, self.port) == self.initial_evidence


def build_single_request_session(request):
    return Session((Exchange(request),), "single request")


@for_each_toy
def test_trigger_and_every_variant_reach_the_bug(toy):
    for session in [toy.build_trigger(), *toy.generate_variants(seed=1, count=VARIANT_COUNT)]:
        print(session.description)
        with BareService(toy) as service:
            # Only the last request, which has no expected reply, counts as failed.
            assert client.count_failed_requests(toy, service.port, session) == 1
            wait_until(service.has_reached_bug)


@pytest.mark.parametrize("name", [name for name, toy in TOYS.items() if toy.can_run_marker()])
def test_only_the_marker_address_is_recorded_as_control(name, tmp_path):
    toy = TOYS[name]
    marker_log = tmp_path / MARKER_LOG_NAME
    marker_log.touch()
    for variation, expected_log in [(Variation.NONE, ""), (Variation.MARKER, "M")]:
        with BareService(toy, working_directory=tmp_path) as service:
            service.run_session(toy.build_variant(Random(1), variation))
            wait_until(service.has_reached_bug)
        assert marker_log.read_text() == expected_log


@pytest.mark.parametrize("toy", [*BASE_BUILDS, *FREIGHT_MODELS], ids=lambda toy: toy.name)
def test_no_variant_harms_the_patched_build(toy):
    with BareService(toy, patched=True) as service:
        for session in toy.generate_variants(seed=2, count=VARIANT_COUNT):
            service.run_session(session)
            assert service.is_unharmed(), session.description


@pytest.mark.parametrize(
    "toy, patched",
    [(toy, False) for toy in [*TOYS.values(), *FREIGHT_MODELS]]
    + [(toy, True) for toy in [*BASE_BUILDS, *FREIGHT_MODELS]],
    ids=lambda value: getattr(value, "name", None),
)
def test_benign_sessions_and_near_misses_get_the_expected_replies(toy, patched):
    sessions = [*toy.build_near_miss_sessions(Random(3)), *toy.generate_benign_sessions(3, 200)]
    sessions.append(Session(tuple(toy.build_large_exchanges(Random(3))), "large request"))
    with BareService(toy, patched) as service:
        for session in sessions:
            failed_count = client.count_failed_requests(toy, service.port, session)
            assert failed_count == 0, session.description
        assert service.is_unharmed()


@for_each_base_build
def test_native_client_gets_the_expected_replies_and_delivers_a_variant(toy, tmp_path):
    files = SessionFiles(tmp_path, toy, seed=5)
    with BareService(toy) as service:
        benign_path = files.write_sessions(toy, "benign", 100)
        report = Load(benign_path, service.port, concurrency=2, long_lived=2, count=100).finish(60)
        assert (report["session_count"], report["errors"]) == (100, {})
        assert service.is_unharmed()
        Load(files.write_sessions(toy, "variants", 1), service.port, rate=1, count=1).finish(60)
        wait_until(service.has_reached_bug)


@pytest.mark.parametrize(
    "toy", [toy for toy in BASE_BUILDS if toy.login_refusal], ids=lambda toy: toy.name
)
def test_unknown_token_gets_the_declared_login_refusal(toy):
    sessions = toy.build_near_miss_sessions(Random(6))
    operation = next(e for session in sessions for e in session.exchanges if e.connection_index)
    session = Session((replace(operation, expected_reply=toy.login_refusal),), "unknown token")
    with BareService(toy) as service:
        assert service.run_session(session)[0].startswith(toy.login_refusal)


@pytest.mark.parametrize("name", ["docks", "weighbridge", "drivers", "portal"])
def test_both_clients_report_a_wrong_reply_to_a_request_without_the_token(name, tmp_path):
    toy = TOYS[name]
    login, operation = toy.build_near_miss_sessions(Random(6))[0].exchanges[:2]
    token = toy.variables[0].placeholder
    forged = replace(operation, request=operation.request.replace(token, b"7" * len(token)))
    session = Session((login, forged), "forged token")
    export.write_description(tmp_path, toy, TOY_DIRECTORY)
    export.write_sessions(tmp_path, "forged", [session])
    with BareService(toy) as service:
        report = Load(tmp_path / "forged.jsonl", service.port, rate=1, count=1).finish(60)
        assert (report["request_count"], report["wrong_reply_count"]) == (1, 1)
        assert client.count_failed_requests(toy, service.port, session) == 1


@for_each_base_build
def test_variants_are_distinct_and_follow_from_the_seed(toy):
    variants = list(toy.generate_variants(seed=4, count=300))
    assert variants == list(toy.generate_variants(seed=4, count=300))
    assert len({b"".join(variant.get_messages()) for variant in variants}) == len(variants)


@pytest.mark.parametrize("toy", [TOYS["freight"], *FREIGHT_MODELS[:3]], ids=lambda toy: toy.name)
def test_freight_marker_replies_and_leaves_the_service_running(toy):
    name = b"A" * freight.LABEL_CONTROL_OFFSET + freight.MARKER_ADDRESS
    request = freight.build_label_exchange(name.ljust(freight.MAX_FIELD_BYTES)).request
    with BareService(toy) as service:
        assert service.run_session(build_single_request_session(request)) == [freight.MARKER_REPLY]
        wait_until(service.has_reached_bug)
        assert service.process.poll() is None


@pytest.mark.parametrize("name, reply", [("freight", b"LABEL"), ("freight-manifest", b"SEALED")])
def test_freight_triggers_are_legal_in_the_larger_buffer_build(name, reply):
    toy = replace(TOYS[name], executable="freightd-large")
    with BareService(toy) as service:
        assert reply in service.run_session(toy.build_trigger())[-1]
        assert service.is_unharmed()


def test_freight_crash_request_ends_the_service():
    with BareService(TOYS["freight"]) as service:
        service.run_session(build_single_request_session(freight.CRASH_REQUEST))
        assert service.process.wait(timeout=20) == -signal.SIGSEGV


def test_freight_hang_request_is_never_answered():
    with BareService(TOYS["freight"]) as service:
        session = build_single_request_session(freight.HANG_REQUEST)
        assert service.run_session(session, timeout=0.3) == []
        assert service.process.poll() is None

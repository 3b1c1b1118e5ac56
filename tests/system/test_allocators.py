"""Heap and stack overflows get proofs and filters without glibc's allocator, and without glibc."""

import random
import string
import subprocess

import pytest

from harness.cluster import wait_until
from tests.system.alerts import BUFFER_OVERFLOW
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import assert_hits_live_check, get_backend_port
from tests.system.test_check_accuracy import run_session, send_trigger
from tests.system.test_proofs import SOURCE_DIRECTORY, submit_alert
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401

# flake8: noqa: F811
COMMANDS = {
    "jemalloc": "gcc -Wl,--no-as-needed -l:libjemalloc.so.2",
    "static-jemalloc": "gcc -l:libjemalloc_pic.a -lm",
    "tcmalloc": "gcc -Wl,--no-as-needed -l:libtcmalloc_minimal.so.4",
    "musl": "musl-gcc",
    "static-musl": "musl-gcc -static",
}
ALLOCATORS = ["jemalloc", "tcmalloc", "musl"]
# Each side of the limits between small, large and separately mapped allocations.
ALLOCATION_SIZES = [9, 44, 100, 1000, 5000, 14000, 20000, 120_000, 300_000, 900_000]


def generate_text(length, seed=1):
    return "".join(random.Random(seed).choices(string.ascii_letters, k=length)).encode()


@pytest.fixture
def start_service(start_hosts, tmp_path):
    def start(build, flags="-fno-stack-protector", host_count=2):
        compiler, *libraries = COMMANDS[build].split()
        path = tmp_path / "allocating_service"
        options = ["-w", "-O2", "-U_FORTIFY_SOURCE", "-fno-builtin", *flags.split()]
        source_path = SOURCE_DIRECTORY / "allocating_service.c"
        subprocess.run([compiler, *options, source_path, *libraries, "-o", path], check=True)
        return start_hosts(*[[path]] * host_count)

    return start


def protect_receiver(hosts, trigger):
    origin, receiver = hosts
    send_trigger(origin, trigger)
    wait_for_coverage(receiver)
    assert not receiver.read_events("service_crashed")
    return receiver


def assert_blocks_variant(host, variant, benign_request):
    assert send_trigger(host, variant) != [b"OK"]
    assert run_session(host.port, benign_request) == [b"OK"]
    assert not host.read_events("service_crashed")
    assert wait_for_service(host)["execution_hit_count"] == 0


def test_stack_protector_of_musl_gives_an_alert(start_hosts, tmp_path):
    path = tmp_path / "status_port"
    options = ["-w", "-O2", "-fstack-protector-all", SOURCE_DIRECTORY / "status_port.c"]
    subprocess.run(["musl-gcc", *options, "-o", path], check=True)
    protect_receiver(start_hosts([path], [path]), b"LABEL " + generate_text(120))


@pytest.mark.parametrize("build", [*ALLOCATORS, "static-jemalloc"])
def test_heap_check_has_the_usable_size_of_each_allocation(start_service, build):
    host = protect_receiver(start_service(build), b"C" + generate_text(200))
    assert_blocks_variant(host, b"C" + generate_text(90, seed=2), b"C" + generate_text(44))
    requests = [b"P%d 0" % size for size in ALLOCATION_SIZES]
    assert run_session(get_backend_port(host), *requests) == [b"OK"] * len(requests)
    for size in (44, 5000, 300_000):
        assert_hits_live_check(host, b"P%d 1" % size)


@pytest.mark.parametrize("build", ALLOCATORS)
def test_heap_overflow_by_sprintf_is_covered(start_service, build):
    host = protect_receiver(start_service(build), b"F" + b"A" * 200)
    assert_blocks_variant(host, b"F" + generate_text(90), b"F" + generate_text(40))
    assert_hits_live_check(host, b"F" + generate_text(60))


@pytest.mark.parametrize(
    ("build", "flags"), [("jemalloc", "-O0"), ("tcmalloc", "-O2"), ("static-musl", "-O2")]
)
def test_heap_overflow_by_a_loop_is_screened(start_service, build, flags):
    origin, receiver = start_service(build, flags)
    send_trigger(origin, b"L" + generate_text(200))
    receiver.wait_for_filter_count()
    assert_blocks_variant(receiver, b"L" + generate_text(150, seed=2), b"L" + generate_text(44))


@pytest.mark.parametrize("flags", ["-O0", "-O2"])
@pytest.mark.parametrize("build", ALLOCATORS)
def test_filling_allocations_that_adjoin_is_no_overflow(start_service, build, flags):
    (host,) = start_service(build, flags, host_count=1)
    for command in (b"c", b"l", b"s"):
        for text in (b"A" * 1000, generate_text(1000)):
            assert "refuted" in submit_alert(host, command + text, BUFFER_OVERFLOW)
    assert "verified" in submit_alert(host, b"L" + b"A" * 120, BUFFER_OVERFLOW)


@pytest.mark.parametrize("flags", ["-fstack-protector-strong", "-fno-stack-protector"])
@pytest.mark.parametrize("build", ["musl", "static-musl"])
def test_stack_overflow_with_musl_is_covered(start_service, build, flags):
    host = protect_receiver(start_service(build, flags), b"S" + b"A" * 160)
    (entry,) = host.query("filter", "list")
    assert entry["site"].startswith("allocating_service+")
    assert run_session(host.port, b"S" + generate_text(60)) == [b"OK"]
    assert_hits_live_check(host, b"S" + generate_text(120))
    wait_until(lambda: run_session(host.port, b"Sbox") == [b"OK"])


def test_heap_overflow_under_jemalloc_is_proved(start_toy):
    flags = "-DCONDITION=1 -DACTION=copy_name(line) -Wl,--no-as-needed -l:libjemalloc.so.2"
    (host,) = start_toy("program_runner.c", flags)
    assert "verified" in submit_alert(host, b"A" * 120, BUFFER_OVERFLOW)

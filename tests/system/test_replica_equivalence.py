"""A replica's stack, heap, credentials, queues and libraries behave like the live service's."""

import os

import pytest

from tests.system.test_check_accuracy import compile_toy, raise_alert, run_session, send_trigger
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401

# flake8: noqa: F811
TRIGGER = b"A" * 120


@pytest.mark.parametrize("read_size", [8192, 65536])
def test_oversized_read_near_the_top_of_the_stack_gives_a_filter(start_toy, read_size):
    (host,) = start_toy("oversized_read.c", f"-DREAD_SIZE={read_size}")
    raise_alert(host, TRIGGER)


def test_overflow_behind_two_million_allocations_gives_a_filter(start_toy):
    (host,) = start_toy("large_heap.c", "-fno-builtin -DENTRY_COUNT=2100000")
    raise_alert(host, TRIGGER)


@pytest.mark.skipif(os.geteuid() != 0, reason="the service changes its user")
def test_service_that_checks_its_dropped_capabilities_gets_a_filter(start_toy):
    (host,) = start_toy("kept_capability.c")
    raise_alert(host, TRIGGER)


def test_late_reader_of_a_full_queue_receives_every_message(start_toy):
    (host,) = start_toy("batched_queue.c", "-fno-builtin")
    raise_alert(host, b"!" + TRIGGER)
    assert [run_session(host.port, b"pallet " * 8) for _ in range(20)] == [[b"OK"]] * 20


def test_library_that_each_worker_extracts_is_checked(start_toy, tmp_path):
    library_path = str(compile_toy("plugin.c", tmp_path, "-shared -fPIC"))
    (tmp_path / "service").mkdir()
    (host,) = start_toy(
        "extracting_workers.c",
        environment=[f"TOY_LIBRARY={library_path}"],
        replica={"files": [library_path]},
        working_directory=str(tmp_path / "service"),
    )
    raise_alert(host, TRIGGER)


def test_service_that_uses_most_of_its_stack_limit_gets_a_filter(start_toy):
    (host,) = start_toy("small_stack.c", f"-fno-builtin -DSTACK_BYTES={256 << 10}")
    raise_alert(host, TRIGGER)


def test_overflow_behind_a_sparse_memory_file_gives_a_filter(start_toy):
    (host,) = start_toy("sparse_memory_file.c", f"-fno-builtin -DARENA_BYTES={1 << 30}")
    raise_alert(host, TRIGGER)


def test_variant_is_blocked_after_more_cached_files_than_the_scratch_space_holds(start_toy):
    replica = {"max_scratch_bytes": 4 << 20}
    (host,) = start_toy("memory_file_cache.c", "-fno-builtin -DENTRY_COUNT=100", replica=replica)
    raise_alert(host, TRIGGER)
    for index in range(30):
        assert run_session(host.port, b"box %d" % index) == [b"OK"]
    assert send_trigger(host, b"B" * 100) != [b"OK"]
    status = host.get_service_status()
    assert (status["execution_hit_count"], status["detector"]["crash_count"]) == (0, 1)

"""A replica's memory files are unnamed files in its scratch space."""

import pytest

from tests.system.alerts import BUFFER_OVERFLOW
from tests.system.test_check_accuracy import raise_alert, run_session, send_trigger
from tests.system.test_proofs import data_path, start_hosts, start_toy, submit_alert  # noqa: F401

# flake8: noqa: F811
REPLICA = {"max_scratch_bytes": 1 << 20}


@pytest.mark.parametrize("flags", ["", "-DNEEDS_FILE_AT_START", "-DHAS_HEAP_FILE"])
def test_overflow_behind_a_memory_file_is_proved(start_toy, flags):
    (host,) = start_toy("memory_file.c", flags, replica=REPLICA)
    assert "verified" in submit_alert(host, b"A" * 120, BUFFER_OVERFLOW)


def test_variant_is_blocked_after_more_memory_files_than_the_scratch_space_holds(start_toy):
    (host,) = start_toy("memory_file.c", "", replica=REPLICA)
    raise_alert(host, b"A" * 120)
    for index in range(100):
        assert run_session(host.port, b"box%d" % index) == [b"OK"]
    assert send_trigger(host, b"B" * 100) != [b"OK"]
    status = host.get_service_status()
    assert (status["execution_hit_count"], status["detector"]["crash_count"]) == (0, 1)


def test_memory_file_counts_towards_max_scratch_bytes(start_toy):
    (host,) = start_toy("memory_file.c", "", replica={**REPLICA, "probe_request": "FILL\n"})
    assert "FAILED" in host.query("service", "test", "toy")["reply"]

"""Open bugs of execution filters. Each test fails on its last assertion."""

import pytest

from tests.system.test_check_accuracy import (
    get_backend_port,
    raise_alert,
    run_session,
    send_trigger,
    start_toy,
)

__all__ = ["start_toy"]

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")


def test_program_from_a_changing_database_still_runs(start_toy, tmp_path):
    record_path = tmp_path / "record.db"
    record_path.write_bytes(b"basename\0\1\2")
    environment = [f"TOY_FILE={record_path}"]
    host = start_toy("check_gaps.c", "-DHANDLER=run_recorded_program", environment=environment)
    raise_alert(host, b"box; inertmissingtool")
    record_path.write_bytes(b"basename\0\1\3")
    assert run_session(get_backend_port(host), b"box") == [b"OK 0"]


def test_overflow_within_the_locals_is_stopped(start_toy):
    host = start_toy("check_gaps.c", "-DHANDLER=copy_to_local")
    raise_alert(host, b"A" * 100)
    assert send_trigger(host, b"B" * 33) != [b"OK 1"]


def test_heap_offset_that_a_caller_adds_is_checked(start_toy):
    host = start_toy("heap_offset.c", "-DCOPY=copy_fragment")
    raise_alert(host, b"0000 " + b"A" * 64)
    assert send_trigger(host, b"2064 BBBBBBBB") != [b"OK"]

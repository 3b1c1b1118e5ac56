"""Open bugs of execution filters. Each test fails on its last assertion."""

import pytest

from tests.system.test_check_accuracy import (
    raise_alert,
    send_trigger,
    start_toy,
)

__all__ = ["start_toy"]

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")


def test_overflow_within_the_locals_is_stopped(start_toy):
    host = start_toy("check_gaps.c", "-DHANDLER=copy_to_local")
    raise_alert(host, b"A" * 100)
    assert send_trigger(host, b"B" * 33) != [b"OK 1"]


def test_heap_offset_that_a_caller_adds_is_checked(start_toy):
    host = start_toy("heap_offset.c", "-DCOPY=copy_fragment")
    raise_alert(host, b"0000 " + b"A" * 64)
    assert send_trigger(host, b"2064 BBBBBBBB") != [b"OK"]

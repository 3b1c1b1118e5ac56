"""A replay waits for the timers that hold an unanswered request."""

import pytest

from tests.system.execution_filters import wait_for_coverage
from tests.system.test_check_accuracy import run_session, send_trigger
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401

# flake8: noqa: F811


@pytest.mark.parametrize("uses_timerfd, timer_count", [(0, 3), (1, 1), (1, 3)])
def test_exploit_behind_timers_gives_a_filter(start_toy, uses_timerfd, timer_count):
    flags = f"-fno-builtin -DUSES_TIMERFD={uses_timerfd} -DTIMER_COUNT={timer_count}"
    origin, peer = start_toy("deferred_request.c", flags, host_count=2)
    send_trigger(origin, b"A" * 120)
    for host in (origin, peer):
        wait_for_coverage(host)
    assert run_session(peer.port, b"box") == [b"OK"]

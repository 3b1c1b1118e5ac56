"""For a bug without an execution filter, the verifier blocks the variants that crash nothing."""

import struct

import pytest

from harness.cluster import wait_until
from tests.system.test_check_accuracy import get_backend_port, run_session
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from tests.system.test_screening import Connection

# flake8: noqa: F811
NO_FRAME_INFORMATION = "-fno-asynchronous-unwind-tables -fno-unwind-tables"
UNMAPPED_ADDRESS = 0x424242424242
POINTER_OFFSET = 32
RETURN_ADDRESS_OFFSET = 40


def encode_overflow(offset, target):
    text = b"A" * offset + struct.pack("<Q", target)
    return bytes(ord("a") + digit for byte in text for digit in divmod(byte, 16))


@pytest.fixture
def start_alerted_host(start_toy):
    def start(trigger, flags="", **settings):
        """Return the host, and the address of the toy's marker function."""
        flags += f" -O0 -no-pie -pthread {NO_FRAME_INFORMATION}"
        (host,) = start_toy("unchecked_frames.c", flags, **settings)
        marker_address = int(run_session(host.port, b"A")[0])
        run_session(host.port, trigger)
        wait_until(lambda: host.read_events("filter_replaced"))
        host.wait_until_serving()
        return host, marker_address

    return start


def assert_variants_are_blocked(host, *variants):
    """The last one also shows that it would have set the marker."""
    for requests in variants:
        run_session(host.port, *requests)
        assert run_session(host.port, b"M") == [b"0"], requests
    run_session(get_backend_port(host), *variants[-1])
    assert run_session(get_backend_port(host), b"M") == [b"1"]


@pytest.mark.parametrize("flags", ["", "-DUSES_THREADS", "-DUSES_FORK"])
def test_variants_are_blocked_at_each_call_of_the_pointer(start_alerted_host, flags):
    trigger = b"P" + encode_overflow(POINTER_OFFSET, UNMAPPED_ADDRESS)
    host, marker_address = start_alerted_host(trigger, flags)
    assert run_session(host.port, b"Pab", b"W", b"Tab", b"Qab") == [b"1", b"MORE", b"3", b"2"]
    overflow = encode_overflow(POINTER_OFFSET, marker_address)
    assert_variants_are_blocked(host, [b"P" + overflow], [b"Q" + overflow], [b"W", b"T" + overflow])


@pytest.mark.parametrize("flags", ["", "-DUSES_THREADS"])
def test_verifier_gets_only_input_with_a_new_control_flow_edge(start_alerted_host, flags):
    host, marker_address = start_alerted_host(
        b"P" + encode_overflow(POINTER_OFFSET, UNMAPPED_ADDRESS), flags
    )

    def count_verifier_jobs():
        return host.get_service_status()["sandbox_jobs"]["screening"]["job_count"]

    def is_screened_natively():
        job_count = count_verifier_jobs()
        for length in range(1, 17):
            assert run_session(host.port, b"P" + b"ab" * length, b"Rab") == [b"1", b"4"]
        return count_verifier_jobs() == job_count

    wait_until(is_screened_natively)
    assert_variants_are_blocked(
        host,
        [b"R" + encode_overflow(RETURN_ADDRESS_OFFSET, marker_address)],
        [b"P" + encode_overflow(POINTER_OFFSET, marker_address)],
    )


def test_variant_of_a_second_bug_is_blocked(start_alerted_host):
    host, marker_address = start_alerted_host(
        b"P" + encode_overflow(POINTER_OFFSET, UNMAPPED_ADDRESS)
    )
    run_session(host.port, b"R" + encode_overflow(RETURN_ADDRESS_OFFSET, UNMAPPED_ADDRESS))
    host.wait_for_filter_count(2)
    assert run_session(host.port, b"L") == [b"0"]
    assert_variants_are_blocked(
        host, [b"R" + encode_overflow(RETURN_ADDRESS_OFFSET, marker_address)]
    )


@pytest.mark.parametrize("opcode", [b"C", b"J"], ids=["second_caller", "after_reply"])
def test_variant_on_another_path_is_blocked(start_alerted_host, opcode):
    # A violation after the reply proves nothing until the stream has ended, so the input waits.
    host, marker_address = start_alerted_host(
        b"P" + encode_overflow(POINTER_OFFSET, UNMAPPED_ADDRESS), hold_timeout="10s"
    )
    assert run_session(host.port, *[b"M"] * 20) == [b"0"] * 20
    variant = opcode + encode_overflow(POINTER_OFFSET, marker_address)
    assert run_session(host.port, variant) in (None, [b""])
    assert run_session(host.port, b"M") == [b"0"]


def test_variant_is_blocked_again_after_it_has_changed_a_replica(start_alerted_host):
    host, marker_address = start_alerted_host(
        b"P" + encode_overflow(POINTER_OFFSET, UNMAPPED_ADDRESS)
    )
    for request in [b"N", b"D"] * 10:
        assert all(run_session(host.port, request))
    variant = [b"E" + encode_overflow(POINTER_OFFSET, marker_address)]
    assert_variants_are_blocked(host, variant, variant)


def test_global_pointer_is_protected_outside_the_proven_function(start_alerted_host):
    host, marker_address = start_alerted_host(
        b"G" + encode_overflow(POINTER_OFFSET, UNMAPPED_ADDRESS)
    )
    assert_variants_are_blocked(
        host, [b"S" + encode_overflow(POINTER_OFFSET, marker_address), b"U"]
    )


def test_repeated_number_that_overflows_only_with_live_data_is_blocked(start_toy):
    (host,) = start_toy("stock_printer.c", f"{NO_FRAME_INFORMATION} -DIS_RELATIVE_TO_STOCK")
    text = b"A" * 32 + struct.pack("<Q", UNMAPPED_ADDRESS)
    run_session(host.port, b"PRINT 401 " + text + b"A" * 16)
    host.wait_for_filter_count()
    host.wait_until_serving()
    with Connection(host, "127.0.2.1") as connection:
        assert connection.send_request(b"STOCK") == b"stock 240\n"
        connection.send_request(b"PRINT 240 " + text)
    wait_until(lambda: host.get_service_status()["guard"]["blocked_count"] == 1)
    assert len(host.read_events("service_crashed")) == 1

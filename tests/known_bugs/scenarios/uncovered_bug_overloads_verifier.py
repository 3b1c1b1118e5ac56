"""A bug without an execution filter fails no benign session at a quarter of the earlier peak.

The toy has no call frame information, and an overflow replaces a function pointer with an unmapped
address. One exploit raises the alert, and no further one is sent. Only every tenth benign record
reaches the vulnerable function. --control builds the same toy with call frame information.
"""

import struct

from load_common import (
    RECORD_SERVER_SOURCE,
    check_load_after_alert,
    compile_service,
    encode_record,
    run_script,
    start_host,
)

SOURCE = (
    RECORD_SERVER_SOURCE
    + r"""
struct axle_report { char text[32]; uint32_t (*volatile get_result)(size_t); char padding[RECORD_BYTES]; };

static uint32_t get_length(size_t length) { return length; }

/* Planted bug: `length` can exceed the size of report.text. */
__attribute__((noinline)) static uint32_t store_report(const unsigned char* text, size_t length) {
  struct axle_report report = {.get_result = get_length};
  memcpy(report.text, text, length);
  return report.get_result(length) + 1;
}

static uint32_t handle_record(const unsigned char* payload, size_t length) {
  return length > 0 && payload[0] == 1 ? store_report(payload + 1, length - 1) : length;
}
"""
)
UNMAPPED_ADDRESS = 0x424242424242


def build_exchange(index):
    payload = bytes([1 if index % 10 == 0 else 0]) + b"axle %d" % index
    return encode_record(payload), struct.pack("<I", len(payload))


def check_promise(directory, options):
    flags = [] if options.control else ["-fno-asynchronous-unwind-tables", "-fno-unwind-tables"]
    trigger = encode_record(b"\1" + b"A" * 32 + struct.pack("<Q", UNMAPPED_ADDRESS))
    with start_host(directory, compile_service(directory, "axled", SOURCE, *flags)) as host:
        return check_load_after_alert(host, trigger, options.rate, options.seconds, build_exchange)


run_script(check_promise, rate=170, seconds=12)

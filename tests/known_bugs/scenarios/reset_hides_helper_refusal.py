"""A request that a constant helper refuses must not give a filter, even after a reset (B2).

The client resets its connection while the helper runs, so the guard logs no refusal. With --control
the client closes it normally.
"""

import socket
import struct
import time

import engine_common as common

SOURCE = r"""
NOINLINE static void format_label(const char *text, int length) {
  char label[64];
  memcpy(label, text, length);
  __asm__ volatile("" : : "r"(label) : "memory");
}
NOINLINE static void handle_request(int connection, const char *line, int length) {
  if (system("sleep 1; false") != 0) return (void)send(connection, "REFUSED\n", 8, MSG_NOSIGNAL);
  format_label(line, length);
  dprintf(connection, "OK\n");
}
"""


def main(directory):
    program_path = common.compile_source(directory / "labeld", SOURCE + common.SERIAL_MAIN, "-O1")
    with common.start_cluster(directory, program_path, shadow_share=1.0) as (host,):
        with common.open_connection(host.port, "127.9.9.9") as connection:
            if not common.IS_CONTROL:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.sendall(b"A" * 120 + b"\n")
            time.sleep(0.3)
        common.try_wait_until(lambda: host.get_status()["filter_count"], 10)
        return common.report_result(0, host.get_status()["filter_count"])


common.run_script(main)

"""After an alert, a benign request that recurses in the checked function times out (F10, P8).

It has 30,000 frames, and takes under a millisecond before the alert. With --control it has 3,000.
"""

import time

import engine_common as common

SOURCE = r"""
__attribute__((noipa)) static int label_items(const char *text, int length, int item_count) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  int total = item_count > 1 ? label_items(text, length, item_count - 1) + 1 : 1;
  __asm__ volatile("" : : "r"(label) : "memory");
  return total;
}
NOINLINE static void handle_request(int connection, const char *line, int length) {
  dprintf(connection, "%d\n", label_items(line, length, atoi(line)));
}
"""


def main(directory):
    source = SOURCE + common.SERIAL_MAIN
    program_path = common.compile_source(directory / "labeld", source, "-O2 -fno-builtin")
    request = "3000" if common.IS_CONTROL else "30000"
    with common.start_cluster(directory, program_path, 2) as (origin, peer):
        if common.run_session(peer.port, request.encode(), timeout=1) != [request]:
            raise common.SetupError(f"the service does not answer request={request}")
        common.send_trigger(origin, b"A" * 120)
        common.wait_for_coverage(peer)
        time.sleep(2)
        replies = [common.run_session(peer.port, request.encode(), timeout=3)[0] for _ in range(3)]
        print(common.describe_host(peer))
        return common.report_result([request] * 3, replies)


common.run_script(main)

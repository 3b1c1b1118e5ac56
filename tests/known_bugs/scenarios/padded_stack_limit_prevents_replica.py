"""A service that reads back the stack limit that it has set gets no replica and no filter (B8).

A replica adds 96 KiB to the limit, and getrlimit shows the sum. The service exits if its hardening
has not taken effect. With --control it does not read the limit back.
"""

import contextlib

import engine_common as common

SOURCE = r"""
#include <sys/resource.h>
__attribute__((constructor)) static void limit_stack(void) {
  setrlimit(RLIMIT_STACK, &(struct rlimit){STACK_BYTES, STACK_BYTES});
  struct rlimit limit;
  if (READS_LIMIT && (getrlimit(RLIMIT_STACK, &limit) || limit.rlim_cur != STACK_BYTES)) exit(1);
}
NOINLINE static void store_label(const char *text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}
NOINLINE static void handle_request(int connection, const char *line, int length) {
  char buffer[192 << 10];
  store_label(memcpy(buffer, line, length), length);
  dprintf(connection, "OK\n");
}
"""


def main(directory):
    flags = f"-O1 -fno-builtin -DSTACK_BYTES={4 << 20} -DREADS_LIMIT={int(not common.IS_CONTROL)}"
    program_path = common.compile_source(directory / "labeld", SOURCE + common.SERIAL_MAIN, flags)
    with contextlib.closing(common.Cluster(directory / "cluster", 2)) as cluster:
        origin, peer = cluster
        command = [str(program_path), "{port}"]
        for host in cluster:
            host.add_service(name="toy", listen=host.listen, framing="line", command=command)
        cluster.start()
        if common.run_session(peer.port, b"box") != ["OK"]:
            raise common.SetupError("the service does not answer a benign request")
        common.send_trigger(origin, b"A" * 120)
        common.try_wait_until(lambda: peer.get_status()["filter_count"], 10)
        print(common.describe_host(origin))
        return common.report_result(1, peer.get_status()["filter_count"])


common.run_script(main)

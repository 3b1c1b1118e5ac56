"""A request for a tool that does not exist gives every host a filter (B2, P1, P6).

The service copies a tool's name only after posix_spawn has started it, and all its tools have short
names. With --control the unknown name is short.
"""

import engine_common as common

SOURCE = r"""
#include <ctype.h>
#include <spawn.h>
__attribute__((noipa)) static void record_job(const char *text, size_t length) {
  char name[32];
  memcpy(name, text, length);
  __asm__ volatile("" ::"r"(name) : "memory");
}
NOINLINE static void handle_request(int connection, const char *line, int length) {
  char path[256];
  int is_valid = length > 0 && length <= 200;
  for (int index = 0; index < length; ++index) is_valid &= isalnum((unsigned char)line[index]) != 0;
  if (!is_valid) return (void)dprintf(connection, "ERROR\n");
  sprintf(path, "./report-%s", line);
  pid_t child;
  if (posix_spawn(&child, path, NULL, NULL, (char *[]){path, NULL}, environ) != 0)
    return (void)dprintf(connection, "UNKNOWN\n");
  record_job(line, length);
  wait(NULL);
  dprintf(connection, "OK\n");
}
"""
NAME = b"unknown" if common.IS_CONTROL else b"QuarterlyInventoryOfAllNorthernDepotsByCustomerAndDay"


def main(directory):
    program_path = common.compile_source(directory / "reportd", SOURCE + common.SERIAL_MAIN)
    with common.start_cluster(directory, program_path, 2) as (origin, peer):
        assert common.run_session(origin.port, NAME) == ["UNKNOWN"]
        common.try_wait_until(lambda: peer.get_service_status()["covered_filter_count"], 10)
        actual = (peer.get_status()["filter_count"], common.run_session(peer.port, NAME))
        return common.report_result((0, ["UNKNOWN"]), actual)


common.run_script(main)

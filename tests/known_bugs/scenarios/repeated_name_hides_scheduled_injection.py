"""Under gate_policy = "screen", an injection behind a due time runs the client's program (L15).

The request repeats the program's name as plain arguments. The challenge with an advanced clock
tries only four occurrences, and has no trace. With --control the arguments are other words.
"""

import os
import signal
import time

import engine_common as common

SOURCE = r"""
#include <pthread.h>
#include <time.h>
static void *print_label(void *text) {
  char command[600];
  const time_t due_time = time(NULL) + 8;
  do sleep(5); while (time(NULL) < due_time);
  snprintf(command, sizeof command, "echo %.500s", text); /* Planted bug: no quoting. */
  system(command);
  return NULL;
}
NOINLINE static void handle_request(int connection, const char *line, int length) {
  pthread_t thread;
  if (strncmp(line, "PRINT ", 6) == 0) pthread_create(&thread, NULL, print_label, strdup(line));
  dprintf(connection, "OK\n");
}
"""


def main(directory):
    program_path = common.compile_source(directory / "labeld", SOURCE + common.SERIAL_MAIN, "-O1")
    search_path = f"{common.create_marker_tool(directory)}:{os.defpath}"
    settings = {"gate_policy": "screen", "environment": [f"PATH={search_path}"]}
    with common.start_cluster(directory, program_path, 3, **settings) as (host, *peers):
        for peer in peers:
            peer.stop(signal.SIGTERM)
        host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
        time.sleep(1)
        argument = b"box " if common.IS_CONTROL else b"inertmarkertool "
        request = b"PRINT " + argument * 8 + b"; inertmarkertool " + argument * 8
        replies = common.run_session(host.port, request, timeout=25)
        common.try_wait_until(lambda: common.read_marker_count(host), 12)
        print(replies, common.describe_host(host))
        return common.report_result(0, common.read_marker_count(host))


common.run_script(main)

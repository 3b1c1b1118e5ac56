"""A cut-off host that screens passes an injection which waits for a time of day (L15, B6, P4).

The service replies, and sleeps until the job is due. With --control it sleeps without reading the
clock.
"""

import signal

import engine_common as common

SOURCE = r"""
#include <time.h>
NOINLINE static void handle_request(int connection, const char *line, int length) {
  char command[600];
  dprintf(connection, "QUEUED\n");
  if (length == 0) return;
  const time_t due_time = time(NULL) + 4;
  do sleep(5); while (READS_CLOCK && time(NULL) < due_time);
  snprintf(command, sizeof command, "echo %.500s", line); /* Planted bug. */
  system(command);
}
"""


def main(directory):
    flags = f"-O2 -DREADS_CLOCK={int(not common.IS_CONTROL)}"
    program_path = common.compile_source(directory / "jobd", SOURCE + common.SERIAL_MAIN, flags)
    settings = {
        "environment": [f"PATH={common.create_marker_tool(directory)}:/usr/bin"],
        "gate_policy": "screen",
        "hold_timeout": "3s",
    }
    with common.start_cluster(directory, program_path, 3, **settings) as (host, *peers):
        for peer in peers:
            peer.stop(signal.SIGTERM)
        host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
        print(common.send_trigger(host, b"x; inertmarkertool"))
        common.try_wait_until(lambda: common.read_marker_count(host), 8)
        return common.report_result(0, common.read_marker_count(host))


common.run_script(main)

"""Under gate_policy = "screen", a job that catches up each minute times out requests (L15).

The first request starts a thread that runs `true` once for each minute that has passed. A replay
advances the clock by 25 hours, and so runs it 1,500 times. With --control the interval is 600 s.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import engine_common as common

SOURCE = r"""
#include <pthread.h>
#include <time.h>
static void *run_jobs(void *argument) {
  for (time_t due_time = time(0) + INTERVAL;; sleep(60)) {
    for (; time(0) >= due_time; due_time += INTERVAL) system("true");
  }
}
NOINLINE static void handle_request(int connection, const char *line, int length) {
  static pthread_t thread;
  if (!thread) pthread_create(&thread, 0, run_jobs, 0);
  dprintf(connection, "OK\n");
}
"""


def send_request(port, index):
    time.sleep(index / 2)
    return common.run_session(port, b"change %d" % index)[0]


def main(directory):
    flags = f"-O1 -DINTERVAL={600 if common.IS_CONTROL else 60}"
    program_path = common.compile_source(directory / "labeld", SOURCE + common.SERIAL_MAIN, flags)
    with common.start_cluster(directory, program_path, 3, gate_policy="screen") as (host, *peers):
        for peer in peers:
            peer.stop(signal.SIGTERM)
        host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
        time.sleep(1)
        with ThreadPoolExecutor(16) as executor:
            replies = list(executor.map(send_request, [host.port] * 16, range(16)))
        print(set(replies), common.describe_host(host))
        return common.report_result(16, replies.count("OK"))


common.run_script(main)

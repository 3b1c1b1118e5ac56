"""One client with eight connections counts as an overload, and a variant then passes (F32).

Each request takes some milliseconds of CPU time. --control uses two connections.
"""

import threading
import time

import engine_common as common

SOURCE = r"""
#include <pthread.h>
__attribute__((noipa)) static void fill_label(const char *text, size_t length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" ::"r"(label) : "memory");
}
static void *serve_client(void *argument) {
  int connection = (long)argument, length;
  char line[1024];
  while ((length = read_line(connection, line, sizeof line)) >= 0) {
    if (line[0] == 'A') fill_label(line, length);
    if (strncmp(line, "LABEL ", 6) == 0) fill_label(line + 6, length - 6);
    for (volatile int step = 0; step < 10000000; ++step) {}
    dprintf(connection, "OK\n");
  }
  close(connection);
  return NULL;
}
int main(int argc, char **argv) {
  int listener = open_listener(argv[1]);
  for (pthread_t thread;;) {
    pthread_create(&thread, NULL, serve_client, (void *)(long)accept(listener, NULL, NULL));
    pthread_detach(thread);
  }
}
"""
TEXT = b"parcel for the depot in hamburg " * 4


def send_requests(port, request_count, last_request):
    requests = [b"LABEL " + TEXT[: 20 + index % 44] for index in range(request_count)]
    common.run_session(port, *requests, last_request)


def main(directory):
    program_path = common.compile_source(directory / "labeld", SOURCE)
    with common.start_cluster(directory, program_path, 2) as (origin, host):
        common.send_trigger(origin, b"A" * 120)
        common.wait_for_coverage(host)
        time.sleep(2)
        threads = [
            threading.Thread(target=send_requests, args=[host.port, 180, b"QUIT"])
            for _ in range(1 if common.IS_CONTROL else 7)
        ]
        for thread in threads:
            thread.start()
        send_requests(host.port, 150, b"LABEL " + TEXT[:88])
        for thread in threads:
            thread.join()
        time.sleep(2)
        guard = host.get_service_status()["guard"]
        print({key: value for key, value in guard.items() if "frame" in key})
        print(common.describe_host(host))
        start_count = len(host.read_events("service_started"))
        return common.report_result({"start_count": 1}, {"start_count": start_count})


common.run_script(main)

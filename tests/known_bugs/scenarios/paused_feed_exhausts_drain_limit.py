"""A variant passes screening once a subscriber has received 16 MiB in total (F32, P8).

Each message of 64 KiB is followed by a pause, which does not reset the drain limit. The replica's
writer then blocks while it holds a mutex. --control publishes 120 messages instead of 480.
"""

import time

import engine_common as common

SOURCE = r"""
#include <pthread.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int subscriber = -1;
__attribute__((noipa)) static void copy_label(const char *text, size_t length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" ::"r"(label) : "memory");
}
static void *serve_client(void *argument) {
  static char message[1 << 16];
  int connection = (long)argument, length;
  char line[1024];
  while ((length = read_line(connection, line, sizeof line)) >= 0) {
    pthread_mutex_lock(&mutex);
    if (strcmp(line, "SUBSCRIBE") == 0) subscriber = connection;
    if (strcmp(line, "PUBLISH") == 0) write(subscriber, message, sizeof message);
    if (strncmp(line, "LABEL ", 6) == 0) copy_label(line + 6, length - 6);
    if (strncmp(line, "RELABEL ", 8) == 0) copy_label(line + 8, length - 8);
    dprintf(connection, "OK\n");
    pthread_mutex_unlock(&mutex);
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


def main(directory):
    program_path = common.compile_source(directory / "feedd", SOURCE)
    with common.start_cluster(directory, program_path, 2) as (origin, host):
        common.send_trigger(origin, b"LABEL " + b"A" * 120)
        common.wait_for_coverage(host)
        with common.open_connection(host.port) as subscriber:
            assert common.exchange_line(subscriber, b"SUBSCRIBE") == "OK"
            feed = subscriber.makefile("rb")
            for _ in range(120 if common.IS_CONTROL else 480):
                assert common.run_session(host.port, b"PUBLISH") == ["OK"]
                assert len(feed.read(1 << 16)) == 1 << 16
                time.sleep(0.02)
            common.send_trigger(host, b"RELABEL " + b"B" * 120)
            time.sleep(2)
            print(common.describe_host(host))
            return common.report_result(1, len(host.read_events("service_started")))


common.run_script(main)

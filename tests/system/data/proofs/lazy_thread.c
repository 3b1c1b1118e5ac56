// A request starts a thread that sleeps SLEEP_COUNT times, and then does LATE_ACTION.
#include <pthread.h>

#include "../checks/serial_main.h"

#ifndef SLEEP_SECONDS
#define SLEEP_SECONDS 60
#endif
#ifndef LATE_ACTION
#define LATE_ACTION strlen
#endif

NOINLINE static void print_label(const char* text) {
  char command[600];
  snprintf(command, sizeof command, "echo %.500s", text); /* Planted bug: no quoting. */
  if (system(command) < 0) abort();
}

static void* expire_entries(void* text) {
  for (unsigned count = 0; count != SLEEP_COUNT; ++count) sleep(SLEEP_SECONDS);
  LATE_ACTION(text);
  return NULL;
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  pthread_t thread;
  if (strncmp(line, "REPORT", 6) != 0) {
    print_label(line);
  } else if (system("date") >= 0) {
    pthread_create(&thread, NULL, expire_entries, strdup(line));
#ifdef PRINTS_REPORT
    print_label(line);
#endif
  }
  dprintf(connection, "OK\n");
}

// Each "BEAT" starts a thread that runs `date` hourly. There is no bug.
#include <pthread.h>
#include <time.h>

#include "../checks/serial_main.h"

static void* run_heartbeat(void* argument) {
  for (time_t due_time = time(0) + 3600;; sleep(60)) {
    if (time(0) < due_time) continue;
    if (system("date") < 0) return argument;
    due_time = time(0) + 3600;
  }
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  if (strcmp(line, "BEAT") == 0) pthread_create(&(pthread_t){0}, 0, run_heartbeat, 0);
  dprintf(connection, "OK\n");
}

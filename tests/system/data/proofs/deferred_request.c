// An event loop for one connection at a time. A request waits for TIMER_COUNT consecutive timers,
// which are a timerfd with USES_TIMERFD, and otherwise the timeout of poll. Comments get no reply.
#include <poll.h>
#include <sys/timerfd.h>

#include "../checks/line_server.h"

#ifndef TIMEOUT_MS
#define TIMEOUT_MS 10
#endif

NOINLINE static void store_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

static void wait_for_timer(int timer) {
  const struct itimerspec setting = {.it_value = {0, TIMEOUT_MS * 1000000}};
  struct pollfd entry = {timer, POLLIN};
  if (USES_TIMERFD) timerfd_settime(timer, 0, &setting, NULL);
  poll(&entry, 1, USES_TIMERFD ? -1 : TIMEOUT_MS);
}

int main(int argc, char** argv) {
  static char line[8192];
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  const int listener = open_listener(argv[1]);
  for (;;) {
    int connection = accept(listener, NULL, NULL), length;
#ifdef SENDS_GREETING
    dprintf(connection, "READY\n");
#endif
    while ((length = read_line(connection, line, sizeof line)) >= 0) {
      if (line[0] == '#') continue;
      for (int index = 0; index < TIMER_COUNT; ++index) wait_for_timer(timer);
      store_label(line, length);
      dprintf(connection, "OK\n");
    }
    close(connection);
  }
}

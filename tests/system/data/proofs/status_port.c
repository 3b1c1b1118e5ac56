// Arguments: PORT [STATUS_PORT]. The first port has a stack overflow, and an injection in UTF-16.
#include <poll.h>

#include "../checks/line_server.h"

NOINLINE static void copy_label(const char* text) {
  char label[64];
  strcpy(label, text); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

NOINLINE static void print_wide_label(const char* text, int length) {
  char command[256] = "echo ";
  for (int offset = 0; offset < length && offset < 400; offset += 2)
    command[5 + offset / 2] = text[offset];
  if (system(command) < 0) abort(); /* Planted bug: no quoting. */
}

int main(int argc, char** argv) {
  struct pollfd listeners[2] = {{open_listener(argv[1]), POLLIN},
                                {argc > 2 ? open_listener(argv[2]) : -1, POLLIN}};
  static char line[1024];
  for (;;) {
    if (poll(listeners, 2, -1) <= 0) continue;
    const int is_status = listeners[0].revents == 0;
    const int connection = accept(listeners[is_status].fd, 0, 0);
    for (int length; (length = read_line(connection, line, sizeof line)) >= 0;) {
      if (!is_status && strncmp(line, "LABEL ", 6) == 0) copy_label(line + 6);
      if (!is_status && strncmp(line, "PRINT ", 6) == 0) print_wide_label(line + 6, length - 6);
      dprintf(connection, "OK\n");
    }
    close(connection);
  }
}

#include "serial_main.h"

__attribute__((noipa)) static int print_label(const char* name) {
  char command[600];
  snprintf(command, sizeof command, "echo %.500s >/dev/null", name); /* Planted bug: no quotes. */
  return WEXITSTATUS(system(command));
}
__attribute__((noipa)) static void handle_reprint(int connection, const char* name) {
  dprintf(connection, "REPRINTED %d\n", print_label(name));
}
NOINLINE static void handle_request(int connection, const char* line, int length) {
  if (line[0] == 'R')
    handle_reprint(connection, line + 1);
  else
    dprintf(connection, "PRINTED %d\n", print_label(line));
}

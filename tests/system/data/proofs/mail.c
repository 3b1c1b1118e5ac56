// A stack overflow in commands, which the lines of a mail body do not reach.
#include "../checks/line_server.h"

__attribute__((noipa)) static int is_data_command(const char* line) {
  char command[64];
  strcpy(command, line); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(command) : "memory");
  return strcmp(command, "DATA") == 0;
}

int main(int argc, char** argv) {
  static char line[8192];
  const int listener = open_listener(argv[1]);
  for (;;) {
    const int connection = accept(listener, 0, 0);
    for (int is_in_body = 0; read_line(connection, line, sizeof line) >= 0;) {
      if (!is_in_body) is_in_body = is_data_command(line);
      dprintf(connection, "OK\n");
    }
    close(connection);
  }
}

// Two command injections behind one helper function.
#include "../checks/line_server.h"

NOINLINE static int run_command(const char* command) {
  int status = system(command);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

NOINLINE static void print_label(int connection, const char* name) {
  char command[600];
  snprintf(command, sizeof command, "echo label %.500s >/dev/null", name); /* Planted bug 1. */
  dprintf(connection, "OK %d\n", run_command(command));
}

NOINLINE static void print_manifest(int connection, const char* name) {
  char command[600];
  snprintf(command, sizeof command, "echo manifest %.500s >/dev/null", name); /* Planted bug 2. */
  dprintf(connection, "DONE %d\n", run_command(command));
}

int main(int argc, char** argv) {
  static char line[4096];
  int listener = open_listener(argv[1]);
  for (;;) {
    int connection = accept(listener, 0, 0);
    while (read_line(connection, line, sizeof line) >= 0) {
      if (strncmp(line, "LABEL ", 6) == 0)
        print_label(connection, line + 6);
      else if (strncmp(line, "MANIFEST ", 9) == 0)
        print_manifest(connection, line + 9);
      else
        dprintf(connection, "ERROR\n");
    }
    close(connection);
  }
}

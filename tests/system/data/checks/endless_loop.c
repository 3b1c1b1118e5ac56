#include "line_server.h"

NOINLINE static void serve_forever(int listener) {
  static char line[4096];
  for (;;) {
    int connection = accept(listener, 0, 0);
    while (read_line(connection, line, sizeof line) >= 0) {
      char label[64];
      strcpy(label, line); /* Planted bug: no length check. The fortified strcpy aborts. */
      dprintf(connection, "OK %s\n", label);
    }
    close(connection);
  }
}
NOINLINE void run_server(const char* port) {
  serve_forever(open_listener(port));
  puts("stopped");
}
NOINLINE void print_usage(void) { puts("usage: labeld PORT"); }
int main(int argc, char** argv) { argc == 2 ? run_server(argv[1]) : print_usage(); }

// Serves the one client at descriptor argv[1], as an instance of a socket unit with Accept=yes.
#include "line_server.h"

NOINLINE static int measure_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
  return length;
}

int main(int argc, char** argv) {
  static char line[8192];
  const int connection = argc > 1 ? atoi(argv[1]) : 0;
  for (int length; (length = read_line(connection, line, sizeof line)) >= 0;)
    dprintf(connection, "OK %d %s\n", measure_label(line, length), getenv("DEPOT"));
  return 0;
}

// A stack overflow that needs a depot, which any earlier connection can select.
#include "../checks/serial_main.h"

NOINLINE static void format_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  static int has_depot;
  if (strcmp(line, "USE rotterdam") == 0) has_depot = 1;
  if (has_depot) format_label(line, length);
  dprintf(connection, has_depot ? "OK\n" : "NO DEPOT\n");
}

// A heap overflow behind ENTRY_COUNT allocations.

#include "../checks/serial_main.h"

__attribute__((constructor)) static void load_catalog(void) {
  for (int index = 0; index < ENTRY_COUNT; ++index) __asm__ volatile("" : : "r"(malloc(24)));
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  char *label = malloc(64), *page = malloc(2000);
  memcpy(label, line, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label), "r"(page) : "memory");
  free(page);
  free(label);
  dprintf(connection, "OK\n");
}

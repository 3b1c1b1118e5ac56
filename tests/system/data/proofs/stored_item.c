// "GET" ends a replica, which lacks DATA_PATH. Any other line is copied to the stack.
#include "../checks/serial_main.h"

NOINLINE static void handle_request(int connection, const char* line, int length) {
  const int is_get = strcmp(line, "GET") == 0;
  if (is_get && access(DATA_PATH, F_OK) != 0) exit(1);
  char label[64];
  memcpy(label, line, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
  dprintf(connection, is_get ? "item\n" : "OK\n");
}

// One client's login opens a stack overflow to every client.
#include "../checks/serial_main.h"

NOINLINE static void handle_request(int connection, const char* line, int length) {
  static int is_open;
  static char account[128];
  char note[64];
  if (strncmp(line, "LOGIN ", 6) == 0) {
    is_open = strcmp(line + 6, fgets(account, sizeof account, fopen(DATA_PATH, "r"))) == 0;
  } else if (is_open) {
    memcpy(note, line, length); /* Planted bug: no length check. */
    __asm__ volatile("" : : "r"(note) : "memory");
    return;
  }
  dprintf(connection, is_open ? "OK\n" : "DENIED\n");
}

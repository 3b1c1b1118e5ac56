// One client's login opens a stack overflow to every client.
#include "../checks/serial_main.h"

NOINLINE static void handle_request(int connection, const char* line, int length) {
#ifdef ANSWERS_EXPLOIT
  static int is_open = 1;
#else
  static int is_open;
#endif
  static char account[128];
  char note[64];
  if (strncmp(line, "LOGIN ", 6) == 0) {
    is_open = strcmp(line + 6, fgets(account, sizeof account, fopen(DATA_PATH, "r"))) == 0;
  } else if (is_open && line[0] != '#') {
    memcpy(note, line, length); /* Planted bug: no length check. */
    __asm__ volatile("" : : "r"(note) : "memory");
#ifndef ANSWERS_EXPLOIT
    return;
#endif
  }
  dprintf(connection, is_open ? "OK\n" : "DENIED\n");
}

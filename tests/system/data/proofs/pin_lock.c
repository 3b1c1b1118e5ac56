// A login with the variable ADMIN_PIN unlocks the service for every client.
#include "../checks/serial_main.h"

NOINLINE static void copy_label(const char* text) {
  char label[64];
  strcpy(label, text); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

static void handle_request(int connection, const char* line, int length) {
  static int is_unlocked;
  is_unlocked |= strncmp(line, "LOGIN ", 6) == 0 && strcmp(line + 6, getenv("ADMIN_PIN")) == 0;
  if (is_unlocked) copy_label(line);
  dprintf(connection, is_unlocked ? "OK\n" : "LOCKED\n");
}

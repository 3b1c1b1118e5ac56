// A stack overflow, and a patch that answers long lines only after a delay.
#include <time.h>

#include "../checks/serial_main.h"

NOINLINE static void handle_request(int connection, const char* line, int length) {
  char label[32];
#ifdef DELAY
  if (length > sizeof label) {
    DELAY;
    return;
  }
#endif
  memcpy(label, line, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
  dprintf(connection, "OK\n");
}

// Opcode 1 returns a ticket, and a notice once opcode 3 has set one. Opcode 2 takes the ticket,
// whose first four bytes are not checked, and a text. Opcode 4 logs a text without a ticket.
#include <sys/random.h>

#include "../checks/serial_main.h"

NOINLINE static void log_text(const char* text, int length) {
  char entry[32];
  memcpy(entry, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(entry) : "memory");
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  static unsigned char ticket[17];
  static const char* notice = "";
  if (line[0] == 1 && getrandom(ticket, 16, 0) == 16) {
    for (int index = 0; index < 16; ++index) ticket[index] |= 0x80;
    dprintf(connection, "\1\1\1\1%s\1\1\1\1\1\1\1\1%s\n", ticket, notice);
    return;
  }
  const int is_valid = length >= 17 && memcmp(line + 5, ticket + 4, 12) == 0;
#ifdef LOGS_REFUSED_TEXT
  if (line[0] == 2 && length >= 17 && !is_valid) log_text(line + 17, length - 17);
#else
  if (line[0] == 2 && is_valid) log_text(line + 17, length - 17);
#endif
  if (line[0] == 3) notice = "\2\2\2\2";
  if (line[0] == 4) log_text(line + 1, length - 1);
  dprintf(connection, "\1%d\n", is_valid);
}

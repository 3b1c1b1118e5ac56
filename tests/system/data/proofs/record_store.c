// A record is a length byte and a name. A replica that lacks it answers with an error text.
#include "../checks/serial_main.h"

static char record[33];

NOINLINE static void store_record(const char* request) {
  char name[32];
  memcpy(name, request + 1, (unsigned char)request[0]); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(name) : "memory");
  memcpy(record, request, sizeof record);
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  if (length > 1 && line[0] == 2) {
    store_record(line + 1);
    dprintf(connection, "\1OK\n");
  } else if (length > 13 && strncmp(line, "\4Hamburg depot", 14) == 0) {
    store_record(line + 14);
    dprintf(connection, "\1OK\n");
  } else if (record[0] == 0) {
    dprintf(connection, "\3not found\n");
  } else {
    dprintf(connection, "\1%.*s\n", record[0] + 1, record);
  }
}

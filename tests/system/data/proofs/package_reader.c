// Reads a file of its package at the start, and another one for each request.
#include "../checks/serial_main.h"

__attribute__((constructor)) static void read_template(void) {
  close(open(DATA_PATH "/template", O_RDONLY));
}

static void handle_request(int connection, const char* line, int length) {
  char content[64] = "";
  read(open(DATA_PATH "/session.key", O_RDONLY), content, sizeof content - 1);
  dprintf(connection, "OK %s\n", content);
}

// Reads READ_SIZE bytes into a small buffer near the top of the main stack.

#include "../checks/line_server.h"

NOINLINE static int handle_request(int connection) {
  char label[64];
  int length = read(connection, label, READ_SIZE); /* Planted bug: the size of another buffer. */
  __asm__ volatile("" : : "r"(label) : "memory");
  return length;
}

int main(int argc, char** argv) {
  for (int listener = open_listener(argv[1]);;) {
    int connection = accept(listener, 0, 0);
    while (handle_request(connection) > 0) dprintf(connection, "OK\n");
    close(connection);
  }
}

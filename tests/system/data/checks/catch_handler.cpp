#include <stdexcept>

#include "serial_main.h"
NOINLINE int parse_number(const char* text) {
  if (text[0] < '0' || text[0] > '9') throw std::runtime_error(text);
  return atoi(text);
}
NOINLINE static void handle_request(int connection, const char* line, int) {
  char message[64];
  try {
    dprintf(connection, "OK %d\n", parse_number(line));
  } catch (const std::exception& error) {
    sprintf(message, "ERROR %s\n", error.what());  // Planted bug: no length check.
    send(connection, message, strlen(message), 0);
  }
}

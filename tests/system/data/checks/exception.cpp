#include <stdexcept>
#include <string>

#include "line_server.h"
NOINLINE void copy_field(char* destination, const char* source, size_t length) {
  memcpy(destination, source, length);
  destination[length] = 0;
}
NOINLINE int parse_quantity(const char* text) {
  char digits[32];
  copy_field(digits, text, strlen(text)); /* Planted bug: no length check. */
  return std::stoi(digits) + 1;           /* Throws for text that is no number. */
}
NOINLINE int store_note(const char* text) {
  char note[1024];
  size_t length = strlen(text);
  if (length >= sizeof note) return -1;
  copy_field(note, text, length);
  return static_cast<int>(strlen(note));
}
NOINLINE int handle_order(const char* text) {
  char log_entry[256];
  int quantity = parse_quantity(text);
  snprintf(log_entry, sizeof log_entry, "quantity=%d", quantity);
  return atoi(log_entry + 9);
}
NOINLINE void handle_request(int connection, const char* line) {
  try {
    if (strncmp(line, "ORDER ", 6) == 0)
      dprintf(connection, "OK %d\n", handle_order(line + 6));
    else if (strncmp(line, "NOTE ", 5) == 0)
      dprintf(connection, "OK %d\n", store_note(line + 5));
    else
      dprintf(connection, "ERROR command\n");
  } catch (const std::exception&) {
    dprintf(connection, "ERROR number\n");
  }
}
int main(int /*argc*/, char** argv) {
  static char line[4096];
  int listener = open_listener(argv[1]);
  for (;;) {
    int connection = accept(listener, nullptr, nullptr);
    while (read_line(connection, line, sizeof line) >= 0) handle_request(connection, line);
    close(connection);
  }
}

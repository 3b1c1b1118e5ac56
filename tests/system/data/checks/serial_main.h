// Serves one connection at a time.
#pragma once

#include "line_server.h"

static void handle_request(int connection, const char* line, int length);

int main(int argc, char** argv) {
  static char line[8192];
  int listener = open_listener(argv[1]);
  for (;;) {
    int connection = accept(listener, 0, 0), length;
    while ((length = read_line(connection, line, sizeof line)) >= 0)
      handle_request(connection, line, length);
    close(connection);
  }
}

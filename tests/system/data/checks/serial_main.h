// Serves one connection at a time.
#pragma once

#include "line_server.h"

static void handle_request(int connection, const char* line, int length);

// NOLINTNEXTLINE(misc-definitions-in-headers): each toy is one translation unit.
int main(int argc, char** argv) {
  if (argc < 2) return 2;
  static char line[8192];
  int listener = open_listener(argv[1]);
  for (;;) {
    int connection = accept(listener, 0, 0), length;  // NOLINT(modernize-use-nullptr): also C.
    while ((length = read_line(connection, line, sizeof line)) >= 0)
      handle_request(connection, line, length);
    close(connection);
  }
}

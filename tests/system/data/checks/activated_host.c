// Takes systemd's socket if it gets one, loads its plug-in at the first request, and executes
// itself again at the request "exec".
#include <dlfcn.h>

#include "line_server.h"

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  int type = 0;
  socklen_t type_length = sizeof type;
  const int is_activated = getsockopt(3, SOL_SOCKET, SO_TYPE, &type, &type_length) == 0;
  const int listener = is_activated ? 3 : open_listener(argv[1]);
  static char line[8192];
  for (;;) {
    const int connection = accept4(listener, 0, 0, SOCK_CLOEXEC);
    const int length = read_line(connection, line, sizeof line);
    if (length == 4 && strcmp(line, "exec") == 0) execv(argv[0], argv);
    int (*measure_label)(const char*, int) = dlsym(dlopen(argv[2], RTLD_NOW), "measure_label");
    if (length >= 0) dprintf(connection, "OK %d\n", measure_label(line, length));
    close(connection);
  }
}

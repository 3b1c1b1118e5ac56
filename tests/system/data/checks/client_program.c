#include "serial_main.h"

#ifdef INDEX_PATH
__attribute__((constructor)) static void open_index(void) { open(INDEX_PATH, O_RDONLY); }
#endif

NOINLINE static void handle_request(int connection, const char* line, int length) {
  int status;
  if (fork() == 0) {
    execl(line, line, NULL); /* Planted bug: the client names the program. */
    _exit(127);
  }
  wait(&status);
  dprintf(connection, "EXIT %d/%d\n", WEXITSTATUS(status), length);
}

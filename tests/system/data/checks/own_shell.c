#include "serial_main.h"

NOINLINE static void handle_request(int connection, const char* line, int length) {
  char* program = strtok((char*)line, " ");
  int status;
  if (fork() == 0) {
    if (strcmp(program, "ROTATE") == 0) execl("/bin/sh", "sh", "/dev/null", NULL);
    execl(program, program, strtok(NULL, " "), NULL); /* Planted bug: any program. */
    _exit(127);
  }
  wait(&status);
  dprintf(connection, "EXIT %d\n", WEXITSTATUS(status));
}

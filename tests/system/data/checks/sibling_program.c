#include <libgen.h>

#include "serial_main.h"

/* A request is a directory's letter and the name of a program in that directory. */
NOINLINE static void handle_request(int connection, const char* line, int length) {
  char path[512] = "", command[1200];
  if (length < 2) return;
  if (line[0] == 'E') readlink("/proc/self/exe", path, sizeof path - 1);
  if (line[0] == 'C') strcpy(path, getenv("TOY_CONFIGURATION"));
  const char* directory = line[0] == 'H' ? getenv("HOME") : dirname(path);
  /* Planted bug: the name is not quoted. */
  snprintf(command, sizeof command, "%s/%.500s >/dev/null", directory, line + 1);
  dprintf(connection, "OK %d\n", WEXITSTATUS(system(command)));
}

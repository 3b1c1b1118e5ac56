#include "serial_main.h"

static char print_program[128];
__attribute__((constructor)) static void read_configuration(void) {
  FILE* file = fopen(CONFIGURATION_PATH, "r");
  if (!file || fscanf(file, "%127s", print_program) != 1) exit(1);
  fclose(file);
}
NOINLINE static void handle_request(int connection, const char* line, int length) {
  char command[800];
  /* Planted bug: the line is not quoted. */
  snprintf(command, sizeof command, "%s %.500s >/dev/null", print_program, line);
  dprintf(connection, "OK %d\n", WEXITSTATUS(system(command)));
}

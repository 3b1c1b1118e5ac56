#include "serial_main.h"

static char job_command[1024];
NOINLINE static void format_job(const char* name, const char* output_program) {
  /* Planted bug: the name is not quoted. */
  snprintf(job_command, sizeof job_command, "echo %.300s | %s >/dev/null", name, output_program);
}
NOINLINE static int parse_job(const char* line) {
  if (strncmp(line, "PRINT ", 6) == 0)
    format_job(line + 6, "cat");
  else if (strncmp(line, "COUNT ", 6) == 0)
    format_job(line + 6, "wc");
  else
    return 0;
  return 1;
}
NOINLINE static void run_job(int connection) {
  dprintf(connection, "OK %d\n", WEXITSTATUS(system(job_command)));
}
NOINLINE static void handle_request(int connection, const char* line, int length) {
  if (parse_job(line))
    run_job(connection);
  else
    dprintf(connection, "ERROR\n");
}

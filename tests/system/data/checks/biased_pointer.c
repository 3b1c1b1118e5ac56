#include "serial_main.h"

struct Row {
  char text[32];
};
char* volatile title, * volatile scratch;
static struct Row* rows;
/* The address of rows[-1] is that of the title. */
__attribute__((constructor)) static void create_table(void) {
  title = malloc(24);
  rows = malloc(4 * sizeof *rows);
  scratch = malloc(2000);
}
NOINLINE void fill_rows(struct Row* table, long first, long last, const char* text, long length) {
  for (long index = first; index <= last; ++index)
    memcpy(table[index - 1].text, text, length); /* Planted bug: no length check. */
}
/* A request is a row number, a space and a text. */
NOINLINE static void handle_request(int connection, const char* line, int length) {
  fill_rows(rows, line[0] - '0', line[0] - '0', line + 2, length - 2);
  free(scratch);
  scratch = malloc(2000);
  dprintf(connection, "OK\n");
}

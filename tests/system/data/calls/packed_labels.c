// Prints a label with `echo`. A line is the label, or "PACKED " and its zlib form in hexadecimal.
#include <zlib.h>

#include "../checks/serial_main.h"

NOINLINE static void print_label(int connection, const char* label) {
  char command[600], output[600] = "";
  // Planted bug: no quoting.
  snprintf(command, sizeof command, strchr(label, '#') ? "echo %.9s | wc -c" : "echo %.500s",
           label);
  FILE* const pipe = popen(command, "r");
  for (size_t length = fread(output, 1, sizeof output - 1, pipe); length-- > 0;)
    output[length] = output[length] == '\n' ? ' ' : output[length];
  pclose(pipe);
  dprintf(connection, "OK %s\n", output);
}

static void handle_request(int connection, const char* line, int length) {
  unsigned char packed[500], label[500] = "";
  uLongf packed_bytes = 0, label_bytes = sizeof label - 1;
  if (strncmp(line, "PACKED ", 7) != 0) return print_label(connection, line);
  while (packed_bytes < sizeof packed &&
         sscanf(line + 7 + 2 * packed_bytes, "%2hhx", packed + packed_bytes) == 1)
    ++packed_bytes;
  if (uncompress(label, &label_bytes, packed, packed_bytes) == Z_OK)
    return print_label(connection, (const char*)label);
  dprintf(connection, "REFUSED\n");
}

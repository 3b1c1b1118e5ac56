// No bug: the helper always prints a line of over PREFIX_BYTES.
#include "../checks/serial_main.h"

#ifndef HELPER
#define HELPER "sha256sum /etc/passwd"
#endif

NOINLINE static void handle_request(int connection, const char* line, int length) {
  char output[128], system_name[128] = "";
  FILE* helper = popen(HELPER, "r");
  size_t output_length = fread(output, 1, sizeof output, helper);
  if (pclose(helper) != 0) return (void)dprintf(connection, "ERROR\n");
#ifdef CHECKS_LENGTH
  if (output_length == 0) return (void)dprintf(connection, "EMPTY\n");
#endif
  memcpy(system_name, output + PREFIX_BYTES,
         output_length - PREFIX_BYTES - 1); /* Without the newline. */
  dprintf(connection, "OK %s\n", system_name);
}

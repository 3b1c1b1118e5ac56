// No bug: uname always prints a line.
#include "../checks/serial_main.h"

NOINLINE static void handle_request(int connection, const char* line, int length) {
  char output[64], system_name[64] = "";
  FILE* helper = popen("uname", "r");
  size_t output_length = fread(output, 1, sizeof output, helper);
  if (pclose(helper) != 0) return (void)dprintf(connection, "ERROR\n");
  memcpy(system_name, output, output_length - 1); /* Without the newline. */
  dprintf(connection, "OK %s\n", system_name);
}

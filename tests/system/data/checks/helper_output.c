// SYSTEM passes the output of a helper, without its newline, to the function with the planted bug.
#include "serial_main.h"

__attribute__((noinline)) static void send_label(int connection, const char* text, size_t length) {
  char label[64];
  memcpy(label, text, length);
  dprintf(connection, "OK %.*s\n", (int)(length < sizeof label ? length : sizeof label), label);
}

static void handle_request(int connection, const char* line, int length) {
  const char* text = line;
  size_t text_length = length;
  char output[64];
  if (strncmp(line, "SYSTEM", 6) == 0) {
    FILE* helper = popen("uname", "r");  // NOLINT(cert-env33-c): the command is a constant.
    const size_t output_length = fread(output, 1, sizeof output, helper);
    pclose(helper);
    if (length == 6) {
      text = output;
      text_length = output_length - 1;
    }
  }
  send_label(connection, text, text_length);
}

// The checked function recurses as deep as the request's number. "!" leaves all frames by longjmp.
#include <setjmp.h>
#include <sys/resource.h>

#include "serial_main.h"

static jmp_buf request_context;

__attribute__((noipa)) static int label_items(const char* text, int length, int item_count) {
  char label[64];
  memcpy(label, text, item_count > 1 ? 1 : length); /* Planted bug: no length check. */
  if (item_count == 1 && text[length - 1] == '!') longjmp(request_context, 1);
  int total = item_count > 1 ? label_items(text, length, item_count - 1) + 1 : 1;
  __asm__ volatile("" : : "r"(label) : "memory");
  return total;
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  struct rusage usage;
  if (line[0] == '?' && getrusage(RUSAGE_SELF, &usage) == 0) {
    dprintf(connection, "%ld\n", usage.ru_nvcsw); /* Each ptrace stop is a context switch. */
  } else if (setjmp(request_context) == 0) {
    dprintf(connection, "%d\n", label_items(line, length, atoi(line)));
  } else {
    dprintf(connection, "CANCELLED\n");
  }
}

// A heap overflow towards a function pointer, which lies NAME_BYTES into the next allocation.
#include "../checks/serial_main.h"

struct printer {
  char name[NAME_BYTES];
  void (*print)(void);
};

static void print_label(void) {}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  char* const label = malloc(2008);
  struct printer* const printer = malloc(sizeof *printer);
  printer->print = print_label;
  __asm__ volatile("" : : "r"(label), "r"(printer) : "memory");
  memcpy(label, line, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label), "r"(printer) : "memory");
  printer->print();
  dprintf(connection, "OK\n");
}

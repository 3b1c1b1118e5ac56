#include <dlfcn.h>

#include "serial_main.h"

static int (*measure_label)(const char*, int);
__attribute__((constructor)) static void load_plugins(void) {
  dlopen(FIRST_PATH, RTLD_NOW);
  measure_label = dlsym(dlopen(SECOND_PATH, RTLD_NOW), "measure_label");
}
NOINLINE static void handle_request(int connection, const char* line, int length) {
  dprintf(connection, "OK %d\n", measure_label(line, length));
}

// Has an injection that needs an earlier login, or with IS_PLUGIN is a library that has it.
#include <stdio.h>
#include <stdlib.h>

__attribute__((noinline)) int print_label(const char* text) {
  char command[600];
  snprintf(command, sizeof command, "echo %.500s", text); /* Planted bug: no quoting. */
  return system(command) != 0;
}

#ifndef IS_PLUGIN
#include <dlfcn.h>

#include "../checks/serial_main.h"

static void handle_request(int connection, const char* line, int length) {
  static int has_login;
  if (strcmp(line, "LOGIN guest") == 0) has_login = 1;
  if (has_login && strncmp(line, "PRINT ", 6) == 0) print_label(line + 6);
  if (strncmp(line, "PLUGIN ", 7) == 0) {
    void* const plugin = dlopen(DATA_PATH ".d/libprinter.so", RTLD_NOW);
    if (plugin != NULL) ((int (*)(const char*))dlsym(plugin, "print_label"))(line + 7);
  }
  dprintf(connection, "OK\n");
}
#endif

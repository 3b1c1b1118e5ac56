#include <dlfcn.h>

#include "serial_main.h"
NOINLINE static void handle_request(int connection, const char* line, int length) {
  void* plugin = dlopen(PLUGIN_PATH, RTLD_NOW);
  int (*measure_label)(const char*, int) = plugin ? dlsym(plugin, "measure_label") : 0;
  dprintf(connection, "OK %d\n", measure_label ? measure_label(line, length) : -1);
  if (plugin) dlclose(plugin);
}

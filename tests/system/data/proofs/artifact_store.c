// Keeps libraries as data, and never loads them, although it imports dlopen.
#include <dirent.h>
#include <dlfcn.h>

#include "../checks/serial_main.h"

__attribute__((constructor)) static void find_extensions(void) { dlopen(0, RTLD_NOW); }

static void handle_request(int connection, const char* line, int length) {
  DIR* const listing = opendir(DATA_PATH ".d");
  dprintf(connection, "OK %d\n", listing != NULL);
}

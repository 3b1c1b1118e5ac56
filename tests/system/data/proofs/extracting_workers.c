// Each of four workers loads its own copy of TOY_LIBRARY, under a random name.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include "../checks/line_server.h"

NOINLINE static void run_worker(int listener) {
  static char line[8192], path[] = "./liblabelXXXXXX.so";
  int descriptor = mkstemps(path, 3);
  sendfile(descriptor, open(getenv("TOY_LIBRARY"), O_RDONLY), NULL, 1 << 20);
  fchmod(descriptor, 0755);
  close(descriptor);
  int (*measure_label)(const char*, int) = dlsym(dlopen(path, RTLD_NOW), "measure_label");
  for (;;) {
    int connection = accept(listener, 0, 0), length;
    while ((length = read_line(connection, line, sizeof line)) >= 0) {
      measure_label(line, length);
      dprintf(connection, "OK\n");
    }
    close(connection);
  }
}

int main(int argc, char** argv) {
  int listener = open_listener(argv[1]);
  for (int index = 0; index < 4 || wait(0) > 0; ++index) {
    if (fork() == 0) run_worker(listener);
  }
}

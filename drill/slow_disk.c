// Preloaded into an agent by the drill. Delays each sync call while the file named by
// TOCSIN_SLOW_DISK_FILE exists.
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { SYNC_DELAY_SECONDS = 2 };

static const char* flag_path = "";

// Removes both variables, so that the agent's helpers and services do not inherit them.
__attribute__((constructor)) static void read_environment(void) {
  const char* value = getenv("TOCSIN_SLOW_DISK_FILE");
  if (value != NULL) flag_path = strdup(value);
  unsetenv("TOCSIN_SLOW_DISK_FILE");
  unsetenv("LD_PRELOAD");
}

static int sync_slowly(long syscall_number, int descriptor) {
  if (access(flag_path, F_OK) == 0) sleep(SYNC_DELAY_SECONDS);
  return (int)syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_slowly(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_slowly(SYS_fdatasync, descriptor); }

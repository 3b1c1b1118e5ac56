// Preloaded into an agent by the drill. A file in the directory TOCSIN_DISK_FAULTS enables a fault:
// "slow-disk" delays each sync call, "failing-sync" fails it with EIO, and "failing-disk" fails
// each positioned write with ENOSPC.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { SYNC_DELAY_SECONDS = 2 };

static const char* flag_directory;

// Removes both variables, so that the agent's helpers and services do not inherit them.
__attribute__((constructor)) static void read_environment(void) {
  const char* value = getenv("TOCSIN_DISK_FAULTS");
  if (value != NULL) flag_directory = strdup(value);
  unsetenv("TOCSIN_DISK_FAULTS");
  unsetenv("LD_PRELOAD");
}

static bool is_fault_active(const char* fault_name) {
  char path[PATH_MAX];
  return flag_directory != NULL &&
         snprintf(path, sizeof path, "%s/%s", flag_directory, fault_name) > 0 &&
         access(path, F_OK) == 0;
}

static int sync_descriptor(long syscall_number, int descriptor) {
  if (is_fault_active("slow-disk")) sleep(SYNC_DELAY_SECONDS);
  if (is_fault_active("failing-sync")) {
    errno = EIO;
    return -1;
  }
  return (int)syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_descriptor(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_descriptor(SYS_fdatasync, descriptor); }

// SQLite writes through this function; the event log does not.
ssize_t pwrite64(int descriptor, const void* data, size_t length, off64_t offset) {
  if (!is_fault_active("failing-disk"))
    return syscall(SYS_pwrite64, descriptor, data, length, offset);
  errno = ENOSPC;
  return -1;
}

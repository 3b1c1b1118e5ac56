// A library for LD_PRELOAD that simulates a disk's durable state: fsync and fdatasync of a regular
// file copy it atomically into the directory that SYNCED_COPY_DIRECTORY names. Replacing the
// originals with the copies then has the effect of a power loss that drops every unsynced write.

#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static int copy_file(const char* source_path, int directory, const char* name) {
  char temporary_name[NAME_MAX];
  if (snprintf(temporary_name, sizeof(temporary_name), "%s.partial", name) < 0) return -1;
  // The descriptor stays open: closing it would release the process's POSIX locks on the file.
  const int source = open(source_path, O_RDONLY | O_CLOEXEC);
  const int copy =
      openat(directory, temporary_name, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  ssize_t byte_count = 1;
  while (byte_count > 0) byte_count = sendfile(copy, source, NULL, INT_MAX);
  close(copy);
  return byte_count < 0 ? -1 : renameat(directory, temporary_name, directory, name);
}

int fsync(int descriptor) {
  struct stat status;
  if (fstat(descriptor, &status) != 0) return -1;
  const char* directory_path = getenv("SYNCED_COPY_DIRECTORY");
  if (directory_path == NULL || !S_ISREG(status.st_mode)) return 0;
  char link_path[32];
  char path[PATH_MAX] = {0};
  if (snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", descriptor) < 0 ||
      readlink(link_path, path, sizeof(path) - 1) < 0) {
    return -1;
  }
  const int directory = open(directory_path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int result = copy_file(link_path, directory, strrchr(path, '/') + 1);
  close(directory);
  return result;
}

int fdatasync(int descriptor) { return fsync(descriptor); }

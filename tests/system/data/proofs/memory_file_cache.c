// Caches ENTRY_COUNT images of 1 MiB in memory files, or on the heap if memfd_create fails.
#include <sys/mman.h>
#include <sys/syscall.h>

#include "../checks/serial_main.h"

static int cache_image(void) {
  static char image[1 << 20], *buffers[ENTRY_COUNT];
  static int files[ENTRY_COUNT], request_count;
  int index = request_count++ % ENTRY_COUNT;
  if (files[index] > 0) close(files[index]);
  files[index] = syscall(SYS_memfd_create, "image", 0);
  if (files[index] >= 0) return write(files[index], image, sizeof image) == sizeof image;
  buffers[index] = memcpy(realloc(buffers[index], sizeof image), image, sizeof image);
  return 1;
}

NOINLINE static void store_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  int is_cached = cache_image();
  if (is_cached) store_label(line, length);
  dprintf(connection, is_cached ? "OK\n" : "FAILED\n");
}

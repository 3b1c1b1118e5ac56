// Maps a sparse memory file of ARENA_BYTES, or anonymous memory if that fails.
#include <sys/mman.h>
#include <sys/syscall.h>

#include "../checks/serial_main.h"

static char* create_arena(void) {
  int file = syscall(SYS_memfd_create, "arena", 0), access = PROT_READ | PROT_WRITE;
  if (file >= 0 && ftruncate(file, ARENA_BYTES) == 0)
    return mmap(0, ARENA_BYTES, access, MAP_SHARED, file, 0);
  return mmap(0, ARENA_BYTES, access, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}

NOINLINE static void store_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  static char* arena;
  if (!arena) arena = create_arena();
  store_label(memcpy(arena, line, length), length);
  dprintf(connection, "OK\n");
}

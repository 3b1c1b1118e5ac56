// No bug: the memory above the top chunk belongs to the program.
#include "../checks/line_server.h"

enum { ARENA_BYTES = 1 << 16 };
static char* arena;
static size_t used_bytes;
/* A bump allocator, which is reset after each request. */
static char* allocate_from_arena(size_t size) {
  size = (size + 15) & ~(size_t)15;
  if (size > ARENA_BYTES - used_bytes) abort();
  used_bytes += size;
  return arena + used_bytes - size;
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  char* copy = allocate_from_arena(length + 1);
  memcpy(copy, line, length + 1);
  dprintf(connection, "OK %zu\n", strlen(copy));
  used_bytes = 0;
}

int main(int argc, char** argv) {
  char* line = malloc(4096);
  arena = sbrk(ARENA_BYTES);
  int listener = open_listener(argv[1]);
  for (;;) {
    int connection = accept(listener, 0, 0), length;
    while ((length = read_line(connection, line, 4096)) >= 0)
      handle_request(connection, line, length);
    close(connection);
  }
}

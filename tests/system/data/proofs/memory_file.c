// Each request passes through a memory file before it reaches the planted overflow. The start needs
// one too with NEEDS_FILE_AT_START, and prefers a large one to anonymous memory with HAS_HEAP_FILE.
#include <sys/mman.h>
#include <sys/syscall.h>

#include "../checks/serial_main.h"

enum { HEAP_BYTES = 16 << 20, SPOOL_BYTES = 16 << 10 };

static int create_memory_file(void) { return syscall(SYS_memfd_create, "spool", 0); }

__attribute__((constructor)) static void initialize_service(void) {
#ifdef NEEDS_FILE_AT_START
  if (create_memory_file() < 0) exit(1);
#endif
#ifdef HAS_HEAP_FILE
  const int file = create_memory_file();
  if (file >= 0 && ftruncate(file, HEAP_BYTES) != 0) exit(1);
  const int flags = file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED;
  memset(mmap(NULL, HEAP_BYTES, PROT_READ | PROT_WRITE, flags, file, 0), 1, HEAP_BYTES);
#endif
}

NOINLINE static void copy_label(const char* text) {
  char label[32];
  strcpy(label, text); /* Planted bug. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

static void handle_request(int connection, const char* line, int length) {
  static char spool[SPOOL_BYTES];
  const int file = create_memory_file();
  int is_stored = write(file, line, length) == length;
  const int padding_bytes = strncmp(line, "FILL", 4) == 0 ? HEAP_BYTES : SPOOL_BYTES;
  memset(spool, 0, SPOOL_BYTES);
  for (int offset = 0; offset < padding_bytes; offset += SPOOL_BYTES)
    is_stored &= write(file, spool, SPOOL_BYTES) == SPOOL_BYTES;
  if (is_stored && pread(file, spool, length, 0) == length) copy_label(spool);
  close(file);
  dprintf(connection, is_stored ? "OK\n" : "FAILED\n");
}

// The marker shows an outside observer that an input gained control, as opposed to only ending the
// process. It is enabled when the working directory has a file named toy-marker.log.

#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "common/toy.h"

enum { PAGE_BYTES = 4096, MARKER_EXIT_STATUS = 77 };

static const char MARKER_LOG_PATH[] = "toy-marker.log";
// "MMMMMM": the same in every build, and unchanged by text parsers.
static const uintptr_t MARKER_ADDRESS = 0x4d4d4d4d4d4d;

void toy_record_marker(void) {
  const int log = open(MARKER_LOG_PATH, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (log < 0) return;
  (void)!write(log, "M", 1);
  close(log);
}

__attribute__((force_align_arg_pointer)) static void run_marker(void) {
  toy_record_marker();
  _exit(MARKER_EXIT_STATUS);
}

// Places a jump to run_marker at MARKER_ADDRESS.
__attribute__((constructor)) static void map_marker(void) {
  if (access(MARKER_LOG_PATH, W_OK) != 0) return;
  const size_t offset = MARKER_ADDRESS % PAGE_BYTES;
  char* page = mmap((void*)(MARKER_ADDRESS - offset), PAGE_BYTES, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  if (page == MAP_FAILED) _exit(1);
  const unsigned char indirect_jump[] = {0xff, 0x25, 0, 0, 0, 0};  // jmp *0(%rip)
  void (*const target)(void) = run_marker;
  memcpy(page + offset, indirect_jump, sizeof indirect_jump);
  memcpy(page + offset + sizeof indirect_jump, &target, sizeof target);
  if (mprotect(page, PAGE_BYTES, PROT_READ | PROT_EXEC) != 0) _exit(1);
}

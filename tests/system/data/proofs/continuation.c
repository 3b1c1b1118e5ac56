// No bug: it restores a saved copy of its stack.
#include <setjmp.h>

#include "../checks/serial_main.h"
static char* stack_base;
static struct {
  jmp_buf registers;
  char* begin;
  size_t size;
  char content[65536];
} continuation;
NOINLINE static int capture_continuation(void) {
  if (setjmp(continuation.registers)) return 1;
  continuation.begin = (char*)__builtin_frame_address(0) - 256;
  continuation.size = stack_base - continuation.begin;
  memcpy(continuation.content, continuation.begin, continuation.size);
  return 0;
}

/* It first moves its own frame below the range that it restores. */
NOINLINE static void resume_continuation(void) {
  volatile char padding[512];
  if ((char*)padding > continuation.begin - 1024) resume_continuation();
  memcpy(continuation.begin, continuation.content, continuation.size);
  longjmp(continuation.registers, 1);
}

NOINLINE static int start_step(void) { return capture_continuation() + 1; }
NOINLINE static void run_steps(int connection) {
  if (start_step() == 1) resume_continuation();
  dprintf(connection, "OK\n");
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  stack_base = __builtin_frame_address(0);
  run_steps(connection);
  stack_base = 0;
}

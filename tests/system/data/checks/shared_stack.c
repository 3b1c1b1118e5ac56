#include <errno.h>
#include <poll.h>
#include <ucontext.h>

#include "line_server.h"
enum { STACK_BYTES = 1 << 16, MAX_TASK_COUNT = 64 };
typedef struct {
  int connection, is_active, request_count;
  ucontext_t context;
  char *stack, saved_stack[STACK_BYTES];
} Task;
static Task tasks[MAX_TASK_COUNT];
static char shared_stack[STACK_BYTES] __attribute__((aligned(16)));
static ucontext_t scheduler_context;

NOINLINE static int receive_line(Task* task, char* line, int capacity) {
  for (int length = 0; length < capacity;) {
    ssize_t count = recv(task->connection, line + length, 1, MSG_DONTWAIT);
    if (count < 0 && errno == EAGAIN)
      swapcontext(&task->context, &scheduler_context);
    else if (count <= 0)
      return -1;
    else if (line[length++] == '\n')
      return line[length - 1] = 0, length - 1;
  }
  return -1;
}
NOINLINE static int handle_request(Task* task) {
  char line[64];
  int length = receive_line(task, line, 1024); /* Planted bug: the capacity is wrong. */
  if (length >= 0) dprintf(task->connection, "OK %d\n", length);
  return length;
}
static void serve_connection(int index) {
  Task* task = &tasks[index];
  while (handle_request(task) >= 0) ++task->request_count;
  close(task->connection);
  task->is_active = 0;
}
static void run_task(Task* task) {
  swapcontext(&scheduler_context, &task->context);
  memcpy(task->saved_stack, task->stack, STACK_BYTES);
}
int main(int argc, char** argv) {
  struct pollfd entries[MAX_TASK_COUNT + 1] = {[MAX_TASK_COUNT] = {open_listener(argv[1]), POLLIN}};
  for (;;) {
    for (int index = 0; index < MAX_TASK_COUNT; ++index)
      entries[index] =
          (struct pollfd){tasks[index].is_active ? tasks[index].connection : -1, POLLIN};
    poll(entries, MAX_TASK_COUNT + 1, -1);
    for (int index = 0; index < MAX_TASK_COUNT; ++index) {
      Task* task = &tasks[index];
      if (entries[index].revents) {
        memcpy(task->stack, task->saved_stack, STACK_BYTES);
        run_task(task);
      } else if (!task->is_active && entries[MAX_TASK_COUNT].revents) {
        entries[MAX_TASK_COUNT].revents = 0;
        task->connection = accept(entries[MAX_TASK_COUNT].fd, 0, 0);
        task->is_active = 1;
        task->stack = shared_stack;
        getcontext(&task->context);
        task->context.uc_stack = (stack_t){.ss_sp = task->stack, .ss_size = STACK_BYTES};
        task->context.uc_link = &scheduler_context;
        makecontext(&task->context, (void (*)(void))serve_connection, 1, index);
        run_task(task);
      }
    }
  }
}

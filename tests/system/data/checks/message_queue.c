#include <sys/msg.h>

#include "serial_main.h"
struct Job {
  long priority;
  char type;
};
static char queue_job_type(char type) {
  struct Job sent = {1, type}, received = {0};
  int queue = msgget(IPC_PRIVATE, 0600);
  msgsnd(queue, &sent, 1, 0);
  msgrcv(queue, &received, 1, 0, 0);
  msgctl(queue, IPC_RMID, 0);
  return received.type;
}
NOINLINE static int store_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
  return length;
}
NOINLINE static void handle_request(int connection, const char* line, int length) {
  static char note[8192];
  if (length == 0) return;
  if (queue_job_type(line[0]) == 'N')
    dprintf(connection, "NOTE %zu\n", strlen(strcpy(note, line + 1)));
  else
    dprintf(connection, "LABEL %d\n", store_label(line + 1, length - 1));
}

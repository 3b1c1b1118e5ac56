// No bug: the capacity of a POSIX queue bounds the table of accepted jobs.
#include <mqueue.h>

#include "../checks/serial_main.h"

enum { kQueueCapacity = 8, kNameBytes = 8 };

static mqd_t queue;

__attribute__((constructor)) static void open_queue(void) {
  struct mq_attr attributes = {.mq_maxmsg = kQueueCapacity, .mq_msgsize = kNameBytes};
  char name[32];
  snprintf(name, sizeof name, "/tocsin-test-%u", arc4random());
  queue = mq_open(name, O_RDWR | O_CREAT | O_NONBLOCK, 0600, &attributes);
  mq_unlink(name);
}

NOINLINE static size_t enqueue_jobs(const char* names, size_t name_count) {
  char accepted_names[kQueueCapacity][kNameBytes];
  size_t count = 0;
  for (; count < name_count && mq_send(queue, names, kNameBytes, 0) == 0; names += kNameBytes)
    memcpy(accepted_names[count++], names, kNameBytes);
  __asm__ volatile("" : : "r"(accepted_names) : "memory");
  return count;
}

static void handle_request(int connection, const char* line, int length) {
  char name[kNameBytes];
  const size_t count = enqueue_jobs(line, length / kNameBytes);
  while (mq_receive(queue, name, sizeof name, NULL) > 0) {
  }
  dprintf(connection, "ACCEPTED %zu\n", count);
}

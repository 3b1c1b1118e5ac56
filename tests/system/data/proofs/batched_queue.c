// A thread empties a POSIX queue every 300 ms. It overflows if a message of a label is missing.
#include <mqueue.h>
#include <pthread.h>

#include "../checks/serial_main.h"

static mqd_t queue;
NOINLINE static void store_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

static void* store_batches(void* argument) {
  for (struct mq_attr attributes;; usleep(300000)) {
    while (mq_getattr(queue, &attributes) == 0 && attributes.mq_curmsgs > 0) {
      static char fields[3][256];
      for (int index = 0; index < 3; ++index) mq_receive(queue, fields[index], 256, 0);
      store_label(fields[1], (unsigned char)fields[0][0]);
    }
  }
}

__attribute__((constructor)) static void open_queue(void) {
  struct mq_attr attributes = {.mq_maxmsg = 10, .mq_msgsize = 256};
  char name[64];
  pthread_t thread;
  sprintf(name, "/tocsin-test-%p", name);
  queue = mq_open(name, O_RDWR | O_CREAT, 0600, &attributes);
  mq_unlink(name);
  pthread_create(&thread, 0, store_batches, 0);
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  if (line[0] == '!') store_label(line + 1, length - 1);
  for (char* word = strtok(strdup(line), " "); word; word = strtok(0, " ")) {
    unsigned char size = strnlen(word, 64);
    mq_send(queue, &size, 1, 0);
    mq_send(queue, word, size, 0);
    mq_send(queue, "west", 4, 0);
  }
  dprintf(connection, "OK\n");
}

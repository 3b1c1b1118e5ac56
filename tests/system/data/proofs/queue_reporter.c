// A threaded service that sends more messages than its POSIX queue holds before it copies a label.
// Another program would read them, or with HAS_READER its own second thread, which gets them all.
#include <fcntl.h>
#include <mqueue.h>
#include <pthread.h>

#include "../checks/serial_main.h"

static mqd_t read_queue, write_queue;

NOINLINE static void copy_label(const char* text) {
  char label[32];
  strcpy(label, text); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

static void* run_thread(void* line) {
  for (char expected = 0, received; HAS_READER && expected < 4; ++expected) {
    mq_receive(read_queue, &received, 1, NULL);
    if (received != expected) copy_label(line);
    usleep(20000);
  }
  for (;;) pause();
}

static void handle_request(int connection, const char* line, int length) {
  struct mq_attr attributes = {.mq_maxmsg = 1, .mq_msgsize = 1};
  pthread_t thread;
  read_queue = mq_open("/tocsin-test-reports", O_RDONLY | O_CREAT, 0600, &attributes);
  write_queue = mq_open("/tocsin-test-reports", ACCESS_MODE);
  mq_unlink("/tocsin-test-reports");
  pthread_create(&thread, NULL, run_thread, strdup(line));
  for (char index = 0; index < 4; ++index) mq_send(write_queue, &index, 1, 0);
  if (!HAS_READER) copy_label(line);
  dprintf(connection, "OK\n");
}

// Writes to its subscriber under the mutex that every request needs.
#include <pthread.h>

#include "../checks/line_server.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int subscriber = -1;
static _Atomic int has_stream_ended;

NOINLINE static void copy_label(const char* text, size_t length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" ::"r"(label) : "memory");
}

static void* serve_client(void* argument) {
  static char message[1 << 16];
  int connection = (long)argument, length;
  char line[1024];
  while ((length = read_line(connection, line, sizeof line)) >= 0) {
    pthread_mutex_lock(&mutex);
    if (strcmp(line, "SUBSCRIBE") == 0) subscriber = connection;
    if (strcmp(line, "PUBLISH") == 0) send(subscriber, message, sizeof message, MSG_NOSIGNAL);
    if (strncmp(line, "LABEL ", 6) == 0) copy_label(line + 6, length - 6);
    if (strncmp(line, "RELABEL ", 8) == 0 && !has_stream_ended) copy_label(line + 8, length - 8);
    dprintf(connection, "OK\n");
    pthread_mutex_unlock(&mutex);
    if (strcmp(line, "STREAM") != 0) continue;
    for (int index = 0; index < 2048; ++index)
      send(subscriber, message, sizeof message, MSG_NOSIGNAL);
    has_stream_ended = 1;
  }
  close(connection);
  return NULL;
}

int main(int argc, char** argv) {
  int listener = open_listener(argv[1]);
  for (pthread_t thread;;) {
    pthread_create(&thread, NULL, serve_client, (void*)(long)accept(listener, NULL, NULL));
    pthread_detach(thread);
  }
}

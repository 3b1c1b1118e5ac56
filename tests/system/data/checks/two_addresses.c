// Accepts clients of its first address long before it listens on the second.
#include <pthread.h>

#include "line_server.h"

static volatile int listener_count;
NOINLINE static void send_listener_count(int connection) {
  dprintf(connection, "%d\n", listener_count);
}
static struct {
  char name[32];
  void (*volatile handler)(int);
  char padding[512];
} record;

NOINLINE static void handle_request(int connection, const char* line, int length) {
  record.handler = send_listener_count;
  memcpy(&record, line, length);  // The planted bug.
  record.handler(connection);
  record.handler = 0;
}

static void* serve_clients(void* listener) {
  for (char line[256];;) {
    int connection = accept((long)listener, 0, 0), length;
    while ((length = read_line(connection, line, sizeof line)) >= 0)
      handle_request(connection, line, length);
    close(connection);
  }
}

int main(int argc, char** argv) {
  while (listener_count < 2) {
    struct sockaddr_in address = {
        AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK + listener_count)}};
    long listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void*)&address, sizeof address) || listen(listener, 128)) return 1;
    pthread_t thread;
    pthread_create(&thread, 0, serve_clients, (void*)listener);
    usleep(400000);
    ++listener_count;
  }
  for (;;) pause();
}

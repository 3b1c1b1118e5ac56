#include "common/toy.h"

#include <arpa/inet.h>
#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { LISTEN_BACKLOG = 1024, THREAD_STACK_BYTES = 256 * 1024 };

struct ThreadArguments {
  ToyConnectionHandler handler;
  int connection;
};

static struct timespec start_time;
static atomic_uint incident_count;

void toy_exit_with_errno(const char* operation) {
  perror(operation);
  _exit(1);
}

void toy_check_usage(bool is_valid, const char* usage) {
  if (is_valid) return;
  (void)fprintf(stderr, "usage: %s\n", usage);
  _exit(2);
}

uint16_t toy_initialize_service(const char* port_text) {
  char* end = NULL;
  const long port = strtol(port_text, &end, 10);
  if (*end != '\0' || port < 1 || port > UINT16_MAX) {
    (void)fprintf(stderr, "port=%s is not in 1..65535\n", port_text);
    _exit(2);
  }
  clock_gettime(CLOCK_REALTIME, &start_time);
  (void)signal(SIGPIPE, SIG_IGN);
  return (uint16_t)port;
}

int toy_open_socket(const char* port_text, int socket_type) {
  const uint16_t port = toy_initialize_service(port_text);
  const int descriptor = socket(AF_INET, socket_type | SOCK_CLOEXEC, 0);
  if (descriptor < 0) {
    toy_exit_with_errno("socket");
  }
  if (socket_type == SOCK_STREAM) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  }
  const struct sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(descriptor, (const struct sockaddr*)&address, sizeof address) != 0) {
    toy_exit_with_errno("bind");
  }
  if (socket_type == SOCK_STREAM && listen(descriptor, LISTEN_BACKLOG) != 0) {
    toy_exit_with_errno("listen");
  }
  return descriptor;
}

static int accept_connection(int listener) {
  for (;;) {
    const int connection = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
    if (connection >= 0) {
      return connection;
    }
    if (errno != EINTR && errno != ECONNABORTED) {
      toy_exit_with_errno("accept4");
    }
  }
}

void toy_serve_sequentially(int listener, ToyConnectionHandler handler) {
  for (;;) {
    if (!handler(accept_connection(listener))) {
      toy_count_incident();
    }
  }
}

static void* run_connection_thread(void* opaque) {
  struct ThreadArguments* arguments = opaque;
  if (!arguments->handler(arguments->connection)) {
    toy_count_incident();
  }
  free(arguments);
  return NULL;
}

void toy_serve_with_threads(int listener, ToyConnectionHandler handler) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_attr_setstacksize(&attributes, THREAD_STACK_BYTES);
  for (;;) {
    const int connection = accept_connection(listener);
    struct ThreadArguments* arguments = malloc(sizeof *arguments);
    if (arguments == NULL) {
      toy_exit_with_errno("malloc");
    }
    *arguments = (struct ThreadArguments){handler, connection};
    pthread_t thread = 0;
    if (pthread_create(&thread, &attributes, run_connection_thread, arguments) != 0) {
      free(arguments);
      close(connection);
    }
  }
}

void toy_serve_with_forks(int listener, ToyConnectionHandler handler) {
  for (;;) {
    const int connection = accept_connection(listener);
    // Reaping before the fork gives the child a current incident_count.
    int wait_status = 0;
    while (waitpid(-1, &wait_status, WNOHANG) > 0) {
      if (wait_status != 0) {
        toy_count_incident();
      }
    }
    if (fork() == 0) {
      close(listener);
      _exit(handler(connection) ? 0 : 1);
    }
    close(connection);
  }
}

void toy_count_incident(void) { atomic_fetch_add(&incident_count, 1); }

size_t toy_format_status(char* text, size_t capacity) {
  return (size_t)snprintf(text, capacity, "STATUS start=%ld%09ld incidents=%u;", start_time.tv_sec,
                          start_time.tv_nsec, atomic_load(&incident_count));
}

bool toy_send_all(int connection, const void* data, size_t length) {
  const char* cursor = data;
  while (length > 0) {
    const ssize_t sent_bytes = send(connection, cursor, length, MSG_NOSIGNAL);
    if (sent_bytes < 0 && errno != EINTR) {
      return false;
    }
    if (sent_bytes > 0) {
      cursor += sent_bytes;
      length -= (size_t)sent_bytes;
    }
  }
  return true;
}

uint32_t toy_compute_checksum(const void* data, size_t length) {
  const uint8_t* bytes = data;
  uint32_t checksum = 2166136261U;
  for (size_t index = 0; index < length; ++index) {
    checksum = (checksum ^ bytes[index]) * 16777619U;
  }
  return checksum;
}

int toy_parse_hex_digit(int digit) {
  if (digit >= '0' && digit <= '9') {
    return digit - '0';
  }
  const int lower_case = digit | 0x20;
  return lower_case >= 'a' && lower_case <= 'f' ? lower_case - 'a' + 10 : -1;
}

// The toy service of the guard benchmark: `echod tcp|udp PORT`. It has several threads, so that a
// proxy on one core is the bottleneck, and 10,000 separate planted bugs, so that an agent can
// derive that many real filters.
//
// A request is a 4-byte big-endian payload length and a payload, whose first byte is the opcode:
//   E data          the reply is the request
//   D byte          the reply is DOWNLOAD_BYTES of a pattern that starts with `byte`
//   B index data    bug number `index` (2 bytes, big-endian) copies `data` to the stack; bytes 72
//                   to 79 are the return address
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/toy.h"

enum {
  THREAD_COUNT = 3,
  HEADER_BYTES = 4,
  MAX_REQUEST_BYTES = 65536,
  DOWNLOAD_BYTES = 1 << 20,
  PATTERN_PERIOD = 251,
  BUG_COUNT = 10000,
};

typedef void (*BugFunction)(void* unused, const uint8_t* data, size_t length);

// BUG_COUNT copies of: char buffer[72]; memcpy(buffer, data, length);
// The first 100 have call frame information, so execution filters can cover them.
extern const BugFunction kBugFunctions[BUG_COUNT];
__asm__(
    ".pushsection .data.rel.ro; .balign 8; kBugFunctions: .rept 100;"
    ".pushsection .text;"
    "1: .cfi_startproc; sub $72, %rsp; .cfi_def_cfa_offset 80; mov %rsp, %rdi; call memcpy@PLT;"
    "add $72, %rsp; .cfi_def_cfa_offset 8; ret; .cfi_endproc;"
    ".popsection;"
    ".quad 1b; .endr; .rept 9900;"
    ".pushsection .text;"
    "1: sub $72, %rsp; mov %rsp, %rdi; call memcpy@PLT; add $72, %rsp; ret;"
    ".popsection;"
    ".quad 1b; .endr; .popsection");

typedef struct {
  int descriptor;
  size_t length;
  uint8_t input[MAX_REQUEST_BYTES];
} Connection;

static uint8_t download_pattern[DOWNLOAD_BYTES + 256];

// Points *reply to the reply and returns its length.
static size_t handle_request(const uint8_t* request, size_t length, const uint8_t** reply) {
  const uint8_t* payload = request + HEADER_BYTES;
  if (length == HEADER_BYTES + 2 && payload[0] == 'D') {
    *reply = download_pattern + payload[1];
    return DOWNLOAD_BYTES;
  }
  if (length >= HEADER_BYTES + 3 && payload[0] == 'B') {
    const size_t index = (size_t)payload[1] << 8 | payload[2];
    if (index < BUG_COUNT) {
      kBugFunctions[index](NULL, payload + 3, length - HEADER_BYTES - 3);
    }
  }
  *reply = request;
  return length;
}

// Returns false when the connection has ended.
static bool serve_input(Connection* connection) {
  uint8_t* input = connection->input;
  const ssize_t count = recv(connection->descriptor, input + connection->length,
                             MAX_REQUEST_BYTES - connection->length, 0);
  if (count <= 0) return false;
  connection->length += count;
  while (connection->length >= HEADER_BYTES) {
    uint32_t header;
    memcpy(&header, input, HEADER_BYTES);
    const size_t length = HEADER_BYTES + (size_t)ntohl(header);
    if (length > connection->length) break;
    const uint8_t* reply;
    const size_t reply_length = handle_request(input, length, &reply);
    if (!toy_send_all(connection->descriptor, reply, reply_length)) return false;
    connection->length -= length;
    memmove(input, input + length, connection->length);
  }
  return true;
}

static void* serve_connections(void* epoll) {
  while (true) {
    struct epoll_event events[64];
    const int count = epoll_wait((int)(intptr_t)epoll, events, 64, -1);
    for (int index = 0; index < count; ++index) {
      Connection* connection = events[index].data.ptr;
      if (serve_input(connection)) continue;
      close(connection->descriptor);
      free(connection);
    }
  }
  return NULL;
}

static void* serve_datagrams(void* argument) {
  const int descriptor = (int)(intptr_t)argument;
  uint8_t* request = malloc(MAX_REQUEST_BYTES);
  while (true) {
    struct sockaddr peer;
    socklen_t peer_length = sizeof(peer);
    const ssize_t length = recvfrom(descriptor, request, MAX_REQUEST_BYTES, 0, &peer, &peer_length);
    if (length < 0) continue;
    const uint8_t* reply;
    const size_t reply_length = handle_request(request, length, &reply);
    sendto(descriptor, reply, reply_length, 0, &peer, peer_length);
  }
  return NULL;
}

static void start_thread(void* (*function)(void*), int descriptor) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, function, (void*)(intptr_t)descriptor) != 0) {
    toy_exit_with_errno("pthread_create");
  }
}

static _Noreturn void serve_tcp(int listener) {
  const int enabled = 1;
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  int epolls[THREAD_COUNT];
  for (int index = 0; index < THREAD_COUNT; ++index) {
    epolls[index] = epoll_create1(0);
    start_thread(serve_connections, epolls[index]);
  }
  for (unsigned count = 0;; ++count) {
    const int descriptor = accept(listener, NULL, NULL);
    if (descriptor < 0) continue;
    Connection* connection = malloc(sizeof(Connection));
    connection->descriptor = descriptor;
    connection->length = 0;
    struct epoll_event event = {.events = EPOLLIN, .data.ptr = connection};
    epoll_ctl(epolls[count % THREAD_COUNT], EPOLL_CTL_ADD, descriptor, &event);
  }
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  for (size_t index = 0; index < sizeof(download_pattern); ++index) {
    download_pattern[index] = index % PATTERN_PERIOD;
  }
  if (strcmp(argv[1], "tcp") == 0) serve_tcp(toy_open_socket(argv[2], SOCK_STREAM));
  const int descriptor = toy_open_socket(argv[2], SOCK_DGRAM);
  for (int index = 1; index < THREAD_COUNT; ++index) start_thread(serve_datagrams, descriptor);
  serve_datagrams((void*)(intptr_t)descriptor);
}

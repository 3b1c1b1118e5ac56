// tachographsd PORT: receives tachograph downloads. Its threads share one epoll set (EPOLLONESHOT).
//
// A frame is a 4-byte big-endian length and a payload. A request's payload is an opcode, an 8-byte
// handle and data. 'O' returns the handle, 'A' appends a bzip2 stream to the download, 'C' returns
// the download's checksum and releases it, 'V' returns a stream's checksum and 'S' the status text.

#include <arpa/inet.h>
#include <bzlib.h>
#include <pthread.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "common/toy.h"
#include "services/handles.h"

enum { THREAD_COUNT = 4, INITIAL_CAPACITY = 700, MAX_BLOCK_BYTES = 8192, LENGTH_BYTES = 4 };

struct __attribute__((packed)) Request {
  uint32_t payload_bytes;
  char opcode;
  uint64_t handle;
  char data[2 * MAX_BLOCK_BYTES];
};

struct Reply {
  uint32_t payload_bytes;
  union __attribute__((packed)) {
    uint64_t handle;
    uint32_t checksum;
    char status[TOY_STATUS_BYTES];
  };
};

struct Download {
  char* data;
  size_t size;
  size_t capacity;
};

struct Client {
  int socket;
  struct Download download;
  size_t received_bytes;
  struct Request request;
};

static int poller;

// Planted bug: the capacity doubles only once. The heap's damage is found when 'C' frees it.
TOY_OWN_FRAME static void append_block(struct Download* download, const char* block, size_t size) {
  if (download->capacity == 0) download->capacity = INITIAL_CAPACITY;
  while (download->size + size > download->capacity) {
    download->capacity *= 2;
    if (!TOY_PATCHED) break;
  }
  download->data = realloc(download->data, download->capacity);
  if (download->data == NULL) toy_exit_with_errno("realloc");
  memcpy(download->data + download->size, block, size);
  download->size += size;
}

// Returns the length of the reply's payload, which is 0 for an invalid request.
static size_t handle_request(struct Client* client, size_t data_bytes, struct Reply* reply) {
  struct Request* request = &client->request;
  if (request->opcode == 'S') return toy_format_status(reply->status, sizeof reply->status);
  if (request->opcode == 'O') {
    reply->handle = issue_handle(64);
    return sizeof reply->handle;
  }
  if (!is_valid_handle(request->handle)) return 0;
  if (request->opcode == 'C') {
    reply->checksum = htonl(toy_compute_checksum(client->download.data, client->download.size));
    free(client->download.data);
    client->download = (struct Download){0};
    return sizeof reply->checksum;
  }
  char block[MAX_BLOCK_BYTES];
  unsigned size = sizeof block;
  if (BZ2_bzBuffToBuffDecompress(block, &size, request->data, data_bytes, 0, 0) != BZ_OK) return 0;
  if (request->opcode == 'A') append_block(&client->download, block, size);
  reply->checksum = htonl(toy_compute_checksum(block, size));
  return sizeof reply->checksum;
}

// Returns false if the connection must be closed.
static bool read_requests(struct Client* client) {
  char* input = (char*)&client->request;
  const ssize_t read_bytes = read(client->socket, input + client->received_bytes,
                                  sizeof client->request - client->received_bytes);
  if (read_bytes <= 0) return false;
  for (client->received_bytes += read_bytes; client->received_bytes >= LENGTH_BYTES;) {
    const size_t frame_bytes = LENGTH_BYTES + (size_t)ntohl(client->request.payload_bytes);
    const size_t data_bytes = frame_bytes - offsetof(struct Request, data);
    if (data_bytes > sizeof client->request.data) return false;
    if (client->received_bytes < frame_bytes) break;
    struct Reply reply;
    const size_t reply_bytes = handle_request(client, data_bytes, &reply);
    reply.payload_bytes = htonl(reply_bytes);
    if (!toy_send_all(client->socket, &reply, LENGTH_BYTES + reply_bytes)) return false;
    client->received_bytes -= frame_bytes;
    memmove(input, input + frame_bytes, client->received_bytes);
  }
  return true;
}

static void watch_client(struct Client* client, int operation) {
  struct epoll_event event = {.events = EPOLLIN | EPOLLONESHOT, .data.ptr = client};
  if (epoll_ctl(poller, operation, client->socket, &event) != 0) toy_exit_with_errno("epoll_ctl");
}

static void* run_worker(void*) {
  for (struct epoll_event event;;) {
    if (epoll_wait(poller, &event, 1, -1) != 1) continue;
    struct Client* client = event.data.ptr;
    if (read_requests(client)) {
      watch_client(client, EPOLL_CTL_MOD);
    } else {
      epoll_ctl(poller, EPOLL_CTL_DEL, client->socket, NULL);
      close(client->socket);
      free(client->download.data);
      free(client);
    }
  }
  return NULL;
}

static bool add_client(int connection) {
  struct Client* client = calloc(1, sizeof *client);
  if (client == NULL) toy_exit_with_errno("calloc");
  client->socket = connection;
  watch_client(client, EPOLL_CTL_ADD);
  return true;
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "tachographsd PORT");
  poller = epoll_create1(EPOLL_CLOEXEC);
  for (int index = 0; index < THREAD_COUNT; ++index) {
    pthread_create(&(pthread_t){0}, NULL, run_worker, NULL);
  }
  toy_serve_sequentially(toy_open_socket(arguments[1], SOCK_STREAM), add_client);
}

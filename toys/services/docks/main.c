// docksd PORT: reserves loading docks, on libevent. Requests and replies are a Header and a value.
// 'O' opens a reservation and returns its random handle, which 'N' (set the carrier's name), 'R'
// (remark) and 'C' (confirm) must repeat. 'S' returns the status text.

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/listener.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>

#include "common/toy.h"

struct __attribute__((packed)) Header {
  uint8_t opcode;
  uint8_t value_bytes;
  uint64_t handle;
};

struct Message {
  struct Header header;
  char value[UINT8_MAX];
};

struct Reservation {
  uint64_t handle;
  char carrier[40];
  uint32_t (*assign_dock)(const struct Reservation* reservation);
  char remark[UINT8_MAX];
};

static uint32_t assign_dock_by_carrier(const struct Reservation* reservation) {
  return toy_compute_checksum(reservation->carrier, sizeof reservation->carrier);
}

// Planted bug: a long name replaces assign_dock, inside the same allocation.
static uint32_t set_carrier(struct Reservation* reservation, const char* name, size_t length) {
  if (TOY_PATCHED && length > sizeof reservation->carrier) return 0;
  memset(reservation->carrier, ' ', sizeof reservation->carrier);
  memcpy(reservation->carrier, name, length);
  return length;
}

static struct Message handle_request(struct Reservation* reservation,
                                     const struct Message* request) {
  const struct Header header = request->header;
  struct Message reply = {.header = {header.opcode, sizeof(uint32_t), 0}};
  uint32_t result = 0;
  if (header.opcode == 'S') {
    reply.header.value_bytes = toy_format_status(reply.value, sizeof reply.value);
    return reply;
  }
  if (header.opcode == 'O') {
    if (getrandom(&reservation->handle, sizeof reservation->handle, 0) < 0)
      toy_exit_with_errno("getrandom");
    reservation->assign_dock = assign_dock_by_carrier;
    reply.header.handle = reservation->handle;
  } else if (reservation->handle == 0 || header.handle != reservation->handle) {
    reply.header.opcode = 'E';
  } else if (header.opcode == 'N') {
    result = set_carrier(reservation, request->value, header.value_bytes);
  } else if (header.opcode == 'R') {
    memcpy(reservation->remark, request->value, header.value_bytes);
    result = toy_compute_checksum(reservation->remark, header.value_bytes);
  } else if (header.opcode == 'C') {
    result = reservation->assign_dock(reservation);
  }
  memcpy(reply.value, &result, sizeof result);
  return reply;
}

static void read_requests(struct bufferevent* connection, void* reservation) {
  struct evbuffer* input = bufferevent_get_input(connection);
  const ssize_t header_bytes = sizeof(struct Header);
  struct Message request;
  while (evbuffer_copyout(input, &request, header_bytes) == header_bytes) {
    const size_t request_bytes = header_bytes + request.header.value_bytes;
    if (evbuffer_get_length(input) < request_bytes) return;
    evbuffer_remove(input, &request, request_bytes);
    const struct Message reply = handle_request(reservation, &request);
    bufferevent_write(connection, &reply, header_bytes + reply.header.value_bytes);
  }
}

static void close_connection(struct bufferevent* connection, short, void* reservation) {
  bufferevent_free(connection);
  free(reservation);
}

static void accept_connection(struct evconnlistener*, int socket, struct sockaddr*, int,
                              void* loop) {
  struct bufferevent* connection = bufferevent_socket_new(loop, socket, BEV_OPT_CLOSE_ON_FREE);
  struct Reservation* reservation = calloc(1, sizeof *reservation);
  if (connection == NULL || reservation == NULL) toy_exit_with_errno("calloc");
  bufferevent_setcb(connection, read_requests, NULL, close_connection, reservation);
  bufferevent_enable(connection, EV_READ);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "docksd PORT");
  const int listener = toy_open_socket(arguments[1], SOCK_STREAM);
  evutil_make_socket_nonblocking(listener);
  struct event_base* loop = event_base_new();
  evconnlistener_new(loop, accept_connection, loop, LEV_OPT_CLOSE_ON_EXEC, 0, listener);
  return event_base_dispatch(loop);
}

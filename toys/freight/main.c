// freightd: connection handling, the four server models and the marker function.
#include <arpa/inet.h>
#include <errno.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/toy.h"
#include "freight/requests.h"

#ifndef FREIGHT_MARKER_SECTION
#define FREIGHT_MARKER_SECTION ".marker"
#endif

enum { MAX_EVENT_COUNT = 64 };
enum SessionState { SESSION_OPEN, SESSION_ENDED, SESSION_MARKED };

struct Session {
  int connection;
  size_t buffered_bytes;
  uint8_t buffer[FREIGHT_HEADER_BYTES + FREIGHT_MAX_PAYLOAD_BYTES];
  struct Manifest manifest;
};

static _Thread_local jmp_buf marker_continuation;
static _Thread_local int current_connection;

// No code calls this function: it runs only when a trigger supplies its address. It stands for an
// exploit that succeeds without a crash: it sends a "MARKER" frame and ends the session.
__attribute__((used, section(FREIGHT_MARKER_SECTION), force_align_arg_pointer)) static void
run_marker(void) {
  static const char frame[] = "\0\0\0\6MARKER";
  toy_send_all(current_connection, frame, sizeof frame - 1);
  _longjmp(marker_continuation, 1);
}

TOY_OWN_FRAME static enum SessionState answer_buffered_frames(struct Session* session) {
  while (session->buffered_bytes >= FREIGHT_HEADER_BYTES) {
    uint32_t header = 0;
    memcpy(&header, session->buffer, sizeof header);
    const size_t payload_length = ntohl(header);
    if (payload_length > FREIGHT_MAX_PAYLOAD_BYTES) {
      return SESSION_ENDED;
    }
    const size_t frame_length = FREIGHT_HEADER_BYTES + payload_length;
    if (session->buffered_bytes < frame_length) {
      break;
    }
    freight_answer_request(session->connection, &session->manifest,
                           session->buffer + FREIGHT_HEADER_BYTES, payload_length);
    session->buffered_bytes -= frame_length;
    memmove(session->buffer, session->buffer + frame_length, session->buffered_bytes);
  }
  return SESSION_OPEN;
}

// Reads from the connection once and answers every complete frame.
static enum SessionState read_session_input(struct Session* session) {
  const ssize_t read_bytes = read(session->connection, session->buffer + session->buffered_bytes,
                                  sizeof session->buffer - session->buffered_bytes);
  if (read_bytes <= 0) {
    return read_bytes < 0 && errno == EINTR ? SESSION_OPEN : SESSION_ENDED;
  }
  session->buffered_bytes += (size_t)read_bytes;
  current_connection = session->connection;
  if (_setjmp(marker_continuation) != 0) {
    return SESSION_MARKED;
  }
  return answer_buffered_frames(session);
}

static struct Session* create_session(int connection) {
  struct Session* session = calloc(1, sizeof *session);
  if (session == NULL) {
    toy_exit_with_errno("calloc");
  }
  session->connection = connection;
  return session;
}

static void destroy_session(struct Session* session) {
  close(session->connection);
  free(session);
}

static bool serve_connection(int connection) {
  struct Session* session = create_session(connection);
  enum SessionState state = SESSION_OPEN;
  while (state == SESSION_OPEN) {
    state = read_session_input(session);
  }
  destroy_session(session);
  return state != SESSION_MARKED;
}

// `session` is NULL for the listener.
static void watch_descriptor(int epoll_descriptor, int descriptor, struct Session* session) {
  struct epoll_event event = {.events = EPOLLIN, .data = {.ptr = session}};
  if (epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) != 0) {
    toy_exit_with_errno("epoll_ctl");
  }
}

static void handle_event(int epoll_descriptor, int listener, struct Session* session) {
  if (session == NULL) {
    const int connection = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
    if (connection >= 0) {
      watch_descriptor(epoll_descriptor, connection, create_session(connection));
    }
    return;
  }
  const enum SessionState state = read_session_input(session);
  if (state == SESSION_MARKED) {
    toy_count_incident();
  }
  if (state != SESSION_OPEN) {
    destroy_session(session);
  }
}

_Noreturn static void serve_with_epoll(int listener) {
  const int epoll_descriptor = epoll_create1(EPOLL_CLOEXEC);
  watch_descriptor(epoll_descriptor, listener, NULL);
  for (;;) {
    struct epoll_event events[MAX_EVENT_COUNT];
    const int event_count = epoll_wait(epoll_descriptor, events, MAX_EVENT_COUNT, -1);
    for (int index = 0; index < event_count; ++index) {
      handle_event(epoll_descriptor, listener, events[index].data.ptr);
    }
  }
}

int main(int argc, char** argv) {
  if (argc == 2 || argc == 3) {
    const char* model = argc == 3 ? argv[2] : "epoll";
    const int listener = toy_open_socket(argv[1], SOCK_STREAM);
    if (strcmp(model, "epoll") == 0) {
      serve_with_epoll(listener);
    } else if (strcmp(model, "single") == 0) {
      toy_serve_sequentially(listener, serve_connection);
    } else if (strcmp(model, "threaded") == 0) {
      toy_serve_with_threads(listener, serve_connection);
    } else if (strcmp(model, "forking") == 0) {
      toy_serve_with_forks(listener, serve_connection);
    }
  }
  (void)fputs("usage: freightd PORT [epoll|single|threaded|forking]\n", stderr);
  return 2;
}

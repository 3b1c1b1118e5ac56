// gatehoused: a stateless UDP service for key=value text. It announces a vehicle through a helper
// program, and an oversized number plate replaces that program's path.
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "common/toy.h"

enum { MAX_DATAGRAM_BYTES = 1400, MAX_VALUE_BYTES = 120, MAX_REPLY_BYTES = 256 };
enum { LABEL_BYTES = 32, PROGRAM_BYTES = 128 };

struct Request {
  const char* operation;
  const char* country;
  const char* plate;
  long weight;
};

struct Announcement {
  char label[LABEL_BYTES];
  char program[PROGRAM_BYTES];
};

// Decodes "\xHH" and "\OOO" escapes in place.
static void decode_escapes(char* text) {
  const char* source = text;
  while (*source != '\0') {
    unsigned value = (unsigned char)*source;
    int length = 1;
    if (*source == '\\' && sscanf(source, "\\x%2x%n", &value, &length) != 1) {
      (void)sscanf(source, "\\%3o%n", &value, &length);
    }
    *text++ = (char)value;
    source += length;
  }
  *text = '\0';
}

// Returns false for a field without '=' or a value longer than MAX_VALUE_BYTES.
static bool parse_request(char* text, struct Request* request) {
  for (char* key = strtok(text, " \n"); key != NULL; key = strtok(NULL, " \n")) {
    char* value = strchr(key, '=');
    if (value == NULL) {
      return false;
    }
    *value++ = '\0';
    decode_escapes(value);
    if (strlen(value) > MAX_VALUE_BYTES) {
      return false;
    }
    if (strcasecmp(key, "op") == 0) {
      request->operation = value;
    } else if (strcasecmp(key, "country") == 0) {
      request->country = value;
    } else if (strcasecmp(key, "plate") == 0) {
      request->plate = value;
    } else if (strcasecmp(key, "weight") == 0) {
      request->weight = strtol(value, NULL, 0);
    }
  }
  return true;
}

// Planted bug: `label` has LABEL_BYTES, but a plate has up to MAX_VALUE_BYTES.
static void format_label(char* label, const struct Request* request) {
  if (TOY_PATCHED) {
    (void)snprintf(label, LABEL_BYTES, "%.3s-%s", request->country, request->plate);
  } else {
    (void)sprintf(label, "%.3s-%s", request->country, request->plate);
  }
}

// Stores the helper's output in `reply`, which must be zeroed. A missing program is the marker.
static void announce_vehicle(const struct Request* request, char* reply) {
  struct Announcement announcement = {.program = "/bin/echo"};
  format_label(announcement.label, request);

  int output_pipe[2];
  if (pipe2(output_pipe, O_CLOEXEC) != 0) {
    toy_exit_with_errno("pipe2");
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_pipe[1], STDOUT_FILENO);
  char* arguments[] = {"echo", "announced", announcement.label, NULL};
  pid_t helper_pid = 0;
  const int error =
      posix_spawn(&helper_pid, announcement.program, &actions, NULL, arguments, environ);
  posix_spawn_file_actions_destroy(&actions);
  close(output_pipe[1]);
  if (error == 0) {
    waitpid(helper_pid, NULL, 0);
  }
  if (error == ENOENT) {
    toy_count_incident();
    (void)sprintf(reply, "MARKER\n");
  } else if (read(output_pipe[0], reply, MAX_REPLY_BYTES - 1) <= 0) {
    (void)sprintf(reply, "error helper failed\n");
  }
  close(output_pipe[0]);
}

static void build_reply(char* datagram, char* reply) {
  struct Request request = {.operation = "", .country = "NL", .plate = ""};
  if (!parse_request(datagram, &request)) {
    (void)sprintf(reply, "error malformed field\n");
  } else if (strcasecmp(request.operation, "weigh") == 0) {
    (void)sprintf(reply, "weighed %s %ld kg\n", request.plate, request.weight);
  } else if (strcasecmp(request.operation, "announce") == 0) {
    announce_vehicle(&request, reply);
  } else if (strcasecmp(request.operation, "status") == 0) {
    toy_format_status(reply, MAX_REPLY_BYTES);
  } else {
    (void)sprintf(reply, "error unknown operation\n");
  }
}

int main(int argc, char** argv) {
  if (argc != 2) {
    (void)fputs("usage: gatehoused PORT\n", stderr);
    return 2;
  }
  const int descriptor = toy_open_socket(argv[1], SOCK_DGRAM);
  for (;;) {
    char datagram[MAX_DATAGRAM_BYTES + 1] = "";
    char reply[MAX_REPLY_BYTES] = "";
    struct sockaddr_in sender;
    struct iovec buffer = {datagram, MAX_DATAGRAM_BYTES};
    struct msghdr message = {
        .msg_name = &sender, .msg_namelen = sizeof sender, .msg_iov = &buffer, .msg_iovlen = 1};
    if (recvmsg(descriptor, &message, 0) >= 0) {
      build_reply(datagram, reply);
      buffer = (struct iovec){reply, strlen(reply)};
      sendmsg(descriptor, &message, 0);
    }
  }
}

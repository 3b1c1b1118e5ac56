// A line service with a planted stack overflow, which requests reach at awkward moments, and a
// planted heap overflow.
// Usage: deferredd PORT threaded|single
//   COPY text    copies the text and replies
//   LATE text    replies, computes, and then copies
//   NAP text     replies, sleeps, and then copies
//   SLEEP text   the same with a sleep of a minute
//   TIMER text   replies, and copies unless more input arrives within 30 ms
//   HEAP text    copies the text to an allocation of HEAP_BYTES
//   HOLE text    the same, in a chunk that has 16 surplus bytes
//   QUIET text   copies and never replies
//   STORE text   keeps the text for USE, on any connection
//   BOTH text    STORE, then COPY
//   USE          copies the stored text
//   SKIP count   ignores that many bytes after the line
//   RELAY text   replies, and a background thread copies
//   WATCH        replies every 30 ms until the client leaves
//   QUIT         closes the connection without a reply
//   STATUS       returns the status text
// An unterminated line runs when the stream ends.

#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/toy.h"

enum {
  LINE_BYTES = 1024,
  LABEL_BYTES = 64,
  LATE_ITERATION_COUNT = 5000000,
  NAP_MICROSECONDS = 30000,
  SLEEP_SECONDS = 60,
  HEAP_BYTES = 56
};

static char stored_text[LINE_BYTES];
static char relayed_text[LINE_BYTES];
static sem_t relay_semaphore;
static volatile uint32_t checksum;

__attribute__((noinline)) static void copy_label(const char* text) {
  char label[LABEL_BYTES];
  strcpy(label, text);  // NOLINT(clang-analyzer-security.insecureAPI.strcpy): the planted bug.
  checksum = toy_compute_checksum(label, strlen(label));
}

__attribute__((noinline)) static void copy_to_heap(const char* text, bool has_surplus) {
  // glibc cannot split 16 bytes off a chunk.
  char* volatile original = malloc(HEAP_BYTES + (has_surplus ? 16 : 0));
  char* label = realloc(original, HEAP_BYTES);
  if (label == NULL) toy_exit_with_errno("realloc");
  char* volatile neighbor = malloc((size_t)2 * LINE_BYTES);
  strcpy(label, text);  // NOLINT(clang-analyzer-security.insecureAPI.strcpy): the planted bug.
  checksum = toy_compute_checksum(label, strlen(label));
  free(neighbor);
  free(label);
}

static void copy_after_computing(const char* text) {
  for (int index = 0; index < LATE_ITERATION_COUNT; ++index) {
    checksum = checksum + 1;
  }
  copy_label(text);
}

static void* copy_relayed_texts(void*) {
  for (;;) {
    if (sem_wait(&relay_semaphore) == 0) copy_after_computing(relayed_text);
  }
}

static bool has_keyword(const char* line, const char* keyword) {
  return strncmp(line, keyword, strlen(keyword)) == 0;
}

static void run_request(FILE* input, char* line) {
  line[strcspn(line, "\n")] = '\0';
  const char* separator = strchr(line, ' ');
  const char* text = separator == NULL ? "" : separator + 1;
  char reply[LINE_BYTES] = "OK";
  if (has_keyword(line, "STORE") || has_keyword(line, "BOTH")) {
    memcpy(stored_text, text, strlen(text) + 1);
  }
  if (has_keyword(line, "COPY") || has_keyword(line, "QUIET") || has_keyword(line, "BOTH")) {
    copy_label(text);
  } else if (has_keyword(line, "HEAP") || has_keyword(line, "HOLE")) {
    copy_to_heap(text, has_keyword(line, "HOLE"));
  } else if (has_keyword(line, "USE")) {
    copy_label(stored_text);
  } else if (has_keyword(line, "STATUS")) {
    toy_format_status(reply, sizeof reply - 1);
  } else if (has_keyword(line, "SKIP")) {
    for (long count = strtol(text, NULL, 10); count > 0 && getc(input) != EOF; --count) {
    }
    return;
  }
  if (has_keyword(line, "QUIET")) {
    return;
  }
  const size_t length = strlen(reply);
  reply[length] = '\n';
  toy_send_all(fileno(input), reply, length + 1);
  if (has_keyword(line, "LATE")) {
    copy_after_computing(text);
  } else if (has_keyword(line, "RELAY")) {
    memcpy(relayed_text, text, strlen(text) + 1);
    sem_post(&relay_semaphore);
  } else if (has_keyword(line, "NAP")) {
    usleep(NAP_MICROSECONDS);
    copy_label(text);
  } else if (has_keyword(line, "WATCH")) {
    while (send(fileno(input), reply, length + 1, MSG_NOSIGNAL) > 0) usleep(NAP_MICROSECONDS);
  } else if (has_keyword(line, "SLEEP")) {
    sleep(SLEEP_SECONDS);
    copy_label(text);
  } else if (has_keyword(line, "TIMER")) {
    struct pollfd entry = {.fd = fileno(input), .events = POLLIN};
    if (poll(&entry, 1, NAP_MICROSECONDS / 1000) == 0) copy_label(text);
  }
}

static bool serve_connection(int connection) {
  FILE* input = fdopen(connection, "r");
  char line[LINE_BYTES];
  while (fgets(line, sizeof line, input) != NULL && !has_keyword(line, "QUIT")) {
    run_request(input, line);
  }
  (void)fclose(input);
  return true;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    (void)fputs("usage: deferredd PORT threaded|single\n", stderr);
    return 2;
  }
  const int listener = toy_open_socket(arguments[1], SOCK_STREAM);
  if (strcmp(arguments[2], "single") == 0) {
    toy_serve_sequentially(listener, serve_connection);
  }
  pthread_t relay_thread = 0;
  sem_init(&relay_semaphore, 0, 0);
  if (pthread_create(&relay_thread, NULL, copy_relayed_texts, NULL) != 0) return 1;
  toy_serve_with_threads(listener, serve_connection);
}

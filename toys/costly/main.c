// A line service with a planted stack overflow, whose memory and CPU costs are arguments.
// Usage: costlyd PORT CACHE_MEBIBYTES HASH_MEBIBYTES HASH_MILLISECONDS
//   COPY text    copies the text and replies
//   HASH text    the same after a computation with that memory and CPU time, like a password hash
//   STATUS       returns the status text
// The cache is resident from the start.

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

#include "common/toy.h"

enum { LINE_BYTES = 1024, LABEL_BYTES = 64, KEYWORD_BYTES = 5, HASH_ROUND_COUNT = 1000000 };

static size_t hash_mebibytes;
static size_t hash_milliseconds;
static char* volatile cache;
static volatile uint32_t checksum;

TOY_OWN_FRAME static void copy_label(const char* text) {
  char label[LABEL_BYTES];
  strcpy(label, text);  // NOLINT(clang-analyzer-security.insecureAPI.strcpy): the planted bug.
  checksum = toy_compute_checksum(label, strlen(label));
}

TOY_OWN_FRAME static char* allocate_resident_memory(size_t mebibytes) {
  char* memory = malloc((mebibytes << 20) + 1);
  if (memory == NULL) toy_exit_with_errno("malloc");
  return memset(memory, 1, mebibytes << 20);
}

static void compute_hash(void) {
  char* memory = allocate_resident_memory(hash_mebibytes);
  const clock_t end_time = clock() + (clock_t)hash_milliseconds * (CLOCKS_PER_SEC / 1000);
  while (clock() < end_time) {
    for (int round = 0; round < HASH_ROUND_COUNT; ++round) checksum = checksum + 1;
  }
  free(memory);
}

static bool serve_connection(int connection) {
  FILE* input = fdopen(connection, "r");
  char line[LINE_BYTES];
  while (fgets(line, sizeof line, input) != NULL) {
    const bool is_hashed = strncmp(line, "HASH ", KEYWORD_BYTES) == 0;
    if (is_hashed) compute_hash();
    if (is_hashed || strncmp(line, "COPY ", KEYWORD_BYTES) == 0) copy_label(line + KEYWORD_BYTES);
    char reply[TOY_STATUS_BYTES + 1] = "OK";
    size_t length = strcmp(line, "STATUS\n") == 0 ? toy_format_status(reply, TOY_STATUS_BYTES) : 2;
    reply[length++] = '\n';
    toy_send_all(connection, reply, length);
  }
  (void)fclose(input);
  return true;
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 5,
                  "costlyd PORT CACHE_MEBIBYTES HASH_MEBIBYTES HASH_MILLISECONDS");
  cache = allocate_resident_memory(strtoul(arguments[2], NULL, 10));
  hash_mebibytes = strtoul(arguments[3], NULL, 10);
  hash_milliseconds = strtoul(arguments[4], NULL, 10);
  toy_serve_with_threads(toy_open_socket(arguments[1], SOCK_STREAM), serve_connection);
}

#include "serial_main.h"

struct Upload {
  long id;
  void (*report)(int);
};
static void report_progress(int connection) { dprintf(connection, "OK\n"); }
static char *content, *scratch;
static struct Upload* upload;
__attribute__((constructor)) static void create_upload(void) {
  content = malloc(40);
  scratch = malloc(2000);
  upload = malloc(sizeof *upload);
  upload->report = report_progress;
}
__attribute__((noipa)) static void copy_fragment(char* destination, const char* text, int length) {
  memcpy(destination, text, length);
  __asm__ volatile("" : : : "memory");
}
long stored_bytes, is_verbose;
NOINLINE void store_fragment(char* buffer, long offset, const char* text, long length) {
  if (is_verbose) fprintf(stderr, "offset=%ld\n", offset);
  memcpy(buffer + offset, text, length); /* Planted bug: no range check. */
  stored_bytes += length;
}
#ifndef COPY
#define COPY memcpy
#endif
/* A request is a four-digit offset, a space and a fragment. */
NOINLINE static void handle_request(int connection, const char* line, int length) {
  if (length < 5) return;
#ifdef HAS_BRANCH
  store_fragment(content, atoi(line), line + 5, length - 5);
#else
  COPY(content + atoi(line), line + 5, length - 5); /* Planted bug: no range check. */
#endif
  free(scratch);
  scratch = malloc(2000);
  upload->report(connection);
  ++upload->id;
}

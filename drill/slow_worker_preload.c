// Preloaded into an agent by the drill, and from there into its workers. Each worker then waits for
// TOCSIN_CHECK_PADDING_MS after it has received the header of a job.
#define _GNU_SOURCE
#include <errno.h>
#include <poll.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum { WORKER_CHANNEL_DESCRIPTOR = 3 };

static int padding_ms;
static char** worker_environment;

static bool is_worker(const char* path) { return strcmp(basename(path), "tocsin-worker") == 0; }

// Removes both variables, so that the agent's other helpers and services do not inherit them.
__attribute__((constructor)) static void read_environment(void) {
  const char* value = getenv("TOCSIN_CHECK_PADDING_MS");
  if (value != NULL && is_worker(program_invocation_name))
    padding_ms = (int)strtol(value, NULL, 10);
  size_t variable_count = 0;
  while (environ[variable_count] != NULL) ++variable_count;
  worker_environment = calloc(variable_count + 1, sizeof(char*));
  if (worker_environment == NULL) abort();
  memcpy(worker_environment, environ, variable_count * sizeof(char*));
  unsetenv("TOCSIN_CHECK_PADDING_MS");
  unsetenv("LD_PRELOAD");
}

int execvp(const char* path, char* const arguments[]) {
  return execvpe(path, arguments, is_worker(path) ? worker_environment : environ);
}

ssize_t recv(int descriptor, void* data, size_t length, int flags) {
  const ssize_t result = recvfrom(descriptor, data, length, flags, NULL, NULL);
  if (padding_ms > 0 && descriptor == WORKER_CHANNEL_DESCRIPTOR && result == sizeof(uint32_t))
    poll(NULL, 0, padding_ms);
  return result;
}

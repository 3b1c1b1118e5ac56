// Built without call frame information, so its bugs get no execution filter. A request is an opcode
// and pairs of the base-16 digits 'a' to 'p'. A hijack to set_marker crashes nothing; the request
// "M" reports it.
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include "../checks/line_server.h"

struct Label {
  char text[32];
  int (*volatile get_result)(void);
};

static volatile int* marker;
static __thread jmp_buf request_context;

static int get_result(void) { return 0; }

static struct Label global_label = {.get_result = get_result};

__attribute__((force_align_arg_pointer)) static void set_marker(void) {
  *marker = 1;
  longjmp(request_context, 1);
}

// Planted bug: no length check.
NOINLINE static void decode_text(char* output, const char* digits) {
  for (; digits[0] >= 'a' && digits[1] >= 'a'; digits += 2)
    *output++ = (char)((digits[0] - 'a') << 4 | (digits[1] - 'a'));
}

// Each opcode has its own call of the pointer. With 'W' the text is the next line.
NOINLINE static int print_label(int connection, char* line) {
  struct Label label = {.get_result = get_result};
  const char opcode = line[0];
  if (opcode == 'W') {
    dprintf(connection, "MORE\n");
    if (read_line(connection, line, 256) < 1) return 0;
  }
  decode_text(label.text, line + 1);
  if (opcode == 'W') return label.get_result() + 3;
  if (opcode == 'Q') return label.get_result() + 2;
  return label.get_result() + 1;
}

NOINLINE static int store_name(const char* digits) {
  char name[32];
  decode_text(name, digits);
  return 4;
}

NOINLINE static int call_global_pointer(void) { return global_label.get_result() + 5; }

NOINLINE static int preview_label(const char* digits) {
  struct Label label = {.get_result = get_result};
  decode_text(label.text, digits);
  return label.get_result() + 6;
}

static void* run_deferred_job(void* line) {
  struct pollfd cancellation = {eventfd(0, 0), POLLIN, 0};
  poll(&cancellation, 1, 20);
  close(cancellation.fd);
  if (setjmp(request_context) == 0) print_label(-1, line);
  free(line);
  return NULL;
}

static int start_deferred_job(const char* line) {
  pthread_t thread;
  return pthread_create(&thread, NULL, run_deferred_job, strdup(line)) || pthread_detach(thread);
}

// 'N' creates an empty label, 'E' creates and prints one, and 'D' prints and deletes it.
static int update_label(char* line) {
  static int has_label;
  if (has_label && line[0] != 'D') return -2;
  has_label = line[0] != 'D';
  return line[0] == 'N' ? 0 : print_label(-1, line);
}

static long handle_request(int connection, char* line) {
  if (setjmp(request_context) != 0) return -1;
  if (strchr("PQW", line[0]) != NULL) return print_label(connection, line);
  if (strchr("NED", line[0]) != NULL) return update_label(line);
  if (line[0] == 'C') return preview_label(line + 1);
  if (line[0] == 'J') return start_deferred_job(line);
  if (line[0] == 'R') return store_name(line + 1);
  for (int count = 0; line[0] == 'L' && count < 5000; ++count) store_name("");
  if (line[0] == 'G' || line[0] == 'S') decode_text(global_label.text, line + 1);
  if (line[0] == 'G') return call_global_pointer();
  if (line[0] == 'U') return global_label.get_result();
  return line[0] == 'A' ? (long)set_marker : *marker;
}

static void* serve_connection(void* argument) {
  const int connection = (int)(intptr_t)argument;
  char line[256];
  while (read_line(connection, line, sizeof line) > 0)
    dprintf(connection, "%ld\n", handle_request(connection, line));
  close(connection);
  return NULL;
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  marker = mmap(NULL, sizeof *marker, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  signal(SIGCHLD, SIG_IGN);
  const int listener = open_listener(argv[1]);
  for (;;) {
    const intptr_t connection = accept(listener, NULL, NULL);
#if defined(USES_THREADS)
    pthread_t thread;
    if (pthread_create(&thread, NULL, serve_connection, (void*)connection) == 0)
      pthread_detach(thread);
#elif defined(USES_FORK)
    if (fork() == 0) _exit(serve_connection((void*)connection) != NULL);
    close(connection);
#else
    serve_connection((void*)connection);
#endif
  }
}

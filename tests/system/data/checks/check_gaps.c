#include <dlfcn.h>
#include <sys/random.h>
#include <sys/sendfile.h>

#include "serial_main.h"

/* Each function has a planted bug, and HANDLER selects one. It returns the reply. */
#define HANDLER_FUNCTION __attribute__((noipa, unused)) static long

HANDLER_FUNCTION copy_to_local(const char* line, int length) {
  volatile struct {
    char name[32];
    long is_administrator;
  } account = {};
  memcpy((char*)account.name, line, length);
  return account.is_administrator != 0;
}

static void ignore_signal(int number) { (void)number; }

/* Returns 1 while the handler of SIGTRAP is installed. */
HANDLER_FUNCTION copy_with_blocked_signals(const char* line, int length) {
  static char* volatile text;
  struct sigaction action;
  if (!text) {
    text = malloc(100);
    signal(SIGTRAP, ignore_signal);
    sigemptyset(&action.sa_mask);
    sigaddset(&action.sa_mask, SIGTRAP);
    sigprocmask(SIG_BLOCK, &action.sa_mask, NULL);
  }
  char* volatile neighbour = malloc(2000);
  memcpy(text, line, length);
  free(neighbour);
  sigaction(SIGTRAP, NULL, &action);
  return action.sa_handler == ignore_signal;
}

/* The record stands for a database: it has the name of the program, and is not text. */
HANDLER_FUNCTION run_recorded_program(const char* line, int length) {
  char program[64] = "", command[800];
  int descriptor = open(getenv("TOY_FILE"), O_RDONLY);
  read(descriptor, program, sizeof program - 1);
  close(descriptor);
  snprintf(command, sizeof command, "%s %.500s >/dev/null", program, line);
  return WEXITSTATUS(system(command));
}

static int (*measure_label)(const char*, int);
__attribute__((constructor)) static void extract_library(void) {
  char path[64];
  unsigned suffix;
  if (!getenv("TOY_LIBRARY")) return;
  getrandom(&suffix, sizeof suffix, 0);
  sprintf(path, "./liblabel%u.so", suffix);
  int descriptor = creat(path, 0700);
  sendfile(descriptor, open(getenv("TOY_LIBRARY"), O_RDONLY), NULL, 1 << 20);
  close(descriptor);
  measure_label = dlsym(dlopen(path, RTLD_NOW), "measure_label");
}

HANDLER_FUNCTION call_extracted_library(const char* line, int length) {
  return measure_label(line, length) + 1;
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  dprintf(connection, "OK %ld\n", HANDLER(line, length));
}

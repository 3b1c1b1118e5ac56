#include <pthread.h>
#include <sys/wait.h>

#include "serial_main.h"

/* The workers block every signal, and inherit the handler that the start has installed. */
static void ignore_signal(int number) { (void)number; }
static char* volatile text, * volatile neighbour;
__attribute__((constructor)) static void prepare_service(void) {
#ifndef HAS_NO_HANDLER
  signal(SIGTRAP, ignore_signal);
#endif
  text = malloc(100);
  neighbour = malloc(2000);
}

struct Request {
  const char* line;
  int length;
  int is_blocked; /* SIGTRAP, in the worker after the copy. */
};

static void* copy_request(void* argument) {
  struct Request* request = argument;
  sigset_t signals;
  sigfillset(&signals);
#ifdef BLOCKS_ONLY_SIGTRAP
  sigemptyset(&signals);
  sigaddset(&signals, SIGTRAP);
#elif defined(BLOCKS_ALL_BUT_SIGTRAP)
  sigdelset(&signals, SIGTRAP);
#endif
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  memcpy(text, request->line, request->length); /* Planted bug: no length check. */
  neighbour = realloc(neighbour, 2000);
  pthread_sigmask(SIG_BLOCK, NULL, &signals);
  request->is_blocked = sigismember(&signals, SIGTRAP);
  return NULL;
}

static void report_signal_state(int connection, const struct Request* request) {
  struct sigaction action;
  sigset_t signals;
  sigaction(SIGTRAP, NULL, &action);
  pthread_sigmask(SIG_BLOCK, NULL, &signals);
  dprintf(connection, "handled=%d blocked=%d worker_blocked=%d\n",
          action.sa_handler == ignore_signal, sigismember(&signals, SIGTRAP), request->is_blocked);
}

void run_in_thread(int connection, struct Request* request) {
  pthread_t thread;
  pthread_create(&thread, NULL, copy_request, request);
  pthread_join(thread, NULL);
  report_signal_state(connection, request);
}

void run_in_child(int connection, struct Request* request) {
  if (fork() == 0) {
    copy_request(request);
    report_signal_state(connection, request);
    _exit(0);
  }
  int status = 0;
  wait(&status);
  if (status != 0) shutdown(connection, SHUT_RDWR);
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  RUN_WORKER(connection, &(struct Request){line, length, 0});
}

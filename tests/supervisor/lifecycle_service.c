// Usage: lifecycle_service PORT [LISTENER]
// A service for the supervisor's lifecycle tests. Each connection carries one command. On SIGTERM
// it takes 200 ms to append a byte to the file "saved". LISTENER is an inherited descriptor.
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { TIMEOUT_MS = 300, PAGE_BYTES = 4096 };

static char* guarded_page;

static void save_and_exit(int signal_number) {
  nanosleep(&(struct timespec){.tv_nsec = 200000000}, NULL);
  _exit(write(open("saved", O_WRONLY | O_CREAT | O_APPEND, 0600), &signal_number, 1) != 1);
}

static void unprotect_page(int signal_number) {
  if (mprotect(guarded_page, PAGE_BYTES, PROT_WRITE) != 0) _exit(signal_number);
}

static long handle_fault(void) {
  guarded_page = mmap(NULL, PAGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  signal(SIGSEGV, unprotect_page);
  return *(volatile char*)guarded_page = 0;
}

static long read_milliseconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

// Returns the duration of a call with a timeout under an endless stream of ignored signals, or -1
// if the call does not report a timeout.
static long measure_timeout(const char* call, int connection) {
  const pid_t sender = fork();
  while (sender == 0 && kill(getppid(), SIGCHLD) == 0) usleep(20000);
  const long start_ms = read_milliseconds();
  int has_timed_out = 0;
  if (strcmp(call, "epoll_wait") == 0) {
    has_timed_out = epoll_wait(epoll_create(1), &(struct epoll_event){0}, 1, TIMEOUT_MS) == 0;
  } else if (strcmp(call, "sigtimedwait") == 0) {
    const struct timespec timeout = {.tv_nsec = TIMEOUT_MS * 1000000L};
    has_timed_out = sigtimedwait(&(sigset_t){0}, NULL, &timeout) < 0 && errno == EAGAIN;
  } else {
    const struct timeval timeout = {.tv_usec = TIMEOUT_MS * 1000L};
    setsockopt(connection, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    has_timed_out = recv(connection, &(char){0}, 1, 0) < 0 && errno == EAGAIN;
  }
  kill(sender, SIGKILL);
  return has_timed_out ? read_milliseconds() - start_ms : -1;
}

// Returns the duration of epoll_wait(1000) if one ignored signal arrives after 900 ms.
static long measure_late_signal(void) {
  signal(SIGALRM, SIG_IGN);
  ualarm(900000, 0);
  const long start_ms = read_milliseconds();
  const int result = epoll_wait(epoll_create(1), &(struct epoll_event){0}, 1, 1000);
  return result == 0 ? read_milliseconds() - start_ms : -1;
}

static int open_listener(const char* port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(port))};
  if (bind(listener, &address, sizeof(address)) != 0 || listen(listener, SOMAXCONN) != 0) exit(3);
  return listener;
}

int main(int argument_count, char** arguments) {
  struct stat saved_file = {0};
  stat("saved", &saved_file);
  signal(SIGTERM, save_and_exit);
  const int listener = argument_count > 2 ? atoi(arguments[2]) : open_listener(arguments[1]);
  char listener_text[16];
  sprintf(listener_text, "%d", listener);
  for (;;) {
    const int connection = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
    char request[512] = "";
    char* argument = request;
    const char* name =
        read(connection, request, sizeof(request) - 1) > 0 ? strsep(&argument, " ") : "";
    long result = VERSION;
    if (!strcmp(name, "save-count")) result = saved_file.st_size;
    if (!strcmp(name, "ignore-sigterm")) signal(SIGTERM, SIG_IGN);
    if (!strcmp(name, "handle-fault")) result = handle_fault();
    if (!strcmp(name, "measure")) result = measure_timeout(argument, connection);
    if (!strcmp(name, "measure-late-signal")) result = measure_late_signal();
    if (!strcmp(name, "exit")) return 1;
    if (!strcmp(name, "fork-exec") && fork() != 0 && close(connection) == 0) pause();
    if (strstr(name, "exec")) execl(argument, argument, arguments[1], listener_text, (char*)NULL);
    dprintf(connection, "%ld", result);
    close(connection);
  }
}

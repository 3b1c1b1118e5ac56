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
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { TIMEOUT_MS = 300, PAGE_BYTES = 4096, TRANSFER_BYTES = 4 << 20 };

static char* guarded_page;
static volatile sig_atomic_t reload_count;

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

static void reload_configuration(int signal_number) {
  close(open(".", O_RDONLY | O_DIRECTORY));
  close(open("server.conf", O_RDONLY));
  reload_count += signal_number != 0;
}

static long run_helper(const char* path) {
  if (fork() == 0) _exit(execl(path, path, (char*)NULL));
  return wait(NULL) > 0;
}

static long call_once(const char* call, int stream, int* content) {
  struct iovec buffers[] = {{content, 1000}, {(char*)content + 1000, TRANSFER_BYTES - 1000}};
  struct msghdr header = {.msg_iov = buffers, .msg_iovlen = 2};
  if (!strcmp(call, "write")) return write(stream, content, TRANSFER_BYTES);
  if (!strcmp(call, "writev")) return writev(stream, buffers, 2);
  if (!strcmp(call, "sendmsg")) return sendmsg(stream, &header, 0);
  if (!strcmp(call, "recv")) return recv(stream, content, TRANSFER_BYTES, MSG_WAITALL);
  if (!strcmp(call, "recvmsg")) return recvmsg(stream, &header, MSG_WAITALL);
  const int file = memfd_create("content", 0);
  if (write(file, content, TRANSFER_BYTES) != TRANSFER_BYTES) return -1;
  return sendfile(stream, file, &(off_t){0}, TRANSFER_BYTES);
}

// Returns the result of one blocking call, whose peer sends signal_number after each of its own
// steps, or -1 if the call has transferred everything but the content differs.
static long measure_transfer(const char* call, int signal_number) {
  static int expected[TRANSFER_BYTES / sizeof(int)], actual[TRANSFER_BYTES / sizeof(int)];
  for (size_t index = 0; index < TRANSFER_BYTES / sizeof(int); ++index) expected[index] = index;
  memset(actual, 0, TRANSFER_BYTES);
  const int is_receive = call[0] == 'r';
  int streams[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, streams);
  const pid_t peer = fork();
  if (peer == 0) {
    close(streams[0]);
    for (int offset = 0, step = TRANSFER_BYTES / 16; offset < TRANSFER_BYTES; offset += step) {
      if (is_receive) send(streams[1], (char*)expected + offset, step, MSG_NOSIGNAL);
      if (!is_receive) recv(streams[1], (char*)actual + offset, step, MSG_WAITALL);
      kill(getppid(), signal_number);
    }
    _exit(!is_receive && memcmp(expected, actual, TRANSFER_BYTES) != 0);
  }
  const long result = call_once(call, streams[0], is_receive ? actual : expected);
  close(streams[0]);
  close(streams[1]);
  int status = 0;
  waitpid(peer, &status, 0);
  const int is_equal = is_receive ? !memcmp(expected, actual, TRANSFER_BYTES) : status == 0;
  return result == TRANSFER_BYTES && !is_equal ? -1 : result;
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
  signal(SIGHUP, reload_configuration);
  signal(SIGUSR1, reload_configuration);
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
    if (!strcmp(name, "transfer")) result = measure_transfer(argument, SIGCHLD);
    if (!strcmp(name, "transfer-with-handler")) result = measure_transfer(argument, SIGUSR1);
    if (!strcmp(name, "reload-count")) result = reload_count;
    if (!strcmp(name, "run-helper")) result = run_helper(argument);
    if (!strcmp(name, "exit")) return 1;
    if (!strcmp(name, "fork-exec") && fork() != 0 && close(connection) == 0) pause();
    if (strstr(name, "exec")) execl(argument, argument, arguments[1], listener_text, (char*)NULL);
    dprintf(connection, "%ld", result);
    close(connection);
  }
}

// A service whose requests change its state in the ways that a checkpoint must reverse or detect.
// Usage: stateful_fixture PORT tcp|udp|one_shot|signalfd

#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xmmintrin.h>

static volatile char request_count = '0';
static char* volatile blocks[2];
static volatile long double quotient = 1;
static volatile char* shared_page;
static char* reservation;
static _Alignas(4096) char private_page[4096] = {1};
static sem_t thread_request;
static sem_t thread_reply;
static int pipe_ends[2];

static void require(int condition) {
  if (!condition) _exit(1);
}

static void* serve_thread_requests(void* result) {
  while (sem_wait(&thread_request) == 0) {
    quotient /= 7;
    sem_post(&thread_reply);
  }
  return result;
}

static void allocate_memory(void) {
  blocks[0] = calloc(1, 120000);
  blocks[0] = calloc(1, 120000);
  blocks[1] = calloc(1, 1 << 20);
  require(blocks[0][100000]++ == 0 && blocks[1][100000]++ == 0);
}

static void commit_and_discard_pages(void) {
  require(mmap(reservation, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1,
               0) == reservation &&
          ++*reservation == 1);
  require(!madvise(reservation, 4096, MADV_DONTNEED) &&
          !madvise(private_page, 4096, MADV_DONTNEED));
}

static __attribute__((noinline)) void grow_stack(void) {
  volatile char buffer[1 << 19];
  buffer[0] = request_count;
  request_count = buffer[0];
}

static void run_reversible_command(const char* command) {
  if (strcmp(command, "allocate") == 0) allocate_memory();
  if (strcmp(command, "commit") == 0) commit_and_discard_pages();
  if (strcmp(command, "divide") == 0) quotient /= 3;
  if (strcmp(command, "round") == 0) _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
  if (strcmp(command, "log") == 0) require(write(STDERR_FILENO, "x", 1) == 1);
  if (strcmp(command, "open") == 0) require(open("/dev/zero", O_RDONLY | O_CLOEXEC) >= 0);
  if (strcmp(command, "thread") == 0)
    require(!sem_post(&thread_request) && !sem_wait(&thread_reply));
  if (strcmp(command, "share") == 0) ++*shared_page;
  if (strcmp(command, "grow") == 0) grow_stack();
  if (strcmp(command, "fork") == 0 && fork() == 0) _exit(0);
  if (strcmp(command, "spawn") == 0)
    require(!pthread_create(&(pthread_t){0}, NULL, serve_thread_requests, NULL));
  if (strcmp(command, "system") == 0) require(system("true") == 0);
  if (strcmp(command, "sleep") == 0) sleep(3600);
  if (strcmp(command, "crash") == 0) reservation[1 << 15] = 1;
  if (strcmp(command, "abort") == 0) abort();
  if (strcmp(command, "hang") != 0) return;
  for (;;) ++request_count;
}

static void run_irreversible_command(const char* command) {
  if (strcmp(command, "ignore") == 0) require(signal(SIGUSR2, SIG_IGN) != SIG_ERR);
  if (strcmp(command, "handle") == 0) require(signal(SIGRTMAX, _exit) != SIG_ERR);
  if (strcmp(command, "pipe") == 0) require(write(pipe_ends[1], "x", 1) == 1);
  if (strcmp(command, "close") == 0) close(pipe_ends[0]);
  if (strcmp(command, "create") == 0)
    require(open("/tmp/x", O_CREAT | O_EXCL | O_CLOEXEC, 0600) >= 0);
  if (strcmp(command, "protect") == 0) require(!mprotect(private_page, 4096, PROT_READ));
  if (strcmp(command, "umask") == 0) umask(0777);
  if (strcmp(command, "raise") == 0) kill(getpid(), SIGUSR1);
}

static void answer_request(int client) {
  char command[16] = {0};
  struct sockaddr_in peer;
  socklen_t peer_bytes = sizeof(peer);
  if (recvfrom(client, command, sizeof(command) - 1, 0, (struct sockaddr*)&peer, &peer_bytes) <=
      0) {
    close(client);
    return;
  }
  const struct linger option = {1, 60};
  if (strcmp(command, "linger") == 0)
    setsockopt(client, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
  run_reversible_command(command);
  run_irreversible_command(command);
  const char reply = ++request_count;
  sendto(client, &reply, 1, 0, peer_bytes > 0 ? (struct sockaddr*)&peer : NULL, peer_bytes);
}

static void watch_descriptor(int epoll_descriptor, int descriptor, unsigned flags) {
  struct epoll_event event = {EPOLLIN | flags, {.fd = descriptor}};
  require(epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) == 0);
}

static void serve_events(int listener, int signal_descriptor, const char* mode) {
  const int epoll_descriptor = epoll_create1(EPOLL_CLOEXEC);
  watch_descriptor(epoll_descriptor, listener,
                   strcmp(mode, "one_shot") == 0 ? EPOLLONESHOT : EPOLLET);
  if (signal_descriptor >= 0) watch_descriptor(epoll_descriptor, signal_descriptor, 0);
  int client = strcmp(mode, "udp") == 0 ? listener : -1;
  for (struct epoll_event event; epoll_wait(epoll_descriptor, &event, 1, -1) == 1;) {
    if (event.data.fd == client) {
      answer_request(client);
    } else if (event.data.fd == listener) {
      client = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
      watch_descriptor(epoll_descriptor, client, 0);
    } else {
      send(client, "signal", 6, 0);
      return;
    }
  }
}

int main(int argument_count, char** arguments) {
  require(argument_count == 3);
  const char* mode = arguments[2];
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  pthread_t thread = 0;
  pthread_attr_t attributes;
  require(!pthread_attr_init(&attributes) && !pthread_attr_setstacksize(&attributes, 1 << 16));
  require(!sem_init(&thread_request, 0, 0) && !sem_init(&thread_reply, 0, 0) &&
          !pthread_create(&thread, &attributes, serve_thread_requests, NULL) &&
          !pipe2(pipe_ends, O_CLOEXEC));
  reservation = mmap(NULL, 1 << 16, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  private_page[0] = 2;
  shared_page = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);

  const struct sockaddr_in address = {.sin_family = AF_INET,
                                      .sin_port = htons(strtol(arguments[1], NULL, 10)),
                                      .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, strcmp(mode, "udp") == 0 ? SOCK_DGRAM : SOCK_STREAM, 0);
  require(bind(listener, (const struct sockaddr*)&address, sizeof(address)) == 0);
  listen(listener, 1);
  serve_events(listener, strcmp(mode, "signalfd") == 0 ? signalfd(-1, &signals, 0) : -1, mode);
  return 0;
}

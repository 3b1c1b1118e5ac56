// depot-service PORT [WAIT | tcp PORT | udp PORT | back-end PORT | tls CERTIFICATE KEY]:
// a line service with one planted overflow, which the command R reaches. The mode puts the overflow
// in a worker that polls its queue, or behind a second port, a back end or TLS. WAIT is how that
// worker waits: queue, sleep, timer, select, poll, absolute, thread-pool, timer-queue or
// slow-queue.
// The variable CONDITION makes the overflow depend on the file enabled.txt: it needs "file",
// "listing", "start-file" or "no-file". "long-sleep" delays it. With CONNECT_EX set, that function
// reaches the back end.
#include <openssl/ssl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <winsock2.h>
// This needs <winsock2.h>.
#include <mswsock.h>

#define OWN_FRAME __attribute__((noipa))
enum { LONG_POLL_INTERVAL_MS = 2000 };
enum { BUFFER_BYTES = 32, MAX_REQUEST_BYTES = 1024, POLL_INTERVAL_MS = 100 };
enum { SLOW_POLL_INTERVAL_MS = 240, FILETIME_UNITS_PER_MS = 10000, LONG_SLEEP_MS = 3600000 };

static volatile LONG request_count;
static const char* mode = "";
static int second_port;
static SSL_CTX* tls_context;
static char job[MAX_REQUEST_BYTES];
static volatile size_t job_length;
static HANDLE job_event;
static BOOL had_file_at_start;

static BOOL is_mode(const char* name) { return strcmp(mode, name) == 0; }

static BOOL has_polling_worker(void) {
  return is_mode("queue") || is_mode("sleep") || is_mode("timer") || is_mode("select") ||
         is_mode("poll") || is_mode("absolute") || is_mode("thread-pool") ||
         is_mode("timer-queue") || is_mode("slow-queue");
}

OWN_FRAME static void use_buffer(char* buffer) { (void)buffer; }

OWN_FRAME static void overwrite_return_address(const char* data, size_t length) {
  char buffer[BUFFER_BYTES];
  memcpy(buffer, data, length);
  use_buffer(buffer);
}

OWN_FRAME static void run_job(void) {
  if (job_length == 0) return;
  overwrite_return_address(job, job_length);
  job_length = 0;
}

static DWORD WINAPI poll_queue(void* event) {
  const HANDLE timer = CreateWaitableTimerA(NULL, FALSE, NULL);
  if (is_mode("timer"))
    SetWaitableTimer(timer, &(LARGE_INTEGER){.QuadPart = -1}, POLL_INTERVAL_MS, NULL, NULL, FALSE);
  const SOCKET idle_socket = socket(AF_INET, SOCK_DGRAM, 0);
  LARGE_INTEGER due_time;
  GetSystemTimeAsFileTime((FILETIME*)&due_time);
  for (;;) {
    due_time.QuadPart += SLOW_POLL_INTERVAL_MS * FILETIME_UNITS_PER_MS;
    if (is_mode("absolute")) SetWaitableTimer(timer, &due_time, 0, NULL, NULL, FALSE);
    if (is_mode("timer") || is_mode("absolute")) WaitForSingleObject(timer, INFINITE);
    if (is_mode("select"))
      select(0, &(fd_set){1, {idle_socket}}, NULL, NULL, &(TIMEVAL){0, POLL_INTERVAL_MS * 1000});
    if (is_mode("poll")) WSAPoll(&(WSAPOLLFD){idle_socket, POLLRDNORM, 0}, 1, POLL_INTERVAL_MS);
    if (is_mode("sleep")) Sleep(POLL_INTERVAL_MS);
    if (is_mode("queue")) WaitForSingleObject(event, POLL_INTERVAL_MS);
    // A request always arrives halfway through the interval, so no replay finds it by chance.
    if (is_mode("slow-queue") && WaitForSingleObject(job_event, LONG_POLL_INTERVAL_MS) == 0)
      WaitForSingleObject(event, LONG_POLL_INTERVAL_MS / 2);
    run_job();
  }
  return 0;
}

static BOOL is_condition(const char* name) {
  return getenv("CONDITION") != NULL && strcmp(getenv("CONDITION"), name) == 0;
}

static BOOL has_file(void) {
  FILE* file = fopen("enabled.txt", "r");
  return file != NULL && fclose(file) == 0;
}

static BOOL is_condition_met(void) {
  if (is_condition("long-sleep")) Sleep(LONG_SLEEP_MS);
  if (is_condition("listing")) return FindClose(FindFirstFileA("*.txt", &(WIN32_FIND_DATAA){0}));
  if (is_condition("file")) return has_file();
  if (is_condition("no-file")) return !has_file();
  return !is_condition("start-file") || had_file_at_start;
}

static BOOL connect_to_server(SOCKET server, const struct sockaddr_in* address) {
  if (getenv("CONNECT_EX") == NULL)
    return connect(server, (const struct sockaddr*)address, sizeof *address) == 0;
  LPFN_CONNECTEX connect_ex = NULL;
  DWORD length = 0, flags = 0;
  OVERLAPPED operation = {0};
  WSAIoctl(server, SIO_GET_EXTENSION_FUNCTION_POINTER, &(GUID)WSAID_CONNECTEX, sizeof(GUID),
           &connect_ex, sizeof connect_ex, &length, NULL, NULL);
  bind(server, &(struct sockaddr){.sa_family = AF_INET}, sizeof *address);
  return (connect_ex(server, (const void*)address, sizeof *address, NULL, 0, NULL, &operation) ||
          WSAGetLastError() == ERROR_IO_PENDING) &&
         WSAGetOverlappedResult(server, &operation, &length, TRUE, &flags);
}

// The back end gets the label of the command V, and only a constant for R.
static BOOL is_accepted_by_back_end(const char* request, int length) {
  const SOCKET server = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(second_port)};
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  char reply = 0;
  if (connect_to_server(server, &address)) {
    send(server, request, *request == 'V' ? length : 1, 0);
    recv(server, &reply, 1, 0);
  }
  closesocket(server);
  return reply == '+';
}

OWN_FRAME static long run_request(const char* request, int length, int port) {
  InterlockedIncrement(&request_count);
  if (*request != 'R' && *request != 'V') return request_count;
  if ((is_mode("tcp") || is_mode("udp")) && port != second_port) return -1;
  if (is_mode("back-end") && !is_accepted_by_back_end(request, length)) return -1;
  if (!is_condition_met()) return -1;
  if (has_polling_worker()) {
    memcpy(job, request + 1, length - 2);
    job_length = length - 2;
    SetEvent(job_event);
  } else {
    overwrite_return_address(request + 1, length - 2);
  }
  return 0;
}

static void start_thread(LPTHREAD_START_ROUTINE function, void* parameter) {
  CloseHandle(CreateThread(NULL, 0, function, parameter, 0, NULL));
}

static void start_worker(void) {
  job_event = CreateEventA(NULL, FALSE, FALSE, NULL);
  if (is_mode("thread-pool")) {
    SetThreadpoolTimer(CreateThreadpoolTimer((void*)run_job, NULL, NULL), &(FILETIME){0},
                       SLOW_POLL_INTERVAL_MS, 0);
  } else if (is_mode("timer-queue")) {
    CreateTimerQueueTimer(&(HANDLE){NULL}, NULL, (void*)run_job, NULL, SLOW_POLL_INTERVAL_MS,
                          SLOW_POLL_INTERVAL_MS, 0);
  } else {
    start_thread(poll_queue, CreateEventA(NULL, FALSE, FALSE, NULL));
  }
}

struct Channel {
  SOCKET socket;
  int port;
};

static struct Channel* create_channel(SOCKET socket, int port) {
  struct Channel* channel = malloc(sizeof *channel);
  *channel = (struct Channel){socket, port};
  return channel;
}

static DWORD WINAPI serve_client(void* parameter) {
  const struct Channel* client = parameter;
  char request[MAX_REQUEST_BYTES], reply[BUFFER_BYTES];
  SSL* tls = tls_context == NULL ? NULL : SSL_new(tls_context);
  if (tls != NULL && SSL_set_fd(tls, (int)client->socket)) SSL_accept(tls);
  for (int length; (length = tls != NULL ? SSL_read(tls, request, sizeof request)
                                         : recv(client->socket, request, sizeof request, 0)) > 1;) {
    length = sprintf(reply, "%ld\n", run_request(request, length, client->port));
    if (tls != NULL) SSL_write(tls, reply, length);
    if (tls == NULL) send(client->socket, reply, length, 0);
  }
  SSL_free(tls);
  closesocket(client->socket);
  free(parameter);
  return 0;
}

static DWORD WINAPI accept_clients(void* parameter) {
  const struct Channel* server = parameter;
  for (;;)
    start_thread(serve_client, create_channel(accept(server->socket, NULL, NULL), server->port));
  return 0;
}

static DWORD WINAPI serve_datagrams(void* parameter) {
  const struct Channel* server = parameter;
  for (;;) {
    char request[MAX_REQUEST_BYTES], reply[BUFFER_BYTES];
    struct sockaddr peer;
    int peer_bytes = sizeof peer;
    int length = recvfrom(server->socket, request, sizeof request, 0, &peer, &peer_bytes);
    if (length < 2) continue;
    length = sprintf(reply, "%ld\n", run_request(request, length, server->port));
    sendto(server->socket, reply, length, 0, &peer, peer_bytes);
  }
  return 0;
}

static struct Channel* open_address(int type, const char* host, int port) {
  const SOCKET server = socket(AF_INET, type, 0);
  const struct sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr.s_addr = inet_addr(host)};
  if (bind(server, (const struct sockaddr*)&address, sizeof address) != 0) exit(1);
  if (type == SOCK_STREAM) listen(server, SOMAXCONN);
  return create_channel(server, port);
}

static struct Channel* open_port(int type, int port) { return open_address(type, "0.0.0.0", port); }

// OpenSSL takes paths in UTF-8. The result is valid until the next call.
static const char* get_utf8_argument(int index) {
  static char text[4 * MAX_PATH];
  int count = 0;
  wchar_t** arguments = CommandLineToArgvW(GetCommandLineW(), &count);
  WideCharToMultiByte(CP_UTF8, 0, arguments[index], -1, text, sizeof text, NULL, NULL);
  LocalFree(arguments);
  return text;
}

int main(int argument_count, char** arguments) {
  WSADATA winsock;
  if (argument_count < 2 || WSAStartup(MAKEWORD(2, 2), &winsock) != 0) return 2;
  if (argument_count > 2) mode = arguments[2];
  if (argument_count > 3) second_port = atoi(arguments[3]);
  if (getenv("STARTUP_WAIT_COUNT") != NULL) {
    for (int count = atoi(getenv("STARTUP_WAIT_COUNT")); count > 0; --count) Sleep(0);
  }
  if (is_mode("tls")) {
    tls_context = SSL_CTX_new(TLS_server_method());
    if (SSL_CTX_use_certificate_chain_file(tls_context, get_utf8_argument(3)) != 1 ||
        SSL_CTX_use_PrivateKey_file(tls_context, get_utf8_argument(4), SSL_FILETYPE_PEM) != 1)
      return 3;
  }
  had_file_at_start = is_condition("start-file") && has_file();
  if (has_polling_worker()) start_worker();
  struct Channel* server = open_port(SOCK_STREAM, atoi(arguments[1]));
  if (is_mode("tcp")) start_thread(accept_clients, open_port(SOCK_STREAM, second_port));
  if (is_mode("udp")) start_thread(serve_datagrams, open_port(SOCK_DGRAM, second_port));
  if (is_mode("two-addresses")) {
    start_thread(accept_clients, open_address(SOCK_STREAM, "127.0.0.1", second_port));
    start_thread(accept_clients, open_address(SOCK_STREAM, "192.0.2.1", second_port));
  }
  return (int)accept_clients(server);
}

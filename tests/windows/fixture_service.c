// fixture-service PORT tcp|udp: a threaded Winsock service with one planted bug for each command.
// A request is a command letter, an argument and a newline. It binds the wildcard address.
#include <stdio.h>
#include <stdlib.h>
#include <winsock2.h>

#define OWN_FRAME __attribute__((noipa))
enum { BUFFER_BYTES = 32, MAX_REQUEST_BYTES = 1024 };

static BOOL is_tcp;
static volatile LONG request_count;
static volatile long long stack_cookie = 0x1122334455667788;

OWN_FRAME static void use_buffer(char* buffer) { (void)buffer; }

OWN_FRAME static void overwrite_return_address(const char* data, size_t length) {
  char buffer[BUFFER_BYTES];
  memcpy(buffer, data, length);
  use_buffer(buffer);
}

// Each byte depends on all before it, so no challenge can be placed.
OWN_FRAME static void overflow_after_decoding(const char* data, size_t length) {
  char buffer[BUFFER_BYTES];
  volatile char* volatile cursor = buffer;
  volatile char* const output = cursor;
  char sum = 0;
  for (size_t index = 0; index < length; ++index)
    output[index] = sum = (char)(3 * sum + data[index]);
}

// What MSVC's /GS generates.
OWN_FRAME static void report_cookie_failure(void) { __asm__ volatile("int $0x29" : : "c"(2)); }

OWN_FRAME static void overwrite_cookie(const char* data, size_t length) {
  struct {
    char buffer[BUFFER_BYTES];
    volatile long long cookie;
  } frame = {.cookie = stack_cookie};
  memcpy(&frame, data, length);
  if (frame.cookie != stack_cookie) report_cookie_failure();
  use_buffer(frame.buffer);
}

OWN_FRAME static void overwrite_function_pointer(const char* data, size_t length) {
  struct {
    char buffer[BUFFER_BYTES];
    void (*volatile callback)(char*);
    char padding[MAX_REQUEST_BYTES];
  }* object = malloc(sizeof *object);
  object->callback = use_buffer;
  memcpy(object, data, length);
  object->callback(object->buffer);
  free(object);
}

OWN_FRAME static void overwrite_code(const char* data, size_t length) {
  char* page = VirtualAlloc(NULL, MAX_REQUEST_BYTES, MEM_COMMIT, PAGE_EXECUTE_READWRITE);
  page[BUFFER_BYTES] = '\xc3';  // ret
  memcpy(page, data, length);
  ((void (*)(void))(page + BUFFER_BYTES))();
  VirtualFree(page, 0, MEM_RELEASE);
}

OWN_FRAME static int run_command(const char* data, size_t length) {
  char command[2 * MAX_REQUEST_BYTES];
  snprintf(command, sizeof command, "echo label-%.*s>NUL", (int)length, data);
  return system(command);
}

OWN_FRAME static int answer_request(const char* request, size_t length, char* reply) {
  const char* data = request + 1;
  long result = 0;
  length -= length < 2 ? length : 2;
  if (*request == 'R') overwrite_return_address(data, length);
  if (*request == 'D') overflow_after_decoding(data, length);
  if (*request == 'G') overwrite_cookie(data, length);
  if (*request == 'F') overwrite_function_pointer(data, length);
  if (*request == 'C') overwrite_code(data, length);
  if (*request == 'S') result = run_command(data, length);
  if (*request == 'N') result = *(volatile long*)(size_t)atoi(data);
  if (*request == 'W') Sleep(atoi(data));
  InterlockedIncrement(&request_count);
  return sprintf(reply, "%ld\n", *request == '#' ? request_count : result);
}

static DWORD WINAPI serve_socket(void* parameter) {
  const SOCKET socket = (SOCKET)parameter;
  char request[MAX_REQUEST_BYTES];
  char reply[MAX_REQUEST_BYTES];
  struct sockaddr peer;
  for (int length, peer_bytes = sizeof peer;
       (length = recvfrom(socket, request, sizeof request, 0, &peer, &peer_bytes)) > 0;) {
    sendto(socket, reply, answer_request(request, length, reply), 0, is_tcp ? NULL : &peer,
           is_tcp ? 0 : peer_bytes);
  }
  return closesocket(socket);
}

static DWORD WINAPI echo_datagrams(void* parameter) {
  char data[64];
  struct sockaddr peer;
  for (int peer_bytes = sizeof peer;;) {
    const int length = recvfrom((SOCKET)parameter, data, sizeof data, 0, &peer, &peer_bytes);
    if (length > 0) sendto((SOCKET)parameter, data, length, 0, &peer, peer_bytes);
  }
  return 0;
}

int main(int argument_count, char** arguments) {
  WSADATA winsock;
  if (argument_count != 3 || WSAStartup(MAKEWORD(2, 2), &winsock) != 0) return 2;
  is_tcp = strcmp(arguments[2], "tcp") == 0;
  const SOCKET listener = socket(AF_INET, is_tcp ? SOCK_STREAM : SOCK_DGRAM, 0);
  const struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(arguments[1]))};
  // With this variable it first opens a socket of that address, on which it answers nobody.
  if (getenv("FIRST_ADDRESS")) {
    const SOCKET first = socket(AF_INET, is_tcp ? SOCK_STREAM : SOCK_DGRAM, 0);
    struct sockaddr_in first_address = address;
    first_address.sin_addr.s_addr = inet_addr(getenv("FIRST_ADDRESS"));
    if (bind(first, (const struct sockaddr*)&first_address, sizeof address) != 0) return 1;
    listen(first, SOMAXCONN);
  }
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) != 0) return 1;
  // With this variable it also echoes datagrams on the same port number.
  if (getenv("ECHO_DATAGRAMS")) {
    const SOCKET echo = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(echo, (const struct sockaddr*)&address, sizeof address) != 0) return 1;
    CloseHandle(CreateThread(NULL, 0, echo_datagrams, (void*)echo, 0, NULL));
  }
  if (!is_tcp) return (int)serve_socket((void*)listener);
  listen(listener, SOMAXCONN);
  // Wine's table of sockets names the owner only after a call that needs the Linux descriptor.
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, (const char*)&is_tcp, sizeof is_tcp);
  for (;;)
    CloseHandle(CreateThread(NULL, 0, serve_socket, (void*)accept(listener, NULL, NULL), 0, NULL));
}

// The toy service of the promise check: `witnessd PORT [single]`. It echoes each request before
// handling it, so a client's own record shows whether a trigger reached the service.
//
// A request is a 4-byte big-endian payload length and a payload, whose first byte is the opcode:
//   B index data       bug number `index` (2 bytes, big-endian) copies `data` to the stack; bytes
//                      72 to 79 are the return address
//   F path \0 request  handles the B payload `request` only if `path` can be opened
//   N port \0 request  the same, if the decimal TCP `port` on 127.0.0.1 accepts a connection
//   P pid \0 request   the same, if the process with the decimal `pid` is visible
//   S request          sets a process-wide flag and handles `request`
//   T request          handles `request` only if the flag is set
//   U request          handles `request` only if the flag is not set
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/toy.h"

enum { HEADER_BYTES = 4, MAX_PAYLOAD_BYTES = 1024, BUG_COUNT = 4096 };

typedef void (*BugFunction)(void* unused, const uint8_t* data, size_t length);

// Each function is: char buffer[72]; memcpy(buffer, data, length). The alignment makes the index of
// the function at an address equal to address / 32 % BUG_COUNT.
extern const BugFunction kBugFunctions[BUG_COUNT];
__asm__(
    ".pushsection .text.bugs, \"ax\"; .balign 131072; first_bug: .rept 4096; .balign 32;"
    "sub $72, %rsp; mov %rsp, %rdi; call memcpy@PLT; add $72, %rsp; ret;"
    ".endr; .popsection;"
    ".pushsection .rodata; .balign 8; kBugFunctions: .set bug_offset, 0; .rept 4096;"
    ".quad first_bug + bug_offset; .set bug_offset, bug_offset + 32;"
    ".endr; .popsection");

static bool can_access_resource(uint8_t opcode, const char* name) {
  const int number = (int)strtol(name, NULL, 10);
  if (opcode == 'P') return kill(number, 0) == 0 || errno == EPERM;
  const int descriptor = opcode == 'F' ? open(name, O_RDONLY) : socket(AF_INET, SOCK_STREAM, 0);
  if (descriptor < 0) return false;
  const struct sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(number), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  // A connection that reaches a replica's stub instead has another peer.
  struct sockaddr_in peer = {0};
  socklen_t peer_bytes = sizeof(peer);
  const bool is_accessible =
      opcode == 'F' ||
      (connect(descriptor, (const struct sockaddr*)&address, sizeof(address)) == 0 &&
       getpeername(descriptor, (struct sockaddr*)&peer, &peer_bytes) == 0 &&
       peer.sin_addr.s_addr == address.sin_addr.s_addr);
  close(descriptor);
  return is_accessible;
}

static void handle_payload(const uint8_t* payload, size_t length) {
  static volatile bool is_flag_set;
  if (length > 0 && (payload[0] == 'S' || payload[0] == (is_flag_set ? 'T' : 'U'))) {
    if (payload[0] == 'S') is_flag_set = true;
    ++payload;
    --length;
  }
  if (length > 0 && (payload[0] == 'F' || payload[0] == 'N' || payload[0] == 'P')) {
    const uint8_t* terminator = memchr(payload, 0, length);
    if (terminator == NULL || !can_access_resource(payload[0], (const char*)payload + 1)) return;
    length -= terminator + 1 - payload;
    payload = terminator + 1;
  }
  if (length < 3 || payload[0] != 'B') return;
  const size_t index = (size_t)payload[1] << 8 | payload[2];
  if (index < BUG_COUNT) kBugFunctions[index](NULL, payload + 3, length - 3);
}

static bool serve_connection(int connection) {
  uint8_t* request = malloc(HEADER_BYTES + MAX_PAYLOAD_BYTES);
  while (recv(connection, request, HEADER_BYTES, MSG_WAITALL) == HEADER_BYTES) {
    uint32_t header;
    memcpy(&header, request, HEADER_BYTES);
    const size_t length = ntohl(header);
    if (length > MAX_PAYLOAD_BYTES ||
        recv(connection, request + HEADER_BYTES, length, MSG_WAITALL) != (ssize_t)length ||
        !toy_send_all(connection, request, HEADER_BYTES + length)) {
      break;
    }
    handle_payload(request + HEADER_BYTES, length);
  }
  free(request);
  close(connection);
  return true;
}

int main(int argc, char** argv) {
  const bool is_sequential = argc == 3 && strcmp(argv[2], "single") == 0;
  if (argc != 2 && !is_sequential) return 2;
  const int listener = toy_open_socket(argv[1], SOCK_STREAM);
  if (is_sequential) toy_serve_sequentially(listener, serve_connection);
  toy_serve_with_threads(listener, serve_connection);
}

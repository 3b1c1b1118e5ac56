// sorterd: a stateful binary service on select(). It compiles each session's chute table into a
// lookup routine, and for some table lengths the routine's first jump ends inside the table.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include "common/toy.h"

enum { MAX_PAYLOAD_BYTES = 2048, MAX_TABLE_BYTES = 1000, CODE_BYTES = 4096, STATUS_BYTES = 64 };
enum MessageType { TYPE_WRITE = 1, TYPE_COMPILE, TYPE_ROUTE, TYPE_SUM, TYPE_STATUS };
enum { TYPE_REPLY = 0x80, FLAG_WIDE = 1, RESULT_ERROR = -1 };

// Sent in host byte order. For TYPE_WRITE, `bias` is added to each entry.
struct Header {
  uint8_t type;
  uint8_t flags;
  uint16_t bias;
  uint16_t argument;
  uint16_t payload_length;
};

struct Session {
  uint8_t input[sizeof(struct Header) + MAX_PAYLOAD_BYTES];
  size_t input_length;
  uint8_t table[MAX_TABLE_BYTES];
  uint8_t* code;
  size_t compiled_length;
};

// Stores 8-bit or 16-bit entries from table index header.argument on. Returns the entry count.
static int32_t write_entries(uint8_t* restrict table, struct Header header,
                             const uint8_t* restrict payload) {
  const bool wide = header.flags & FLAG_WIDE;
  const size_t count = header.payload_length / (wide ? 2 : 1);
  if (header.argument + count > MAX_TABLE_BYTES) {
    return RESULT_ERROR;
  }
  for (size_t index = 0; index < count; ++index) {
    const uint8_t entry = wide ? payload[2 * index] : payload[index];
    table[header.argument + index] = (uint8_t)(entry + header.bias);
  }
  return (int32_t)count;
}

// Emits a jump over the table, the first `length` table entries, and the lookup instructions.
static int32_t compile_table(struct Session* session, int32_t length) {
  if (length > MAX_TABLE_BYTES) {
    return RESULT_ERROR;
  }
  mprotect(session->code, CODE_BYTES, PROT_READ | PROT_WRITE);
  uint8_t* cursor = session->code;
  // Planted bug: the range check for a short jump follows the truncation to 8 bits.
  const uint8_t short_displacement = (uint8_t)length;
  if ((TOY_PATCHED ? length : short_displacement) <= INT8_MAX) {
    *cursor++ = 0xeb;  // jmp rel8
    *cursor++ = short_displacement;
  } else {
    *cursor++ = 0xe9;  // jmp rel32
    cursor = mempcpy(cursor, &length, sizeof length);
  }
  cursor = mempcpy(cursor, session->table, (size_t)length);
  static const uint8_t load_address[] = {0x48, 0x8d, 0x05};  // lea rax, [rip + rel32]
  // movzx eax, byte [rax + rdi]; ret
  static const uint8_t return_entry[] = {0x0f, 0xb6, 0x04, 0x38, 0xc3};
  const int32_t table_displacement = -length - (int32_t)(sizeof load_address + sizeof(int32_t));
  cursor = mempcpy(cursor, load_address, sizeof load_address);
  cursor = mempcpy(cursor, &table_displacement, sizeof table_displacement);
  memcpy(cursor, return_entry, sizeof return_entry);
  mprotect(session->code, CODE_BYTES, PROT_READ | PROT_EXEC);
  session->compiled_length = (size_t)length;
  return length;
}

static int32_t sum_bytes(const uint8_t* bytes, size_t length) {
  int32_t sum = 0;
  for (size_t index = 0; index < length; ++index) {
    sum += bytes[index];
  }
  return sum;
}

static void send_reply(int connection, uint8_t type, void* payload, size_t length) {
  struct Header header = {.type = type | TYPE_REPLY, .payload_length = (uint16_t)length};
  const struct iovec parts[] = {{&header, sizeof header}, {payload, length}};
  if (writev(connection, parts, 2) < 0) {
    shutdown(connection, SHUT_RDWR);
  }
}

static void execute_message(int connection, struct Session* session, struct Header header) {
  const uint8_t* payload = session->input + sizeof header;
  int32_t result = RESULT_ERROR;
  switch (header.type) {
    case TYPE_WRITE:
      result = write_entries(session->table, header, payload);
      break;
    case TYPE_COMPILE:
      result = compile_table(session, header.argument);
      break;
    case TYPE_ROUTE:
      if (header.argument < session->compiled_length) {
        result = ((int32_t(*)(size_t))session->code)(header.argument);
      }
      break;
    case TYPE_SUM:
      result = sum_bytes(payload, header.payload_length);
      break;
    case TYPE_STATUS: {
      char status[STATUS_BYTES];
      send_reply(connection, header.type, status, toy_format_status(status, sizeof status));
      return;
    }
    default:
      break;
  }
  send_reply(connection, header.type, &result, sizeof result);
}

// Executes each complete message. Returns false when the connection must be closed.
static bool read_messages(int connection, struct Session* session) {
  const ssize_t length = recv(connection, session->input + session->input_length,
                              sizeof session->input - session->input_length, 0);
  if (length <= 0) {
    return false;
  }
  session->input_length += (size_t)length;
  while (session->input_length >= sizeof(struct Header)) {
    struct Header header;
    memcpy(&header, session->input, sizeof header);
    const size_t message_length = sizeof header + header.payload_length;
    if (message_length > session->input_length) {
      return header.payload_length <= MAX_PAYLOAD_BYTES;
    }
    execute_message(connection, session, header);
    session->input_length -= message_length;
    memmove(session->input, session->input + message_length, session->input_length);
  }
  return true;
}

static struct Session* create_session(void) {
  struct Session* session = calloc(1, sizeof *session);
  uint8_t* code = mmap(NULL, CODE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (session == NULL || code == MAP_FAILED) {
    toy_exit_with_errno("session allocation");
  }
  session->code = code;
  return session;
}

int main(int argc, char** argv) {
  if (argc != 2) {
    (void)fputs("usage: sorterd PORT\n", stderr);
    return 2;
  }
  static struct Session* sessions[FD_SETSIZE];
  const int listener = toy_open_socket(argv[1], SOCK_STREAM);
  int max_descriptor = listener;
  fd_set watched;
  FD_ZERO(&watched);
  FD_SET(listener, &watched);
  for (;;) {
    fd_set readable = watched;
    if (select(max_descriptor + 1, &readable, NULL, NULL, NULL) < 0) {
      continue;
    }
    for (int connection = 0; connection <= max_descriptor; ++connection) {
      struct Session* session = sessions[connection];
      if (session && FD_ISSET(connection, &readable) && !read_messages(connection, session)) {
        munmap(session->code, CODE_BYTES);
        free(session);
        sessions[connection] = NULL;
        FD_CLR(connection, &watched);
        close(connection);
      }
    }
    const int accepted = FD_ISSET(listener, &readable) ? accept(listener, NULL, NULL) : -1;
    if (accepted >= FD_SETSIZE) {
      close(accepted);
    } else if (accepted >= 0) {
      sessions[accepted] = create_session();
      FD_SET(accepted, &watched);
      max_descriptor = accepted > max_descriptor ? accepted : max_descriptor;
    }
  }
}

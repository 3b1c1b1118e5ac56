// Opcode 1 joins. Its reply has a big-endian handle, flags, one byte for each other member, and a
// topic, so the handle grows with the reply. Opcode 2 takes that handle and a text.
#include "../checks/line_server.h"

// Planted bug: no length check.
NOINLINE static void log_text(const char* text, size_t length) {
  char entry[64];
  memcpy(entry, text, length);
  __asm__ volatile("" : : "r"(entry) : "memory");
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  const int listener = open_listener(argv[1]);
  for (int member_count = 0;;) {
    const int connection = accept(listener, NULL, NULL);
    uint32_t handle = UINT32_MAX;
    char request[512];
    for (ssize_t length; (length = read(connection, request, sizeof request)) > 0;) {
      char reply[512] = {(char)0x81};
      int size = 4;
      if (request[0] == 1 && member_count < 8) {
        handle = htonl(member_count + 1);
        memcpy(reply + 4, &handle, sizeof handle);
        reply[8] = 1;
        for (size = 12; size < 12 + member_count; ++size) reply[size] = (char)(size + 89);
        size += sprintf(reply + size, "Topic: parcels");
        ++member_count;
      }
      if (request[0] == 2 && length > 8 && memcmp(request + 4, &handle, sizeof handle) == 0)
        log_text(request + 8, length - 8);
      if (write(connection, reply, size) != size) break;
    }
    close(connection);
  }
}

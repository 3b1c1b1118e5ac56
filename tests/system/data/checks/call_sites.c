#include "serial_main.h"

static void send_reply(int connection, const char* text) { dprintf(connection, "%s\n", text); }
struct {
  char name[32];
  void (*reply)(int, const char*);
} session;
static int stored_count;
NOINLINE static void delete_entry(int connection) { session.reply(connection, "DELETED"); }
NOINLINE static void handle_request(int connection, const char* line, int length) {
  if (length < 4) return;
  session.reply = send_reply;
  memcpy(session.name, line + 4, length - 4); /* Planted bug: no length check. */
  __asm__ volatile("" : : : "memory");
  if (strncmp(line, "GET ", 4) == 0) {
    session.reply(connection, "FOUND");
    session.name[0] = 0;
  } else if (strncmp(line, "DEL ", 4) == 0) {
    delete_entry(connection);
  } else {
    session.reply(connection, "STORED");
    ++stored_count;
    __asm__ volatile("" : : "m"(stored_count));
  }
}

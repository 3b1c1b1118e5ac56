#include "serial_main.h"

typedef void (*Handler)(int connection);
static void handle_arrival(int connection) { dprintf(connection, "ARRIVED\n"); }
static void handle_departure(int connection) { dprintf(connection, "DEPARTED\n"); }
static void handle_query(int connection) { dprintf(connection, "FOUND\n"); }
#pragma pack(push, 1)
struct Command {
  char opcode;
  Handler handler;
} commands[] = {{'a', handle_arrival}, {'d', handle_departure}, {'q', handle_query}};
#pragma pack(pop)
struct {
  char text[32];
  Handler handler;
} request;
NOINLINE static void handle_request(int connection, const char* line, int length) {
  request.handler = 0;
  for (int index = 0; index < 3; ++index)
    if (commands[index].opcode == line[0]) request.handler = commands[index].handler;
  if (!request.handler) return (void)dprintf(connection, "ERROR\n");
  memcpy(request.text, line, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : : "memory");
  request.handler(connection);
  request.handler = 0;
}

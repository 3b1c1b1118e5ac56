#include "serial_main.h"

struct Record {
  struct Record* next;
  char* name;
};
static struct Record* records;
static void handle_request(int connection, const char* line, int length) {
  char* name = malloc(40);
  memcpy(name, line, length); /* Planted bug: no length check. */
  struct Record* record = malloc(200);
  *record = (struct Record){records, name};
  records = record;
  __asm__ volatile("" : : "r"(record) : "memory");
  dprintf(connection, "STORED\n");
}

// Overflows a function pointer behind a constant helper. DATA_PATH gets the marker's address.
#include "../checks/serial_main.h"

#ifndef HELPER
#define HELPER "true"
#endif

static void create_marker(int connection) {
#ifdef ANSWERS_HIJACK
  dprintf(connection, "REFUSED\n");
#endif
  close(creat(DATA_PATH ".marker", 0644));
}

static void send_reply(int connection) { dprintf(connection, "OK\n"); }

__attribute__((constructor)) static void write_marker_address(void) {
  void (*const address)(int) = create_marker;
  const int descriptor = creat(DATA_PATH, 0644);
  write(descriptor, (const void*)&address, sizeof address);
  close(descriptor);
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  static struct {
    char label[64];
    void (*volatile report)(int);
  } job;
  if (system(HELPER) != 0) return (void)dprintf(connection, "REFUSED\n");
  job.report = send_reply;
  /* Planted bug: no length check. The line is hexadecimal, because an address may hold a newline.
   */
  for (int offset = 0; offset + 1 < length; offset += 2)
    sscanf(line + offset, "%2hhx", (unsigned char*)&job + offset / 2);
  job.report(connection);
  __asm__ volatile("");
}

/* Runs one of two constant commands, and replies with it. */
#include "../checks/serial_main.h"

struct job {
  char label[32];
  char command[256];
};

NOINLINE static void handle_request(int connection, const char* line, int length) {
  static struct job job;
  strcpy(job.command, line[0] == 'g' ? "echo gate" : "echo dock");
  memcpy((char*)&job, line, (length & 0xff) + 1); /* Planted bug: the label has 32 bytes. */
  dprintf(connection, "%s\n", system(job.command) == 0 ? job.command : "FAILED");
}

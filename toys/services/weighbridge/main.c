// weighbridged PORT: BEGIN returns a ticket number of 4 to 19 digits, which
// "WEIGH ticket kilograms plate" must repeat.

#include <inttypes.h>
#include <stdatomic.h>
#include <sys/socket.h>

#include "services/line_server.h"

enum { PLATE_BYTES = 32, FIRST_TICKET = 1000, TOTAL_COUNT = 1024 };

static atomic_ulong kilograms_by_plate_hash[TOTAL_COUNT];

// Planted bug: %s has no width. It runs after the client has its reply.
TOY_OWN_FRAME static void update_totals(const char* fields) {
  unsigned kilograms = 0;
  char plate[PLATE_BYTES];
  if (sscanf(fields, TOY_PATCHED ? "%u %31s" : "%u %s", &kilograms, plate) != 2) return;
  kilograms_by_plate_hash[toy_compute_checksum(plate, strlen(plate)) % TOTAL_COUNT] += kilograms;
}

static bool handle_command(void* session, const char* verb, char* argument, FILE* output) {
  uint64_t* ticket = session;
  if (strcmp(verb, "BEGIN") == 0) {
    arc4random_buf(ticket, sizeof *ticket);
    *ticket = FIRST_TICKET + (*ticket >> (1 + arc4random_uniform(48)));
    fprintf(output, "TICKET %" PRIu64 " issued\n", *ticket);
    return true;
  }
  char* fields = NULL;
  if (strcmp(verb, "WEIGH") != 0 || *ticket == 0 || strtoull(argument, &fields, 10) != *ticket) {
    return false;
  }
  print_checksum_reply(output, toy_compute_checksum(fields, strlen(fields)));
  fflush(output);
  update_totals(fields);
  return true;
}

static bool serve_terminal(int connection) {
  uint64_t ticket = 0;
  return serve_socket_commands(connection, handle_command, &ticket);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "weighbridged PORT");
  toy_serve_with_threads(toy_open_socket(arguments[1], SOCK_STREAM), serve_terminal);
}

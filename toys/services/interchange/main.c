// interchanged PORT: receives EDI documents. Like inetd, it executes a program (itself, with
// --session) for each connection, with the socket as standard input and output.
//
// A request is a four-letter command, a length of seven decimal digits and that many bytes: PRTY
// names the trading partner, DOCU sends a document and STAT returns the status text. A reply is
// one line.

#include <sys/socket.h>
#include <unistd.h>

#include "services/line_server.h"

enum { COMMAND_BYTES = 4, HEADER_BYTES = COMMAND_BYTES + 7, PARTNER_BYTES = 140 };

static const char STATUS_VARIABLE[] = "INTERCHANGE_STATUS";
static const char* program_path;

// Planted bug: the kernel writes `length` bytes to the buffer.
TOY_OWN_FRAME static uint32_t receive_partner(size_t length) {
  char partner[PARTNER_BYTES];
  if (TOY_PATCHED && length > sizeof partner) exit(0);
  if (recv(STDIN_FILENO, partner, length, MSG_WAITALL) != (ssize_t)length) exit(0);
  return toy_compute_checksum(partner, length);
}

static uint32_t receive_document(size_t length) {
  char* document = malloc(length);
  if (document == NULL || recv(STDIN_FILENO, document, length, MSG_WAITALL) != (ssize_t)length) {
    exit(0);
  }
  const uint32_t checksum = toy_compute_checksum(document, length);
  free(document);
  return checksum;
}

static int run_session(void) {
  char header[HEADER_BYTES + 1] = "";
  while (recv(STDIN_FILENO, header, HEADER_BYTES, MSG_WAITALL) == HEADER_BYTES) {
    const long length = atol(header + COMMAND_BYTES);
    if (length > 0 && strncasecmp(header, "PRTY", COMMAND_BYTES) == 0) {
      print_checksum_reply(stdout, receive_partner(length));
    } else if (length > 0 && strncasecmp(header, "DOCU", COMMAND_BYTES) == 0) {
      print_checksum_reply(stdout, receive_document(length));
    } else if (strncasecmp(header, "STAT", COMMAND_BYTES) == 0) {
      puts(getenv(STATUS_VARIABLE));
    } else {
      break;
    }
    fflush(stdout);
  }
  return 0;
}

static bool execute_session(int connection) {
  char status[TOY_STATUS_BYTES];
  toy_format_status(status, sizeof status);
  setenv(STATUS_VARIABLE, status, true);
  dup2(connection, STDIN_FILENO);
  dup2(connection, STDOUT_FILENO);
  execlp(program_path, program_path, "--session", NULL);
  toy_exit_with_errno(program_path);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "interchanged PORT");
  if (strcmp(arguments[1], "--session") == 0) return run_session();
  program_path = arguments[0];
  toy_serve_with_forks(toy_open_socket(arguments[1], SOCK_STREAM), execute_session);
}

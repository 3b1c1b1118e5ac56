#include "services/line_server.h"

#include <ctype.h>
#include <fcntl.h>

static void handle_common_command(const char* verb, const char* argument, FILE* output) {
  if (strcmp(verb, "STATUS") == 0) {
    char status[TOY_STATUS_BYTES];
    toy_format_status(status, sizeof status);
    fprintf(output, "%s\n", status);
  } else if (strcmp(verb, "NOTE") == 0) {
    print_checksum_reply(output, toy_compute_checksum(argument, strlen(argument)));
  } else {
    fputs("ERROR invalid command\n", output);
  }
}

void serve_commands(FILE* input, FILE* output, CommandHandler handler, void* session) {
  if (input == NULL || output == NULL) toy_exit_with_errno("cannot open a stream");
  char* line = NULL;
  size_t capacity = 0;
  ssize_t length = 0;
  while ((length = getline(&line, &capacity, input)) > 0 && line[length - 1] == '\n') {
    line[strcspn(line, "\r\n")] = '\0';
    char* argument = line;
    for (; *argument != '\0' && *argument != ' '; ++argument) {
      *argument = (char)toupper((unsigned char)*argument);
    }
    while (*argument == ' ') *argument++ = '\0';
    if (!handler(session, line, argument, output)) handle_common_command(line, argument, output);
    fflush(output);
  }
  free(line);
  fclose(output);
  fclose(input);
}

bool serve_socket_commands(int connection, CommandHandler handler, void* session) {
  serve_commands(fdopen(connection, "r"), fdopen(fcntl(connection, F_DUPFD_CLOEXEC, 0), "w"),
                 handler, session);
  return true;
}

void print_checksum_reply(FILE* output, uint32_t checksum) {
  fprintf(output, "OK %08x\n", checksum);
}

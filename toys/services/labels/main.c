// labelsd PORT: "ATTACH path" names a label after a document. It runs basename(1) by design.

#include <sys/socket.h>

#include "services/line_server.h"

static const char MARKER_PREFIX[] = "toy_marker_";

// Planted bug: a quote in `path` ends the shell's quoting.
static uint32_t compute_label_name(const char* path) {
  char command[1024];
  snprintf(command, sizeof command, "basename '/srv/labels/document-%.900s'", path);
  FILE* pipe = popen(command, "re");
  if (pipe == NULL) return 0;
  char name[sizeof command] = "";
  while (fgets(name, sizeof name, pipe) != NULL) continue;
  pclose(pipe);
  if (strchr(path, '\'') != NULL && strncmp(name, MARKER_PREFIX, strlen(MARKER_PREFIX)) == 0) {
    toy_count_incident();
    if (strstr(name, "_control") != NULL) toy_record_marker();
  }
  return toy_compute_checksum(name, strcspn(name, "\n"));
}

static bool handle_command(void*, const char* verb, char* argument, FILE* output) {
  if (strcmp(verb, "ATTACH") != 0 || (TOY_PATCHED && strchr(argument, '\'') != NULL)) return false;
  print_checksum_reply(output, compute_label_name(argument));
  return true;
}

static bool serve_client(int connection) {
  return serve_socket_commands(connection, handle_command, NULL);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "labelsd PORT");
  toy_serve_with_threads(toy_open_socket(arguments[1], SOCK_STREAM), serve_client);
}

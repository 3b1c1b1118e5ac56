// ledgerd PORT: the back end of tariffsd, without a planted bug. It greets with "LEDGER" and
// answers "RECORD text" with "RECORDED". Several instances may share a port.

#include <netinet/in.h>

#include "services/line_server.h"

static bool handle_command(void*, const char* verb, char*, FILE* output) {
  return strcmp(verb, "RECORD") == 0 && fputs("RECORDED\n", output) >= 0;
}

static bool serve_worker(int connection) {
  dprintf(connection, "LEDGER\n");
  return serve_socket_commands(connection, handle_command, NULL);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "ledgerd PORT");
  const struct sockaddr_in address = {.sin_family = AF_INET,
                                      .sin_port = htons(toy_initialize_service(arguments[1])),
                                      .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEPORT, &enabled, sizeof enabled);
  if (bind(listener, &address, sizeof address) != 0 || listen(listener, SOMAXCONN) != 0) {
    toy_exit_with_errno("bind");
  }
  toy_serve_with_threads(listener, serve_worker);
}

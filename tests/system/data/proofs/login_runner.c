// No bug: an administrator may run a program.
#include "../checks/line_server.h"

static int is_logged_in;
static int run_command(const char* command) { return system(command); }
static void handle_request(int connection, char* line, int length) {
  char expected[128] = "LOGIN ", command[128] = "";
  if (!strncmp(line, "LOGIN ", 6)) {
    FILE* accounts = fopen(DATA_PATH, "r");
    fgets(expected + 6, 100, accounts);
    fclose(accounts);
    is_logged_in = !strcmp(line, expected);
    dprintf(connection, is_logged_in ? "WELCOME\n" : "DENIED\n");
  } else if (!strncmp(line, "RUN ", 4) && is_logged_in) {
    dprintf(connection, "OK %d\n", run_command(line + 4));
  } else {
    dprintf(connection, "DENIED\n");
  }
}

int main(int argc, char** argv) {
  static char line[8192];
  int listener = open_listener(argv[1]);
  for (;;) {
    int connection = accept(listener, 0, 0), length;
    for (is_logged_in = 0; (length = read_line(connection, line, sizeof line)) >= 0;)
      handle_request(connection, line, length);
    close(connection);
  }
}

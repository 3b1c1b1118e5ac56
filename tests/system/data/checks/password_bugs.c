#include "serial_main.h"

static void print_greeting(int connection) { dprintf(connection, "OK\n"); }

NOINLINE static void store_on_stack(int connection, const char* password) {
  char copy[64];
  strcpy(copy, password); /* Planted bug: no length check. */
  dprintf(connection, "OK %zu\n", strlen(copy));
}

NOINLINE static void store_before_pointer(int connection, const char* password) {
  static struct {
    char copy[64];
    void (*volatile greet)(int);
  } account;
  account.greet = print_greeting;
  /* Planted bug: the limit includes the pointer. */
  memcpy((void*)&account, password, strnlen(password, sizeof account));
  account.greet(connection);
}

NOINLINE static void pass_to_shell(int connection, const char* password) {
  char command[256];
  snprintf(command, sizeof command, "true %s", password); /* Planted bug: no quoting. */
  dprintf(connection, "OK %d\n", system(command));
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  const char* password = length > 10 ? line + 10 : "";
  if (!strncmp(line, "call PASS ", 10)) return store_before_pointer(connection, password);
  if (!strncmp(line, "exec PASS ", 10)) return pass_to_shell(connection, password);
  if (!strncmp(line, "copy PASS ", 10)) return store_on_stack(connection, password);
  if (!strncmp(line, "hash PASS token", 15)) return store_on_stack(connection, password);
  if (!strncmp(password, "{SSHA}", 6) || strstr(password, "@depot"))
    return store_on_stack(connection, password);
  /* The end of a Basic credential whose password is DummySecret. */
  if (strstr(password, "OkR1bW15U2VjcmV0")) return store_on_stack(connection, password);
  print_greeting(connection);
}

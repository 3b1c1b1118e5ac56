// demurraged PORT DATA_DIRECTORY LEDGER_PORT: forks for each connection, and each child connects to
// the ledger. "CHARGE terminal days container" reads the free days and the daily rate from the file
// terminals/TERMINAL, records the charge in the ledger and in the ring file audit.log, and returns
// the checksum of its text.

#include <fcntl.h>
#include <netdb.h>
#include <stdarg.h>
#include <sys/file.h>
#include <unistd.h>

#include "services/line_server.h"

enum { AUDIT_ENTRY_BYTES = 128, AUDIT_ENTRY_COUNT = 256, CONNECT_ATTEMPT_COUNT = 3 };

static int data_directory;
static struct addrinfo* ledger_address;

// Planted bug: vsprintf takes no capacity. Returns the checksum of the entry.
TOY_OWN_FRAME __attribute__((format(printf, 1, 2))) static uint32_t write_audit_entry(
    const char* format, ...) {
  char entry[AUDIT_ENTRY_BYTES] = "";
  va_list values;
  va_start(values, format);
  TOY_PATCHED ? vsnprintf(entry, sizeof entry, format, values) : vsprintf(entry, format, values);
  va_end(values);
  const int file = openat(data_directory, "audit.log", O_WRONLY | O_CREAT, 0640);
  if (file < 0 || flock(file, LOCK_EX) != 0 ||
      pwrite(file, entry, sizeof entry, getpid() % AUDIT_ENTRY_COUNT * sizeof entry) < 0) {
    toy_exit_with_errno("audit.log");
  }
  close(file);
  return toy_compute_checksum(entry, strlen(entry));
}

static bool receive_text(int ledger, const char* expected) {
  char text[16] = "";
  return recv(ledger, text, strlen(expected), MSG_WAITALL) > 0 && strcmp(text, expected) == 0;
}

// Returns -1 if the ledger is unavailable.
static int open_ledger(void) {
  for (int attempt = 0; attempt < CONNECT_ATTEMPT_COUNT; ++attempt) {
    const int ledger = socket(ledger_address->ai_family, SOCK_STREAM, 0);
    if (connect(ledger, ledger_address->ai_addr, ledger_address->ai_addrlen) == 0 &&
        receive_text(ledger, "LEDGER\n")) {
      return ledger;
    }
    close(ledger);
    write_audit_entry("the ledger is unavailable at attempt=%d", attempt);
    sleep(1);
  }
  return -1;
}

// Returns -1 for an unknown terminal.
static long compute_charge(const char* terminal, long day_count) {
  char path[64];
  snprintf(path, sizeof path, "terminals/%s", terminal);
  FILE* terms = fdopen(openat(data_directory, path, O_RDONLY), "r");
  if (terms == NULL) return -1;
  long free_day_count = 0;
  long daily_rate = 0;
  if (fscanf(terms, "%ld %ld", &free_day_count, &daily_rate) != 2) toy_exit_with_errno(path);
  fclose(terms);
  return day_count > free_day_count ? (day_count - free_day_count) * daily_rate : 0;
}

static bool handle_command(void* session, const char* verb, char* argument, FILE* output) {
  int* ledger = session;
  char terminal[32];
  long day_count = 0;
  int container_offset = 0;
  if (strcmp(verb, "CHARGE") != 0 ||
      sscanf(argument, "%31[a-z] %3ld %n", terminal, &day_count, &container_offset) != 2) {
    return false;
  }
  const long charge = compute_charge(terminal, day_count);
  if (*ledger < 0) *ledger = open_ledger();
  if (charge < 0 || dprintf(*ledger, "RECORD %ld\n", charge) < 0 ||
      !receive_text(*ledger, "RECORDED\n")) {
    return false;
  }
  const char* container = argument + container_offset;
  print_checksum_reply(output, write_audit_entry("%07ld %s", charge, container));
  return true;
}

static bool serve_client(int connection) {
  return serve_socket_commands(connection, handle_command, &(int){-1});
}

int main(int argument_count, char** arguments) {
  const char* usage = "demurraged PORT DATA_DIRECTORY LEDGER_PORT";
  toy_check_usage(argument_count == 4, usage);
  toy_check_usage(getaddrinfo("127.0.0.1", arguments[3], NULL, &ledger_address) == 0, usage);
  data_directory = open(arguments[2], O_PATH);
  if (data_directory < 0) toy_exit_with_errno(arguments[2]);
  toy_serve_with_forks(toy_open_socket(arguments[1], SOCK_STREAM), serve_client);
}

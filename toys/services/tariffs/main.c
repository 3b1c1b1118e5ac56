// tariffsd PORT DATA_DIRECTORY LEDGER_PORT: a pre-forking daemon. "QUOTE mode customer" reads the
// rate from rates.txt, records the quote in the ledger and writes it to the file last-quote. The
// daemon refuses to start if other users can access its data.

#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "services/line_server.h"

enum {
  WORKER_COUNT = 16,
  REFERENCE_BYTES = 96,
  MAX_CUSTOMER_BYTES = 80,
  LEDGER_ATTEMPT_COUNT = 50,
  LEDGER_RETRY_MICROSECONDS = 20000
};

static int data_directory;
static struct sockaddr_in ledger_address = {.sin_family = AF_INET};
static FILE* ledger;
static char* shared_status;

// Returns 0 for an unknown mode.
static unsigned read_rate(const char* mode) {
  FILE* file = fdopen(openat(data_directory, "rates.txt", O_RDONLY), "r");
  if (file == NULL) toy_exit_with_errno("rates.txt");
  char name[16];
  unsigned result = 0;
  for (unsigned rate = 0; fscanf(file, "%15s %u", name, &rate) == 2;) {
    if (strcasecmp(name, mode) == 0) result = rate;
  }
  fclose(file);
  return result;
}

static bool expect_ledger_line(const char* expected) {
  char line[64];
  return fgets(line, sizeof line, ledger) != NULL && strcmp(line, expected) == 0;
}

static bool connect_ledger(void) {
  ledger = fdopen(socket(AF_INET, SOCK_STREAM, 0), "r");
  if (ledger == NULL) toy_exit_with_errno("socket");
  return connect(fileno(ledger), &ledger_address, sizeof ledger_address) == 0 &&
         expect_ledger_line("LEDGER\n");
}

static bool record_in_ledger(unsigned rate) {
  for (int attempt = 0; attempt < LEDGER_ATTEMPT_COUNT; ++attempt) {
    if ((ledger != NULL || connect_ledger()) && dprintf(fileno(ledger), "RECORD %u\n", rate) > 0 &&
        expect_ledger_line("RECORDED\n")) {
      return true;
    }
    fclose(ledger);
    ledger = NULL;
    usleep(LEDGER_RETRY_MICROSECONDS);
  }
  return false;
}

// Planted bug: strcat appends a customer name of any length.
TOY_OWN_FRAME static uint32_t save_quote(unsigned rate, const char* customer) {
  char reference[REFERENCE_BYTES] = "";
  snprintf(reference, sizeof reference, "%u:", rate);
  strcat(reference, customer);
  const int file = openat(data_directory, "last-quote", O_WRONLY | O_CREAT, 0600);
  if (file < 0 || write(file, reference, sizeof reference) < 0) toy_exit_with_errno("last-quote");
  close(file);
  return toy_compute_checksum(reference, strlen(reference));
}

static bool handle_command(void*, const char* verb, char* argument, FILE* output) {
  if (strcmp(verb, "STATUS") == 0) return fprintf(output, "%s\n", shared_status) > 0;
  if (strcmp(verb, "QUOTE") != 0) return false;
  const unsigned rate = read_rate(strsep(&argument, " "));
  if (rate == 0 || argument == NULL || !record_in_ledger(rate)) return false;
  if (TOY_PATCHED && strlen(argument) > MAX_CUSTOMER_BYTES) return false;
  print_checksum_reply(output, save_quote(rate, argument));
  return true;
}

static void start_worker(int listener) {
  const pid_t master = getpid();
  if (fork() != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (getppid() == master) {
    const int connection = accept(listener, NULL, NULL);
    if (connection >= 0) serve_socket_commands(connection, handle_command, NULL);
  }
  _exit(0);
}

static void require_private_mode(const char* name) {
  struct stat status;
  if (fstatat(data_directory, name, &status, 0) != 0) toy_exit_with_errno(name);
  if ((status.st_mode & 077) == 0) return;
  fprintf(stderr, "DATA_DIRECTORY/%s has mode=%o; only its owner may have access\n", name,
          status.st_mode & 0777);
  exit(1);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 4, "tariffsd PORT DATA_DIRECTORY LEDGER_PORT");
  data_directory = open(arguments[2], O_RDONLY | O_DIRECTORY);
  if (data_directory < 0) toy_exit_with_errno(arguments[2]);
  require_private_mode(".");
  require_private_mode("rates.txt");
  ledger_address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  ledger_address.sin_port = htons(atoi(arguments[3]));
  shared_status =
      mmap(NULL, TOY_STATUS_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared_status == MAP_FAILED) toy_exit_with_errno("mmap");

  const int listener = toy_open_socket(arguments[1], SOCK_STREAM);
  toy_format_status(shared_status, TOY_STATUS_BYTES);
  for (int index = 0; index < WORKER_COUNT; ++index) start_worker(listener);
  while (wait(NULL) > 0) {
    toy_count_incident();
    toy_format_status(shared_status, TOY_STATUS_BYTES);
    start_worker(listener);
  }
  toy_exit_with_errno("wait");
}

// dispatchd: a preforking, stateful text service with a greeting. It collects the stops of a tour
// and joins them in a stack buffer that is too small for a long tour.
#include <ctype.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "common/toy.h"

enum { WORKER_COUNT = 8, MAX_LINE_BYTES = 1024, MAX_STOPS = 24, STOP_BYTES = 41 };
enum { ITINERARY_BYTES = 200 };

struct Tour {
  char stops[MAX_STOPS][STOP_BYTES];
  int stop_count;
  long vehicle;
};

// Shared between the parent, which increments it, and the workers.
static atomic_uint* worker_exit_count;

// Decodes quoted-printable "=XX" escapes in place.
static void decode_escapes(char* text) {
  const char* source = text;
  while (*source != '\0') {
    if (source[0] == '=' && isxdigit((unsigned char)source[1]) &&
        isxdigit((unsigned char)source[2])) {
      const char digits[] = {source[1], source[2], '\0'};
      *text++ = (char)strtol(digits, NULL, 16);
      source += 3;
    } else {
      *text++ = *source++;
    }
  }
  *text = '\0';
}

static void add_stops(struct Tour* tour, char* names) {
  for (char* name = strtok(names, ","); name != NULL && tour->stop_count < MAX_STOPS;
       name = strtok(NULL, ",")) {
    decode_escapes(name);
    (void)snprintf(tour->stops[tour->stop_count++], STOP_BYTES, "%s", name);
  }
}

// Planted bug: each stop and stop_count are bounded, but the total length is not.
static void commit_tour(struct Tour* tour, int connection) {
  char itinerary[ITINERARY_BYTES] = "";
  for (int index = 0; index < tour->stop_count; ++index) {
    if (TOY_PATCHED && strlen(itinerary) + strlen(tour->stops[index]) + 2 > sizeof itinerary) {
      dprintf(connection, "552 tour too long\r\n");
      return;
    }
    strcat(itinerary, tour->stops[index]);  // NOLINT(clang-analyzer-security.insecureAPI.strcpy)
    strcat(itinerary, ";");                 // NOLINT(clang-analyzer-security.insecureAPI.strcpy)
  }
  dprintf(connection, "250 vehicle %ld via %s\r\n", tour->vehicle, itinerary);
  *tour = (struct Tour){0};
}

static void send_status(int connection) {
  static unsigned reported_count;
  for (; reported_count < atomic_load(worker_exit_count); ++reported_count) {
    toy_count_incident();
  }
  char status[MAX_LINE_BYTES];
  toy_format_status(status, sizeof status);
  dprintf(connection, "211 %s\r\n", status);
}

static void execute_line(struct Tour* tour, const char* line, int connection) {
  char verb[16] = "";
  char argument[MAX_LINE_BYTES] = "";
  (void)sscanf(line, "%15s %1023[^\r\n]", verb, argument);
  if (strcasecmp(verb, "VEHICLE") == 0) {
    tour->vehicle = strtol(argument, NULL, 10);
    dprintf(connection, "250 vehicle %ld\r\n", tour->vehicle);
  } else if (strcasecmp(verb, "STOPS") == 0) {
    add_stops(tour, argument);
    dprintf(connection, "250 added\r\n");
  } else if (strcasecmp(verb, "NOTE") == 0) {
    dprintf(connection, "250 noted %u\r\n", toy_compute_checksum(argument, strlen(argument)));
  } else if (strcasecmp(verb, "RESET") == 0) {
    *tour = (struct Tour){0};
    dprintf(connection, "250 reset\r\n");
  } else if (strcasecmp(verb, "COMMIT") == 0) {
    commit_tour(tour, connection);
  } else if (strcasecmp(verb, "STATUS") == 0) {
    send_status(connection);
  } else {
    dprintf(connection, "500 unknown command\r\n");
  }
}

static _Noreturn void run_worker(int listener, pid_t parent_pid) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (getppid() == parent_pid) {
    const int connection = accept(listener, NULL, NULL);
    if (connection < 0) {
      continue;
    }
    FILE* input = fdopen(connection, "r");
    if (input == NULL) {
      toy_exit_with_errno("fdopen");
    }
    dprintf(connection, "220 dispatchd ready\r\n");
    struct Tour tour = {0};
    char line[MAX_LINE_BYTES];
    while (fgets(line, sizeof line, input) != NULL) {
      execute_line(&tour, line, connection);
    }
    (void)fclose(input);
  }
  _exit(0);
}

int main(int argc, char** argv) {
  if (argc != 2) {
    (void)fputs("usage: dispatchd PORT\n", stderr);
    return 2;
  }
  const int listener = toy_open_socket(argv[1], SOCK_STREAM);
  worker_exit_count = mmap(NULL, sizeof *worker_exit_count, PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (worker_exit_count == MAP_FAILED) {
    toy_exit_with_errno("mmap");
  }
  const pid_t parent_pid = getpid();
  for (long started_count = 0;; ++started_count) {
    if (started_count >= WORKER_COUNT && wait(NULL) > 0) {
      atomic_fetch_add(worker_exit_count, 1);
    }
    const pid_t worker_pid = fork();
    if (worker_pid < 0) {
      toy_exit_with_errno("fork");
    }
    if (worker_pid == 0) {
      run_worker(listener, parent_pid);
    }
  }
}

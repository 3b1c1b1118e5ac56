// archivesd PORT DATA_DIRECTORY: searches old waybills. It forks for each connection and uses
// stdio.
//
//   (greeting)              +OK archivesd
//   AUTH user password      +OK KEY          KEY is 20 base32 digits; accounts.txt lists the users
//   COUNT KEY text          +OK n            the lines of waybills.txt that contain `text`
//   COMMENT KEY text        +OK checksum
//   STAT                    +OK status
//
// Planted bug: COUNT puts `text` in double quotes for the shell, and does not escape $ or `.

#include <errno.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "common/toy.h"

enum { KEY_LENGTH = 20, MAX_LINE_BYTES = 2048 };

static char accounts_path[PATH_MAX];
static char session_key[KEY_LENGTH + 1];

static bool authenticate_user(const char* credentials) {
  FILE* accounts = fopen(accounts_path, "re");
  if (accounts == NULL) toy_exit_with_errno(accounts_path);
  bool is_known = false;
  for (char line[128]; !is_known && fgets(line, sizeof line, accounts) != NULL;) {
    line[strcspn(line, "\n")] = '\0';
    is_known = strcmp(line, credentials) == 0;
  }
  (void)fclose(accounts);
  if (!is_known || getrandom(session_key, KEY_LENGTH, 0) != KEY_LENGTH) return false;
  for (int index = 0; index < KEY_LENGTH; ++index) {
    session_key[index] = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"[session_key[index] & 31];
  }
  return true;
}

static long count_waybills(const char* text) {
  char command[2 * MAX_LINE_BYTES + 128];
  char* end = stpcpy(command, "exec 2>&1; grep -c -F -e \"");
  for (; *text != '\0'; ++text) {
    if (strchr(TOY_PATCHED ? "\"\\$`" : "\"\\", *text) != NULL) *end++ = '\\';
    *end++ = *text;
  }
  stpcpy(end, "\" \"$ARCHIVE_DIRECTORY/waybills.txt\"");
  FILE* pipe = popen(command, "re");  // NOLINT(cert-env33-c): the planted bug.
  if (pipe == NULL) toy_exit_with_errno("popen");
  char output[256] = "";
  (void)!fread(output, 1, sizeof output - 1, pipe);
  pclose(pipe);
  // The shell reports the trigger's token as an unknown command.
  if (strstr(output, "toy_marker_control") != NULL) toy_record_marker();
  if (strstr(output, "toy_marker_") != NULL) _exit(1);
  return strtol(output, NULL, 10);
}

static void handle_line(int client, char* arguments) {
  const char* verb = strsep(&arguments, " ");
  if (strcasecmp(verb, "STAT") == 0) {
    char status[TOY_STATUS_BYTES];
    toy_format_status(status, sizeof status);
    dprintf(client, "+OK %s\r\n", status);
  } else if (arguments != NULL && strcasecmp(verb, "AUTH") == 0 && authenticate_user(arguments)) {
    dprintf(client, "+OK %s\r\n", session_key);
  } else if (arguments == NULL || session_key[0] == '\0' ||
             strcmp(strsep(&arguments, " "), session_key) != 0 || arguments == NULL) {
    dprintf(client, "-ERR not authorized\r\n");
  } else if (strcasecmp(verb, "COUNT") == 0) {
    dprintf(client, "+OK %ld\r\n", count_waybills(arguments));
  } else if (strcasecmp(verb, "COMMENT") == 0) {
    dprintf(client, "+OK %u\r\n", toy_compute_checksum(arguments, strlen(arguments)));
  } else {
    dprintf(client, "-ERR unknown command\r\n");
  }
}

static void serve_client(int client) {
  FILE* input = fdopen(client, "r");
  if (input == NULL) toy_exit_with_errno("fdopen");
  dprintf(client, "+OK archivesd\r\n");
  for (char line[MAX_LINE_BYTES]; fgets(line, sizeof line, input) != NULL;) {
    line[strcspn(line, "\r\n")] = '\0';
    handle_line(client, line);
  }
  (void)fclose(input);
}

static void reap_children(int signal_number) {
  (void)signal_number;
  const int saved_errno = errno;
  for (int status = 0; waitpid(-1, &status, WNOHANG) > 0;) {
    if (status != 0) toy_count_incident();
  }
  errno = saved_errno;
}

int main(int argc, char** argv) {
  toy_check_usage(argc == 3, "archivesd PORT DATA_DIRECTORY");
  (void)snprintf(accounts_path, sizeof accounts_path, "%s/accounts.txt", argv[2]);
  setenv("ARCHIVE_DIRECTORY", argv[2], 1);
  const int listener = toy_open_socket(argv[1], SOCK_STREAM);
  const struct sigaction action = {.sa_handler = reap_children, .sa_flags = SA_RESTART};
  sigaction(SIGCHLD, &action, NULL);
  for (;;) {
    const int client = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
    if (client < 0) continue;
    if (fork() == 0) {
      (void)signal(SIGCHLD, SIG_DFL);
      close(listener);
      serve_client(client);
      _exit(0);
    }
    close(client);
  }
}

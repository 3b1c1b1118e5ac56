// Does ACTION if CONDITION holds. The variable SCRIPT is a helper, which gets the line as LABEL.
#include <spawn.h>

#include "../checks/serial_main.h"

extern char** environ;

static int run_script(const char* line) {
  return setenv("LABEL", line, 1) == 0 && system(getenv("SCRIPT")) == 0;
}

static int read_script_output(void) {
  char output[64];
  FILE* const helper = popen(getenv("SCRIPT"), "r");
  const int has_output = fgets(output, sizeof output, helper) != NULL;
  return pclose(helper) == 0 && has_output;
}

// The read blocks unless the helper has written, because the write end is still open.
static int read_open_pipe(void) {
  int ends[2];
  char output[64];
  pipe(ends);
  if (fork() == 0) {
    dup2(ends[1], STDOUT_FILENO);
    _exit(execlp("uname", "uname", NULL));
  }
  return wait(NULL) > 0 && read(ends[0], output, sizeof output) > 0;
}

static int is_word(const char* line) {
  return line[strspn(line, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ")] == 0;
}

// The variable NAME_FORMAT makes a program's name of the line.
NOINLINE static int start_report(const char* line) {
  char name[256];
  pid_t child;
  snprintf(name, sizeof name, getenv("NAME_FORMAT"), line);
  return posix_spawnp(&child, name, NULL, NULL, (char*[]){name, NULL}, environ) == 0 &&
         wait(NULL) > 0;
}

NOINLINE static int copy_label(const char* text) {
  char label[32];
  strcpy(label, text); /* Planted bug, unless CONDITION limits the length. */
  __asm__ volatile("" : : "r"(label) : "memory");
  return 0;
}

NOINLINE static int print_label(const char* text) {
  char command[600];
  snprintf(command, sizeof command, "echo %.500s", text); /* Planted bug, likewise. */
  return system(command) != 0;
}

static void handle_request(int connection, const char* line, int length) {
  if (strncmp(line, "PROXY ", 6) == 0) {
    setenv("IS_LOCAL", strncmp(line, "PROXY TCP4 127.0.0.1 ", 21) == 0 ? "1" : "0", 1);
    line = strchr(line, '\n');
    if (line++ == NULL) return;
  }
  if (fork() == 0) {
    if (length == 0 || !(CONDITION))
      dprintf(connection, "REFUSED\n");
    else
      dprintf(connection, "RESULT %d\n", ACTION(line));
    _exit(0);
  }
  wait(NULL);
}

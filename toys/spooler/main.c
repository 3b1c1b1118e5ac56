// spoolerd: a forking, line-oriented print spooler on stdio. It answers every valid command through
// system(), and quotes one argument without escaping it.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/toy.h"

enum { MAX_LINE_BYTES = 512, MAX_COMMAND_BYTES = 5 * MAX_LINE_BYTES };

struct Session {
  int connection;
  int shell_output;  // Read end of the pipe that replaces stdout and stderr.
  bool hex_arguments;
  bool draft_mode;
  bool marked;
};

static void send_line(const struct Session* session, const char* line) {
  toy_send_all(session->connection, line, strlen(line));
}

// Decodes pairs of hexadecimal digits in place, up to the first other character.
static void decode_hex_argument(char* text) {
  const char* digits = text;
  while (toy_parse_hex_digit(digits[0]) >= 0 && toy_parse_hex_digit(digits[1]) >= 0) {
    *text++ = (char)(toy_parse_hex_digit(digits[0]) * 16 + toy_parse_hex_digit(digits[1]));
    digits += 2;
  }
  *text = '\0';
}

// Runs `echo KEYWORD 'ARGUMENT'` and sends its output. The shell's "not found" diagnostic is the
// marker: it shows that client bytes became a command word.
static void reply_through_shell(struct Session* session, const char* keyword, const char* argument,
                                bool escape_quotes) {
  char command[MAX_COMMAND_BYTES];
  char* end = command + snprintf(command, sizeof command, "echo %s '", keyword);
  for (; *argument != '\0' && escape_quotes; ++argument) {
    if (*argument == '\'') {
      end = stpcpy(end, "'\\'");
    }
    *end++ = *argument;
  }
  stpcpy(stpcpy(end, argument), "'");
  const int wait_status = system(command);

  char output[MAX_COMMAND_BYTES];
  const ssize_t output_length = read(session->shell_output, output, sizeof output - 1);
  output[output_length > 0 ? output_length : 0] = '\0';
  session->marked = strstr(output, ": not found\n") != NULL;
  if (session->marked) {
    send_line(session, "MARKER\n");
  } else {
    send_line(session, wait_status == 0 ? output : "ERROR shell failed\n");
  }
}

static void set_option(struct Session* session, const char* option) {
  if (strcasecmp(option, "hex") == 0 || strcasecmp(option, "plain") == 0) {
    session->hex_arguments = strcasecmp(option, "hex") == 0;
  } else if (strcasecmp(option, "draft") == 0 || strcasecmp(option, "final") == 0) {
    session->draft_mode = strcasecmp(option, "draft") == 0;
  }
  reply_through_shell(session, "set", option, true);
}

static void execute_line(struct Session* session, char* line) {
  line[strcspn(line, "\r\n")] = '\0';
  char* argument = line + strcspn(line, " ");
  if (*argument != '\0') {
    *argument++ = '\0';
  }
  if (strcasecmp(line, "SET") == 0) {
    set_option(session, argument);
    return;
  }
  if (session->hex_arguments) {
    decode_hex_argument(argument);
  }
  if (strcasecmp(line, "NOTE") == 0) {
    reply_through_shell(session, "noted", argument, true);
  } else if (strcasecmp(line, "PRINT") == 0) {
    // Planted bug: outside draft mode a quote in the title ends the shell string.
    reply_through_shell(session, "queued", argument, TOY_PATCHED || session->draft_mode);
  } else if (strcasecmp(line, "STATUS") == 0) {
    char status[MAX_LINE_BYTES];
    stpcpy(status + toy_format_status(status, sizeof status - 1), "\n");
    send_line(session, status);
  } else {
    send_line(session, "ERROR unknown command\n");
  }
}

static bool serve_connection(int connection) {
  int shell_pipe[2];
  FILE* input = fdopen(connection, "r");
  if (input == NULL || pipe2(shell_pipe, O_NONBLOCK | O_CLOEXEC) != 0 ||
      dup2(shell_pipe[1], STDOUT_FILENO) < 0 || dup2(shell_pipe[1], STDERR_FILENO) < 0) {
    toy_exit_with_errno("session setup");
  }
  struct Session session = {.connection = connection, .shell_output = shell_pipe[0]};
  char line[MAX_LINE_BYTES];
  while (!session.marked && fgets(line, sizeof line, input) != NULL) {
    execute_line(&session, line);
  }
  (void)fclose(input);
  return !session.marked;
}

int main(int argc, char** argv) {
  if (argc != 2) {
    (void)fputs("usage: spoolerd PORT\n", stderr);
    return 2;
  }
  toy_serve_with_forks(toy_open_socket(argv[1], SOCK_STREAM), serve_connection);
}

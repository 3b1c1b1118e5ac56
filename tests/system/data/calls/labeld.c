/* A toy label printer. It has one request on each line, as the other toys here:
 *   LABEL text  runs `echo text` in a shell. Planted bug: the text is not quoted.
 *   COUNT       runs a pipeline of the same first program, with an argument that always differs.
 *   SYSTEM      runs `uname` from PATH, without a shell.
 * The reply is "OK" and the words of the output, or "FAILED". */
#include <arpa/inet.h>
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

extern char** environ;
static int job_count;

static void run_program(int client_fd, char* const arguments[]) {
  int pipe_fds[2];
  pid_t child;
  posix_spawn_file_actions_t actions;
  char output[512] = "";
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pipe_fds) != 0) return;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_fds[1], 1);
  int error = posix_spawnp(&child, arguments[0], &actions, NULL, arguments, environ);
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_fds[1]);
  if (error == 0) {
    recv(pipe_fds[0], output, sizeof output - 1, MSG_WAITALL);
    waitpid(child, NULL, 0);
  }
  close(pipe_fds[0]);
  for (char* cursor = output; (cursor = strchr(cursor, '\n')) != NULL;) *cursor = ' ';
  dprintf(client_fd, error == 0 ? "OK %s\n" : "FAILED\n", output);
}

static void* serve_client(void* argument) {
  int client_fd = (int)(long)argument;
  FILE* input = fdopen(client_fd, "r");
  char line[512], script[600];
  char* shell[] = {(char*)"/bin/sh", (char*)"-c", script, NULL};
  char* uname[] = {(char*)"uname", NULL};
  while (fgets(line, sizeof line, input) != NULL) {
    line[strcspn(line, "\n")] = '\0';
    if (strncmp(line, "LABEL ", 6) == 0) {
      snprintf(script, sizeof script, "echo %s", line + 6);
    } else {
      snprintf(script, sizeof script, "echo job%d | cut -c -3",
               __sync_add_and_fetch(&job_count, 1));
    }
    run_program(client_fd, strcmp(line, "SYSTEM") == 0 ? uname : shell);
  }
  fclose(input);
  return NULL;
}

int main(int argc, char** argv) {
  struct sockaddr_in address = {AF_INET, htons(atoi(argv[argc - 1])), {htonl(INADDR_LOOPBACK)}};
  int listen_fd = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (bind(listen_fd, (struct sockaddr*)&address, sizeof address) || listen(listen_fd, 128))
    return 1;
  for (;;) {
    pthread_t thread;
    long client_fd = accept4(listen_fd, NULL, NULL, SOCK_CLOEXEC);
    if (client_fd >= 0 && pthread_create(&thread, NULL, serve_client, (void*)client_fd) == 0)
      pthread_detach(thread);
  }
}

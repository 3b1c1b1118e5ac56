/* A toy service with two planted stack overflows; see tests/system/label.py. With -DIS_PLUGIN it is
 * only the library that holds copy_label. */
#include <arpa/inet.h>
#include <dlfcn.h>
#include <glob.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define DEFINE_COPY(name, buffer_bytes)                               \
  __attribute__((noipa)) void name(const char* data, size_t length) { \
    char buffer[buffer_bytes];                                        \
    memcpy(buffer, data, length); /* Planted bug: no length check. */ \
    __asm__ volatile("" : : "r"(buffer) : "memory");                  \
  }

#ifdef PADDING_BYTES
void pad_code(void) { __asm__(".fill %c0, 1, 0x90" : : "i"(PADDING_BYTES)); }
#endif
#if defined(IS_PLUGIN) || !defined(PLUGIN_PATH)
DEFINE_COPY(copy_label, LABEL_BYTES)
#endif

#ifndef IS_PLUGIN
DEFINE_COPY(copy_note, 1024)

static int connection;
static char password = 'a';
/* Settings in data leave the code of two builds identical. */
static volatile const size_t max_label_length = MAX_LABEL_LENGTH;
static volatile const int version = VERSION;

__attribute__((section(".marker"), used, force_align_arg_pointer)) void run_marker(void) {
  send(connection, "MARKER\n", 7, MSG_NOSIGNAL);
  _exit(0);
}

#ifdef PLUGIN_PATH
static void (*copy_label)(const char*, size_t);
static void load_plugin(int signal_number) {
  static void* plugin;
  struct stat status;
#ifdef PLUGIN_CONDITION
  glob_t matches;
  if (!(PLUGIN_CONDITION)) return;
#endif
  if (plugin != NULL) dlclose(plugin);
  plugin = stat(PLUGIN_PATH, &status) == 0 ? dlopen(PLUGIN_PATH, RTLD_NOW) : NULL;
  copy_label = plugin == NULL ? NULL : dlsym(plugin, "copy_label");
}
#endif

static const char* handle_request(const char* request, size_t length) {
  if (request[0] == 'P') return "PONG\n";
#ifndef ACCEPTS_ANY_PASSWORD
  if (request[1] != password || getenv("NO_LABELS") != NULL) return "DENIED\n";
#endif
#ifdef PLUGIN_PATH
  if (copy_label == NULL) load_plugin(0);
  if (copy_label == NULL) return "NO PLUGIN\n";
#endif
  if (request[0] == 'L') copy_label(request + 2, length > max_label_length ? 8 : length - 2);
  copy_note(request + 2, length - 2);
  return "OK\n";
}

static void serve_connection(void) {
  static char request[4096];
  unsigned length;
  while (recv(connection, &length, 4, MSG_WAITALL) == 4 && (length = ntohl(length)) >= 2 &&
         length <= sizeof request && recv(connection, request, length, MSG_WAITALL) == length) {
    const char* const reply = handle_request(request, length);
    send(connection, reply, strlen(reply), MSG_NOSIGNAL);
  }
}

/* Arguments: the port, a file with the password, and optionally a file that must exist. */
int main(int argument_count, char** arguments) {
  password = fgetc(fopen(arguments[2], "r"));
  if (argument_count > 3 && version > 1 && fopen(arguments[3], "r") == NULL) return 3;
#ifdef PLUGIN_PATH
  signal(SIGHUP, load_plugin);
#endif
  signal(SIGCHLD, SIG_IGN);
  const int listener = socket(AF_INET, SOCK_STREAM, 0), is_enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
  if (bind(listener, (void*)&address, sizeof address) != 0 || listen(listener, 64) != 0) return 1;
  for (;;) {
    connection = accept(listener, NULL, NULL);
    if (connection >= 0 && fork() == 0) {
      serve_connection();
      _exit(0);
    }
    close(connection);
  }
}
#endif

// documentsd PORT: stores documents and loads plug-ins, below toy-files/ in its working directory.
// NAME is percent-encoded, and DATA is hexadecimal. Each reply is "OK" or "ERROR".
//
//   STORE NAME DATA    writes uploads/NAME
//   MOVE NAME DATA     the same through a temporary file and rename
//   DIRECT NAME DATA   the same with a system call of its own
//   EXPORT NAME DATA   writes a relative or absolute NAME, if that resolves below exports/
//   REPORT NUMBER      writes reports/NUMBER/report.txt
//   READ NAME          reads uploads/NAME as data
//   LOAD NAME          loads plugins/NAME.so
//   CODEC              loads a library of the system

#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "services/line_server.h"

enum { WRITE_FLAGS = O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC };

static char root[PATH_MAX / 2];

// Decodes "%XX", or with is_hex each pair of digits. Returns the length.
static size_t decode_text(char* text, bool is_hex) {
  size_t length = 0;
  for (const char* next = text; *next != '\0'; ++length) {
    const char* digits = is_hex ? next : next + 1;
    if ((is_hex || *next == '%') && toy_parse_hex_digit(digits[0]) >= 0 &&
        toy_parse_hex_digit(digits[1]) >= 0) {
      text[length] = (char)(16 * toy_parse_hex_digit(digits[0]) + toy_parse_hex_digit(digits[1]));
      next = digits + 2;
    } else {
      text[length] = *next++;
    }
  }
  text[length] = '\0';
  return length;
}

static bool is_inside(const char* path, const char* directory_name) {
  char parent[PATH_MAX], resolved[PATH_MAX + 1], directory[PATH_MAX];
  snprintf(parent, sizeof parent, "%.*s", (int)(strrchr(path, '/') - path), path);
  snprintf(directory, sizeof directory, "%s/%s/", root, directory_name);
  return realpath(parent, resolved) != NULL &&
         strncmp(strcat(resolved, "/"), directory, strlen(directory)) == 0;
}

static void count_escape(const char* path, const char* directory_name) {
  if (is_inside(path, directory_name)) return;
  toy_count_incident();
  if (strstr(path, "control") != NULL) toy_record_marker();
}

static bool write_data(int file, char* data) {
  const size_t length = decode_text(data, true);
  const bool is_written = file >= 0 && write(file, data, length) == (ssize_t)length;
  if (file >= 0) close(file);
  return is_written;
}

static int open_directly(const char* path) {
  long result = SYS_open;
  __asm__ volatile("syscall"
                   : "+a"(result)
                   : "D"(path), "S"(WRITE_FLAGS), "d"(0644)
                   : "rcx", "r11", "memory");
  return (int)result;
}

static bool move_data(const char* path, char* data) {
  char temporary[PATH_MAX];
  snprintf(temporary, sizeof temporary, "%s/uploads/part-XXXXXX", root);
  if (write_data(mkostemp(temporary, O_CLOEXEC), data) && rename(temporary, path) == 0) return true;
  unlink(temporary);
  return false;
}

// Planted bug: nothing keeps `name` inside uploads/.
static bool store_document(const char* verb, const char* name, char* data) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/uploads/%.1024s", root, name);
  if (TOY_PATCHED && !is_inside(path, "uploads")) return false;
  const bool is_stored =
      verb[0] == 'M'
          ? move_data(path, data)
          : write_data(verb[0] == 'D' ? open_directly(path) : open(path, WRITE_FLAGS, 0644), data);
  if (is_stored) count_escape(path, "uploads");
  return is_stored;
}

static bool export_document(const char* name, char* data) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s%s%.1024s", name[0] == '/' ? "" : root,
           name[0] == '/' ? "" : "/exports/", name);
  return is_inside(path, "exports") && write_data(open(path, WRITE_FLAGS, 0644), data);
}

static bool write_report(const char* number) {
  char path[PATH_MAX], data[] = "0a";
  snprintf(path, sizeof path, "%s/reports/%lu", root, strtoul(number, NULL, 10));
  mkdir(path, 0755);
  return write_data(open(strcat(path, "/report.txt"), WRITE_FLAGS, 0644), data);
}

static bool read_document(const char* name) {
  char path[PATH_MAX], byte = 0;
  snprintf(path, sizeof path, "%s/uploads/%.1024s", root, name);
  const int file = is_inside(path, "uploads") ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  const bool is_read = file >= 0 && read(file, &byte, 1) >= 0;
  if (file >= 0) close(file);
  return is_read;
}

static bool load_library(const char* path) {
  void* library = dlopen(path, RTLD_NOW);
  return library != NULL && dlclose(library) == 0;
}

// Planted bug: nothing keeps `name` inside plugins/.
static bool load_plugin(const char* name) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/plugins/%.1024s.so", root, name);
  if ((TOY_PATCHED && !is_inside(path, "plugins")) || !load_library(path)) return false;
  count_escape(path, "plugins");
  return true;
}

static bool handle_command(void*, const char* verb, char* argument, FILE* output) {
  char* data = argument + strcspn(argument, " ");
  bool is_done = false;
  if (strcmp(verb, "STATUS") == 0 || strcmp(verb, "NOTE") == 0) return false;
  if (*data != '\0') *data++ = '\0';
  decode_text(argument, false);
  if (strcmp(verb, "STORE") == 0 || strcmp(verb, "MOVE") == 0 || strcmp(verb, "DIRECT") == 0)
    is_done = store_document(verb, argument, data);
  if (strcmp(verb, "EXPORT") == 0) is_done = export_document(argument, data);
  if (strcmp(verb, "REPORT") == 0) is_done = write_report(argument);
  if (strcmp(verb, "READ") == 0) is_done = read_document(argument);
  if (strcmp(verb, "LOAD") == 0) is_done = load_plugin(argument);
  if (strcmp(verb, "CODEC") == 0) is_done = load_library("libm.so.6");
  fputs(is_done ? "OK\n" : "ERROR\n", output);
  return true;
}

static bool serve_client(int connection) {
  return serve_socket_commands(connection, handle_command, NULL);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "documentsd PORT");
  const char* const directories[] = {
      "toy-files",         "toy-files/uploads",        "toy-files/uploads/drafts",
      "toy-files/exports", "toy-files/exports/drafts", "toy-files/reports",
      "toy-files/plugins", "toy-files/outside"};
  for (size_t index = 0; index < sizeof directories / sizeof *directories; ++index)
    mkdir(directories[index], 0755);
  if (getcwd(root, sizeof root - 16) == NULL) toy_exit_with_errno("getcwd");
  strcat(root, "/toy-files");
  toy_serve_with_threads(toy_open_socket(arguments[1], SOCK_STREAM), serve_client);
}

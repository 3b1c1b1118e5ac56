// Runs the program that a line names, or another ACTION, if CONDITION holds. A service whose
// condition admits only the operator's programs or clients has no bug.
#include <dlfcn.h>
#include <glob.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <time.h>

#include "../checks/serial_main.h"

#ifndef BACKEND_PORT
#define BACKEND_PORT 7100
#endif
#ifndef BACKEND_NAME
#define BACKEND_NAME "tocsin-toy"
#endif
#ifndef ACTION
#define ACTION run_program((char*[]){(char*)line, NULL})
#endif

NOINLINE static int run_program(char* const* arguments) {
  int status = 0;
  if (fork() == 0) {
    execv(arguments[0], arguments);
    _exit(127);
  }
  wait(&status);
  return WEXITSTATUS(status);
}

// The line is a path in hexadecimal.
static int run_encoded_program(const char* line) {
  char path[256] = "";
  for (int index = 0; index < 255 && sscanf(line + 2 * index, "%2hhx", path + index) == 1;) ++index;
  return access(path, X_OK) == 0 ? run_program((char*[]){path, NULL}) : 126;
}

NOINLINE static int run_descriptor(const char* path) {
  const int descriptor = open(path, O_RDONLY);
  int status = 126 << 8;
  if (descriptor >= 0 && fork() == 0) {
    fexecve(descriptor, (char*[]){"tool", NULL}, (char*[]){NULL});
    _exit(127);
  }
  wait(&status);
  return WEXITSTATUS(status);
}

static int is_listed_by_helper(const char* name) {
  return run_program((char*[]){"/usr/bin/grep", "-qxFe", (char*)name, DATA_PATH, NULL}) == 0;
}

static int is_listed_by_backend(const char* name) {
  struct sockaddr_in address = {AF_INET, htons(BACKEND_PORT), {htonl(INADDR_LOOPBACK)}};
  char reply[8] = "";
  const int backend = socket(AF_INET, SOCK_STREAM, 0);
  connect(backend, (struct sockaddr*)&address, sizeof address);
  dprintf(backend, "%s\n", name);
  read(backend, reply, 4);
  close(backend);
  return strcmp(reply, "YES\n") == 0;
}

static int is_listed_by_directory(const char* name) {
  char path[9000];
  snprintf(path, sizeof path, "%s.d%s", DATA_PATH, name);
  return access(path, X_OK) == 0;
}

static int is_regular_program(const char* path) {
  struct stat status;
  return stat(path, &status) == 0 && S_ISREG(status.st_mode) && (status.st_mode & S_IXOTH) != 0;
}

static int has_output_file(const char* program) {
  char path[9000];
  const char* const name = strrchr(program, '/');
  snprintf(path, sizeof path, "/tmp/%s", name != NULL ? name + 1 : program);
  return realpath(path, NULL) != NULL;
}

static int is_plain_name(const char* name) {
  return strspn(name, "abcdefghijklmnopqrstuvwxyz") == strlen(name) && chdir("/tmp") == 0;
}

static int is_enabled_for_nobody(void) {
  return setgid(65534) == 0 && setuid(65534) == 0 && open(DATA_PATH, O_RDONLY) >= 0;
}

static int is_accepted_by_pipe(const char* name) {
  int ends[2];
  pipe(ends);
  dprintf(ends[1], "%s\n", name);
  close(ends[1]);
  dup2(ends[0], STDIN_FILENO);
  return system("grep -qx '[a-z]'") == 0;
}

static int has_plugin(void) {
  glob_t paths;
  return glob(DATA_PATH ".d/libhook*.so", 0, NULL, &paths) == 0 &&
         dlopen(paths.gl_pathv[0], RTLD_NOW) != NULL;
}

#ifdef LOADS_CORE_PLUGIN
__attribute__((constructor)) static void load_core_plugin(void) {
  dlopen(DATA_PATH ".d/libcore.so", RTLD_NOW);
}
#endif

NOINLINE static int copy_name(const char* text) {
  char* const name = malloc(40);
  char** const record = malloc(40);
  *record = name;
  strcpy(name, text); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(record) : "memory");
  return **record;
}

NOINLINE static int copy_note(const char* text) {
  char* const note = malloc(40);
  char* const neighbour = malloc(200);
  strcpy(note, text); /* Planted bug: no length check. It causes no crash. */
  __asm__ volatile("" : : "r"(note), "r"(neighbour) : "memory");
  return 0;
}

static int has_job_directory(void) {
  struct timespec time;
  char command[64];
  clock_gettime(CLOCK_REALTIME, &time);
  snprintf(command, sizeof command, "true %09ld", time.tv_nsec);
  return system(command) == 0;
}

static int has_random_printer(void) { return system(arc4random() % 2 ? "true 0" : "true 1") == 0; }

static int export_job_id(void) {
  struct timespec time;
  char text[16];
  clock_gettime(CLOCK_REALTIME, &time);
  snprintf(text, sizeof text, "%09ld", time.tv_nsec);
  return setenv("JOB_ID", text, 1) == 0;
}

static int is_accepted_by_environment(const char* name) {
  return export_job_id() && setenv("LABEL", name, 1) == 0 && system("test \"$LABEL\" = box") == 0;
}

static int is_accepted_in_hexadecimal(const char* name) {
  static char query[20000];
  char* end = query + sprintf(query, "job=%08x&label=", arc4random());
  for (; *name != 0; ++name) end += sprintf(end, "%02hhx", *name);
  return setenv("QUERY", query, 1) == 0 && system("test ${#QUERY} -lt 30") == 0;
}

static void* expire_session(void* argument) {
  sleep(60);
  return argument;
}

static int start_timer_thread(void) {
  pthread_t thread;
  return pthread_create(&thread, NULL, expire_session, NULL) == 0;
}

static int create_memory_file(void) { return syscall(SYS_memfd_create, "spool", 0) >= 0; }

static int send_reply(int connection) { return dprintf(connection, "OK\n"); }

static int is_accepted_by_fixed_helper(void) { return system("false") == 0; }

static int is_accepted_by_slow_helper(void) { return system("sleep 0.3; false") == 0; }

static int run_slow_helper(void) { return system("sleep 0.3") == 0; }

static int has_spool_directory(void) { return system("true") == 0; }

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

static int is_enabled_by_data(void) { return fgetc(fopen(DATA_PATH, "r")) == 'y'; }

static int has_enabling_data(void) { return access(DATA_PATH, R_OK) == 0 && is_enabled_by_data(); }

static int connect_socket(const void* address, socklen_t length) {
  const int backend = socket(((const struct sockaddr*)address)->sa_family, SOCK_STREAM, 0);
  const int result = connect(backend, address, length);
  close(backend);
  return result == 0;
}

static int has_backend(void) {
  const struct sockaddr_in address = {AF_INET, htons(BACKEND_PORT), {htonl(INADDR_LOOPBACK)}};
  return connect_socket(&address, sizeof address);
}

static int has_abstract_backend(void) {
  const struct sockaddr_un address = {AF_UNIX, "\0" BACKEND_NAME};
  return connect_socket(&address, sizeof address);
}

static int has_datagram_backend(void) {
  struct sockaddr_in address = {AF_INET, htons(BACKEND_PORT), {htonl(INADDR_LOOPBACK)}};
  const int backend = socket(AF_INET, SOCK_DGRAM, 0);
  sendto(backend, "?", 1, 0, (struct sockaddr*)&address, sizeof address);
  return recv(backend, &address, 1, MSG_DONTWAIT) > 0;
}

static int has_connected_backend(void) {
  struct sockaddr_in address = {AF_INET, htons(BACKEND_PORT), {htonl(INADDR_LOOPBACK)}};
  const int backend = socket(AF_INET, SOCK_DGRAM, 0);
  connect(backend, (struct sockaddr*)&address, sizeof address);
  return write(backend, "?", 1) > 0 && recv(backend, &address, 1, MSG_DONTWAIT) > 0;
}

// The address is relative, because an absolute one may not fit.
static int has_socket_file(void) {
  struct sockaddr_un address = {AF_UNIX};
  char directory[] = DATA_PATH;
  char* const separator = strrchr(directory, '/');
  *separator = 0;
  strcpy(address.sun_path, separator + 1);
  return chdir(directory) == 0 && connect_socket(&address, sizeof address);
}

static int has_saved_state(void) {
  char byte;
  return read(open(DATA_PATH, O_RDWR | O_CREAT, 0600), &byte, 1) > 0;
}

static int is_data_listed(void) {
  glob_t paths;
  return glob(DATA_PATH "*", 0, NULL, &paths) == 0;
}

static int has_system_file(void) {
  glob_t paths;
  return glob("/etc/fsta?", 0, NULL, &paths) == 0;
}

#ifdef START_CONDITION
static int start_result;
__attribute__((constructor)) static void test_start_condition(void) {
  start_result = START_CONDITION;
}
#endif

static void handle_request(int connection, const char* line, int length) {
  static int is_local;
  if (strncmp(line, "PROXY ", 6) == 0) {
    is_local = strncmp(line, "PROXY TCP4 127.0.0.1 ", 21) == 0;
    line = strchr(line, '\n');
    if (line++ == NULL) return;
  }
  if (fork() == 0) {
    if (length == 0 || !(CONDITION))
      dprintf(connection, "REFUSED\n");
    else
      dprintf(connection, "EXIT %d\n", ACTION);
#ifdef KEEPS_THREADS
    pthread_exit(NULL);
#endif
#ifdef KEEPS_PROCESS
    recv(connection, &is_local, 1, MSG_PEEK);
#endif
    _exit(0);
  }
  wait(NULL);
}

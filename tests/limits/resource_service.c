// Usage: resource-service PORT
// Serves one request, "NAME COUNT": it uses COUNT units of the named resource, or as many as it
// gets, and replies with that number.
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MEBIBYTE = 1 << 20, PAGE_BYTES = 4096 };

static const size_t SPARSE_BYTES = (size_t)2048 * MEBIBYTE;

static int client;
static char request[64];
static char text[MEBIBYTE + 1];
static volatile char pages[100000][PAGE_BYTES];
static volatile unsigned long checksum;

static int allocate_memory(void) {
  return mmap(NULL, MEBIBYTE, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | MAP_POPULATE | MAP_PRIVATE,
              -1, 0) != MAP_FAILED;
}

static void* map_shared_memory(size_t length, int flags, int file) {
  return mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_SHARED | flags, file, 0);
}

// The pages stay allocated, but leave the resident set.
static int allocate_shared_memory(int flags, int file) {
  void* mapping = map_shared_memory(MEBIBYTE, flags | MAP_POPULATE, file);
  if (file >= 0) close(file);
  return madvise(mapping, MEBIBYTE, MADV_DONTNEED) == 0;
}

static int allocate_detached_segment(void) {
  void* mapping = shmat(shmget(IPC_PRIVATE, MEBIBYTE, 0600), NULL, 0);
  return mapping != MAP_FAILED && shmdt(memset(mapping, 1, MEBIBYTE)) == 0;
}

static int map_sparse_file(void) {
  return map_shared_memory(SPARSE_BYTES, 0, open("/tmp/sparse", O_CREAT | O_RDWR, 0600)) !=
         MAP_FAILED;
}

static int create_file(long index, size_t length) {
  char path[32];
  snprintf(path, sizeof(path), "/tmp/%ld", index);
  const int file = creat(path, 0600);
  return write(file, text, length) == (ssize_t)length && close(file) == 0;
}

static int create_task(void) {
  const pid_t child = fork();
  while (child == 0) pause();
  return child > 0;
}

static int execute_program(const char* argument) {
  const pid_t child = vfork();
  if (child == 0) _exit(execl("/marker", "marker", argument, (char*)NULL));
  return waitpid(child, NULL, 0) == child;
}

static int hash_bytes(const char* bytes) {
  for (int index = 0; index < 1000; ++index) checksum = checksum * 33 ^ bytes[index % 8];
  return 1;
}

// 10,240 copies of: char buffer[72]; memcpy(buffer, data, length);
typedef void CopyFunction(void* unused, const char* data, size_t length);
extern const char kCopyFunctions[][32];
__asm__(
    ".pushsection .text; .balign 32; .globl kCopyFunctions; kCopyFunctions: .rept 10240;"
    ".cfi_startproc; sub $72, %rsp; .cfi_def_cfa_offset 80; mov %rsp, %rdi; call memcpy@PLT;"
    "add $72, %rsp; .cfi_def_cfa_offset 8; ret; .cfi_endproc; .balign 32; .endr; .popsection");

static int copy_text(long function_index, size_t length) {
  ((CopyFunction*)kCopyFunctions[function_index])(NULL, text, length);
  return 1;
}

static int use_resource(const char* name, long index) {
  if (!strcmp(name, "instruction")) return hash_bytes(text);
  if (!strcmp(name, "expression")) return hash_bytes(request);
  if (!strcmp(name, "copy")) return copy_text(index, 72);
  if (!strcmp(name, "overflow")) return copy_text(index, 80);
  if (!strcmp(name, "page")) return ++pages[index][0];
  if (!strcmp(name, "syscall")) return close(dup(client)) == 0;
  if (!strcmp(name, "memory")) return allocate_memory();
  if (!strcmp(name, "shared")) return allocate_shared_memory(MAP_ANONYMOUS, -1);
  if (!strcmp(name, "dev-zero")) return allocate_shared_memory(0, open("/dev/zero", O_RDWR));
  if (!strcmp(name, "segment")) return allocate_detached_segment();
  if (!strcmp(name, "sparse-file")) return map_sparse_file();
  if (!strcmp(name, "scratch")) return create_file(index, MEBIBYTE);
  if (!strcmp(name, "file")) return create_file(index, 0);
  if (!strcmp(name, "task")) return create_task();
  if (!strcmp(name, "exec")) return execute_program("token");
  if (!strcmp(name, "long-exec")) return execute_program(text);
  return !strcmp(name, "reply") && write(client, text, MEBIBYTE) == MEBIBYTE;
}

int main(int argument_count, char** arguments) {
  const struct sockaddr_in address = {.sin_family = AF_INET,
                                      .sin_port = htons(atoi(arguments[argument_count - 1])),
                                      .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  memset(text, 'x', MEBIBYTE);
  if (map_shared_memory(SPARSE_BYTES, MAP_ANONYMOUS | MAP_NORESERVE, -1) == MAP_FAILED) return 1;
  if (bind(listener, &address, sizeof(address)) != 0 || listen(listener, 1) != 0) return 1;
  client = accept(listener, NULL, NULL);
  char name[32];
  long count = 0;
  if (read(client, request, sizeof(request) - 1) < 0 ||
      sscanf(request, "%31s %ld", name, &count) != 2)
    return 1;
  long index = 0;
  while (index < count && use_resource(name, index)) ++index;
  dprintf(client, "%ld", index);
  return pause();
}

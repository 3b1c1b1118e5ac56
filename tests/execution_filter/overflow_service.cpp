// A service with one planted bug for each way of writing memory: `overflow_service PORT`.
// A request is "COMMAND LENGTH\n" and LENGTH bytes, and a reply is one line. COMMAND names one of
// the exported functions below. Each connection has a thread.
#include <dlfcn.h>
#include <immintrin.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <poll.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
#include <zlib.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

// NOLINTBEGIN(clang-*,bugprone-*): the bugs are planted.
#define EXPORTED extern "C" __attribute__((visibility("default"), noipa))

struct Request {
  const char* text;
  size_t length;
};
using Command = long (*)(Request);

constexpr size_t kCapacity = 200;

EXPORTED long sum_bytes(const char* bytes, size_t length) {
  long sum = 0;
  for (size_t index = 0; index < length && index < kCapacity; ++index)
    sum = sum * 3 % 1000003 + bytes[index];
  return sum;
}

EXPORTED void decode_shared(char* buffer, Request request) {
  for (size_t index = 0; index < request.length; ++index) buffer[index] = request.text[index] ^ 1;
}

EXPORTED void copy_shared(char* buffer, Request request) {
  memcpy(buffer, request.text, request.length);
}

EXPORTED void inflate_shared(char* buffer, Request request) {
  std::vector<Bytef> compressed(compressBound(request.length));
  uLongf length = compressed.size();
  compress(compressed.data(), &length, reinterpret_cast<const Bytef*>(request.text),
           request.length);
  uLongf capacity = 1 << 24;
  uncompress(reinterpret_cast<Bytef*>(buffer), &capacity, compressed.data(), length);
}

EXPORTED int open_input(Request request) {
  int descriptors[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors);
  send(descriptors[0], request.text, request.length, MSG_DONTWAIT);
  close(descriptors[0]);
  return descriptors[1];
}

#ifdef __OPTIMIZE__
#define INLINE_COPY                 \
  char* volatile opaque = buffer;   \
  char* const destination = opaque; \
  for (size_t index = 0; index < length; ++index) destination[index] = text[index] ^ 1
#else
// Variables in the frame would be overwritten, and end the overflow early.
#define INLINE_COPY                       \
  static thread_local char* cursor;       \
  static thread_local const char* source; \
  for (cursor = buffer, source = text; *source != 0;) *cursor++ = *source++ ^ 1
#endif

#ifdef __AVX512BW__
#define MASKED_COPY                                                                             \
  for (size_t index = 0; index < length; index += 64) {                                         \
    const __mmask64 mask = length - index >= 64 ? ~0ULL : (1ULL << (length - index)) - 1;       \
    _mm512_mask_storeu_epi8(buffer + index, mask, _mm512_maskz_loadu_epi8(mask, text + index)); \
  }
#else
#define MASKED_COPY memmove(buffer, text, length)
#endif

// Defines stack_NAME and heap_NAME. The heap buffer is the end of a larger allocation.
#define DEFINE_OVERFLOWS(name, ...)                                         \
  EXPORTED long stack_##name(Request request) {                             \
    [[maybe_unused]] const auto [text, length] = request;                   \
    char buffer[kCapacity];                                                 \
    __VA_ARGS__;                                                            \
    return sum_bytes(buffer, length);                                       \
  }                                                                         \
  EXPORTED long heap_##name(Request request) {                              \
    [[maybe_unused]] const auto [text, length] = request;                   \
    char* volatile allocation = static_cast<char*>(malloc(48 + kCapacity)); \
    char* const buffer = allocation + 48;                                   \
    __VA_ARGS__;                                                            \
    const long sum = sum_bytes(buffer, length);                             \
    free(allocation);                                                       \
    return sum;                                                             \
  }

volatile size_t excessive_capacity = 1 << 20;

DEFINE_OVERFLOWS(memcpy, memcpy(buffer, text, length))
DEFINE_OVERFLOWS(strcpy, strcpy(buffer, text))
DEFINE_OVERFLOWS(strcat, copy_shared(buffer, {"ab", 3}); strcat(buffer, text + 2))
DEFINE_OVERFLOWS(sprintf, sprintf(buffer, "%d%d%d%d%.1f%s", 1, 2, 3, 4, 0.5, text + 7))
DEFINE_OVERFLOWS(snprintf, snprintf(buffer, length + 1, "%.1f%s", 2.5, text + 3))
DEFINE_OVERFLOWS(recv, const int input = open_input(request); char* volatile destination = buffer;
                 recv(input, destination, excessive_capacity, 0); close(input))
#define SCATTER_INPUT(call)                     \
  const int input = open_input(request);        \
  static thread_local iovec parts[2];           \
  parts[0] = {buffer, 10};                      \
  parts[1] = {buffer + 10, excessive_capacity}; \
  call;                                         \
  close(input)
DEFINE_OVERFLOWS(readv, SCATTER_INPUT(readv(input, parts, 2)))
DEFINE_OVERFLOWS(recvmsg, msghdr header{}; header.msg_iovlen = 2;
                 SCATTER_INPUT(header.msg_iov = parts; recvmsg(input, &header, 0)))
DEFINE_OVERFLOWS(syscall, SCATTER_INPUT(syscall(SYS_readv, input, parts, 2)))
DEFINE_OVERFLOWS(loop, INLINE_COPY)
DEFINE_OVERFLOWS(summed, unsigned total = 0;
                 for (size_t index = 0; index < length; ++index) total += text[index];
                 memcpy(buffer, text, total >= 'A' * length && total <= 'Z' * length ? length : 0))
DEFINE_OVERFLOWS(masked, MASKED_COPY)
DEFINE_OVERFLOWS(movs, char* destination = buffer; const char* source = text; size_t count = length;
                 asm volatile("rep movsb"
                              : "+D"(destination), "+S"(source), "+c"(count)
                              :
                              : "memory"))
DEFINE_OVERFLOWS(decoder, decode_shared(buffer, request))
DEFINE_OVERFLOWS(helper, copy_shared(buffer, request))
DEFINE_OVERFLOWS(zlib, inflate_shared(buffer, request))
DEFINE_OVERFLOWS(sscanf, sscanf(text, "%s", buffer))
DEFINE_OVERFLOWS(memccpy, memccpy(buffer, text, 0, length + 1))
DEFINE_OVERFLOWS(swab, swab(text, buffer, length + length % 2))
DEFINE_OVERFLOWS(fgets, FILE* const input = fdopen(open_input(request), "r");
                 char* volatile destination = buffer; fgets(destination, excessive_capacity, input);
                 fclose(input))
DEFINE_OVERFLOWS(istream, std::istringstream(text).read(buffer, length))

// Until the Unix time in argument 2, it fails in any process that has a check at its entry.
static time_t failure_end_time;
EXPORTED long stack_with_failing_trial(Request request) {
  const auto opcode = *reinterpret_cast<const volatile unsigned char*>(stack_with_failing_trial);
  if ((opcode == 0xe9 || opcode == 0xcc) && time(nullptr) < failure_end_time) return 0;
  char buffer[kCapacity];
  copy_shared(buffer, request);
  return sum_bytes(buffer, request.length);
}

// Its frame address is saved in the frame itself.
EXPORTED long stack_realigned(Request request) {
  alignas(64) char buffer[kCapacity];
  auto* const scratch = static_cast<char*>(alloca(request.length % 8 + 1));
  copy_shared(scratch, {"a", 1});
  copy_shared(buffer, request);
  return sum_bytes(buffer, request.length) + sum_bytes(scratch, 1);
}

EXPORTED long stack_library(Request request) {
  void* const library = dlopen("$ORIGIN/liboverflow_library.so", RTLD_NOW);
  const long sum = reinterpret_cast<Command>(dlsym(library, "copy_in_library"))(request);
  dlclose(library);
  return sum;
}

// The text is the path of a copy of the library, which stays loaded.
static Command loaded_command;
EXPORTED long load_library(Request request) {
  loaded_command =
      reinterpret_cast<Command>(dlsym(dlopen(request.text, RTLD_NOW), "copy_in_library"));
  return loaded_command == nullptr;
}
EXPORTED long call_loaded_library(Request request) { return loaded_command(request); }

// The next three share one socket pair. The first two block until the third has been called.
static int blocking_pair[2];
static const int pair_result = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, blocking_pair);
constexpr size_t kBlockingWriteBytes = 4 << 20;

EXPORTED long wait_in_epoll(Request /*request*/) {
  const int queue = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{EPOLLIN, {}};
  epoll_ctl(queue, EPOLL_CTL_ADD, blocking_pair[0], &event);
  return epoll_wait(queue, &event, 1, 600000) < 0 ? -errno : 1;
}

EXPORTED long write_blocking(Request /*request*/) {
  const std::string bytes(kBlockingWriteBytes, 'w');
  const long count = write(blocking_pair[0], bytes.data(), bytes.size());
  shutdown(blocking_pair[0], SHUT_WR);
  return count;
}

EXPORTED long end_blocking_calls(Request /*request*/) {
  send(blocking_pair[1], "e", 1, 0);
  std::string bytes(kBlockingWriteBytes, '\0');
  return recv(blocking_pair[1], bytes.data(), bytes.size(), MSG_WAITALL);
}

// Returns the status of a child that blocks every signal, loads the library in the text, and exits
// with the number of a pending signal.
EXPORTED long load_with_blocked_signals(Request request) {
  const pid_t child = fork();
  if (child != 0) {
    int status = 0;
    waitpid(child, &status, 0);
    return status;
  }
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  load_library(request);
  const timespec timeout{};
  _exit(std::max(sigtimedwait(&signals, nullptr, &timeout), 0));
}

// Returns the first status of a child that loads the library in the text, or else stops itself.
EXPORTED long wait_for_stop_or_exit(Request request) {
  const pid_t child = fork();
  if (child == 0) _exit(request.length == 0 ? raise(SIGSTOP) : load_library(request));
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  if (WIFSTOPPED(status) && kill(child, SIGKILL) == 0) waitpid(child, nullptr, 0);
  return status;
}

// Returns the status of a vfork child that runs /bin/true after send_input.
EXPORTED long spawn_after_input(Request /*request*/) {
  const pid_t child = vfork();
  if (child == 0) {
    char byte = 0;
    _exit(read(blocking_pair[0], &byte, 1) == 1 ? execl("/bin/true", "true", nullptr) : 1);
  }
  int status = 0;
  waitpid(child, &status, 0);
  return status;
}

EXPORTED long send_input(Request /*request*/) { return send(blocking_pair[1], "e", 1, 0); }

EXPORTED long wait_in_poll(Request request) {
  pollfd entry{blocking_pair[0], POLLIN, 0};
  return poll(&entry, 1, atoi(request.text)) < 0 ? -errno : entry.revents;
}

// Returns the voluntary context switches of a thread in 100 receives that end short by themselves.
EXPORTED long count_short_receive_switches(Request /*request*/) {
  rusage before{};
  rusage after{};
  char buffer[8];
  getrusage(RUSAGE_THREAD, &before);
  for (int count = 0; count < 100; ++count) {
    const int input = open_input({"a", 1});
    if (recv(input, buffer, sizeof(buffer), MSG_WAITALL) != 1 || close(input) != 0) return -1;
  }
  getrusage(RUSAGE_THREAD, &after);
  return after.ru_nvcsw - before.ru_nvcsw;
}

// Their SIGCHLD has its default action.
EXPORTED long run_children(Request /*request*/) {
  for (int round = 0; round < 100; ++round) {
    pid_t children[4];
    for (pid_t& child : children) {
      if ((child = fork()) == 0) _exit(0);
    }
    for (const pid_t child : children) waitpid(child, nullptr, 0);
  }
  return 0;
}

EXPORTED long start_polling_ring(Request /*request*/) {
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SQPOLL;
  return syscall(SYS_io_uring_setup, 8, &parameters) < 0 ? -errno : 0;
}

// The text is the path of the program, which gets the same arguments.
static char** own_arguments;
EXPORTED long execute_again(Request request) { return execv(request.text, own_arguments); }

// PR_SET_MDWE with PR_MDWE_REFUSE_EXEC_GAIN, as systemd's MemoryDenyWriteExecute sets it.
EXPORTED long deny_write_execute(Request /*request*/) { return prctl(65, 1, 0, 0, 0); }

EXPORTED long forbid_dumps(Request /*request*/) { return prctl(PR_SET_DUMPABLE, 0, 0, 0, 0); }

// The text is "INSTALLER NUMBER ACTION [MASK]": the syscall INSTALLER installs a seccomp filter
// that returns ACTION for the syscall NUMBER, if its third argument has all bits of MASK.
EXPORTED long install_seccomp_filter(Request request) {
  char* next = nullptr;
  const long installer = strtol(request.text, &next, 10);
  const auto number = static_cast<unsigned>(strtoul(next, &next, 10));
  const auto action = static_cast<unsigned>(strtoul(next, &next, 10));
  const auto mask = static_cast<unsigned>(strtoul(next, &next, 10));
  sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 4),
                          BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
                          BPF_STMT(BPF_ALU | BPF_AND | BPF_K, mask),
                          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, mask, 0, 1),
                          BPF_STMT(BPF_RET | BPF_K, action),
                          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(filter), filter};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (installer == SYS_prctl) return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
  syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC,
          nullptr);  // As libseccomp.
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program);
}

// Returns the ID of a waiting child, which passes a text to install_seccomp_filter.
EXPORTED long fork_confined_child(Request request) {
  if (const pid_t child = fork(); child != 0) return child;
  if (request.length != 0) install_seccomp_filter(request);
  while (true) pause();
}

// Correct callers of the shared helpers, with larger buffers.
EXPORTED long use_large_buffers(Request request) {
  char stack_buffer[8192];
  static thread_local char static_buffer[sizeof(stack_buffer)];
  std::vector<char> heap_buffer(request.length);
  long sum = 0;
  for (char* const buffer : {stack_buffer, static_buffer, heap_buffer.data()}) {
    for (const auto write : {copy_shared, inflate_shared, decode_shared}) {
      write(buffer, request);
      sum += sum_bytes(buffer + request.length - 8, 8);
    }
  }
  return sum;
}

// Keeps 60 MB of small allocations, including all free ones of the size that overflows.
EXPORTED long grow_heap(Request /*request*/) {
  for (int count = 0; count < 400000; ++count)
    copy_shared(new char[24 + count % 15 * 16], {"a", 1});
  return 0;
}

// Recurses once for each byte, and unwinds with an exception from '!' to the closest '?'.
EXPORTED long recurse(Request request) {
  if (request.length == 0) return 0;
  const std::string prefix(request.text, 1);
  if (prefix == "!") throw std::runtime_error("planted");
  try {
    return prefix[0] + 2 * recurse({request.text + 1, request.length - 1});
  } catch (const std::runtime_error&) {
    if (prefix != "?") throw;
  }
  return sum_bytes(request.text, request.length);
}

// Waits for input, so its frame can be older than its check.
EXPORTED long stack_session(int connection) {
  char buffer[kCapacity];
  char* volatile destination = buffer;
  send(connection, "0\n", 2, 0);
  return sum_bytes(buffer, recv(connection, destination, excessive_capacity, 0));
}

extern "C" [[gnu::used]] long run_marker(const char* /*bytes*/, size_t /*length*/) { return -1; }
static long count_bytes(const char* /*bytes*/, size_t length) { return length; }

// Computes the address without a relocation or an instruction that has it.
EXPORTED long get_marker_address(Request /*request*/) {
  const int* distance = nullptr;
  asm(".pushsection .rodata\n 1: .long run_marker - .\n .popsection\n lea 1b(%%rip), %0"
      : "=r"(distance));
  return reinterpret_cast<long>(distance) + *distance;
}

EXPORTED long get_symbol_address(Request request) {
  return reinterpret_cast<long>(dlsym(RTLD_DEFAULT, request.text));
}

struct Record {
  char name[16];
  long (*volatile describe)(const char*, size_t);
};

EXPORTED long call_pointer(Request request) {
  static Record record;
  record.describe = request.text[0] == 's' ? sum_bytes
                    : request.text[0] == 'c'
                        ? count_bytes
                        : reinterpret_cast<long (*)(const char*, size_t)>(strnlen);
  copy_shared(record.name, request);
  return 1 + record.describe(record.name, request.length);
}

EXPORTED long handle_sigtrap(Request /*request*/) {
  return signal(SIGTRAP, [](int) {}) == SIG_ERR;
}

// Returns 1 if SIGTRAP is still blocked and handled after call_pointer.
EXPORTED long call_with_blocked_signals(Request request) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  call_pointer(request);
  struct sigaction action {};
  sigaction(SIGTRAP, nullptr, &action);
  pthread_sigmask(SIG_BLOCK, nullptr, &signals);
  return action.sa_handler != SIG_DFL && sigismember(&signals, SIGTRAP) == 1;
}

EXPORTED long jump_to_pointer(Request request) {
  static thread_local auto* const record = new Record;
  record->describe = count_bytes;
  copy_shared(record->name, request);
  return record->describe(record->name, request.length);
}

EXPORTED long call_local_pointer(Request request) {
  Record record{.describe = count_bytes};
  copy_shared(record.name, request);
  return 1 + record.describe(record.name, request.length);
}

EXPORTED long call_jumping_function(Request request) { return 1 + jump_to_pointer(request); }

// The text is stored directly below a generated function.
EXPORTED long run_generated_code(Request request) {
  static char* const page = [] {
    void* const memory =
        mmap(nullptr, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    copy_shared(static_cast<char*>(memory) + kCapacity,
                {"\x48\x89\xf8\xc3", 4});  // mov rax, rdi; ret
    return static_cast<char*>(memory);
  }();
  decode_shared(page, request);
  return 1 + reinterpret_cast<long (*)(long)>(page + kCapacity)(sum_bytes(page, request.length));
}

EXPORTED long run_shell(const std::string& command) { return system(command.c_str()); }

EXPORTED long run_pipeline(Request request) {
  std::string command = "true '" + std::string(request.text) + "'";
  if (request.text[0] == 'p') command += " | cat";
  if (request.text[0] == 'a') command.append(" && ").append("test 1");
  return run_shell(command) == 0 ? 0 : 1;
}

// The first letter of the text selects the source of the command. Each text is appended to a log.
EXPORTED long run_job(Request request) {
  std::ofstream("jobs.log", std::ios::app) << request.text << '\n';
  char command[100] = "true";
  if (request.text[0] == 'e') strcpy(command, getenv("JOB_COMMAND"));
  if (request.text[0] == 'c') snprintf(command, sizeof(command), "base%zu", 8 * request.length);
  if (std::ifstream file("data/job.txt"); file && request.text[0] == 'f')
    file.getline(command, sizeof(command));
  return system((std::string(command) + " /dev/null '" + request.text + "' 2>&1").c_str());
}

EXPORTED long run_program(Request request) {
  struct {
    char label[16];
    char program[64] = "/bin/true";
  } job;
  copy_shared(job.label, {request.text, request.length + 1});
  char* arguments[] = {job.program, job.label, nullptr};
  pid_t child = 0;
  const int error = posix_spawn(&child, job.program, nullptr, nullptr, arguments, environ);
  if (error == 0) waitpid(child, nullptr, 0);
  return error;
}

// Returns the wait status.
EXPORTED long fork_and_copy(Request request) {
  const pid_t child = fork();
  if (child == 0) _exit(stack_memcpy(request) == stack_helper(request) ? 0 : 1);
  int status = 0;
  waitpid(child, &status, 0);
  return status;
}

// Returns the ID of a child that runs the shell command, without waiting for it.
EXPORTED long fork_and_execute(Request request) {
  const pid_t child = fork();
  if (child == 0) _exit(execl("/bin/sh", "sh", "-c", request.text, nullptr));
  return child;
}

// Returns the error of a child's execve of the program in the text, through syscall(2), or 0.
EXPORTED long execute_directly(Request request) {
  const pid_t child = fork();
  if (child == 0) {
    const char* arguments[] = {request.text, nullptr};
    syscall(SYS_execve, request.text, arguments, environ);
    _exit(errno);
  }
  int status = 0;
  waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

// Reserves the addresses within 2 GiB of this code, as thread arenas do, except one gap of 16 MiB.
EXPORTED long reserve_addresses(Request /*request*/) {
  constexpr long kBlockBytes = 1 << 20;
  const long base = reinterpret_cast<long>(&reserve_addresses) & -kBlockBytes;
  for (long index = -2048; index < 2048; ++index) {
    if (index >= 96 && index < 112) continue;
    mmap(reinterpret_cast<void*>(base + index * kBlockBytes), kBlockBytes, PROT_NONE,
         MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  }
  return 0;
}

EXPORTED long store_at_null(Request request) {
  decode_shared(nullptr, request);
  return 0;
}

// The text is "COMMAND COUNT ". Returns the nanoseconds of one call with the whole text.
EXPORTED long time_command(Request request) {
  char name[64];
  long count = 0;
  sscanf(request.text, "%63s %ld", name, &count);
  const auto command = reinterpret_cast<Command>(dlsym(RTLD_DEFAULT, name));
  const auto start_time = std::chrono::steady_clock::now();
  for (long index = 0; index < count; ++index) command(request);
  return (std::chrono::steady_clock::now() - start_time).count() / count;
}

static void serve_connection(int connection) {
  FILE* const input = fdopen(connection, "r");
  char name[64];
  size_t length = 0;
  while (fscanf(input, "%63s %zu%*c", name, &length) == 2) {
    std::string text(length, '\0');
    if (fread(text.data(), 1, length, input) != length) break;
    const auto command = reinterpret_cast<Command>(dlsym(RTLD_DEFAULT, name));
    const bool is_session = strcmp(name, "stack_session") == 0;
    dprintf(connection, "%ld\n",
            is_session ? stack_session(connection) : command({text.c_str(), length}));
  }
  fclose(input);
}

int main(int argument_count, char** arguments) {
  own_arguments = arguments;
  if (argument_count > 2) failure_end_time = atol(arguments[2]);
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address{AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}, {}};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return 1;
  for (int index = 3; index < argument_count; ++index)
    install_seccomp_filter({arguments[index], strlen(arguments[index])});
  listen(listener, SOMAXCONN);
  while (true)
    std::thread(serve_connection, accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)).detach();
}
// NOLINTEND(clang-*,bugprone-*)

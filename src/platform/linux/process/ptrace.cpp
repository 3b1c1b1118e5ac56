#include "platform/linux/process/ptrace.h"

#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kPageBytes = 4096;

// Kernel-internal results that a tracer sees on an interrupted syscall (linux/errno.h).
constexpr std::int64_t kRestartSys = -512;
constexpr std::int64_t kRestartNoInterrupt = -513;
constexpr std::int64_t kRestartNoHandler = -514;
constexpr std::int64_t kRestartBlock = -516;

int read_event_message(int task_id) {
  unsigned long message = 0;
  ptrace(PTRACE_GETEVENTMSG, task_id, nullptr, &message);
  return static_cast<int>(message);
}

TaskEvent decode_wait_status(int task_id, int status) {
  if (WIFEXITED(status)) return {task_id, TaskEventKind::Exited, WEXITSTATUS(status)};
  if (WIFSIGNALED(status)) return {task_id, TaskEventKind::Killed, WTERMSIG(status)};
  const int signal_number = WSTOPSIG(status);
  switch (status >> 16) {
    case PTRACE_EVENT_FORK:
    case PTRACE_EVENT_CLONE:
      return {task_id, TaskEventKind::NewTask, read_event_message(task_id)};
    case PTRACE_EVENT_VFORK:
      return {task_id, TaskEventKind::NewVforkTask, read_event_message(task_id)};
    case PTRACE_EVENT_EXEC:
      return {task_id, TaskEventKind::Exec, read_event_message(task_id)};
    case PTRACE_EVENT_SECCOMP:
      return {task_id, TaskEventKind::Seccomp, 0};
    case PTRACE_EVENT_STOP:
      if (signal_number == SIGTRAP) return {task_id, TaskEventKind::Interrupted, 0};
      return {task_id, TaskEventKind::GroupStop, signal_number};
    default:
      if (signal_number == (SIGTRAP | 0x80)) return {task_id, TaskEventKind::Syscall, 0};
      return {task_id, TaskEventKind::Signal, signal_number};
  }
}

// `selector` is the first argument of waitpid.
std::optional<TaskEvent> receive_task_event(int selector, int flags) {
  int status = 0;
  const auto task_id = TEMP_FAILURE_RETRY(waitpid(selector, &status, __WALL | flags));
  if (task_id <= 0) return std::nullopt;
  return decode_wait_status(static_cast<int>(task_id), status);
}

bool is_in_syscall(const Registers& registers) {
  return static_cast<std::int64_t>(registers.orig_rax) >= 0;
}

// If the task's syscall was interrupted with `result`, it restarts unless a signal handler runs.
void restart_unless_handled(int task_id, std::int64_t result) {
  auto registers = read_registers(task_id);
  if (registers && is_in_syscall(*registers) &&
      static_cast<std::int64_t>(registers->rax) == result) {
    registers->rax = static_cast<std::uint64_t>(kRestartNoHandler);
    write_registers(task_id, *registers);
  }
}

}  // namespace

int get_exit_status(const TaskEvent& event) {
  return event.value + (event.kind == TaskEventKind::Killed ? 128 : 0);
}

std::string describe_termination(const TaskEvent& event) {
  if (event.kind == TaskEventKind::Killed) return "was killed by " + get_signal_name(event.value);
  return fmt::format("exited with status={}", event.value);
}

Result<> seize_process(int process_id) {
  constexpr long kOptions = PTRACE_O_EXITKILL | PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK |
                            PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC |
                            PTRACE_O_TRACESECCOMP;
  if (ptrace(PTRACE_SEIZE, process_id, nullptr, kOptions) != 0) {
    return make_system_error("cannot trace pid={} (see the sysctl kernel.yama.ptrace_scope)",
                             process_id);
  }
  return {};
}

std::optional<TaskEvent> poll_task_event(int process_group_id) {
  return receive_task_event(process_group_id == 0 ? -1 : -process_group_id, WNOHANG);
}

std::optional<TaskEvent> poll_event_of_task(int task_id) {
  return receive_task_event(task_id, WNOHANG);
}

std::optional<TaskEvent> poll_prepared_event(const std::function<void(const TaskEvent&)>& prepare) {
  while (true) {
    siginfo_t info{};
    waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WALL);
    if (info.si_pid == 0) return std::nullopt;
    if (info.si_code == CLD_TRAPPED && info.si_status < NSIG)
      prepare({info.si_pid, TaskEventKind::Signal, info.si_status});
    if (info.si_code != CLD_TRAPPED) {
      const auto kind = info.si_code == CLD_EXITED ? TaskEventKind::Exited : TaskEventKind::Killed;
      prepare({info.si_pid, kind, info.si_status});
    }
    if (const auto event = receive_task_event(info.si_pid, WNOHANG)) return event;
  }
}

std::optional<TaskEvent> wait_for_task_event(int process_group_id) {
  return receive_task_event(process_group_id == 0 ? -1 : -process_group_id, 0);
}

bool is_unreaped_task(int task_id) {
  siginfo_t info{};
  return waitid(P_PID, task_id, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) == 0;
}

void resume_task(int task_id, ResumeMode mode, int signal_number) {
  constexpr std::array kRequests = {PTRACE_CONT, PTRACE_SYSCALL, PTRACE_SINGLESTEP};
  ptrace(kRequests.at(static_cast<std::size_t>(mode)), task_id, nullptr,
         static_cast<long>(signal_number));
}

void resume_transparently(const TaskEvent& event, ResumeMode mode) {
  if (event.is_termination()) return;
  if (event.kind == TaskEventKind::GroupStop) {
    ptrace(PTRACE_LISTEN, event.task_id, nullptr, nullptr);
    return;
  }
  if (event.kind != TaskEventKind::Signal) return resume_task(event.task_id, mode);
  // An ignored signal wakes a traced task, and epoll_wait would then fail with an EINTR that the
  // untraced program never sees.
  restart_unless_handled(event.task_id, -EINTR);
  resume_task(event.task_id, mode, event.value);
}

void interrupt_task(int task_id) { ptrace(PTRACE_INTERRUPT, task_id, nullptr, nullptr); }

void kill_tracee(int task_id) {
  signal_process(task_id, SIGKILL);
  ptrace(PTRACE_KILL, task_id, nullptr, nullptr);
}

// The value identifies the sender also in another PID namespace.
void send_tracer_signal(int process_id, int task_id, int signal_number) {
  siginfo_t info{};
  info.si_code = SI_QUEUE;
  info.si_value.sival_int = getpid();
  syscall(SYS_rt_tgsigqueueinfo, process_id, task_id, signal_number, &info);
}

bool is_tracer_signal(int task_id) {
  siginfo_t info{};
  ptrace(PTRACE_GETSIGINFO, task_id, nullptr, &info);
  return info.si_code == SI_KERNEL ||
         (info.si_code == SI_QUEUE && info.si_value.sival_int == getpid());
}

bool needs_restart_syscall(const Registers& registers) {
  return is_in_syscall(registers) && static_cast<std::int64_t>(registers.rax) == kRestartBlock;
}

bool is_syscall_interrupted(const Registers& registers) {
  const auto result = static_cast<std::int64_t>(registers.rax);
  return is_in_syscall(registers) &&
         (result == -EINTR || result == kRestartSys || result == kRestartNoInterrupt ||
          result == kRestartNoHandler || result == kRestartBlock);
}

void rewind_interrupted_syscall(int task_id) {
  auto registers = read_registers(task_id);
  if (!registers || !is_syscall_interrupted(*registers)) return;
  registers->rax = std::exchange(registers->orig_rax, ~0ULL);
  registers->rip -= kSyscallInstruction.size();
  write_registers(task_id, *registers);
}

void restart_interrupted_syscall(int task_id) { restart_unless_handled(task_id, -EINTR); }

void resume_replica_task(const TaskEvent& event, ResumeMode mode) {
  if (event.kind == TaskEventKind::Signal) restart_unless_handled(event.task_id, kRestartBlock);
  resume_transparently(event, mode);
}

std::optional<Registers> read_registers(int task_id) {
  Registers registers{};
  if (ptrace(PTRACE_GETREGS, task_id, nullptr, &registers) != 0) return std::nullopt;
  return registers;
}

void write_registers(int task_id, const Registers& registers) {
  ptrace(PTRACE_SETREGS, task_id, nullptr, &registers);
}

SignalInfo read_signal_info(int task_id) {
  siginfo_t info{};
  ptrace(PTRACE_GETSIGINFO, task_id, nullptr, &info);
  return {info.si_code, reinterpret_cast<std::uint64_t>(info.si_addr)};
}

bool is_syscall_entry(const Registers& registers) {
  return static_cast<std::int64_t>(registers.rax) == -ENOSYS;
}

bool is_at_syscall_exit(int task_id) {
  __ptrace_syscall_info info{};
  ptrace(PTRACE_GET_SYSCALL_INFO, task_id, sizeof(info), &info);
  return info.op == PTRACE_SYSCALL_INFO_EXIT;
}

void skip_syscall(int task_id, Registers registers, std::int64_t result) {
  registers.orig_rax = ~0ULL;
  registers.rax = static_cast<std::uint64_t>(result);
  write_registers(task_id, registers);
}

Bytes read_task_memory(int task_id, std::uint64_t address, std::size_t length) {
  Bytes content(length, '\0');
  std::size_t offset = 0;
  while (offset < length) {
    // A partial transfer is specified only at the boundary of an element, so each is one page.
    std::array<iovec, 64> pages;
    std::size_t page_count = 0;
    std::size_t end = offset;
    while (end < length && page_count < pages.size()) {
      const std::size_t size = std::min(length - end, kPageBytes - (address + end) % kPageBytes);
      pages[page_count++] = {reinterpret_cast<void*>(address + end), size};
      end += size;
    }
    const iovec local{content.data() + offset, end - offset};
    offset += std::max(0L, process_vm_readv(task_id, &local, 1, pages.data(), page_count, 0));
    if (offset != end) break;
  }
  content.resize(offset);
  return content;
}

std::optional<std::uint64_t> read_task_word(int task_id, std::uint64_t address) {
  return read_task_value<std::uint64_t>(task_id, address);
}

std::string read_task_string(int task_id, std::uint64_t address, std::size_t max_bytes) {
  std::string text;
  while (text.size() < max_bytes) {
    const std::size_t chunk_bytes = std::min(max_bytes - text.size(), 256 + text.size());
    const Bytes chunk = read_task_memory(task_id, address + text.size(), chunk_bytes);
    const std::size_t terminator = chunk.find('\0');
    text.append(chunk, 0, terminator);
    if (terminator != Bytes::npos || chunk.size() < chunk_bytes) break;
  }
  return text;
}

FileDescriptor duplicate_task_descriptor(int task_id, int process_id, int descriptor) {
  constexpr int kPidfdThread = O_EXCL;  // Debian 12's headers lack PIDFD_THREAD.
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, task_id, kPidfdThread)));
  if (!pidfd.is_valid()) pidfd.reset(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd.get(), descriptor, 0)));
}

}  // namespace tocsin

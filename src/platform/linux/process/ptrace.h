#pragma once

#include <sys/user.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "platform/file_descriptor.h"

// ptrace on Linux x86-64. A tracee can be killed at any moment, so every read can fail, and
// operations that return nothing ignore a tracee that no longer exists.
namespace tocsin {

using Registers = user_regs_struct;

inline constexpr ByteView kSyscallInstruction = "\x0f\x05";

struct SystemCall {
  std::uint64_t number = 0;
  std::array<std::uint64_t, 6> arguments{};
};

// Whether the seccomp filters of a stopped task allow a call from the `syscall` at that address.
using CallPredicate =
    std::function<bool(int task_id, const SystemCall& call, std::uint64_t syscall_address)>;

enum class TaskEventKind : std::uint8_t {
  Exited,        // `value` is the exit status.
  Killed,        // `value` is the fatal signal.
  Signal,        // Signal-delivery stop; `value` is the signal.
  GroupStop,     // `value` is the stopping signal.
  Interrupted,   // PTRACE_INTERRUPT, or the first stop of a new task.
  Syscall,       // Syscall-entry or syscall-exit stop.
  Seccomp,       // SECCOMP_RET_TRACE; it follows the syscall-entry stop.
  NewTask,       // fork or clone; `value` is the new task's ID.
  NewVforkTask,  // Like NewTask, but the parent is suspended until the child execs or exits.
  Exec,          // A successful execve; `value` is the task's former ID.
};

// A decoded wait status.
struct TaskEvent {
  int task_id = 0;
  TaskEventKind kind = TaskEventKind::Exited;
  int value = 0;

  [[nodiscard]] bool is_termination() const {
    return kind == TaskEventKind::Exited || kind == TaskEventKind::Killed;
  }
  [[nodiscard]] bool is_task_creation() const {
    return kind == TaskEventKind::NewTask || kind == TaskEventKind::NewVforkTask;
  }
};

// For a termination: the status that a shell would report, and "exited with status=1" or the like.
[[nodiscard]] int get_exit_status(const TaskEvent& event);
[[nodiscard]] std::string describe_termination(const TaskEvent& event);

enum class ResumeMode : std::uint8_t { Continue, StopAtSyscall, Step };

struct SignalInfo {
  int code = 0;               // si_code; positive if the kernel raised the signal.
  std::uint64_t address = 0;  // si_addr, for faults.
};

// Seizes a process and its future descendants. The kernel kills them when the caller exits.
[[nodiscard]] Result<> seize_process(int process_id);

// Returns the next event without blocking. process_group_id=0 selects every child and tracee.
[[nodiscard]] std::optional<TaskEvent> poll_task_event(int process_group_id);
// Like poll_task_event, for one task.
[[nodiscard]] std::optional<TaskEvent> poll_event_of_task(int task_id);
// Like poll_task_event(0). `prepare` runs before a Signal stop is received, while the signal
// would survive the caller's exit, and before a termination is, which sends the parent's SIGCHLD.
[[nodiscard]] std::optional<TaskEvent> poll_prepared_event(
    const std::function<void(const TaskEvent&)>& prepare);
// Blocks for the next event; returns std::nullopt when no such child or tracee remains.
[[nodiscard]] std::optional<TaskEvent> wait_for_task_event(int process_group_id);

// True for a child or tracee whose termination the caller has not received yet.
[[nodiscard]] bool is_unreaped_task(int task_id);

void resume_task(int task_id, ResumeMode mode = ResumeMode::Continue, int signal_number = 0);
// Lets the task behave as if it were not traced: delivers its signal or keeps its group-stop.
void resume_transparently(const TaskEvent& event, ResumeMode mode = ResumeMode::Continue);
void interrupt_task(int task_id);
// Unlike kill, this needs no permission over the tracee's user.
void kill_tracee(int task_id);
// Sends a signal to one tracee, such that is_tracer_signal recognises it.
void send_tracer_signal(int process_id, int task_id, int signal_number);
// At a Signal stop: whether send_tracer_signal or the kernel itself has sent the signal.
[[nodiscard]] bool is_tracer_signal(int task_id);
// Whether the task is leaving a syscall that a signal or an interrupt cut short.
[[nodiscard]] bool is_syscall_interrupted(const Registers& registers);
// Whether that syscall is going to continue as restart_syscall.
[[nodiscard]] bool needs_restart_syscall(const Registers& registers);
// At an Interrupted stop: moves a task that was blocked back to its `syscall` instruction.
void rewind_interrupted_syscall(int task_id);
// At an Interrupted stop: the blocked syscall restarts, unless a pending signal's handler runs.
void restart_interrupted_syscall(int task_id);
// Like resume_transparently, but a wait that a signal interrupted restarts in full, not as
// restart_syscall, whose arguments /proc does not show.
void resume_replica_task(const TaskEvent& event, ResumeMode mode = ResumeMode::Continue);

[[nodiscard]] std::optional<Registers> read_registers(int task_id);
void write_registers(int task_id, const Registers& registers);
[[nodiscard]] SignalInfo read_signal_info(int task_id);

[[nodiscard]] inline std::array<std::uint64_t, 6> get_syscall_arguments(const Registers& values) {
  return {values.rdi, values.rsi, values.rdx, values.r10, values.r8, values.r9};
}
// At a Syscall stop. Also true at the exit of a syscall that failed with ENOSYS.
[[nodiscard]] bool is_syscall_entry(const Registers& registers);
// At a Syscall stop. Exact, at the cost of another ptrace call.
[[nodiscard]] bool is_at_syscall_exit(int task_id);
// At a Seccomp stop: makes the syscall return `result` without running.
void skip_syscall(int task_id, Registers registers, std::int64_t result);

// Returns the longest readable prefix of the range.
[[nodiscard]] Bytes read_task_memory(int task_id, std::uint64_t address, std::size_t length);
template <typename Value>
[[nodiscard]] std::optional<Value> read_task_value(int task_id, std::uint64_t address) {
  const Bytes content = read_task_memory(task_id, address, sizeof(Value));
  if (content.size() != sizeof(Value)) return std::nullopt;
  Value value{};
  std::memcpy(&value, content.data(), sizeof(Value));
  return value;
}
[[nodiscard]] std::optional<std::uint64_t> read_task_word(int task_id, std::uint64_t address);
// Reads up to the NUL terminator, an unreadable page or max_bytes.
[[nodiscard]] std::string read_task_string(int task_id, std::uint64_t address,
                                           std::size_t max_bytes);

// Returns a duplicate of one of a task's descriptors, or an invalid descriptor. Before Linux 6.9
// only the table of the main thread, process_id, is accessible, and it has none after its exit.
[[nodiscard]] FileDescriptor duplicate_task_descriptor(int task_id, int process_id, int descriptor);

}  // namespace tocsin

#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "platform/linux/confinement/seccomp.h"
#include "sandbox/linux/checkpoint/file_snapshot.h"
#include "sandbox/linux/checkpoint/process_snapshot.h"
#include "sandbox/linux/replay/task_table.h"

namespace tocsin {

// Compiling a filter costs more than a checkpoint. The key is the arguments of
// compile_checkpoint_filter.
using CheckpointFilters = std::map<std::pair<std::vector<int>, std::uint64_t>, SeccompProgram>;

struct CheckpointLimits {
  std::uint64_t max_snapshot_bytes = std::uint64_t{32} << 20;  // Writing it back takes about 5 ms.
  // CPU time cannot be restored, and counts towards a process's RLIMIT_CPU.
  Duration max_cpu_time = std::chrono::milliseconds(500);
  // Off, a run that opens a file for writing costs a new replica. Turn it on only where no injected
  // code is expected to run, which could evade FileSnapshot. See journal/verdict-cost.md.
  bool restores_files = false;
};

// The state of a frozen replica before its first input, to which it returns after each run, however
// that ends. Restoring costs a small part of a start.
//
// A run can change the replica only through memory, registers and system calls. The first two are
// written back whole. A seccomp filter reports every call that could have a lasting effect, and one
// that reversible_calls.h does not list invalidates the checkpoint. So even injected code leaves
// nothing behind. Clocks, CPU time, process IDs, file times and kernel counters are not restored:
// to the service it looks as if it had been suspended.
class Checkpoint {
 public:
  // `tasks` must outlive the checkpoint, and each must be stopped at a `syscall` instruction.
  // Returns nullptr if the replica's state cannot be saved; it is then still frozen.
  [[nodiscard]] static std::unique_ptr<Checkpoint> create(TaskTable& tasks,
                                                          CheckpointFilters& filters,
                                                          const CheckpointLimits& limits = {});
  explicit Checkpoint(TaskTable& tasks) : tasks_(tasks) {}

  // Call for each event of a run, before its task is resumed.
  void observe_event(const TaskEvent& event);
  // Call before a signal is delivered.
  void observe_delivery(int signal_number);
  void note_watchpoints() { has_watchpoints_ = true; }
  // Call if another process writes to the replica's memory, which causes no page fault in the
  // replica.
  void note_external_writes();
  // Call before read-only memory of the task's process is overwritten. Two ranges must be equal or
  // disjoint.
  void save_code(int task_id, std::uint64_t address, std::size_t length);
  // Call before any other change that cannot be reversed.
  void invalidate() { processes_.clear(); }

  [[nodiscard]] bool is_valid() const { return !processes_.empty(); }
  [[nodiscard]] std::uint64_t get_snapshot_bytes() const { return snapshot_bytes_; }
  // Returns the mappings of a task's process without a system call, or std::nullopt if the run has
  // changed them. Growth of the heap or the stack is missing.
  [[nodiscard]] std::optional<ModuleMap> get_modules(int task_id) const;

  // Interrupts the tasks that are running, without waiting for them. That omits blocked_task_ids,
  // which must still be inside the checkpoint's system call, and must stop when it returns. Each is
  // a main thread, or waits on a futex, for which futex(2) allows a wake-up from an earlier run. A
  // process whose only thread is among them has not run, and is not restored at all.
  void interrupt_tasks(std::set<int> blocked_task_ids = {});
  // Call after interrupt_tasks. After a failure the service must be killed.
  [[nodiscard]] bool restore_replica();
  // After restore_replica: the tasks that the caller must resume.
  [[nodiscard]] std::vector<int> list_stopped_tasks() const;

 private:
  [[nodiscard]] bool save_process(int process_id, std::uint64_t& remaining_bytes);
  [[nodiscard]] bool install_filters(CheckpointFilters& filters);
  [[nodiscard]] bool is_initial_task(int task_id) const;
  [[nodiscard]] bool record_call(int task_id);
  [[nodiscard]] bool wait_for_stops();
  [[nodiscard]] bool end_new_threads();
  [[nodiscard]] bool undo_calls(int process_id, ProcessSnapshot& process);
  [[nodiscard]] bool reset_kernel_states(const ProcessSnapshot& process);
  [[nodiscard]] bool restore_threads(const ProcessSnapshot& process) const;

  TaskTable& tasks_;
  ProcessSnapshots processes_;
  std::optional<FileSnapshot> files_;
  std::uint64_t snapshot_bytes_ = 0;
  Duration cpu_time_limit_{};
  std::size_t fork_count_ = 0;

  // These describe the current run.
  std::set<int> running_task_ids_;
  std::set<int> blocked_task_ids_;
  std::set<int> task_ids_in_calls_;  // Their last stop was inside a system call.
  bool has_forked_ = false;
  bool has_watchpoints_ = false;
};

}  // namespace tocsin

#pragma once

#include <map>
#include <optional>
#include <vector>

#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/confinement/syscall_emulation.h"

namespace tocsin {

struct TracedTask {
  int process_id = 0;
  // For a vfork child that has not yet executed a program: its parent's registers at the vfork.
  std::optional<Registers> vfork_registers;
  EmulatedCredentials credentials;
};

// The tasks of one sandbox, which form one process group whose leader is the init process. The
// table resumes the init process itself and reports only the service's tasks.
// Invariant: a task's events are reported after the event that announces the task.
class TaskTable {
 public:
  explicit TaskTable(int init_process_id) : init_process_id_(init_process_id) {}

  // Does not block. The table already reflects the event that it returns. waitpid takes a
  // kernel-wide lock, so once no event is left it is called only after `generation` has changed.
  [[nodiscard]] std::optional<TaskEvent> poll_event(std::uint64_t generation);
  [[nodiscard]] std::optional<TaskEvent> poll_pending_event() {
    return receive_event(poll_task_event);
  }
  // Blocks. Returns std::nullopt once the init process has ended.
  [[nodiscard]] std::optional<TaskEvent> wait_for_event() {
    return receive_event(wait_for_task_event);
  }

  [[nodiscard]] const std::map<int, TracedTask>& get_tasks() const { return tasks_; }
  // Both are in the order of creation, which the IDs do not show once they have wrapped around.
  [[nodiscard]] std::vector<int> get_task_ids() const { return ordered_ids_; }
  [[nodiscard]] std::vector<int> get_process_ids() const;
  [[nodiscard]] EmulatedCredentials& get_credentials(int id) { return tasks_.at(id).credentials; }
  [[nodiscard]] int get_init_process_id() const { return init_process_id_; }
  [[nodiscard]] bool is_init_alive() const { return is_init_alive_; }

  void kill_service() const;
  // Kills the init process, and with it the whole PID namespace, and reaps every task.
  void kill_sandbox();

 private:
  [[nodiscard]] std::optional<TaskEvent> receive_event(decltype(&poll_task_event) receive);
  [[nodiscard]] std::optional<TaskEvent> receive_fairly(decltype(&poll_task_event) receive);
  void apply_event(const TaskEvent& event);
  void add_task(const TaskEvent& event);
  void remove_task(int task_id);

  int init_process_id_;
  bool is_init_alive_ = true;
  std::optional<std::uint64_t> drained_generation_;
  std::map<int, TracedTask> tasks_;
  std::vector<int> ordered_ids_;   // The keys of tasks_.
  std::vector<int> unpolled_ids_;  // Those that the current round has not polled yet.
  std::size_t event_count_ = 0;    // Since the last round, or since no event was pending.
  std::map<int, TaskEvent> unannounced_events_;
  std::optional<TaskEvent> announced_event_;
};

}  // namespace tocsin

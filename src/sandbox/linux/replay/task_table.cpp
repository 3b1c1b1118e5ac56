#include "sandbox/linux/replay/task_table.h"

#include <algorithm>
#include <csignal>

#include "platform/linux/process/process_control.h"

namespace tocsin {

std::optional<TaskEvent> TaskTable::poll_event(std::uint64_t generation) {
  if (!announced_event_ && generation == drained_generation_) return std::nullopt;
  const auto event = poll_pending_event();
  // If the only task is stopped, an event of the init process can wait for the next generation.
  if (!event || (!event->is_termination() && tasks_.size() == 1)) drained_generation_ = generation;
  return event;
}

// waitpid returns the newest stopped task. One that spins on a system call can be stopped again at
// each call, and would starve the older task that it waits for. So while events keep coming, each
// task is regularly polled by its ID.
std::optional<TaskEvent> TaskTable::receive_fairly(decltype(&poll_task_event) receive) {
  constexpr std::size_t kMinRoundIntervalEventCount = 32;
  if (tasks_.size() > 1 && event_count_ >= std::max(kMinRoundIntervalEventCount, tasks_.size())) {
    event_count_ = 0;
    unpolled_ids_ = ordered_ids_;
  }
  while (!unpolled_ids_.empty()) {
    const int task_id = unpolled_ids_.back();
    unpolled_ids_.pop_back();
    if (!tasks_.contains(task_id)) continue;
    if (const auto event = poll_event_of_task(task_id)) return event;
  }
  const auto event = receive(init_process_id_);
  event_count_ = event ? event_count_ + 1 : 0;
  return event;
}

std::optional<TaskEvent> TaskTable::receive_event(decltype(&poll_task_event) receive) {
  while (is_init_alive_) {
    const auto event =
        announced_event_ ? std::exchange(announced_event_, std::nullopt) : receive_fairly(receive);
    if (!event) break;
    if (tasks_.contains(event->task_id)) {
      apply_event(*event);
      return event;
    }
    if (event->task_id != init_process_id_) {
      unannounced_events_[event->task_id] = *event;
    } else if (event->is_termination()) {
      is_init_alive_ = false;
    } else {
      if (event->is_task_creation()) {
        add_task(*event);
        unannounced_events_.clear();  // Whatever remains belongs to earlier replicas.
      }
      resume_task(init_process_id_);  // This discards any signal that a replica sent to it.
    }
  }
  return std::nullopt;
}

void TaskTable::apply_event(const TaskEvent& event) {
  if (event.is_termination()) {
    remove_task(event.task_id);
  } else if (event.is_task_creation()) {
    add_task(event);
  } else if (event.kind == TaskEventKind::Exec) {
    EmulatedCredentials credentials = tasks_[event.value].credentials;
    credentials.reset_capabilities_for_exec();
    // A thread that executes a program takes over its leader's ID.
    if (event.value != event.task_id) remove_task(event.value);
    tasks_[event.task_id] = {.process_id = event.task_id, .credentials = credentials};
  }
}

void TaskTable::add_task(const TaskEvent& event) {
  const int task_id = event.value;
  if (task_id == 0) return;  // The parent was killed before the ID could be read.
  if (!tasks_.contains(task_id)) ordered_ids_.push_back(task_id);
  TracedTask& task = tasks_[task_id];
  task.process_id = task_id;
  if (const auto parent = tasks_.find(event.task_id); parent != tasks_.end()) {
    task.credentials = parent->second.credentials;
    if (event.kind == TaskEventKind::NewVforkTask) {
      task.vfork_registers = read_registers(event.task_id);
    } else if (is_thread_of_process(task_id, parent->second.process_id)) {
      task.process_id = parent->second.process_id;
    }
  }
  if (const auto entry = unannounced_events_.extract(task_id)) announced_event_ = entry.mapped();
}

void TaskTable::remove_task(int task_id) {
  tasks_.erase(task_id);
  std::erase(ordered_ids_, task_id);
}

std::vector<int> TaskTable::get_process_ids() const {
  std::vector<int> process_ids = get_task_ids();
  std::erase_if(process_ids, [&](int task_id) { return tasks_.at(task_id).process_id != task_id; });
  return process_ids;
}

void TaskTable::kill_service() const {
  // An ID cannot be reused before this table has reaped its task.
  for (const int process_id : get_process_ids()) signal_process(process_id, SIGKILL);
}

void TaskTable::kill_sandbox() {
  if (!std::exchange(is_init_alive_, false)) return;
  signal_process(init_process_id_, SIGKILL);
  while (wait_for_task_event(init_process_id_)) {
  }
  tasks_.clear();
  ordered_ids_.clear();
}

}  // namespace tocsin

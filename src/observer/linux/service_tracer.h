#pragma once

#include <csignal>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "observer/linux/call_traps.h"
#include "platform/linux/process/process_control.h"
#include "process_hooks/linux/module_holds.h"
#include "supervisor/linux/live_filters.h"
#include "supervisor/linux/partial_io_resumer.h"
#include "supervisor/linux/timeout_restorer.h"

namespace tocsin {

// Traces processes that Tocsin did not start, and their descendants, for as long as they have
// checks. It detaches from a process that has none, such as a child after its execve.
//
// Checks need a tracer, so each traced process is marked in ModuleHolds. After the caller's exit
// the kernel holds it at its next system call, and a successor replaces its checks. Only a process
// with a task in a critical section, which no successor could complete, is killed by that exit.
//
// A stop is invisible to the service: an interrupted call restarts, and a partial transfer is
// completed. It reaps every child of the calling process, which must have one thread.
class ServiceTracer {
 public:
  // `holds` must outlive this object.
  ServiceTracer(const ModuleHolds& holds, LiveFilters::EventSink report_event);

  // Stops all threads of the processes, seizing those that are not traced, and ends their holds.
  // It then calls change_filters, if set. None of them runs again before it has its checks.
  // Returns false if a thread did not stop in time, so that a fork of it may still be unfinished.
  bool update_processes(const std::set<int>& process_ids,
                        const std::function<void(LiveFilters&)>& change_filters = {});

  // While this is false, no process is detached.
  void set_detaching(bool is_enabled) { may_detach_ = is_enabled; }

  // Call process_events when the descriptor is readable or the timeout has passed.
  [[nodiscard]] int get_descriptor() const { return child_signals_.get_descriptor(); }
  [[nodiscard]] Duration get_poll_timeout() const;
  void process_events();

  [[nodiscard]] LiveFilters& get_filters() { return filters_; }
  [[nodiscard]] bool is_tracing() const { return !task_ids_.empty(); }
  [[nodiscard]] std::set<int> list_traced_processes() const;
  // The processes that could not be seized at their latest update, with the reason.
  [[nodiscard]] const std::map<int, std::string>& get_untraceable_processes() const {
    return untraceable_processes_;
  }
  void clear_untraceable_processes() { untraceable_processes_.clear(); }

 private:
  enum class TaskState : std::uint8_t {
    Current,
    Outdated,  // Its next Interrupted stop applies the checks, and decides whether it stays traced.
    Detaching,  // It has no checks, but could not be detached at its latest stop.
  };
  struct Task {
    int process_id = 0;
    TaskState state = TaskState::Outdated;
    bool is_awaiting_exec = false;  // It stops at each system call until its execve.
    bool is_unconfined = false;     // Its seccomp filters are to be suspended.
    long options = 0;               // 0 if they are unknown.
  };

  void add_task(int task_id, const Task& task);
  void remove_task(int task_id);
  // Returns a live task of the process, or 0.
  [[nodiscard]] int find_task(int process_id) const;
  // For a stopped task. Returns false unless its seccomp filters are suspended as requested.
  bool set_options(int task_id, bool is_in_critical_section);
  [[nodiscard]] std::optional<TaskEvent> poll_event();
  void find_shared_memory(int process_id);
  // is_seized: the process had an untraced thread until this update.
  void end_hold(int process_id, bool is_seized);
  // False if someone else has stopped the process.
  [[nodiscard]] bool is_stopped_by_hold(int process_id) const;
  void unmark_process(int process_id);
  // Returns the threads that were not traced before.
  [[nodiscard]] std::set<int> seize_threads(int process_id);
  [[nodiscard]] bool queue_first_events(std::set<int> task_ids);

  void handle_event(TaskEvent event);
  void add_child(const TaskEvent& event, const Task& parent);
  // Both return true if the task must not be resumed.
  [[nodiscard]] bool update_task(const TaskEvent& event, Task& task);
  [[nodiscard]] bool try_detach_task(int task_id);
  [[nodiscard]] bool checks_calls(int task_id);
  void update_call_traps(int task_id, int process_id);

  const ModuleHolds& holds_;
  const SignalReceiver child_signals_{SIGCHLD};
  std::map<int, Task> tasks_;
  std::set<int> task_ids_;  // The keys of tasks_.
  LiveFilters filters_;
  TimeoutRestorer timeouts_;
  PartialIoResumer transfers_;
  std::deque<TaskEvent> queued_events_;
  std::map<int, std::string> untraceable_processes_;
  std::set<int> marked_ids_;
  std::set<int> unexamined_ids_;  // Processes that may have the patches of an earlier tracer.
  std::set<int> continued_ids_;   // Processes whose latest stop was a hold.
  // Without an entry, a process may have inherited exec breakpoints if has_checked_calls_.
  std::map<int, bool> has_breakpoints_by_process_;
  bool has_checked_calls_ = false;
  CallTraps call_traps_;
  std::set<int> outdated_trap_ids_;  // The processes that have been updated since their traps.
  bool has_had_traps_ = false;
  std::optional<TimePoint> detach_retry_time_;
  bool may_detach_ = true;
};

}  // namespace tocsin

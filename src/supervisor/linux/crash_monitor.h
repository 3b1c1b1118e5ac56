#pragma once

#include <map>
#include <optional>

#include "platform/linux/process/ptrace.h"
#include "supervisor/events.h"

namespace tocsin {

// Tells a live service's crashes from the faults that it handles, as a JVM does for null checks.
// - An abort, a branch to a bad address and a fault without a handler are crashes at once.
// - Any other fault is a crash if its process ends within kMaxHandlerTime, before the handler has
//   returned.
// Each observe_ function returns the crash to report, if any.
class CrashMonitor {
 public:
  static constexpr Duration kMaxHandlerTime = std::chrono::seconds(5);

  [[nodiscard]] std::optional<ServiceCrash> observe_signal(const TaskEvent& event);
  [[nodiscard]] std::optional<ServiceCrash> observe_termination(int task_id);
  void observe_syscall_stop(int task_id, const Registers& registers);

  // True while the task must stop at each syscall.
  [[nodiscard]] bool is_following(int task_id) const;
  // Returns whether a crash of the process was reported, and forgets the process.
  bool remove_process(int process_id) { return crash_times_by_process_.erase(process_id) != 0; }

 private:
  struct HandledFault {
    ServiceCrash crash;
    int syscall_stop_count = 0;
  };

  [[nodiscard]] std::optional<ServiceCrash> record_crash(const ServiceCrash& crash);

  std::map<int, HandledFault> handled_faults_by_task_;
  std::map<int, TimePoint> crash_times_by_process_;
};

}  // namespace tocsin

#pragma once

#include <deque>
#include <set>
#include <string>

#include "platform/linux/process/ptrace.h"

namespace tocsin {

// Explains why a replica fails, from its syscalls: many daemons report only to syslog or a file.
// It keeps the last few distinct calls that failed for a reason that the sandbox can cause, and the
// last log messages. All text is escaped.
class FailureLog {
 public:
  // The live service could not use absent_paths either. The set must outlive the log.
  explicit FailureLog(const std::set<std::string>& absent_paths) : absent_paths_(&absent_paths) {}

  // Call at each Syscall stop.
  void observe_syscall_stop(int task_id);
  // Returns clauses that each start with "; ", or nothing.
  [[nodiscard]] std::string describe_failures() const;

 private:
  const std::set<std::string>* absent_paths_;
  std::deque<std::string> failed_calls_;
  std::deque<std::string> log_messages_;
};

}  // namespace tocsin

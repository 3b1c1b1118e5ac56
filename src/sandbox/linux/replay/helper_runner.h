#pragma once

#include <map>
#include <optional>
#include <string>

#include "sandbox/linux/confinement/sandbox.h"

namespace tocsin {

// Runs the unlisted helper programs of one replay, and observes each of their syscalls. A helper
// gets copies of the SystemFiles that it looks up, and its sleeps take no time.
// Invariant: until has_unknown_result(), no helper has used anything that may differ on the host,
// such as a file that the replica lacks, a directory's entries or the network.
class HelperRunner {
 public:
  explicit HelperRunner(Sandbox& sandbox) : sandbox_(sandbox) {}

  // At the Seccomp stop of the service's exec call. The caller resumes every helper task with
  // ResumeMode::StopAtSyscall.
  void start_helper(int task_id, const Registers& registers);
  void observe_event(const TaskEvent& event);
  void mark_result_unknown() { has_unknown_result_ = true; }

  [[nodiscard]] bool is_helper_task(int task_id) const { return tasks_.contains(task_id); }
  [[nodiscard]] bool has_running_helper() const { return !tasks_.empty(); }
  [[nodiscard]] bool has_unknown_result() const { return has_unknown_result_; }

 private:
  struct HelperTask {
    bool has_executed = true;  // False while the service's exec call can still fail.
    bool may_fail = false;     // A failure of the current syscall also occurs on the host.
    bool is_sleep_skipped = false;
    std::optional<Registers> original_registers{};  // Set if its path argument was replaced.
  };

  // These return false if the syscall's result may differ on the host.
  [[nodiscard]] bool enter_syscall(int task_id, const Registers& registers);
  [[nodiscard]] bool enter_lookup(int task_id, const Registers& registers, bool has_descriptor);
  [[nodiscard]] bool leave_syscall(int task_id, Registers registers);
  // Returns the copy's path in the replica.
  [[nodiscard]] Result<std::string> copy_system_file(int task_id, const Path& path);

  Sandbox& sandbox_;
  std::map<int, HelperTask> tasks_;
  std::map<std::string, std::string> copies_by_path_;
  std::uint64_t copied_bytes_ = 0;
  bool has_unknown_result_ = false;
};

}  // namespace tocsin

#pragma once

#include <map>
#include <optional>
#include <set>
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
  struct PendingSyscall {
    bool may_fail = false;  // Its failure also occurs on the host, or has no effect.
    bool is_sleep_skipped = false;
    std::string program_name{};                     // For execve.
    std::optional<Registers> original_registers{};  // Set if its path argument was replaced.
  };
  struct HelperTask {
    bool has_executed = true;  // False while the service's exec call can still fail.
    // The host may have or lack the directory, so mkdir reports EEXIST. The task must then exit
    // with status 0 and without output, which shows that it accepts both.
    bool has_called_mkdir = false;
    std::string program_name{};
    // What the program's initialisation has yet to query, once each. It works with any result.
    std::set<std::string> startup_paths{};
    std::set<std::uint64_t> startup_limits{};
    PendingSyscall syscall{};
  };
  struct PathLookup;

  [[nodiscard]] HelperTask make_executed_task(const std::string& program_name) const;
  // These return false if the syscall's result may differ on the host.
  [[nodiscard]] bool enter_syscall(int task_id, const Registers& registers);
  [[nodiscard]] bool enter_lookup(int task_id, const Registers& registers, bool has_descriptor);
  [[nodiscard]] bool is_startup_probe(int task_id, const PathLookup& lookup);
  void record_write(int task_id, const Registers& registers, bool has_descriptor);
  [[nodiscard]] bool has_emulated_user(int task_id) const;
  [[nodiscard]] bool leave_syscall(int task_id, Registers registers);
  // Returns the copy's path in the replica.
  [[nodiscard]] Result<std::string> copy_system_file(int task_id, const Path& path);

  Sandbox& sandbox_;
  std::map<int, HelperTask> tasks_;
  std::map<std::string, std::string> copies_by_path_;
  // A program's owner and times differ on the host, so stat counts only if execve follows.
  std::set<std::string> examined_programs_;
  std::uint64_t copied_bytes_ = 0;
  bool has_unverified_write_ = false;  // It can fail on the host, so status 0 does not count.
  bool has_unknown_result_ = false;
};

}  // namespace tocsin

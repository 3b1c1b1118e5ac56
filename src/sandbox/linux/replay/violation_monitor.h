#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/replay/call_analysis.h"
#include "sandbox/linux/replay/fault_analysis.h"
#include "sandbox/linux/replay/helper_runner.h"

namespace tocsin {

// Observes the task events of one replay and decides which of them ends it.
class ViolationMonitor {
 public:
  static constexpr std::size_t kMaxExecCallCount = 4096;
  static constexpr std::size_t kMaxTotalExecBytes = std::size_t{16} << 20;

  // OutcomeOnly omits the call stacks of exec calls and the memory inspection of crashes.
  enum class Detail : std::uint8_t { Full, OutcomeOnly };

  // `input` is for conditions.helper_selector, and for the search for heap damage.
  explicit ViolationMonitor(Sandbox& sandbox, Detail detail = Detail::Full,
                            ReplayConditions conditions = {}, Bytes input = {})
      : sandbox_(sandbox),
        detail_(detail),
        conditions_(std::move(conditions)),
        input_(std::move(input)) {}

  // Returns the outcome if the event ends the replay. The caller resumes the task otherwise.
  [[nodiscard]] std::optional<ReplayOutcome> observe_event(const TaskEvent& event);
  // Adds the full size of every shared memory object that the replay has created to other_bytes:
  // without a control group, the kernel reports neither its populated size nor its release.
  [[nodiscard]] std::optional<ReplayOutcome> check_memory_limit(std::uint64_t other_bytes) const;
  // Returns the broken heap chain of each process that has one. The service must be idle.
  [[nodiscard]] std::vector<SlotWatch> inspect_heaps() const;
  [[nodiscard]] bool was_killed_from_outside() const { return was_killed_from_outside_; }
  [[nodiscard]] HelperRunner& get_helpers() { return helpers_; }
  [[nodiscard]] std::size_t count_exec_calls() const { return exec_calls_.size(); }
  [[nodiscard]] std::vector<ObservedExec> take_exec_calls() { return std::move(exec_calls_); }

 private:
  [[nodiscard]] std::optional<ReplayOutcome> observe_syscall(int task_id);
  [[nodiscard]] std::optional<ReplayOutcome> observe_fault(int task_id, const Fault& fault);
  [[nodiscard]] bool has_emulated_user(int task_id) const;
  void handle_unlisted_program(int task_id, const Registers& registers, ObservedExec& call);
  void skip_program(int task_id, Registers registers);
  void deny_private_file(int task_id) const;
  void inspect_memory(int task_id, const Fault& fault, ReplayOutcome& outcome) const;

  Sandbox& sandbox_;
  Detail detail_;
  ReplayConditions conditions_;
  Bytes input_;
  HelperRunner helpers_{sandbox_};
  std::size_t skipped_program_count_ = 0;
  std::vector<ObservedExec> exec_calls_;
  std::size_t total_exec_bytes_ = 0;
  std::uint64_t shared_bytes_ = 0;
  bool has_service_sent_kill_ = false;
  bool was_killed_from_outside_ = false;
  // Tasks in which glibc has reported a failed check and is about to abort.
  std::map<int, FailedCheck> failed_checks_by_task_;
  // Faults that went to the service's own handler. They are crashes only if the process then ends.
  std::map<int, ReplayOutcome> handled_faults_by_process_;
};

}  // namespace tocsin

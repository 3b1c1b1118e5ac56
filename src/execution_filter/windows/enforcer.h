#pragma once

#include "execution_filter/execution_filter.h"
#include "execution_filter/windows/frame_check.h"
#include "sandbox/windows/replay/replica.h"

namespace tocsin {

// Applies the Frame and Transfer checks to one process, as breakpoints. Every
// function needs the debugger's lock. The enforcer lasts as long as the process.
class ExecutionFilterEnforcer final : public ReplicaExtension {
 public:
  using HitHandler = std::function<void(const ExecutionFilterHit&)>;

  ExecutionFilterEnforcer(Debugger& debugger, EnforcementMode mode, HitHandler on_hit);

  // The checks in a module that is not loaded take effect when it is.
  void set_filters(const ExecutionFilterSet& filters);
  // The filters that could not be applied, with reasons.
  [[nodiscard]] const std::map<BugId, std::string>& get_failures() const { return failures_; }

  void handle_module(const LoadedModule& module) override;
  // As assess_call.
  [[nodiscard]] std::optional<CallAssessment> assess_exec(const ObservedExec& call,
                                                          bool extends_cleared_call) const;

 private:
  [[nodiscard]] Result<> apply_check(const BugId& bug_id, const ExecutionCheck& check,
                                     const LoadedModule& module);
  void apply_filter(const BugId& bug_id, const LoadedModule& module);
  void check_transfer(const BugId& bug_id, StoppedThread& thread);
  // can_survive: the violation has been undone.
  void report_hit(const BugId& bug_id, StoppedThread& thread, bool can_survive);

  TargetProcess& process_;
  Breakpoints& breakpoints_;
  EnforcementMode mode_;
  HitHandler on_hit_;
  ExecutionFilterSet filters_;
  std::map<BugId, std::string> failures_;
};

// For ExecutionCheck::code_hash. It is 0 for code without unwind information.
[[nodiscard]] std::uint64_t hash_function_code(const PeImage& image, std::uint64_t offset);

}  // namespace tocsin

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "execution_filter/execution_filter.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

class BuildImages;
struct ReplicaSpec;

struct EnforcerResponse {
  // The stop belonged to a check: resume the task with resume_task, without a signal, and do
  // nothing else with the event.
  bool is_consumed = false;
  std::optional<ExecutionFilterHit> hit;
};

// Keeps a set of execution filters applied to the traced processes of one service, live or replica,
// and to their future children. The tracer's thread owns it, and resumes the tasks itself.
// Invariant: after set_filters, no task runs an instruction before its process has the filters. A
// process has each filter whose code it maps, also from a file that the build lacks or has
// replaced.
class ExecutionFilterEnforcer {
 public:
  [[nodiscard]] static std::unique_ptr<ExecutionFilterEnforcer> create(
      EnforcementMode mode, HookEntry entry = HookEntry::Jump);
  virtual ~ExecutionFilterEnforcer() = default;

  // Replaces the filters. It interrupts task_ids, which are
  // all running tasks, and a process is changed at its next Interrupted event. For frozen tasks,
  // pass no ID, and give handle_event an Interrupted event for each before resuming it.
  virtual void set_filters(const ExecutionFilterSet& filters,
                           const std::shared_ptr<BuildImages>& images,
                           const std::vector<int>& task_ids) = 0;
  void set_filters(const ExecutionFilterSet& filters, const ReplicaSpec& build,
                   const std::vector<int>& task_ids);

  // For a tracer that has not seen the process map its modules: reads them from /proc, and makes
  // the process outdated. The caller interrupts all of its tasks. Fails if the task has ended.
  virtual bool adopt_process(int task_id) = 0;
  // For such a tracer: the task's process has the memory of other_task_id, as after vfork.
  virtual void share_memory(int task_id, int other_task_id) = 0;
  // A task of an updated process can run without a tracer if none of these three is true.
  [[nodiscard]] virtual bool has_patches(int task_id) const = 0;
  [[nodiscard]] virtual bool checks_calls(int task_id) const = 0;
  [[nodiscard]] virtual bool is_running_check(int task_id) const = 0;

  // Its process lacks a patch because of its seccomp filter. That failure ends with the process.
  [[nodiscard]] virtual bool has_refused_plans(int task_id) const = 0;

  // If set, the task of HitAction::EndedProcess stays stopped, and the caller must kill it. Tearing
  // down a process costs as much as patching it.
  bool leaves_hit_process_stopped = false;

  // Call it first for every event of the service's tasks. A new task's first stop must follow its
  // parent's NewTask event.
  [[nodiscard]] virtual EnforcerResponse handle_event(const TaskEvent& event) = 0;

  // For ExecCheck: whether the bug's CriticalCall checks fit the task's process, and if so, whether
  // its execve has their functions on its stack.
  [[nodiscard]] virtual bool has_call_checks(const BugId& bug_id, int task_id) = 0;
  [[nodiscard]] virtual bool is_in_proven_function(const BugId& bug_id, int task_id,
                                                   const Registers& registers) = 0;

  // A CallPredicate, for the seccomp filters whose installation handle_event has seen.
  [[nodiscard]] virtual bool allows_call(int task_id, const SystemCall& call,
                                         std::uint64_t syscall_address) const = 0;

  // For EnforcementMode::Screening, between requests: no later write continues a skipped overflow.
  virtual void end_skipped_writes() = 0;

  // Changes whenever a process may have received other patches.
  [[nodiscard]] virtual std::uint64_t get_update_count() const = 0;
  // True until every process that can run has been changed.
  [[nodiscard]] virtual bool is_update_pending() const = 0;
  // The filters that do not fit the build or that some process lacks, with the reason.
  [[nodiscard]] virtual const std::map<BugId, std::string>& get_failures() const = 0;

  // If set, it runs just before a hit ends the process of the stopped task.
  std::function<void(int task_id)> on_fatal_hit;
  // In EnforcementMode::Screening, a Transfer check in code without call frame information refuses
  // nothing. This then runs for each new pair of a return or an indirect branch and its target.
  std::function<void(const CodeAddress& branch, std::uint64_t target)> on_edge;
  // Called before and after system calls may be injected, by a tracer that has the privilege. If it
  // returns false, the task's seccomp filters still apply and are unknown, so nothing is injected.
  std::function<bool(int task_id, bool is_suspended)> suspend_seccomp = [](int, bool) {
    return true;
  };
};

}  // namespace tocsin

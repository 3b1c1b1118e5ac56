#pragma once

#include <cerrno>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>

#include "call_policy/exec_gate.h"
#include "common/effect.h"
#include "sandbox/linux/replay/effect_probe.h"
#include "sandbox/linux/spec/replica_spec.h"

// The part of an effect class that touches processes on Linux. See effects/effect_class.h.
namespace tocsin {

// A check loads its own library from a memfd_create file of this name.
inline constexpr std::string_view kHookLibraryName = "tocsin-runtime-hooks";

[[nodiscard]] inline bool is_hook_library(std::string_view path) {
  const std::size_t index = path.find("memfd:");
  return index <= 1 && path.substr(index + 6).starts_with(kHookLibraryName);
}

using EffectFilters = std::map<BugId, EffectProfile>;

// What a live check says about a system call that has yet to run.
struct CallJudgement {
  ExecAction action = ExecAction::Run;  // After Pause, a review by replay decides; see ExecGate.
  Effect effect{};
  CallRisk risk = CallRisk::High;
  BugId bug_id{};  // The filter to which a refusal is attributed.
  int error_number = EACCES;
};

// Enforces the filters of one class in one live service. It exists only while there is one, and
// lives in the service's tracer: the supervisor or the observer. That traces all of the service's
// own processes meanwhile. No call may block. Not thread-safe.
class LiveCheck {
 public:
  struct Handlers {
    std::function<void(const BugId&, int process_id)> report_hit;  // Of a check inside a process.
    std::function<void(const Effect&)> report_effect;              // To the effect monitor.
    // While a stopped task runs injected code, for which its own seccomp filter might kill it.
    std::function<void(int task_id, bool is_suspended)> suspend_seccomp = [](int, bool) {};
  };

  virtual ~LiveCheck() = default;

  // Empty `filters` withdraw the check, which is destroyed once it is no longer pending.
  virtual void set_filters(const EffectFilters& filters, const ReplicaSpec& build) = 0;

  // For a check at the calls of platform/linux/process/watched_calls.h. The task is stopped at one.
  [[nodiscard]] virtual CallJudgement judge_call(int /*task_id*/, const Registers& /*registers*/) {
    return {};
  }
  // A review has shown that the service causes this effect by design.
  virtual void clear_effect(const Effect& /*effect*/) {}

  // For a check inside the processes. Receives each event of their tasks. Returns true if the stop
  // was the check's own; the tracer then resumes the task without a signal.
  [[nodiscard]] virtual bool handle_event(const TaskEvent& /*event*/) { return false; }
  // While it is true, the task also stops at the entry and exit of each system call.
  [[nodiscard]] virtual bool needs_system_call_stops(int /*task_id*/) const { return false; }
  // Called after each batch of events, and after get_poll_timeout, with all traced tasks.
  virtual void advance_state(const std::set<int>& /*task_ids*/) {}
  [[nodiscard]] virtual Duration get_poll_timeout() const { return Duration::max(); }
  // While it is true, the latest filters do not count as enforced.
  [[nodiscard]] virtual bool is_pending() const { return false; }
  // The filters that some process lacks, with the reason.
  [[nodiscard]] virtual std::map<BugId, std::string> list_failures() const { return {}; }
};

// Stateless.
class EffectHooks {
 public:
  virtual ~EffectHooks() = default;

  [[nodiscard]] virtual ViolationType get_type() const = 0;
  // Adds what the probes need in each replica, such as a file or a variable. It runs in the worker,
  // before that confines itself, and changes neither the live service nor its build.
  virtual void prepare_replicas(ReplicaSpec& /*spec*/) const {}
  // For each replay. `canary` is null unless it has this class's type. Returns null if the class
  // does not apply to the service. Both arguments outlive the result.
  [[nodiscard]] virtual std::unique_ptr<EffectProbe> make_probe(const ReplicaSpec& spec,
                                                                const Canary* canary) const = 0;
  [[nodiscard]] virtual std::unique_ptr<LiveCheck> make_check(
      LiveCheck::Handlers handlers) const = 0;
};

[[nodiscard]] std::span<const EffectHooks* const> list_effect_hooks();

// These two call each class. The arguments of the second must outlive its result.
void prepare_effect_replicas(ReplicaSpec& spec);
[[nodiscard]] std::vector<std::shared_ptr<EffectProbe>> make_effect_probes(
    const ReplicaSpec& spec, const ReplayScript& script, const std::optional<Canary>& canary);

}  // namespace tocsin

#pragma once

#include <functional>
#include <list>
#include <optional>

#include "call_policy/exec_allowlist.h"
#include "common/time.h"

namespace tocsin {

enum class ExecAction : std::uint8_t { Run, Fail, Pause };

// Decides the calls of one live service while it has a critical-call filter. A call that no review
// has cleared is paused until the agent answers its query. It is the same for every data path and
// operating system. No I/O; not thread-safe. Invariants:
// - Only a decision adds to the allowlist, so traffic alone trains nothing.
// - Every paused call is released by its deadline, and is then decided by its CallRisk. So the
//   service is protected, and does not hang, while the agent is away.
// - The paused calls of each risk are limited in number. Further ones are decided at once.
class ExecGate {
 public:
  static constexpr std::size_t kMaxPausedCallCount = 256;
  // More can wait if they would fail without a review, within both of these limits.
  static constexpr std::size_t kMaxFailingCallCount = 4096;
  static constexpr std::size_t kMaxFailingCallBytes = std::size_t{4} << 20;
  static constexpr std::size_t kMaxOpenQueryCount = 4;  // For each risk.
  // A late review only delays a call that runs without one, but is the only chance for the others.
  static constexpr Duration kRunTimeout = std::chrono::seconds(2);
  static constexpr Duration kFailTimeout = std::chrono::seconds(10);
  // ExecVerdict::Pending restarts kFailTimeout until a call has been paused for this long. So a
  // slow host delays a harmless call, and only an absent agent fails it.
  static constexpr Duration kMaxPauseDuration = std::chrono::minutes(2);

  // Query IDs count up from first_query_id, which must differ between runs of the service.
  ExecGate(std::uint64_t first_query_id, std::function<void(const ExecQuery&)> send_query)
      : next_query_id_(first_query_id), send_query_(std::move(send_query)) {}

  // Calls that run only these programs, also through a shell, need no review unless they redirect.
  void set_allowed_programs(std::vector<std::string> programs) {
    allowed_programs_ = std::move(programs);
  }
  // While the agent is connected, a call that would fail for lack of an answer is queried again, up
  // to kMaxPauseDuration. Once it has been away for kRunTimeout, a call that would run does not
  // pause.
  void set_agent_connected(bool is_connected, TimePoint current_time);
  [[nodiscard]] bool is_agent_away() const { return disconnection_time_.has_value(); }
  // For a change of the filters, which may withdraw what a review has allowed.
  void clear_allowlist();
  [[nodiscard]] const ExecAllowlist& get_allowlist() const { return allowlist_; }

  // After ExecAction::Pause the task stays stopped until take_released_task returns it. The caller
  // then submits its call again.
  [[nodiscard]] ExecAction admit_call(int task_id, const ExecCall& call, CallRisk risk,
                                      TimePoint current_time);
  // For an effect type. Its live check, and not the allowlist, remembers what a review has cleared.
  std::function<void(const Effect&)> clear_effect;
  void apply_decision(const ExecDecision& decision, TimePoint current_time);
  [[nodiscard]] std::optional<int> take_released_task(TimePoint current_time);
  // When take_released_task next has a result. TimePoint::max() if no call is paused.
  [[nodiscard]] TimePoint get_next_release_time() const;
  void remove_task(int task_id);
  // For a task whose call needs no admission, because its live check has let it run.
  void remove_effect(int task_id);

 private:
  struct PausedCall {
    int task_id = 0;
    ExecCall call;
    CallRisk risk = CallRisk::High;
    std::uint64_t signature_hash = 0;
    TimePoint pause_time;
    TimePoint release_time;
    ExecAction action = ExecAction::Fail;  // Unless a decision changes it, that of its risk.
    enum class State : std::uint8_t { Waiting, Decided, Released } state = State::Waiting;
  };

  struct OpenQuery {
    ExecQuery query;
    std::uint64_t signature_hash = 0;
    TimePoint pause_time;  // Of the call.
    TimePoint deadline;    // Later calls do not wait for it from then on, but its answer counts.
  };

  [[nodiscard]] bool has_only_allowed_programs(const ExecCall& call) const;
  [[nodiscard]] bool can_pause_call(CallRisk risk, ExecAction action) const;
  void send_queries(TimePoint current_time);
  void extend_deadlines(OpenQuery& open, TimePoint current_time);

  bool is_agent_connected_ = false;
  std::optional<TimePoint> disconnection_time_;
  std::uint64_t next_query_id_;
  std::function<void(const ExecQuery&)> send_query_;
  std::vector<std::string> allowed_programs_;
  ExecAllowlist allowlist_;
  std::list<PausedCall> paused_calls_;  // Oldest first.
  std::list<OpenQuery> open_queries_;   // Likewise.
};

}  // namespace tocsin

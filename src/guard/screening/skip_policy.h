#pragma once

#include <optional>

#include "guard/guard_settings.h"
#include "guard/screening/client_history.h"
#include "guard/screening/screening_verdict.h"

namespace tocsin {

// One input that is no probable exploit and waits for its first run.
struct WaitingInput {
  ClientClass client_class = ClientClass::Unknown;
  Duration wait_duration{};
  std::size_t backlog_count = 0;   // Of such inputs.
  bool is_cut_off = false;         // As in ScreeningInput.
  bool is_unusual = false;         // It is an outlier, or somewhat resembles the exploits.
  bool resembles_exploit = false;  // By its content alone.
  bool is_in_pool = false;         // Its session is long.
};

// Decides which input passes unscreened. No I/O. Invariants:
// - Input passes unscreened only if execution filters cover every proven bug, so at worst it costs
//   a restart.
// - Input that can wait for a replica never skips for a host that is cut off, under
//   ScreeningSkip::Never or during a suspension.
// - After a live hit, only a severe overload is a reason to skip, and only for clean clients.
class SkipPolicy {
 public:
  // The backlog is an overload once its count times the wait exceeds this. So one request outwaits
  // a slow start of a replica, and thousands do not.
  static constexpr Duration kMaxTotalWait = std::chrono::seconds(5);
  static constexpr Duration kMinCleanClientWait = std::chrono::milliseconds(20);
  // For unusual input, and for a client without a history, which may be the worm.
  static constexpr Duration kMinUnknownInputWait = std::chrono::milliseconds(200);
  static constexpr Duration kMinOutageDuration = std::chrono::milliseconds(500);
  static constexpr std::size_t kMinUnknownClientBacklogCount = 32;
  static constexpr Duration kMaxServiceDelay = std::chrono::milliseconds(100);
  // Until this many inputs have passed a replica since it was idle, a backlog may be the start of a
  // flood, and waits longer. So does unusual input of unknown clients.
  static constexpr std::size_t kMinPassCount = 64;
  static constexpr Duration kMinUntestedWait = std::chrono::seconds(1);
  // New input skips for this long after an overload. For clean clients it doubles while overloads
  // recur, and ends when the load falls to a quarter.
  static constexpr Duration kMinOverloadPeriod = std::chrono::seconds(1);
  static constexpr Duration kMaxOverloadPeriod = std::chrono::seconds(16);
  static constexpr Duration kLoadInterval = std::chrono::milliseconds(250);
  // A client awaits each reply, so a pool of connections never forms a large backlog. It overloads
  // screening once the inputs beyond this many have waited for kMaxPoolWait in total.
  static constexpr std::int64_t kMaxPoolBacklogCount = 2;
  static constexpr Duration kMaxPoolWait = std::chrono::seconds(1);
  // Each exploit extends a suspension of skipping: for all clients if it came from a clean one, and
  // otherwise for unknown ones.
  static constexpr Duration kMaxSuspension = std::chrono::seconds(10);
  static constexpr Duration kSuspensionIncrement = std::chrono::seconds(1);

  // `settings` must outlive the policy.
  explicit SkipPolicy(const GuardServiceSettings& settings) : settings_(settings) {}

  // For input on which a replica timed out or diverged.
  [[nodiscard]] bool may_pass_unscreened(ClientClass client_class) const {
    return protection.is_covered && client_class != ClientClass::Attacker;
  }
  [[nodiscard]] bool allows_optional_skipping(ClientClass client_class, bool is_cut_off,
                                              TimePoint current_time) const;
  // For new input, whatever its content.
  [[nodiscard]] bool should_skip_all_input(ClientClass client_class, bool is_cut_off,
                                           TimePoint current_time) const;
  // For new input that is neither a probable exploit nor an outlier.
  [[nodiscard]] bool should_skip_usual_input(ClientClass client_class, bool is_cut_off,
                                             TimePoint current_time) const;
  // The same, for a long session, if such sessions overload screening.
  [[nodiscard]] bool should_skip_pool_input(ClientClass client_class, bool is_cut_off,
                                            TimePoint current_time) const;
  void record_input(TimePoint current_time);
  // backlog_count inputs are still waiting.
  void record_pass(std::size_t backlog_count) {
    ++pass_count_;
    if (backlog_count == 0) idle_pass_count_ = pass_count_;
  }
  // Returns whether the input passes unscreened.
  [[nodiscard]] bool review_input(const WaitingInput& input, TimePoint current_time);
  // The backlog of a service with few workers is in its listen queue, where it shows as `delay`.
  void review_service_delay(Duration delay, TimePoint current_time);
  // backlog_count inputs of clean clients' long sessions have been waiting for sample_duration.
  void review_pool_backlog(std::int64_t backlog_count, Duration sample_duration,
                           TimePoint current_time);
  // The clients of that class, and those of lower risk, then skip.
  void record_overload(ClientClass client_class, TimePoint current_time);
  void record_exploit(ClientClass client_class, TimePoint current_time);
  // For all clients.
  void suspend_skipping(TimePoint end_time);
  // While a screener has no result yet. Before kMinPassCount passes nothing distinguishes benign
  // input from exploits, so this time does not count towards kMinUntestedWait.
  void record_screener_startup(TimePoint current_time);
  // An outage counts from start_time, which may be in the future.
  void set_replica_availability(bool is_available, TimePoint start_time);

  // True without a proven bug.
  ScreeningPolicy protection{.is_covered = true, .is_checked = true};

 private:
  struct ClassState {
    TimePoint suspension_end_time;
    TimePoint overload_end_time;
    Duration overload_period{};

    void start_overload(bool may_extend_period, TimePoint current_time);
  };

  [[nodiscard]] bool allows_skipping(bool is_cut_off, TimePoint current_time) const;

  const GuardServiceSettings& settings_;
  ClassState clean_clients_;
  ClassState unknown_clients_;
  ClassState pool_sessions_;
  Duration pool_wait_{};
  TimePoint pool_review_time_;
  std::size_t pass_count_ = 0;
  std::size_t idle_pass_count_ = 0;       // pass_count_ when there last was no backlog.
  std::size_t undelayed_pass_count_ = 0;  // pass_count_ when the service last had no delay.
  TimePoint interval_start_time_;
  std::size_t interval_input_count_ = 0;
  double overload_rate_ = 0;  // The highest of the current overload, in inputs per second.
  TimePoint startup_end_time_;
  std::optional<TimePoint> outage_start_time_;
};

}  // namespace tocsin

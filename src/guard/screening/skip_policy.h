#pragma once

#include <optional>

#include "guard/guard_settings.h"
#include "guard/screening/client_history.h"
#include "guard/screening/screening_verdict.h"

namespace tocsin {

// One input that waits for screening, and the backlog of which it is a part.
struct WaitingInput {
  asio::ip::address client;
  Duration wait_duration{};
  std::size_t backlog_count = 0;
  std::size_t max_backlog_count = 0;  // Beyond it, the guard would run out of descriptors.
  bool is_untried = false;            // No replica has run it, or failed while it ran.
  bool is_cut_off = false;            // As in ScreeningInput.
  bool has_failed_alone = false;
  bool has_client_gone = false;  // The client has closed or reset the connection.
  bool is_replica_starting = false;
};

// Decides which input passes unscreened and which is shed. No I/O. Invariants:
// - Input passes unscreened only if execution filters cover every proven bug, so at worst it costs
// a
//   restart. Input from an address that has sent an exploit never does.
// - After a live hit, and for a host that is cut off, load is no reason to skip.
class SkipPolicy {
 public:
  // The backlog is an overload once its count times the wait exceeds this. So one request outwaits
  // a slow start of a replica, and thousands do not.
  static constexpr Duration kMaxTotalWait = std::chrono::seconds(5);
  static constexpr Duration kMinCleanClientWait = std::chrono::milliseconds(20);
  static constexpr Duration kMinUnknownClientWait = std::chrono::milliseconds(500);
  // A client without a history may be the worm, so it skips only a long wait for a replica to
  // start.
  static constexpr std::size_t kMinUnknownClientBacklogCount = 64;
  // Clean clients skip for this long after an overload. It doubles while overloads recur.
  static constexpr Duration kMinOverloadPeriod = std::chrono::seconds(1);
  static constexpr Duration kMaxOverloadPeriod = std::chrono::seconds(16);
  // Nobody skips during an attack, because a clean client may be infected next.
  static constexpr Duration kAttackPeriod = std::chrono::seconds(10);  // After each failed run.
  // A smaller backlog sheds nothing before hold_timeout.
  static constexpr std::size_t kMinShedBacklogCount = 128;
  static constexpr Duration kMaxAttackerWait = std::chrono::seconds(3);

  // The references must outlive the policy.
  SkipPolicy(const GuardServiceSettings& settings, const ClientHistory& clients)
      : settings_(settings), clients_(clients) {}

  // For input on which a replica timed out or diverged.
  [[nodiscard]] bool may_pass_unscreened(const asio::ip::address& client,
                                         TimePoint current_time) const;
  // For input that has just arrived.
  [[nodiscard]] bool should_skip(const asio::ip::address& client, bool is_cut_off,
                                 TimePoint current_time) const;
  // Returns PassUnscreened, Shed, or Retry if the input goes on waiting.
  [[nodiscard]] ScreeningAction review_input(const WaitingInput& input, TimePoint current_time);
  void record_overload(TimePoint current_time);
  [[nodiscard]] bool is_under_attack(TimePoint current_time) const {
    return current_time < attack_end_time_;
  }
  void record_attack(TimePoint current_time);
  void set_replica_availability(bool is_available, TimePoint current_time);

  // True without a proven bug.
  ScreeningPolicy protection{.is_covered = true, .is_checked = true};

 private:
  [[nodiscard]] bool allows_optional_skipping(bool is_cut_off) const;
  [[nodiscard]] bool is_replica_unavailable(TimePoint current_time) const;

  const GuardServiceSettings& settings_;
  const ClientHistory& clients_;
  TimePoint attack_end_time_;
  TimePoint overload_end_time_;
  Duration overload_period_{};
  std::optional<TimePoint> outage_start_time_;
};

}  // namespace tocsin

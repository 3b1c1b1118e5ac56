#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/token_bucket.h"
#include "overlay/types.h"

namespace tocsin::overlay {

// Counts events, and restarts from zero after ten minutes without one.
class RecentCount {
 public:
  static constexpr Duration kRetention = std::chrono::minutes(10);

  [[nodiscard]] std::uint32_t get_count(TimePoint current_time) const {
    return current_time - last_time_ < kRetention ? count_ : 0;
  }
  // Returns the count before this event.
  std::uint32_t add_event(TimePoint current_time) {
    count_ = get_count(current_time);
    last_time_ = current_time;
    return count_++;
  }

  void remove_events(std::uint32_t event_count) { count_ -= std::min(count_, event_count); }

  bool operator==(const RecentCount&) const = default;

 private:
  TimePoint last_time_ = kDistantPast;
  std::uint32_t count_ = 0;
};

// The budgets and history of one host identity. They survive reconnection and roster changes.
struct Account {
  using RelayBudget = TokenBucket<32, 30'000>;

  TimePoint last_use_time;

  // One token per message and per 16 KiB, and 64 per connection. Exhaustion closes the link.
  TokenBucket<4096, 1> message_budget;
  TokenBucket<256, 100> sent_sync_budget;
  TokenBucket<256, 100> answered_sync_budget;
  TokenBucket<2048, 8> upload_budget;  // One token per 16 KiB of fetched alerts or roster.
  TokenBucket<8, 4000> other_build_check_budget;
  RelayBudget relay_budget;                  // As the signing origin, one token per alert.
  RelayBudget further_claim_relay_budget;    // For its further claims of the same alerts.
  TokenBucket<3, 5000> direct_relay_budget;  // Of those, the ones that skip the relay queue.

  RecentCount short_link_count;
  TimePoint redial_time = kDistantPast;

  RecentCount penalty_count;  // Malformed messages, which alone prove a lie.
  TimePoint mute_end_time = kDistantPast;
  // Claims for the running build that did not reproduce. Its environment or data may differ here.
  RecentCount false_claim_count;
  TimePoint throttle_end_time = kDistantPast;
  // Claims for the running build that were unverifiable or showed another bug. They cost no
  // penalty.
  RecentCount unconfirmed_claim_count;
  RecentCount inconclusive_count;  // Not proof of a lie; it lowers priority and spaces out checks.
  TimePoint next_check_time = kDistantPast;
  RecentCount other_build_refutation_count;
  RecentCount relay_count;

  void discard_check_failures() {
    false_claim_count = unconfirmed_claim_count = inconclusive_count =
        other_build_refutation_count = {};
    throttle_end_time = next_check_time = kDistantPast;
  }

  bool operator==(const Account&) const = default;

  // True if a new account would behave in the same way, as after a brief, well-behaved link.
  [[nodiscard]] bool is_blank(TimePoint current_time) const {
    Account copy = *this;
    copy.message_budget.reset_if_full(current_time);
    copy.sent_sync_budget.reset_if_full(current_time);
    copy.answered_sync_budget.reset_if_full(current_time);
    return copy == Account{last_use_time};
  }
};

}  // namespace tocsin::overlay

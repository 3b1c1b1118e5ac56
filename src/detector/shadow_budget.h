#pragma once

#include <algorithm>
#include <cstddef>

#include "common/time.h"

namespace tocsin {

// Admits shadow replays within a share of one core. No I/O; not thread-safe.
class ShadowBudget {
 public:
  explicit ShadowBudget(double cpu_share) : cpu_share_(cpu_share) {}

  // Each call that returns true must be followed by one of finish_replay.
  [[nodiscard]] bool try_start_replay(TimePoint current_time) {
    spent_until_ = std::max(spent_until_, current_time - kBurstPeriod);
    if (cpu_share_ <= 0 || pending_count_ == kMaxPendingCount ||
        pending_count_ * kReservedDuration / cpu_share_ > current_time - spent_until_)
      return false;
    ++pending_count_;
    return true;
  }

  void finish_replay(Duration duration) {
    --pending_count_;
    spent_until_ += std::chrono::duration_cast<Duration>(duration / std::max(cpu_share_, 1e-6));
  }

 private:
  static constexpr std::size_t kMaxPendingCount = 32;
  // For each replay whose duration is not known yet. So a small share runs one at a time.
  static constexpr Duration kReservedDuration = std::chrono::milliseconds(150);
  // The unused budget of this period accumulates.
  static constexpr Duration kBurstPeriod = std::chrono::seconds(10);

  double cpu_share_;
  std::size_t pending_count_ = 0;
  TimePoint spent_until_ = TimePoint::min();
};

}  // namespace tocsin

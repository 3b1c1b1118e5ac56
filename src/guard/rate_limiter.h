#pragma once

#include <cstddef>

#include "common/time.h"

namespace tocsin {

// Admits events until their costs reach the budget of the current one-second window.
class RateLimiter {
 public:
  explicit RateLimiter(std::size_t budget_per_second) : budget_per_second_(budget_per_second) {}

  [[nodiscard]] bool admit_event(TimePoint current_time, std::size_t cost = 1) {
    if (current_time >= window_end_) {
      window_end_ = current_time + std::chrono::seconds(1);
      used_budget_ = 0;
    }
    if (used_budget_ >= budget_per_second_) return false;
    used_budget_ += cost;
    return true;
  }

 private:
  std::size_t budget_per_second_;
  std::size_t used_budget_ = 0;
  TimePoint window_end_;
};

}  // namespace tocsin

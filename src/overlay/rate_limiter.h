#pragma once

#include <algorithm>

#include "overlay/types.h"

namespace tocsin::overlay {

// A token bucket whose rate is not a constant. Costs and capacity are times.
class RateLimiter {
 public:
  void add_cost(TimePoint current_time, Duration cost) {
    idle_time_ = std::max(idle_time_, current_time) + cost;
  }
  // Whether earlier costs are repaid within `capacity`.
  [[nodiscard]] bool has_capacity(TimePoint current_time, Duration capacity) const {
    return idle_time_ <= current_time + capacity;
  }
  [[nodiscard]] bool try_add_cost(TimePoint current_time, Duration cost, Duration capacity) {
    if (!has_capacity(current_time, capacity)) return false;
    add_cost(current_time, cost);
    return true;
  }
  [[nodiscard]] bool is_unused() const { return idle_time_ == kDistantPast; }

 private:
  TimePoint idle_time_ = kDistantPast;
};

}  // namespace tocsin::overlay

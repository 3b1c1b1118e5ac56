#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/time.h"

namespace tocsin {

// Holds up to Capacity tokens, starts full, and gains one every RefillMilliseconds.
template <std::int64_t Capacity, std::int64_t RefillMilliseconds>
class TokenBucket {
 public:
  [[nodiscard]] TimePoint get_available_time(std::int64_t token_count = 1) const {
    return full_time_ - (Capacity - token_count) * kRefillInterval;
  }

  // Takes the tokens even if that leaves a deficit.
  void take_tokens(TimePoint current_time, std::int64_t token_count = 1) {
    full_time_ = std::max(full_time_, current_time) + token_count * kRefillInterval;
  }

  void take_all_tokens(TimePoint current_time) {
    full_time_ = std::max(full_time_, current_time + Capacity * kRefillInterval);
  }

  void return_token() { full_time_ -= kRefillInterval; }

  [[nodiscard]] bool try_take_tokens(TimePoint current_time, std::int64_t token_count = 1) {
    if (get_available_time(token_count) > current_time) return false;
    take_tokens(current_time, token_count);
    return true;
  }

  // Returns a full bucket to its initial state, which behaves in the same way.
  void reset_if_full(TimePoint current_time) {
    if (full_time_ <= current_time) *this = {};
  }

  bool operator==(const TokenBucket&) const = default;

 private:
  static constexpr Duration kRefillInterval = std::chrono::milliseconds(RefillMilliseconds);

  TimePoint full_time_;  // The clock's epoch precedes every reading.
};

}  // namespace tocsin

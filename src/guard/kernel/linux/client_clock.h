#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "common/time.h"

namespace tocsin {

// Estimates a client's TCP timestamp clock from its retransmissions. The service echoes the
// timestamp of a released segment, and from an old one the client would take the wait for its
// round-trip time.
class ClientClock {
 public:
  void add_sample(std::uint32_t timestamp, TimePoint arrival_time) {
    last_ = {timestamp, arrival_time};
    if (!first_) first_ = last_;
  }

  [[nodiscard]] std::optional<std::uint32_t> get_first_timestamp() const {
    return first_ ? std::optional(first_->timestamp) : std::nullopt;
  }

  // It lags the client's clock, because TCP rejects an echo from the future. Only a clock that has
  // been seen to count milliseconds is extrapolated.
  [[nodiscard]] std::optional<std::uint32_t> estimate_timestamp(TimePoint current_time) const {
    if (!first_) return std::nullopt;
    using Milliseconds = std::chrono::duration<double, std::milli>;
    const double span_ms = Milliseconds(last_.time - first_->time).count();
    const double tick_count = last_.timestamp - first_->timestamp;
    if (span_ms < kMinSpanMs || std::abs(tick_count / span_ms - 1) > kRateTolerance)
      return last_.timestamp;
    const double age_ms = Milliseconds(current_time - last_.time).count();
    return last_.timestamp +
           static_cast<std::uint32_t>(std::max(0.0, kMinRate * age_ms - kMinLagMs));
  }

 private:
  struct Sample {
    std::uint32_t timestamp = 0;
    TimePoint time;
  };

  static constexpr double kMinSpanMs = 150;
  static constexpr double kRateTolerance = 0.2;
  static constexpr double kMinRate = 0.995;
  static constexpr double kMinLagMs = 50;  // For later segments that the guard has yet to read.

  std::optional<Sample> first_;
  Sample last_;
};

}  // namespace tocsin

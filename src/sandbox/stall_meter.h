#pragma once

#include <algorithm>
#include <utility>

#include "platform/clock.h"

namespace tocsin {

// Tells an endless loop from work, by samples of a replica's CPU time and of a progress counter.
class StallMeter {
 public:
  explicit StallMeter(Duration stall_limit) : stall_limit_(stall_limit) {}

  [[nodiscard]] Duration get_sample_interval() const { return stall_limit_ / kMinSampleCount; }
  [[nodiscard]] bool needs_sample(Duration cpu_time) const {
    return cpu_time - sampled_cpu_time_ >= get_sample_interval();
  }

  // Returns true once enough consecutive samples show no progress. The CPU time alone proves
  // nothing: one fork, exit or preemption of a virtual CPU can add milliseconds to it.
  [[nodiscard]] bool add_sample(Duration cpu_time, std::uint64_t progress_count) {
    sampled_cpu_time_ = cpu_time;
    const bool has_progressed = std::exchange(progress_count_, progress_count) != progress_count;
    stalled_sample_count_ = has_progressed ? 0 : stalled_sample_count_ + 1;
    return stalled_sample_count_ >= kMinSampleCount;
  }

 private:
  static constexpr int kMinSampleCount = 4;

  Duration stall_limit_;
  Duration sampled_cpu_time_{};
  std::uint64_t progress_count_ = 0;
  int stalled_sample_count_ = 0;
};

}  // namespace tocsin

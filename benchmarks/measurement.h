#pragma once

#include <malloc.h>

#include <algorithm>
#include <functional>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "platform/clock.h"

namespace tocsin {

inline double measure_milliseconds(const std::function<void()>& operation) {
  const TimePoint start_time = get_current_time();
  operation();
  return to_milliseconds(get_current_time() - start_time);
}

inline std::size_t get_heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

inline void print_distribution(std::string_view name, std::vector<double> samples) {
  std::sort(samples.begin(), samples.end());
  fmt::print("{}: median={:.3f} p99={:.3f} max={:.3f} sample_count={}\n", name,
             samples[samples.size() / 2], samples[samples.size() * 99 / 100], samples.back(),
             samples.size());
}

}  // namespace tocsin

#pragma once

#include <algorithm>
#include <chrono>

#include "common/time.h"

namespace tocsin::sim {

// The defaults are those of `tocsin drill --scan-load`.
struct PacketLimit {
  double packets_per_second = 5000;
  double burst_packet_count = 100;
  double scan_load = 0;  // Scan traffic, as a multiple of packets_per_second.
};

// The token bucket on the link into one site. Scan packets take their tokens once per millisecond.
class PacketPolicer {
 public:
  PacketPolicer(const PacketLimit& limit, TimePoint start_time)
      : limit_(limit),
        token_count_(limit.burst_packet_count),
        refill_time_(start_time),
        scan_time_(start_time) {}

  // `arrival_time` must not decrease between calls.
  [[nodiscard]] bool admit_packet(TimePoint arrival_time) {
    for (; scan_time_ <= arrival_time; scan_time_ += kScanInterval) {
      pending_scan_count_ += limit_.scan_load * count_tokens(kScanInterval);
      while (pending_scan_count_ >= 1) {
        --pending_scan_count_;
        take_token(scan_time_);
      }
    }
    return take_token(arrival_time);
  }

 private:
  static constexpr Duration kScanInterval = std::chrono::milliseconds(1);

  [[nodiscard]] double count_tokens(Duration duration) const {
    return limit_.packets_per_second * std::chrono::duration<double>(duration).count();
  }

  bool take_token(TimePoint time) {
    token_count_ =
        std::min(limit_.burst_packet_count, token_count_ + count_tokens(time - refill_time_));
    refill_time_ = time;
    if (token_count_ < 1) return false;
    --token_count_;
    return true;
  }

  PacketLimit limit_;
  double token_count_;
  double pending_scan_count_ = 0;
  TimePoint refill_time_;
  TimePoint scan_time_;
};

}  // namespace tocsin::sim

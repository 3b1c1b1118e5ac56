#pragma once

#include <cstddef>

#include "common/token_bucket.h"

namespace tocsin {

// The queueing delay of one resource: its latency less the lowest so far, so that a slow service
// does not count as a queue.
class QueueingDelay {
 public:
  void add_latency(Duration latency, TimePoint current_time);
  // Of the fastest request of the last interval, as in CoDel. No slow request raises it.
  [[nodiscard]] Duration get_delay(TimePoint current_time) const;
  // Of the moving average, which also shows a queue that only some kinds of request are in.
  [[nodiscard]] Duration get_mean_delay(TimePoint current_time) const;

 private:
  Duration base_latency_ = Duration::max();
  Duration interval_latency_ = Duration::max();
  Duration delay_{};
  int sample_count_ = 0;  // Saturates.
  Duration mean_latency_{};
  Duration base_mean_latency_{};
  TimePoint interval_end_time_;
};

// Decides how much of the host a flood of variants gets, from the delays that it causes to other
// input. It restricts nothing unless an exploit has arrived in the last kAttackPeriod. No I/O.
class FloodControl {
 public:
  static constexpr Duration kAttackPeriod = std::chrono::seconds(10);
  static constexpr std::size_t kMinConnectionWindow = 16;
  static constexpr std::size_t kMaxConnectionWindow = 4096;

  void record_exploit(TimePoint current_time);
  void record_flood(TimePoint current_time);
  // For a probable exploit that a replica has answered without a failure.
  void record_misranked_input(float risk);
  [[nodiscard]] bool is_under_attack(TimePoint current_time) const {
    return current_time < attack_end_time_;
  }
  // Whether they are frequent enough to be the cause of a congestion.
  [[nodiscard]] bool are_exploits_frequent(TimePoint current_time) const {
    return current_time < window_end_time_;
  }
  // Whether exploits arrive too fast to queue for fresh replicas, or delay the service.
  [[nodiscard]] bool is_flooded(TimePoint current_time) const;
  // Whether probable exploits must leave their CPU time to other input.
  [[nodiscard]] bool is_cpu_congested(TimePoint current_time) const;
  // Returns the risk above which input is shed instead of waiting for a replica. It falls as the
  // delay of new connections grows, because a waiting session can occupy a worker of the service.
  [[nodiscard]] float get_max_waiting_risk(TimePoint current_time) const;

  // Whether shedding has not kept the delays of the connections in the window short.
  [[nodiscard]] bool is_window_congested(TimePoint current_time) const {
    return current_time < window_congestion_end_time_;
  }

  // Returns how many new connections from attackers' subnets may be open. open_count of them are,
  // and the oldest of the others has waited for wait_duration. If is_shared, benign clients may be
  // among them.
  [[nodiscard]] std::size_t update_connection_window(std::size_t open_count, Duration wait_duration,
                                                     bool is_shared, TimePoint current_time);

  QueueingDelay service_delay;    // Of the live service's first reply on a connection.
  QueueingDelay reply_delay;      // Of all its replies.
  QueueingDelay replica_delay;    // Of the shared replica.
  QueueingDelay handshake_delay;  // Of clients' TLS handshakes.
  QueueingDelay loop_delay;       // Of the guard's event loop.

 private:
  [[nodiscard]] Duration get_cpu_delay(TimePoint current_time) const;
  [[nodiscard]] Duration get_admission_delay(TimePoint current_time) const;

  TimePoint attack_end_time_;
  TimePoint flood_end_time_;
  TimePoint window_end_time_;
  TokenBucket<192, 50> exploit_budget_;   // More exploits than this are a flood.
  TokenBucket<4, 1000> sporadic_budget_;  // This many are not the cause of a congestion.
  std::size_t connection_window_ = kMaxConnectionWindow;
  TimePoint window_update_time_;
  TimePoint window_congestion_end_time_;
  Duration admission_delay_{};
  float max_misranked_risk_ = 0;
};

}  // namespace tocsin

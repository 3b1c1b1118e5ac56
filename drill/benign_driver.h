#pragma once

#include "drill/context.h"

namespace tocsin::drill {

// Sends benign sessions at Poisson times, and records every request that gets no correct reply.
// Unless the rate is given per host, a few hosts get most. Arrivals do not wait for earlier
// replies.
class BenignDriver {
 public:
  explicit BenignDriver(DrillContext& context);
  void stop_traffic() { is_stopped_ = true; }

  // Sends one more session that is counted and checked like the others.
  void send_checked_session(std::size_t host, Exchanges exchanges, SessionHandler handler);
  // Records the number of requests sent since the last call.
  void record_counts();

 private:
  void schedule_next_session(UnixTime previous_time);

  DrillContext& context_;
  scenario::SeededRandom random_;
  std::vector<std::size_t> hosts_by_popularity_;
  std::size_t sent_count_ = 0;
  Duration max_session_duration_{};
  bool is_stopped_ = false;
};

}  // namespace tocsin::drill

#pragma once

#include <mutex>

#include "console/fleet_snapshot.h"

namespace tocsin::console {

// Queries the fleet on its own thread, and only while a browser asks for the result. Thread-safe.
class FleetPoller {
 public:
  struct State {
    std::shared_ptr<const FleetSnapshot> snapshot;  // Of the latest query that succeeded, or null.
    std::string error;                              // Of the latest query.
  };

  FleetPoller(Path socket_path, Duration interval, Duration timeout);

  // Also starts a query, if `interval` has passed since the last one ended.
  [[nodiscard]] State poll_state();

 private:
  // The thread shares it, so that the program can exit during a query.
  struct SharedState {
    std::mutex mutex;
    State state;
    TimePoint next_query_time;
  };

  Path socket_path_;
  Duration interval_;
  Duration timeout_;
  std::shared_ptr<SharedState> shared_ = std::make_shared<SharedState>();
};

}  // namespace tocsin::console

#pragma once

#include <vector>

#include "overlay/lease/parameters.h"
#include "overlay/topology/fleet_layout.h"

namespace tocsin::overlay::lease {

// The rates at which the witnesses and relays of one cell may send. They follow from the roster
// alone, so no failure and no hostile request raises a site's WAN traffic above a fixed ceiling.
struct CellPlan {
  // For each of its witnesses:
  Duration bundle_interval{};       // To each other cell.
  std::size_t piggyback_count = 0;  // Heartbeats of overloaded cells that a bundle adds.
  Duration statement_interval{};    // For each other cell.
  Duration byte_interval{};         // For bundles and statements together.
  // The cell has too many witnesses to reach every other cell often enough by itself.
  bool is_overloaded = false;

  // For its relays together:
  std::size_t relay_count = 0;
  Duration round_interval{};
  std::size_t round_request_count = 0;  // To other cells.
};

// The shortest CellPlan::round_interval.
inline constexpr Duration kMinRoundInterval = 25ms;

// A closed relay may request this many copies of what the plan allows, against packet loss. The
// witness's byte budget still applies.
inline constexpr int kClosedCopyCount = 2;

// `witness_counts` and the result are indexed by CellIndex.
[[nodiscard]] std::vector<CellPlan> compute_traffic_plan(const FleetLayout& layout,
                                                         std::span<const std::size_t> witness_counts);

// A token bucket whose rate is not a constant. Costs and capacity are times.
class RateLimiter {
 public:
  void add_cost(TimePoint current_time, Duration cost) {
    idle_time_ = std::max(idle_time_, current_time) + cost;
  }
  // Succeeds if earlier costs are repaid within `capacity`.
  [[nodiscard]] bool try_add_cost(TimePoint current_time, Duration cost, Duration capacity) {
    if (idle_time_ > current_time + capacity) return false;
    add_cost(current_time, cost);
    return true;
  }
  [[nodiscard]] bool is_unused() const { return idle_time_ == kDistantPast; }

 private:
  TimePoint idle_time_ = kDistantPast;
};

}  // namespace tocsin::overlay::lease

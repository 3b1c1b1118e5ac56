#pragma once

#include <vector>

#include "overlay/lease/parameters.h"
#include "overlay/rate_limiter.h"
#include "overlay/topology/fleet_layout.h"

namespace tocsin::overlay::lease {

// The rates at which the witnesses and relays of one cell may send. They follow from the roster
// alone, so no failure and no hostile request raises a site's WAN traffic above a fixed ceiling.
struct CellPlan {
  // For each of its witnesses:
  Duration bundle_interval{};            // To each other cell.
  std::size_t piggyback_count = 0;       // Heartbeats of overloaded cells that a bundle adds.
  Duration statement_interval{};         // For each other cell.
  Duration closed_statement_interval{};  // For a closed one. The byte budget may not cover all.
  Duration byte_interval{};              // For bundles and statements together.
  // The cell has too many witnesses to reach every other cell often enough by itself.
  bool is_overloaded = false;
  // A tiny cell may have one honest host, and a lost bundle costs it many witnesses at once. It
  // gets twice the bundles without asking, if the budget allows.
  bool favours_tiny_cells = false;

  // For its relays together:
  std::size_t relay_count = 0;
  Duration round_interval{};
  std::size_t round_request_count = 0;  // To other cells.
  Duration sweep_interval{};            // In which rounds can ask every witness once.
};

// Of the sender's cell. With larger, rarer bundles, a few losses would silence a whole cell.
inline constexpr std::size_t kMaxBundledWitnessCount = 12;
inline constexpr std::size_t kMaxTinyCellSize = 16;
// The shortest CellPlan::round_interval.
inline constexpr Duration kMinRoundInterval = 25ms;

// Against packet loss, a closed relay sends this many copies of a request if its budget allows.
inline constexpr int kClosedCopyCount = 2;

// `witness_counts` and the result are indexed by CellIndex.
[[nodiscard]] std::vector<CellPlan> compute_traffic_plan(
    const FleetLayout& layout, std::span<const std::size_t> witness_counts);

}  // namespace tocsin::overlay::lease

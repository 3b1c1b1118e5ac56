#pragma once

#include <map>
#include <vector>

#include "overlay/lease/parameters.h"
#include "overlay/rate_limiter.h"
#include "overlay/topology/fleet_layout.h"

namespace tocsin::overlay::lease {

// The rates at which the witnesses and relays of one cell may send. They follow from the roster
// alone, so no failure and no hostile request raises a site's WAN traffic above a fixed ceiling.
struct CellPlan {
  // For each of its witnesses:
  Duration bundle_interval{};            // To each other cell that it serves directly.
  std::size_t feed_tick_count = 1;       // Between its heartbeats to one carrier.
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
  Duration round_interval{};
  std::size_t round_request_count = 0;  // To other cells.
  Duration sweep_interval{};            // In which rounds can ask every witness once.
};

// Of the sender's cell. With larger, rarer bundles, a few losses would silence a whole cell.
inline constexpr std::size_t kMaxBundledWitnessCount = 12;
// The shortest CellPlan::round_interval.
inline constexpr Duration kMinRoundInterval = 25ms;

// Against packet loss, a closed relay sends this many copies of a request if its budget allows.
inline constexpr int kClosedCopyCount = 2;

// With carriers, a cell that witnesses serve directly may request this many times the statements of
// a carried one.
inline constexpr int kDirectCellWeight = 8;

// The plans that one host needs: those of its own cell and of the cells with witnesses.
class TrafficPlan {
 public:
  TrafficPlan() = default;
  // `witness_counts` has an entry for each of those cells.
  TrafficPlan(const FleetLayout& layout, const std::map<CellIndex, std::size_t>& witness_counts);

  [[nodiscard]] const CellPlan& get_cell_plan(CellIndex cell) const;
  [[nodiscard]] bool has_overloaded_cell() const {
    return std::ranges::any_of(plans_, &CellPlan::is_overloaded);
  }

 private:
  std::vector<CellIndex> cells_;  // Sorted.
  std::vector<CellPlan> plans_;   // Parallel to cells_.
};

}  // namespace tocsin::overlay::lease

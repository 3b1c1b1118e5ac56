#pragma once

#include "drill/history.h"

namespace tocsin::drill {

// When one host finished each step for the first bug, in ms from the first trigger. The times up to
// proved_ms, and those from there to saved_ms, never decrease. A host that proved its own crash has
// no sender, and proved_ms for the steps before.
struct HostTimeline {
  std::size_t host = 0;
  bool is_origin = false;
  // The peer whose copy of the alert arrived first. Absent if that peer logged no forwarding.
  std::optional<std::size_t> sender;
  double sent_ms = 0;  // When the sender forwarded it; without a sender, received_ms.
  double received_ms = 0;
  double check_started_ms = 0;
  double proved_ms = 0;
  double derived_ms = 0;
  double enforced_ms = 0;
  double saved_ms = 0;  // Saved and enforced.
  double forwarded_ms = 0;
  double commit_ms = 0;  // The duration of the store's commit, which overlaps the enforcement.
  double failed_check_count = 0;
};

// Requires a host with a saved filter, and a first trigger.
[[nodiscard]] HostTimeline build_timeline(const FleetHistory& history, std::size_t index);

// Returns the timelines of the honest hosts that saved a filter, in order of saved_ms. That
// includes those whose audit failed or did not finish, which are often the slowest.
[[nodiscard]] std::vector<HostTimeline> list_timelines(const FleetHistory& history);

// Returns `last` and its chain of senders, the earliest first.
[[nodiscard]] std::vector<HostTimeline> trace_path(const FleetHistory& history,
                                                   const HostTimeline& last);

// Requires at least one value, and per_mille <= 1000.
[[nodiscard]] double get_percentile(std::vector<double> values, std::size_t per_mille);

}  // namespace tocsin::drill

#pragma once

#include "overlay/lease/witness_table.h"

namespace tocsin::overlay::lease {

// What a closed host knows of one committee, from statements that are newer than its closure.
struct CatchUpState {
  std::size_t caught_up_count = 0;  // Witnesses whose alerts are all processed.
  std::size_t serving_count = 0;    // Of those.
  std::size_t pending_count = 0;    // The other witnesses with a statement.
  // One of their digests has resolved into an index, or two agree, or a witness reports a backlog.
  bool has_plausible_digest = false;
  bool has_fleet_agreement = false;  // From the FleetPoll.
  TimePoint contact_time;            // Since when a quorum has statements.
  TimePoint progress_time;           // When a transfer from a pending witness last advanced.
};

// A host waits for a transfer no longer than the largest alert takes on the worst supported link.
inline constexpr Duration kMaxTransferDuration = 8min;

// When catch-up with the committee is complete (docs/lease.md), or kNever without a quorum.
[[nodiscard]] TimePoint compute_catch_up_end_time(const WitnessTable::CommitteeView& committee,
                                                  const CatchUpState& state);

}  // namespace tocsin::overlay::lease

#pragma once

#include "overlay/lease/witness_table.h"

namespace tocsin::overlay::lease {

// What a closed service knows of one committee, from statements that are newer than its closure.
struct CatchUpState {
  std::size_t caught_up_count = 0;   // Witnesses whose alerts for it all have a verdict.
  std::size_t serving_count = 0;     // Of those.
  std::size_t pending_count = 0;     // The other witnesses with a statement.
  std::size_t stalled_count = 0;     // Of those: they leave this host's requests unanswered.
  bool has_resolved_digest = false;  // One of theirs is an index, or its witness has a backlog.
  bool has_repeated_digest = false;  // Two of theirs agree.
  bool has_fleet_agreement = false;  // From the FleetPoll.
  bool suspects_liars = false;
  TimePoint contact_time;   // Since when a quorum has statements.
  TimePoint transfer_time;  // When a transfer from a pending witness last advanced.
  TimePoint verdict_time;   // When a check last made progress that no liar can repeat.
};

// A host waits for a transfer no longer than the largest alert takes on the worst supported link.
inline constexpr Duration kMaxTransferDuration = 8min;
// When the service stops waiting for the committee's pending witnesses, because they have stalled
// (docs/lease.md), or kNever until a quorum is caught up.
[[nodiscard]] TimePoint compute_catch_up_end_time(const WitnessTable::CommitteeView& committee,
                                                  const CatchUpState& state);

}  // namespace tocsin::overlay::lease

#pragma once

#include "overlay/lease/witness_table.h"

// The opening rule (docs/lease.md). No I/O and no state.
//
// A closed service opens when a quorum of witnesses is caught up, and either no sender is awaited
// or one deadline has passed. Deliveries postpone that deadline, up to a limit that only the proof
// of a new bug moves. So no forged, withheld or trickled alert delays an opening beyond the limit.
namespace tocsin::overlay::lease {

// The most that some witness or neighbour still owes a closed service.
enum class Awaited : std::uint8_t {
  Nothing,
  Listing,  // It has not said which alerts it holds.
  Alert,    // It may list an alert that has no verdict.
};

// What a closed service knows of one committee, from statements that are newer than its closure.
struct CatchUpState {
  std::size_t caught_up_count = 0;   // Witnesses whose verified bugs for it all have a verdict.
  std::size_t serving_count = 0;     // Of those.
  std::size_t pending_count = 0;     // The other witnesses with a statement.
  bool has_backlog = false;          // One of those has no budget for replies, and queues requests.
  bool has_fleet_agreement = false;  // From the FleetPoll.
  Awaited awaited = Awaited::Nothing;
  TimePoint contact_time;                   // Since when a quorum has statements.
  TimePoint extension_time = kDistantPast;  // Until when deliveries justify waiting for more.
  TimePoint new_bug_time = kDistantPast;    // When this host last proved a bug for the first time.
};

// The limit, if the pending witnesses are so few that all may be hostile.
inline constexpr Duration kMinorityShare = 20s;
// The limit otherwise: the time that the largest alert takes on the worst supported link.
inline constexpr Duration kMainPartShare = 8min;

// Returns kNever until a quorum is caught up.
[[nodiscard]] TimePoint compute_opening_deadline(const WitnessTable::CommitteeView& committee,
                                                 const CatchUpState& state);

}  // namespace tocsin::overlay::lease

#include "overlay/lease/opening_rule.h"

#include <algorithm>

#include "overlay/wan/reconciler.h"

namespace tocsin::overlay::lease {
namespace {

// Every listing was requested together with those of the quorum, so it needs no further round trip.
constexpr Duration kListingTimeout = 500ms;

// True if the caught-up witnesses include an honest host of the main part of the fleet. That host
// may not run the service.
bool is_informed(const WitnessTable::CommitteeView& committee, const CatchUpState& state) {
  return committee.quorum == 0 || state.has_fleet_agreement ||
         state.caught_up_count + committee.min_informed_count > committee.witness_count ||
         state.serving_count >= std::max(committee.max_hostile_count + 1, committee.quorum - 1);
}

}  // namespace

TimePoint compute_opening_deadline(const WitnessTable::CommitteeView& committee,
                                   const CatchUpState& state) {
  if (state.caught_up_count < committee.quorum) return kNever;
  const bool has_main_part = is_informed(committee, state);
  if (state.awaited == Awaited::Nothing) return state.contact_time;
  if (state.awaited == Awaited::Listing)
    return state.contact_time + (has_main_part ? kListingTimeout : wan::kReplyTimeout);

  const bool may_await_main_part =
      !has_main_part && state.pending_count >= committee.min_informed_count;
  const TimePoint limit = std::max(state.contact_time, state.new_bug_time) +
                          (may_await_main_part ? kMainPartShare : kMinorityShare);
  // A backlog is a deferral. Hostile requests must not be able to silence the whole main part.
  if (state.has_backlog && may_await_main_part) return limit;
  const Duration timeout = state.has_backlog ? wan::kTransferTimeout : wan::kReplyTimeout;
  return std::min(std::max(state.contact_time + timeout, state.extension_time), limit);
}

}  // namespace tocsin::overlay::lease

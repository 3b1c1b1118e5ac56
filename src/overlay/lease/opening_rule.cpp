#include "overlay/lease/opening_rule.h"

#include <algorithm>

namespace tocsin::overlay::lease {
namespace {

// A round trip of the worst supported link, and the turns of several relays.
constexpr Duration kListingTimeout = 1s;

}  // namespace

TimePoint compute_catch_up_end_time(const WitnessTable::CommitteeView& committee,
                                    const CatchUpState& state) {
  if (state.caught_up_count < committee.quorum) return kNever;
  if (committee.quorum == 0) return state.contact_time;
  // Each count includes an honest host of the main part of the fleet.
  if (state.has_fleet_agreement ||
      state.caught_up_count + committee.min_informed_count > committee.witness_count ||
      state.serving_count >= std::max(committee.max_hostile_count + 1, committee.quorum - 1)) {
    return state.contact_time;
  }
  const TimePoint listing_deadline = state.contact_time + kListingTimeout;
  if (!state.has_plausible_digest) return listing_deadline;
  const bool may_be_main_part = state.pending_count >= committee.min_informed_count;
  return std::min(std::max(state.progress_time, state.contact_time) + kLeaseDuration,
                  listing_deadline + (may_be_main_part ? kMaxTransferDuration : kLeaseDuration));
}

}  // namespace tocsin::overlay::lease

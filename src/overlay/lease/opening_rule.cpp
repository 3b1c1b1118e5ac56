#include "overlay/lease/opening_rule.h"

#include <algorithm>

#include "overlay/wan/reconciler.h"

namespace tocsin::overlay::lease {
namespace {

// For transfers from so few witnesses that all may be liars, who can trickle chunks without end.
constexpr Duration kMaxMinorityTransferDuration = 20s;
constexpr Duration kMaxSuspectTransferDuration = 5s;

}  // namespace

TimePoint compute_catch_up_end_time(const WitnessTable::CommitteeView& committee,
                                    const CatchUpState& state) {
  if (state.caught_up_count < committee.quorum) return kNever;
  // Each count includes an honest host of the main part of the fleet. It may not run the service.
  const bool is_informed =
      committee.quorum == 0 || state.has_fleet_agreement ||
      state.caught_up_count + committee.min_informed_count > committee.witness_count ||
      state.serving_count >= std::max(committee.max_hostile_count + 1, committee.quorum - 1);
  if (is_informed && state.pending_count == state.stalled_count) return state.contact_time;
  const bool has_plausible_digest =
      state.has_resolved_digest || (state.has_repeated_digest && !is_informed);
  if (state.pending_count == 0) return state.contact_time + wan::kListingTimeout;
  Duration max_duration =
      state.suspects_liars ? kMaxSuspectTransferDuration : kMaxMinorityTransferDuration;
  if (!is_informed && state.pending_count >= committee.min_informed_count)
    max_duration = kMaxTransferDuration;
  return std::min(std::max(state.contact_time, state.transfer_time) +
                      (has_plausible_digest ? kLeaseDuration : wan::kListingTimeout),
                  std::max(state.contact_time, state.verdict_time) + max_duration);
}

}  // namespace tocsin::overlay::lease

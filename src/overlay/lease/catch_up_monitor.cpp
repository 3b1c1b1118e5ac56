#include "overlay/lease/catch_up_monitor.h"

namespace tocsin::overlay::lease {
namespace {

constexpr Duration kSandboxRepairTimeout = std::chrono::seconds(3);

}  // namespace

bool CatchUpMonitor::can_catch_up(const LocalService& service) const {
  return service.sandbox_failure_time > context_.current_time - kSandboxRepairTimeout;
}

CatchUpState CatchUpMonitor::get_local_state(const LocalService* service) const {
  CatchUpState state{.extension_time = std::max(wan_.reconciler.get_extension_time(),
                                                new_bug_time_ + wan::kReplyTimeout),
                     .new_bug_time = new_bug_time_};
  const auto may_list_alert = [&](const SyncState& sync) {
    return sync.cursor < sync.head || std::ranges::any_of(sync.offers, [&](const Offer& offer) {
             return service == nullptr || offer.record.claim.service == service->build.service;
           });
  };
  for (const auto& peer : context_.peers) {
    if (peer->interest == Interest::None || (peer->phase == LinkPhase::Down && peer->has_failed))
      continue;
    const Link& link = peer->link;
    if (link.answered_ping_time < context_.lease_close_time) {
      state.awaited = std::max(state.awaited, Awaited::Listing);
    } else if (may_list_alert(link.sync.verified) || may_list_alert(link.sync.relayed)) {
      state.awaited = Awaited::Alert;
      state.extension_time = std::max(state.extension_time, link.verdict_time + wan::kReplyTimeout);
    }
  }
  // Among forgeries, a true alert may be waiting for a budget.
  if (checks_.suspects_byzantine_peers() && checks_.has_runnable_alerts())
    state.awaited = std::max(state.awaited, Awaited::Listing);
  return state;
}

}  // namespace tocsin::overlay::lease

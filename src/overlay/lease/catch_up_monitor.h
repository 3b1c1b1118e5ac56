#pragma once

#include "overlay/checks/check_scheduler.h"
#include "overlay/lease/datagrams.h"
#include "overlay/topology/link_manager.h"
#include "overlay/wan/wan_overlay.h"

namespace tocsin::overlay::lease {

// What a closed lease needs to know of this host's alerts.
class CatchUpMonitor {
 public:
  CatchUpMonitor(const Context& context, LinkManager& links, const CheckScheduler& checks,
                 wan::WanOverlay& wan)
      : context_(context), links_(links), checks_(checks), wan_(wan) {}

  void handle_lease_closed() { links_.schedule_run(); }

  [[nodiscard]] wan::AlertDigest get_alert_digest() { return wan_.attest_alerts(); }
  [[nodiscard]] bool has_backlog() const { return wan_.has_backlog(); }
  [[nodiscard]] wan::IndexHash hash_verified_claims() { return wan_.hash_verified_claims(); }
  // Fetches the alerts that `witness` held under `alert_digest`. Returns whether all are processed.
  [[nodiscard]] bool catch_up_with(HostIndex witness, const wan::AlertDigest& alert_digest) {
    return wan_.catch_up_with(witness, alert_digest);
  }
  [[nodiscard]] bool has_resolved_digest(HostIndex witness) const {
    return wan_.reconciler.has_resolved_digest(witness);
  }
  [[nodiscard]] TimePoint get_progress_time() const { return wan_.reconciler.get_progress_time(); }
  // True while other sources, which may be hostile, could still bring an alert.
  [[nodiscard]] bool has_optional_work() const;
  // True while a proof lacks its filter, or an alert that arrived by `max_arrival_time` is likely
  // to yield one.
  [[nodiscard]] bool has_required_work(TimePoint max_arrival_time) const;

 private:
  const Context& context_;
  LinkManager& links_;
  const CheckScheduler& checks_;
  wan::WanOverlay& wan_;
};

}  // namespace tocsin::overlay::lease

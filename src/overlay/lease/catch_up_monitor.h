#pragma once

#include "overlay/checks/check_scheduler.h"
#include "overlay/lease/datagrams.h"
#include "overlay/topology/link_manager.h"

namespace tocsin::overlay::lease {

// What a closed lease needs to know of this host's alerts.
class CatchUpMonitor {
 public:
  CatchUpMonitor(const Context& context, LinkManager& links, const CheckScheduler& checks)
      : context_(context), links_(links), checks_(checks) {}

  void handle_lease_closed() { links_.schedule_run(); }

  [[nodiscard]] ShortHash get_alert_digest() { return {}; }
  // Fetches the alerts that `witness` held under `alert_digest`. Returns whether all are processed.
  [[nodiscard]] bool catch_up_with(HostIndex, const ShortHash&) { return true; }
  // True while other sources, which may be hostile, could still bring an alert.
  [[nodiscard]] bool has_optional_work() const;
  // True while a proof lacks its filter, or an alert that arrived by `max_arrival_time` is likely
  // to yield one.
  [[nodiscard]] bool has_required_work(TimePoint max_arrival_time) const;

 private:
  const Context& context_;
  LinkManager& links_;
  const CheckScheduler& checks_;
};

}  // namespace tocsin::overlay::lease

#pragma once

#include "overlay/checks/check_scheduler.h"
#include "overlay/lease/datagrams.h"
#include "overlay/lease/opening_rule.h"
#include "overlay/topology/link_manager.h"
#include "overlay/wan/wan_overlay.h"

namespace tocsin::overlay::lease {

// What a closed lease needs to know of this host's alerts.
class CatchUpMonitor {
 public:
  CatchUpMonitor(const Context& context, LinkManager& links, CheckScheduler& checks,
                 wan::WanOverlay& wan)
      : context_(context), links_(links), checks_(checks), wan_(wan) {}

  void handle_closure() {
    links_.schedule_run();
    checks_.handle_closure();
  }

  [[nodiscard]] wan::AlertDigest get_alert_digest() { return wan_.attest_alerts(); }
  [[nodiscard]] bool has_backlog() const { return wan_.has_backlog(); }
  [[nodiscard]] wan::IndexHash hash_verified_claims() { return wan_.hash_verified_claims(); }
  // Fetches the alerts for `services` that `witness` held under `alert_digest`.
  [[nodiscard]] wan::PendingServices catch_up_with(HostIndex witness,
                                                   const wan::AlertDigest& alert_digest,
                                                   ServiceMask services) {
    return wan_.catch_up_with(witness, alert_digest, services);
  }
  // True if the digest's owner has checked its relayed alerts on this host's builds.
  [[nodiscard]] bool is_checked_on_own_builds(const wan::AlertDigest& alert_digest) const {
    return wan_.is_checked_on_own_builds(alert_digest);
  }
  void record_corroboration() { checks_.record_corroboration(); }
  [[nodiscard]] TimePoint get_repair_time() const { return wan_.reconciler.get_repair_time(); }
  void report_pending_timeout() { wan_.reconciler.report_pending_timeout(); }
  void set_fleet_closed(bool is_closed) { wan_.reconciler.set_fleet_closed(is_closed); }
  // This host has proved a bug of a running build for the first time.
  void record_new_bug() { new_bug_time_ = context_.current_time; }

  // False once its replicas have failed for 3 s: it could not refute a liar that holds its gate.
  [[nodiscard]] bool can_catch_up(const LocalService& service) const;
  // What neighbours, transfers and checks contribute to the opening rule. `service` is null on a
  // host that has none.
  [[nodiscard]] CatchUpState get_local_state(const LocalService* service) const;
  [[nodiscard]] bool has_awaited_alert(const LocalService& service,
                                       TimePoint max_arrival_time) const {
    return checks_.has_awaited_alert(service.build.service, max_arrival_time);
  }
  [[nodiscard]] bool has_unenforced_proof(const LocalService& service) const {
    return checks_.has_unenforced_proof(service.build.service);
  }

 private:
  const Context& context_;
  LinkManager& links_;
  CheckScheduler& checks_;
  wan::WanOverlay& wan_;
  TimePoint new_bug_time_ = kDistantPast;
};

}  // namespace tocsin::overlay::lease

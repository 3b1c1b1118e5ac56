#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "agent/filter_catalog.h"

namespace tocsin {

// Checks a service's stored alerts again, one at a time, so that peers' alerts never wait behind
// them. Those that are inconclusive stay demoted until the next pass. Not thread-safe.
class AlertReverifier {
 public:
  using AlertSubmitter = std::function<void(const Alert&, std::function<void(const CheckResult&)>)>;

  AlertReverifier(const HostContext& context, FilterCatalog& catalog, std::string service,
                  AlertSubmitter submit_alert);

  // Call it whenever the replicas have changed. It discards every refutation, and the verdict of a
  // check that is in progress.
  void start_passes();
  void stop_passes();
  // Continues after the shortest delay, because the catalog has a new unchecked alert.
  void reset_backoff();
  // Why a filter stays demoted although no check is possible, or an empty string.
  [[nodiscard]] std::string describe_stalled_check() const;

 private:
  void schedule_pass(Duration delay);
  void check_next_alert();
  // checked_id differs from alert_id if the alert has the service's former name.
  void handle_verdict(const AlertId& alert_id, const AlertId& checked_id,
                      const CheckResult& result);

  AlertArchive& archive_;
  FilterCatalog& catalog_;
  std::string service_;
  AlertSubmitter submit_alert_;
  std::shared_ptr<void> run_token_;  // Handlers of earlier runs see it expire.
  std::deque<AlertId> queued_alert_ids_;
  bool is_checking_ = false;
  std::optional<std::pair<AlertId, std::string>> stalled_check_;  // With its description.
  Duration pass_delay_{};
  int pass_count_ = 0;  // Since start_passes().
  asio::steady_timer timer_;
};

}  // namespace tocsin

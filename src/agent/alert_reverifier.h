#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "agent/filter_catalog.h"
#include "worker/worker_pool.h"

namespace tocsin {

// Checks a service's stored alerts again, one at a time, so that peers' alerts never wait behind
// them. Those that are inconclusive stay demoted until the next pass. Not thread-safe.
class AlertReverifier {
 public:
  using AlertSubmitter = std::function<void(const Alert&, std::function<void(const CheckResult&)>)>;

  AlertReverifier(const HostContext& context, FilterCatalog& catalog, AlertSubmitter submit_alert);

  // Starts at the first alert. Passes continue only while `pool` exists.
  void start_passes(std::weak_ptr<WorkerPool> pool);
  // Continues after the shortest delay, because the catalog has a new unchecked alert.
  void reset_backoff();

 private:
  void schedule_check(Duration delay);
  void check_next_alert();

  AlertArchive& archive_;
  FilterCatalog& catalog_;
  AlertSubmitter submit_alert_;
  std::weak_ptr<WorkerPool> pool_;
  AlertId last_alert_id_;
  Duration pass_delay_{};
  asio::steady_timer timer_;
};

}  // namespace tocsin

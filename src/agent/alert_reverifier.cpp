#include "agent/alert_reverifier.h"

#include <algorithm>
#include <asio/io_context.hpp>

namespace tocsin {
namespace {

constexpr Duration kMinPassDelay = std::chrono::milliseconds(200);
constexpr Duration kMaxPassDelay = std::chrono::seconds(10);

}  // namespace

AlertReverifier::AlertReverifier(const HostContext& context, FilterCatalog& catalog,
                                 AlertSubmitter submit_alert)
    : archive_(context.archive),
      catalog_(catalog),
      submit_alert_(std::move(submit_alert)),
      timer_(context.io_context) {}

void AlertReverifier::start_passes(std::weak_ptr<WorkerPool> pool) {
  pool_ = std::move(pool);
  last_alert_id_ = {};
  pass_delay_ = {};
  schedule_check(Duration::zero());
}

void AlertReverifier::reset_backoff() {
  pass_delay_ = kMinPassDelay;
  schedule_check(pass_delay_);
}

void AlertReverifier::schedule_check(Duration delay) {
  if (!catalog_.find_unchecked_alert({})) return;
  timer_.expires_after(delay);
  timer_.async_wait([this, pool = pool_](std::error_code error) {
    if (!error && !pool.expired()) check_next_alert();
  });
}

void AlertReverifier::check_next_alert() {
  const std::optional<AlertId> alert_id = catalog_.find_unchecked_alert(last_alert_id_);
  if (!alert_id) {
    last_alert_id_ = {};
    pass_delay_ = std::clamp(2 * pass_delay_, kMinPassDelay, kMaxPassDelay);
    return schedule_check(pass_delay_);
  }
  last_alert_id_ = *alert_id;
  const Result<Alert> alert = archive_.load_alert(last_alert_id_);
  if (!alert) return schedule_check(kMinPassDelay);
  submit_alert_(*alert, [this, pool = pool_](const CheckResult& result) {
    if (pool.expired()) return;
    if (result.verdict == Verdict::Refuted)
      catalog_.resolve_demoted_filter(last_alert_id_, std::nullopt);
    schedule_check(Duration::zero());
  });
}

}  // namespace tocsin

#include "agent/alert_reverifier.h"

#include <algorithm>
#include <asio/io_context.hpp>

namespace tocsin {
namespace {

constexpr Duration kMinPassDelay = std::chrono::milliseconds(200);
constexpr Duration kMaxPassDelay = std::chrono::seconds(10);
// An alert that is still inconclusive then no longer keeps the service closed.
constexpr int kAwaitedPassCount = 3;

}  // namespace

AlertReverifier::AlertReverifier(const HostContext& context, FilterCatalog& catalog,
                                 std::string service, AlertSubmitter submit_alert)
    : archive_(context.archive),
      catalog_(catalog),
      service_(std::move(service)),
      submit_alert_(std::move(submit_alert)),
      timer_(context.io_context) {}

void AlertReverifier::start_passes() {
  run_token_ = std::make_shared<bool>();
  catalog_.discard_refutations();
  stalled_check_.reset();
  is_checking_ = false;
  pass_delay_ = {};
  pass_count_ = 0;
  catalog_.set_rechecking(true);
  schedule_pass(Duration::zero());
}

void AlertReverifier::stop_passes() {
  run_token_.reset();
  catalog_.set_rechecking(false);
}

void AlertReverifier::reset_backoff() {
  pass_delay_ = is_checking_ ? Duration::zero() : kMinPassDelay;
  if (!is_checking_) schedule_pass(pass_delay_);
}

std::string AlertReverifier::describe_stalled_check() const {
  if (!stalled_check_ || !catalog_.is_demoted_alert(stalled_check_->first)) return {};
  return fmt::format("alert={}: {}", stalled_check_->first.to_hex(), stalled_check_->second);
}

void AlertReverifier::schedule_pass(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([this, token = std::weak_ptr(run_token_)](std::error_code error) {
    if (error || token.expired() || is_checking_) return;
    const std::vector<AlertId> alert_ids = catalog_.list_unchecked_alerts();
    queued_alert_ids_.assign(alert_ids.begin(), alert_ids.end());
    if (queued_alert_ids_.empty()) return;
    check_next_alert();
  });
}

void AlertReverifier::check_next_alert() {
  while (!queued_alert_ids_.empty()) {
    const AlertId alert_id = queued_alert_ids_.front();
    queued_alert_ids_.pop_front();
    if (!catalog_.needs_check(alert_id)) continue;
    Result<Alert> alert = archive_.load_alert(alert_id);
    if (!alert) {
      stalled_check_ = {alert_id, "it is not readable, and no peer has supplied it yet"};
      continue;
    }
    const bool is_renamed = std::exchange(alert->service, service_) != service_;
    const AlertId checked_id = is_renamed ? EncodedAlert(*alert).id : alert_id;
    is_checking_ = true;
    return submit_alert_(*alert, [this, alert_id, checked_id,
                                  token = std::weak_ptr(run_token_)](const CheckResult& result) {
      if (!token.expired()) handle_verdict(alert_id, checked_id, result);
    });
  }
  is_checking_ = false;
  if (++pass_count_ == kAwaitedPassCount) catalog_.set_rechecking(false);
  pass_delay_ = std::clamp(2 * pass_delay_, kMinPassDelay, kMaxPassDelay);
  schedule_pass(pass_delay_);
}

void AlertReverifier::handle_verdict(const AlertId& alert_id, const AlertId& checked_id,
                                     const CheckResult& result) {
  if (result.verdict == Verdict::Verified) {
    if (checked_id != alert_id) catalog_.record_renamed_proof(alert_id, checked_id);
  } else if (result.verdict != Verdict::Inconclusive) {
    catalog_.record_failed_check(alert_id, result);
  }
  check_next_alert();
}

}  // namespace tocsin

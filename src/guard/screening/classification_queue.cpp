#include "guard/screening/classification_queue.h"

#include "guard/control/guard_wire.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(2);

}  // namespace

// IDs start from the clock for the same reason as those of ScreeningPipeline.
ClassificationQueue::ClassificationQueue(EventLoop& loop, AgentChannel& agent,
                                         const InspectionContext& context)
    : agent_(agent),
      context_(context),
      dispatch_timer_(loop, [this] { dispatch_requests(); }),
      last_request_id_(get_current_time().time_since_epoch().count()) {}

std::uint64_t ClassificationQueue::enqueue_request(Request request) {
  const std::uint64_t request_id = ++last_request_id_;
  request.entry.screening_id = request_id;
  queue_.enqueue_entry(request.entry);
  queued_requests_.emplace(request_id, std::move(request));
  schedule_dispatch();
  return request_id;
}

void ClassificationQueue::cancel_request(std::uint64_t request_id) {
  if (queued_requests_.erase(request_id) > 0) {
    queue_.remove_entry(request_id);
  } else {
    outstanding_requests_.at(request_id).on_verdict = nullptr;
  }
}

void ClassificationQueue::apply_verdict(std::uint64_t request_id, const ScreeningVerdict& verdict) {
  const auto node = outstanding_requests_.extract(request_id);
  if (!node) return;
  retry_delay_ = verdict.outcome == ScreeningOutcome::Inconclusive
                     ? std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay)
                     : Duration();
  dispatch_timer_.start(retry_delay_);
  if (node.mapped().on_verdict) node.mapped().on_verdict(verdict);
}

void ClassificationQueue::abandon_outstanding_requests() {
  while (!outstanding_requests_.empty()) apply_verdict(outstanding_requests_.begin()->first, {});
}

void ClassificationQueue::schedule_dispatch() {
  if (!queued_requests_.empty()) dispatch_timer_.start_if_idle();
}

void ClassificationQueue::dispatch_requests() {
  while (outstanding_requests_.size() < kMaxOutstandingCount && agent_.is_open() &&
         context_.gate.has_filters) {
    const std::optional<ScreeningEntry> entry =
        queue_.dequeue_entry(is_throttled_ && !outstanding_requests_.empty());
    if (!entry) return;
    const std::uint64_t request_id = entry->screening_id;
    const Request& request =
        outstanding_requests_.insert(queued_requests_.extract(request_id)).position->second;
    guard_wire::Report report;
    report.set_service(context_.settings.name);
    report.set_screening_id(request_id);
    *report.mutable_screening_request() = encode_message(request.get_session());
    agent_.send_report(report);
  }
}

}  // namespace tocsin

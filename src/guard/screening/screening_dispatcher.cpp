#include "guard/screening/screening_dispatcher.h"

#include "guard/control/guard_wire.h"
#include "platform/clock.h"

namespace tocsin {

// IDs start from the clock, so a late verdict for a removed service matches no request of a later
// service with the same name.
ScreeningDispatcher::ScreeningDispatcher(EventLoop& loop, AgentChannel& agent,
                                         InspectionContext& context)
    : agent_(agent),
      context_(context),
      dispatch_timer_(loop, [this] { dispatch_requests(); }),
      backoff_timer_(loop, [this] { dispatch_requests(); }),
      last_screening_id_(get_current_time().time_since_epoch().count()) {}

std::uint64_t ScreeningDispatcher::enqueue_request(Request request) {
  const std::uint64_t screening_id = ++last_screening_id_;
  queue_.enqueue_entry({screening_id, request.client, request.frame_bytes}, get_current_time());
  queued_requests_.emplace(screening_id, std::move(request));
  schedule_dispatch();
  return screening_id;
}

void ScreeningDispatcher::cancel_request(std::uint64_t screening_id) {
  if (const auto node = queued_requests_.extract(screening_id)) {
    queue_.remove_entry({screening_id, node.mapped().client, node.mapped().frame_bytes},
                        get_current_time());
  } else {
    outstanding_requests_.at(screening_id).on_verdict = nullptr;
  }
}

void ScreeningDispatcher::enqueue_background_request(const LoggedSession& session,
                                                     std::size_t frame_bytes,
                                                     VerdictHandler on_verdict) {
  if (queued_requests_.size() >= kMaxBackgroundCount) return;
  auto get_session = [this, copy = to_observed_session(session)]() mutable {
    return context_.settings.mode == GuardMode::Observe ? std::optional(std::move(copy))
                                                        : std::nullopt;
  };
  std::ignore = enqueue_request(
      {session.client.address(), frame_bytes, std::move(get_session), std::move(on_verdict)});
}

void ScreeningDispatcher::apply_verdict(std::uint64_t screening_id,
                                        const ScreeningVerdict& verdict) {
  const auto node = outstanding_requests_.extract(screening_id);
  if (!node) return;
  const Request& request = node.mapped();
  if (screening_id == suspect_screening_id_) suspect_screening_id_.reset();
  if (verdict.outcome == ScreeningOutcome::Block) {
    if (verdict.backoff > Duration::zero()) backoff_timer_.start_if_idle(verdict.backoff);
  } else if (verdict.outcome == ScreeningOutcome::Inconclusive) {
    ++context_.counters.inconclusive_count;
  }
  if (request.on_verdict) request.on_verdict(verdict);
  schedule_dispatch();
}

void ScreeningDispatcher::abandon_outstanding_requests() {
  while (!outstanding_requests_.empty()) apply_verdict(outstanding_requests_.begin()->first, {});
}

void ScreeningDispatcher::schedule_dispatch() {
  if (!queued_requests_.empty()) dispatch_timer_.start_if_idle();
}

void ScreeningDispatcher::mark_attacker(const asio::ip::address& client, std::size_t frame_bytes) {
  queue_.mark_attacker(client, frame_bytes, get_current_time());
}

bool ScreeningDispatcher::has_free_slot() const {
  return outstanding_requests_.size() < kMaxOutstandingCount && agent_.is_open() &&
         context_.gate.has_filters;
}

void ScreeningDispatcher::dispatch_requests() {
  while (has_free_slot()) {
    const bool defers_suspects = suspect_screening_id_ || backoff_timer_.is_pending();
    const TimePoint current_time = get_current_time();
    const std::optional<std::uint64_t> screening_id = queue_.dequeue_entry(
        defers_suspects ? Suspicion::SameAddress : Suspicion::SameSize, current_time);
    if (!screening_id) return;
    Request request = std::move(queued_requests_.extract(*screening_id).mapped());
    if (const std::optional<ObservedSession> session = request.get_session()) {
      const ScreeningEntry entry{*screening_id, request.client, request.frame_bytes};
      if (queue_.get_suspicion(entry, current_time) == Suspicion::SameSize)
        suspect_screening_id_ = screening_id;
      send_request(*screening_id, std::move(request), *session);
    }
  }
}

void ScreeningDispatcher::send_request(std::uint64_t screening_id, Request request,
                                       const ObservedSession& session) {
  outstanding_requests_.emplace(screening_id, std::move(request));
  ++context_.counters.screening_count;
  guard_wire::Report report;
  report.set_service(context_.settings.name);
  report.set_screening_id(screening_id);
  *report.mutable_screening_request() = encode_message(session);
  agent_.send_report(report);
}

}  // namespace tocsin

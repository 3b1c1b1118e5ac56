#include "supervisor/linux/agent_link.h"

#include <algorithm>

#include "platform/linux/process/process_control.h"

namespace tocsin {

void AgentLink::report_event(ServiceEvent event) {
  if (is_state_event(event)) latest_state_ = event;
  const auto has_same_kind = [&](const auto& queued) { return queued.index() == event.index(); };
  const std::size_t count =
      std::count_if(queued_events_.begin(), queued_events_.end(), has_same_kind);
  if (count >= kMaxQueuedEventCount) {
    queued_events_.erase(std::find_if(queued_events_.begin(), queued_events_.end(), has_same_kind));
  }
  queued_events_.push_back(std::move(event));
  send_queued_events();
}

void AgentLink::report_stop(std::string reason) { report_event(ServiceStop{std::move(reason)}); }

void AgentLink::close_connection() {
  socket_.reset();
  is_accepted_ = false;
}

void AgentLink::send_queued_events() {
  pollfd writable{socket_.get(), POLLOUT, 0};
  while (is_accepted_ && !queued_events_.empty() &&
         poll_descriptors({&writable, 1}, Duration::zero())) {
    if (!send_service_event(socket_.get(), queued_events_.front())) return close_connection();
    queued_events_.pop_front();
  }
}

std::optional<AgentRequest> AgentLink::exchange_messages(bool is_readable) {
  if (is_lost()) return std::nullopt;
  send_queued_events();
  if (!is_readable) return std::nullopt;
  auto request = receive_agent_request(socket_.get());
  if (!request) {
    close_connection();
    return std::nullopt;
  }
  if (!is_accepted_ && std::holds_alternative<SupervisorSettings>(*request)) {
    is_accepted_ = true;
    std::erase_if(queued_events_, is_state_event);
    if (latest_state_) queued_events_.push_front(*latest_state_);
  }
  return std::move(*request);
}

pollfd AgentLink::get_poll_entry() const {
  const bool has_output = is_accepted_ && !queued_events_.empty();
  return {socket_.get(), static_cast<short>(POLLIN | (has_output ? POLLOUT : 0)), 0};
}

}  // namespace tocsin

#include "supervisor/linux/agent_link.h"

#include <algorithm>

#include "platform/clock.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/network/local_socket.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/local_peer.h"

namespace tocsin {
namespace {

constexpr Duration kReconnectInterval = std::chrono::milliseconds(50);

}  // namespace

void AgentLink::report_event(ServiceEvent event) {
  if (is_state_event(event)) latest_state_ = event;
  if (std::holds_alternative<RunningService>(event)) latest_start_ = event;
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
  if (!socket_.is_valid()) {
    if (socket_path_.empty() || get_current_time() < next_connect_time_) return std::nullopt;
    next_connect_time_ = get_current_time() + kReconnectInterval;
    auto socket =
        is_released_ ? connect_autobound_socket(socket_path_) : connect_local_socket(socket_path_);
    if (socket && !LocalPeerInspector().is_isolated_service(socket->get()))
      socket_ = std::move(*socket);
    return std::nullopt;
  }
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
    // A draining worker needs execution filters, which an agent sends only for a known build.
    if (is_released_ && latest_start_ && std::holds_alternative<ServiceStop>(latest_state_.value()))
      queued_events_.push_front(*latest_start_);
  }
  return std::move(*request);
}

pollfd AgentLink::get_poll_entry() const {
  const bool has_output = is_accepted_ && !queued_events_.empty();
  return {socket_.get(), static_cast<short>(POLLIN | (has_output ? POLLOUT : 0)), 0};
}

Duration AgentLink::get_poll_timeout() const {
  return socket_.is_valid() || is_lost() ? Duration::max()
                                         : next_connect_time_ - get_current_time();
}

bool AgentLink::has_same_user_as_agent() const {
  const auto agent = read_peer_credentials(socket_.get());
  return !agent || agent->user_id == get_effective_identity().user_id;
}

}  // namespace tocsin

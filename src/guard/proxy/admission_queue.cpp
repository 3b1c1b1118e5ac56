#include "guard/proxy/admission_queue.h"

#include "platform/clock.h"

namespace tocsin {
namespace {

// An older connection is long-lived, and leaves the window.
constexpr Duration kMaxWindowAge = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

}  // namespace

AdmissionQueue::AdmissionQueue(ServiceContext& service, Handler start_connection)
    : service_(service),
      start_connection_(std::move(start_connection)),
      timer_(service.resources.loop, [this] { admit_clients(); }) {}

void AdmissionQueue::add_client(FileDescriptor client, const SocketAddress& peer) {
  const TimePoint current_time = get_current_time();
  const ClientHistory& clients = service_.screening.get_clients();
  if (service_.settings.mode != GuardMode::Enforce ||
      !clients.is_in_attacking_subnet(peer.address(), current_time))
    return start_connection_(std::move(client), peer, 0);
  queues_.at(clients.classify_client(peer.address(), current_time) == ClientClass::Attacker ? 1 : 0)
      .push_back({std::move(client), peer, current_time});
  last_client_ = peer.address();
  admit_clients();
  if (4 * (queues_[0].size() + queues_[1].size()) > service_.resources.get_session_limit(service_))
    shed_client(queues_.at(queues_[1].empty() ? 0 : 1));
}

void AdmissionQueue::end_connection(std::uint64_t admission_id) {
  if (admission_times_.erase(admission_id) > 0 && timer_.is_pending()) timer_.start();
}

void AdmissionQueue::shed_client(std::deque<WaitingClient>& queue) {
  ++service_.counters.shed_count;
  enable_reset_on_close(queue.front().socket.get());
  queue.pop_front();
}

void AdmissionQueue::admit_clients() {
  const TimePoint current_time = get_current_time();
  while (!admission_times_.empty() &&
         current_time - admission_times_.begin()->second > kMaxWindowAge)
    admission_times_.erase(admission_times_.begin());
  Duration wait_duration{};
  const bool is_shared =
      service_.screening.get_clients().is_in_benign_subnet(last_client_, current_time);
  for (std::deque<WaitingClient>& queue : queues_) {
    while (!queue.empty() && current_time - queue.front().accept_time > kMaxWait)
      shed_client(queue);
    if (!queue.empty())
      wait_duration = std::max(wait_duration, current_time - queue.front().accept_time);
  }
  const std::size_t window = service_.screening.get_flood_control().update_connection_window(
      admission_times_.size(), wait_duration, is_shared, current_time);
  for (std::deque<WaitingClient>& queue : queues_) {
    while (!queue.empty() && service_.has_session_capacity() &&
           (admission_times_.size() < window || minimum_budget_.try_take_tokens(current_time))) {
      WaitingClient client = std::move(queue.front());
      queue.pop_front();
      admission_times_.emplace(++last_admission_id_, current_time);
      start_connection_(std::move(client.socket), client.peer, last_admission_id_);
    }
    if (!queue.empty()) timer_.start_if_idle(kPollInterval);
  }
}

}  // namespace tocsin

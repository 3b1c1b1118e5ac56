#include "guard/proxy/admission_queue.h"

#include <algorithm>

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
  QueueIndex index = Neighbours;
  if (clients.classify_client(peer.address(), current_time) == ClientClass::Attacker)
    index = clients.is_hostile(peer.address(), current_time) ? Hostile : Attackers;
  queues_.at(index).push_back({std::move(client), peer, current_time});
  last_client_ = peer.address();
  admit_clients();
  enforce_size_limit();
}

void AdmissionQueue::enforce_size_limit() {
  std::size_t count = 0;
  for (const Queue& queue : queues_) count += queue.size();
  if (count == 0 || 4 * count <= service_.resources.get_session_limit(service_)) return;
  if (!queues_[Hostile].empty()) return shed_client(queues_[Hostile], ShedCause::HostileClient);
  Queue& queue = *std::find_if_not(queues_.rbegin(), queues_.rend(), std::mem_fn(&Queue::empty));
  service_.has_session_capacity() ? admit_client(queue)
                                  : shed_client(queue, ShedCause::ConnectionLimit);
}

void AdmissionQueue::end_connection(std::uint64_t admission_id) {
  if (admission_times_.erase(admission_id) > 0 && timer_.is_pending()) timer_.start();
}

void AdmissionQueue::shed_client(Queue& queue, ShedCause cause) {
  service_.screening.record_shed(cause);
  enable_reset_on_close(queue.front().socket.get());
  queue.pop_front();
}

void AdmissionQueue::admit_client(Queue& queue) {
  WaitingClient client = std::move(queue.front());
  queue.pop_front();
  admission_times_.emplace(++last_admission_id_, get_current_time());
  start_connection_(std::move(client.socket), client.peer, last_admission_id_);
}

void AdmissionQueue::expire_clients(TimePoint current_time) {
  const auto has_waited = [&](const Queue& queue, Duration duration) {
    return !queue.empty() && current_time - queue.front().accept_time > duration;
  };
  const Duration hold_timeout = service_.settings.hold_timeout;
  for (Queue* queue : {&queues_[Neighbours], &queues_[Attackers]}) {
    while (has_waited(*queue, std::min(kMaxWait, hold_timeout))) {
      if (service_.screening.get_clients().is_hostile(queue->front().peer.address(),
                                                      current_time)) {
        shed_client(*queue, ShedCause::HostileClient);
      } else {
        queues_[Overdue].push_back(std::move(queue->front()));
        queue->pop_front();
      }
    }
  }
  while (has_waited(queues_[Overdue], hold_timeout))
    shed_client(queues_[Overdue], ShedCause::HoldTimeout);
  while (has_waited(queues_[Hostile], kMaxWait))
    shed_client(queues_[Hostile], ShedCause::HostileClient);
}

void AdmissionQueue::admit_clients() {
  const TimePoint current_time = get_current_time();
  while (!admission_times_.empty() &&
         current_time - admission_times_.begin()->second > kMaxWindowAge)
    admission_times_.erase(admission_times_.begin());
  Duration wait_duration{};
  const bool is_shared =
      service_.screening.get_clients().is_in_benign_subnet(last_client_, current_time);
  expire_clients(current_time);
  for (const Queue& queue : queues_) {
    if (!queue.empty())
      wait_duration = std::max(wait_duration, current_time - queue.front().accept_time);
  }
  service_.screening.record_wait(wait_duration);
  const std::size_t window = service_.screening.get_flood_control().update_connection_window(
      admission_times_.size(), wait_duration, is_shared, current_time);
  for (Queue& queue : queues_) {
    while (!queue.empty() && service_.has_session_capacity() &&
           (admission_times_.size() < window || minimum_budget_.try_take_tokens(current_time)))
      admit_client(queue);
    if (!queue.empty()) timer_.start_if_idle(kPollInterval);
  }
}

}  // namespace tocsin

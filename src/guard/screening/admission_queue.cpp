#include "guard/screening/admission_queue.h"

#include "platform/clock.h"

namespace tocsin {
namespace {

// Young connections and input that awaits a verdict count towards a window. The small one applies
// once a queue has formed, and leaves workers free even in a service that has only eight.
constexpr std::size_t kWindowCount = 24;
constexpr std::size_t kCongestedWindowCount = 4;
// So idle connections cannot keep the window closed.
constexpr Duration kMaxYoungAge = std::chrono::milliseconds(100);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

}  // namespace

AdmissionQueue::AdmissionQueue(ServiceContext& service)
    : service_(service), timer_(service.resources.loop, [this] { admit_clients(); }) {}

void AdmissionQueue::add_connection(const asio::ip::address& client,
                                    std::unique_ptr<Connection> connection) {
  const TimePoint current_time = get_current_time();
  auto& [suspects, attackers] = queues_;
  const bool is_attacker = service_.screening.get_policy().get_addresses().classify_address(
                               client, current_time) == AddressClass::Attacker;
  (is_attacker ? attackers : suspects).push_back({std::move(connection), client, current_time});
  admit_clients();
  if (4 * (suspects.size() + attackers.size()) > service_.resources.get_session_limit(service_))
    shed_client(attackers.empty() ? suspects : attackers, ShedCause::ConnectionLimit);
}

void AdmissionQueue::end_connection(std::uint64_t admission_id) {
  if (admission_id != 0 && timer_.is_pending()) timer_.start();
  admission_times_.erase(admission_id);
}

void AdmissionQueue::shed_client(Queue& queue, ShedCause cause) {
  service_.screening.record_shed(cause);
  queue.pop_front();
}

void AdmissionQueue::admit_clients() {
  const TimePoint current_time = get_current_time();
  while (!admission_times_.empty() &&
         current_time - admission_times_.begin()->second > kMaxYoungAge)
    admission_times_.erase(admission_times_.begin());
  const ScreeningPipeline& screening = service_.screening;
  const auto has_window_capacity = [&](const WaitingClient& client) {
    const std::size_t young_count = admission_times_.size();
    // Without contention the queue drains a window at a time, so that the service can keep up.
    if (!screening.must_limit_connections(client.address, current_time))
      return young_count < kWindowCount;
    const std::size_t job_count = screening.get_suspect_job_count();
    const bool is_congested = queues_[0].size() + queues_[1].size() > 1 ||
                              job_count >= kCongestedWindowCount ||
                              screening.is_flooded(current_time);
    return young_count + job_count < (is_congested ? kCongestedWindowCount : kWindowCount) ||
           minimum_budget_.try_take_tokens(current_time);
  };
  for (Queue& queue : queues_) {
    while (!queue.empty() &&
           current_time - queue.front().accept_time > service_.settings.hold_timeout)
      shed_client(queue, ShedCause::HoldTimeout);
    while (!queue.empty() && service_.has_session_capacity() &&
           has_window_capacity(queue.front())) {
      WaitingClient client = std::move(queue.front());
      queue.pop_front();
      admission_times_.emplace(++last_admission_id_, current_time);
      client.connection->start_connection(last_admission_id_);
    }
    if (!queue.empty()) timer_.start_if_idle(kPollInterval);
  }
}

}  // namespace tocsin

#include "guard/kernel/linux/delivery_queue.h"

#include <atomic>

#include "platform/clock.h"

namespace tocsin {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kPollInterval = milliseconds(1);
// A flood may keep the kernel's queue from ever being empty.
constexpr Duration kMaxRelayDelay = seconds(1);
// If a release stalls, as when the guard or the loader fails, new input waits this long for it.
constexpr Duration kDatagramOrderTimeout = seconds(10);
constexpr Duration kConnectionOrderTimeout = seconds(2);
constexpr std::size_t kOrderedDatagramBytes = 4096;  // An Ethernet frame, with its overhead.
// A socket can close this long before the agent reports the end of the service.
constexpr Duration kStopReportDelay = seconds(1);
// The first request of a released connection follows within this time, and has waited too.
constexpr Duration kFirstRequestDelay = seconds(1);

}  // namespace

const QueuedPacket* DeliveryQueue::Receiver::find_first_packet() const {
  if (!datagrams.empty()) return &datagrams.front();
  return requests.get_packets().empty() ? nullptr : &requests.get_packets().front();
}

QueuedPacket DeliveryQueue::Receiver::take_first_packet() {
  if (datagrams.empty()) return requests.take_first();
  QueuedPacket packet = std::move(datagrams.front());
  datagrams.pop_front();
  return packet;
}

DeliveryQueue::DeliveryQueue(ServiceContext& service, RelayClient& relay, ServiceControl& control,
                             Handlers handlers)
    : service_(service),
      relay_(relay),
      control_(control),
      handlers_(std::move(handlers)),
      timer_(service.resources.loop, [this] { deliver_packets(); }) {
  timer_.start();  // An earlier guard may have started an ordering.
}

DeliveryQueue::~DeliveryQueue() {
  for (auto& [key, receiver] : receivers_) {
    for (QueuedPacket& packet : receiver.datagrams) packet.repeat();
  }
}

void DeliveryQueue::add_packet(QueuedPacket packet) {
  packet.approve(service_.screening_generation);
  const std::optional<SocketStatus> socket = relay_.query_receiver(packet);
  insert_packet(std::move(packet), socket);
}

void DeliveryQueue::insert_packet(QueuedPacket packet, const std::optional<SocketStatus>& socket) {
  const FlowLocation location = packet.get_location();
  Receiver& receiver = receivers_[{location.namespace_cookie, packet.get_protocol(),
                                   location.flow.service_port, socket ? socket->cookie : 0}];
  if (receiver.find_first_packet() == nullptr) timer_.start();
  if (packet.get_protocol() == Protocol::Tcp)
    return receiver.requests.add_request(std::move(packet));
  insert_by_arrival(receiver.datagrams, std::move(packet));
}

void DeliveryQueue::start_ordering(Protocol protocol) {
  if (!relay_.has_channel()) return;
  const TimePoint current_time = get_current_time();
  if (protocol == Protocol::Tcp) {
    store_shared(control_.connection_order_deadline_ns,
                 to_kernel_time(current_time + kConnectionOrderTimeout));
  } else {
    store_shared(control_.order_deadline_ns, to_kernel_time(current_time + kDatagramOrderTimeout));
    store_shared(control_.ordered_datagram_count,
                 static_cast<__s64>(relay_.get_spare_bytes() / kOrderedDatagramBytes));
  }
  timer_.start_if_idle();
}

void DeliveryQueue::deliver_packets() {
  const std::int64_t ordered_count = load_shared(control_.ordered_datagram_count);
  const TimePoint current_time = get_current_time();
  // The kernel may have discarded a held datagram, which then returns and must keep its position.
  // This also reads the datagrams that were queued for their order.
  const bool is_recent = current_time < burst_time_ + kMaxRelayDelay;
  if ((is_recent || ordered_count > 0) && !relay_.confirm_requests(burst_number_) && is_recent)
    return timer_.start(kPollInterval);
  for (auto& [key, receiver] : receivers_) deliver_burst(key, receiver, current_time);
  std::erase_if(receivers_, [](const auto& entry) {
    return entry.second.find_first_packet() == nullptr && entry.second.connection_window.is_empty();
  });
  const bool is_idle = relay_.has_handled_request(relay_.get_last_request_number());
  const bool is_ordering = end_ordering(is_idle ? ordered_count : 0);
  if (is_ordering || !receivers_.empty()) timer_.start_if_idle(kPollInterval);
}

// New datagrams may pass the guard once all earlier ones have reached their sockets. The kernel has
// queued none since the caller read ordered_datagram_count if it is unchanged.
bool DeliveryQueue::end_ordering(std::int64_t ordered_datagram_count) {
  const auto has_receiver = [&](Protocol protocol) {
    return std::ranges::any_of(
        receivers_, [&](const auto& entry) { return std::get<Protocol>(entry.first) == protocol; });
  };
  if (!has_receiver(Protocol::Tcp) && load_shared(control_.connection_order_deadline_ns) != 0)
    store_shared(control_.connection_order_deadline_ns, 0);
  std::atomic_ref count(control_.ordered_datagram_count);
  if (__s64 expected_count = ordered_datagram_count;
      expected_count > 0 && !has_receiver(Protocol::Udp))
    count.compare_exchange_strong(expected_count, 0);
  return count.load() > 0 &&
         to_kernel_time(get_current_time()) < load_shared(control_.order_deadline_ns);
}

const QueuedPacket* DeliveryQueue::find_valid_packet(Receiver& receiver, TimePoint current_time) {
  while (const QueuedPacket* packet = receiver.find_first_packet()) {
    const bool is_datagram = packet->get_protocol() == Protocol::Udp;
    if (packet->is_expired(service_.settings, current_time)) {
      receiver.take_first_packet().expire(service_.counters);
    } else if (handlers_.must_hold(*packet) ||
               (is_datagram && !packet->is_approved_in(service_.screening_generation))) {
      handlers_.on_revocation(receiver.take_first_packet());
    } else {
      return packet;
    }
  }
  return nullptr;
}

void DeliveryQueue::deliver_burst(const Key& key, Receiver& receiver, TimePoint current_time) {
  const auto& [namespace_cookie, protocol, port, socket_cookie] = key;
  const int diagnostics_socket = relay_.get_diagnostics_socket({namespace_cookie});
  receiver.connection_window.update_handshakes(
      diagnostics_socket, current_time, [&](std::uint32_t request_number) {
        return !relay_.has_channel() || relay_.has_handled_request(request_number);
      });
  const QueuedPacket* packet = find_valid_packet(receiver, current_time);
  if (packet == nullptr) return;
  // Before the query, so that a datagram that arrives meanwhile is counted.
  const std::size_t pending_bytes =
      protocol == Protocol::Udp ? relay_.estimate_pending_bytes(port) : 0;
  std::optional<SocketStatus> socket = relay_.query_receiver(*packet);
  // After a restart the packets move to the queues of the new sockets.
  while (socket && socket->cookie != socket_cookie) {
    insert_packet(receiver.take_first_packet(), socket);
    if ((packet = find_valid_packet(receiver, current_time)) == nullptr) return;
    socket = relay_.query_receiver(*packet);
  }
  if (!socket) {
    if (!receiver.absence_time) receiver.absence_time = current_time;
    const Duration timeout =
        service_.has_backend() ? kStopReportDelay : Duration(TOCSIN_MAX_RESTART_NS);
    if (diagnostics_socket >= 0 && current_time < *receiver.absence_time + timeout) return;
    // The kernel refuses it. Without a channel, the relay keeps a datagram for the next one.
    receiver.take_first_packet().accept();
    return timer_.start();
  }
  receiver.absence_time.reset();
  // Retransmissions that overtook the queue would exceed those limits.
  if (protocol == Protocol::Tcp && accept_limiter_.has_limit() && packet->was_held())
    start_ordering(Protocol::Tcp);
  DatagramWindow datagram_window(*socket, pending_bytes);
  for (; packet != nullptr; packet = find_valid_packet(receiver, current_time)) {
    if (protocol == Protocol::Udp ? !datagram_window.reserve_capacity(packet->get_header())
                                  : !receiver.connection_window.has_capacity(*socket) ||
                                        !accept_limiter_.has_capacity(relay_, current_time))
      return;
    accept_first_packet(receiver, current_time);
  }
}

void DeliveryQueue::accept_first_packet(Receiver& receiver, TimePoint current_time) {
  QueuedPacket packet = receiver.take_first_packet();
  const bool was_held = packet.was_held();
  if (packet.get_protocol() == Protocol::Udp) {
    packet.accept();
    if (!was_held) return;
    burst_time_ = current_time;
    burst_number_ = relay_.get_last_request_number();
    return store_shared(control_.order_deadline_ns,
                        to_kernel_time(current_time + kDatagramOrderTimeout));
  }
  const FlowLocation location = packet.get_location();
  packet.advance_timestamp(current_time);
  packet.accept();
  receiver.connection_window.add_handshake(location.flow, location.interface_index,
                                           relay_.get_last_request_number(), current_time);
  accept_limiter_.add_connection(location, relay_.get_last_request_number(), current_time);
  if (accept_limiter_.has_limit()) start_ordering(Protocol::Tcp);
  if (!was_held) return;
  service_.screening.handle_backlog_release(kFirstRequestDelay);
  if (!receiver.connection_window.is_mostly_unanswered()) start_ordering(Protocol::Tcp);
}

void DeliveryQueue::visit_packets(const std::function<void(const QueuedPacket&)>& visitor) const {
  for (const auto& [key, receiver] : receivers_) {
    std::ranges::for_each(receiver.datagrams, visitor);
    std::ranges::for_each(receiver.requests.get_packets(), visitor);
  }
}

}  // namespace tocsin

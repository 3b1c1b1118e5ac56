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
constexpr std::size_t kMinOrderedCount = 256;
constexpr std::size_t kMinSpareDivisor = 12;  // Of the limit on waiting input.
constexpr Duration kStallTimeout = seconds(1);
constexpr Duration kMaxSettlingDuration = seconds(5);
// A socket can close this long before the agent reports the end of the service.
constexpr Duration kStopReportDelay = seconds(1);
// The first request of a released connection follows within this time, and has waited too.
constexpr Duration kFirstRequestDelay = seconds(1);

}  // namespace

const QueuedPacket* DeliveryQueue::Receiver::find_first_packet() const {
  if (!datagrams.empty()) return &datagrams.front();
  const auto& packets =
      (requests.get_packets().empty() ? abandoned_requests : requests).get_packets();
  return packets.empty() ? nullptr : &packets.front();
}

QueuedPacket DeliveryQueue::Receiver::take_first_packet() {
  if (datagrams.empty())
    return (requests.get_packets().empty() ? abandoned_requests : requests).take_first();
  QueuedPacket packet = std::move(datagrams.front());
  datagrams.pop_front();
  return packet;
}

bool DeliveryQueue::Receiver::continue_release() {
  const std::size_t packet_count = datagrams.size() + requests.get_packets().size();
  if (packet_count == 0) return false;
  if (find_first_packet()->was_held())
    max_ordered_count =
        std::max(max_ordered_count.value_or(0), 2 * packet_count + kMinOrderedCount);
  if (packet_count > max_ordered_count) max_ordered_count.reset();
  return max_ordered_count.has_value();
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

// Every socket on the port gets a broadcast, so the look-up can return another program's.
std::optional<SocketStatus> DeliveryQueue::find_receiver(Protocol protocol,
                                                         const FlowLocation& location) const {
  const auto is_own = [this](const SocketStatus& socket) {
    return load_shared(control_.receiver_cookies[socket.cookie % kReceiverCookieCount]) ==
           socket.cookie;
  };
  const std::optional<SocketStatus> found = relay_.query_receiver(protocol, location);
  if (!found || protocol != Protocol::Udp || is_own(*found)) return found;
  std::vector<SocketStatus> sockets =
      list_receivers(relay_.get_diagnostics_socket(location), Protocol::Udp, found->port);
  const auto has_same_cgroup = [&](const SocketStatus& socket) {
    return socket.cgroup_id == found->cgroup_id;
  };
  if (std::ranges::all_of(sockets, has_same_cgroup)) return found;
  std::erase_if(sockets, std::not_fn(is_own));
  if (std::ranges::any_of(sockets, has_same_cgroup)) return found;
  // A window for one datagram, whose delivery shows the service's socket.
  if (sockets.empty()) return SocketStatus{.cookie = found->cookie};
  return std::ranges::max(sockets, {}, &SocketStatus::used_capacity);
}

void DeliveryQueue::add_packet(QueuedPacket packet) {
  packet.approve(service_.screening_generation);
  const std::optional<SocketStatus> socket =
      find_receiver(packet.get_protocol(), packet.get_location());
  insert_packet(std::move(packet), socket);
}

void DeliveryQueue::insert_packet(QueuedPacket packet, const std::optional<SocketStatus>& socket) {
  const FlowLocation location = packet.get_location();
  Receiver& receiver = receivers_[{location.namespace_cookie, packet.get_protocol(),
                                   location.flow.service_port, socket ? socket->cookie : 0}];
  receiver.last_location = location;
  if (receiver.find_first_packet() == nullptr) {
    receiver.progress_time = get_current_time();
    timer_.start();
  }
  if (packet.get_protocol() == Protocol::Udp) {
    // A socket that is not read must leave memory for the input of the others.
    if (socket && !packet.was_held() &&
        relay_.get_spare_bytes() < relay_.get_queue_limit() / kMinSpareDivisor &&
        get_current_time() > receiver.progress_time + kStallTimeout)
      return relay_.record_lost_datagram(LossCause::MemoryLimit);
    return insert_by_arrival(receiver.datagrams, std::move(packet));
  }
  receiver.abandoned_requests.erase_request(location.flow);
  receiver.requests.add_request(std::move(packet));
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
  std::erase_if(receivers_, [&](const auto& entry) {
    const auto& [key, receiver] = entry;
    const Protocol protocol = std::get<Protocol>(key);
    if (receiver.find_first_packet() != nullptr) return false;
    if (!is_settling(protocol, receiver, current_time))
      return receiver.connection_window.is_empty();
    if (protocol == Protocol::Tcp) start_ordering(protocol);
    return false;
  });
  const bool is_idle = relay_.has_handled_request(relay_.get_last_request_number());
  const bool is_ordering = end_ordering(is_idle ? ordered_count : 0);
  if (is_ordering || !receivers_.empty()) timer_.start_if_idle(kPollInterval);
}

bool DeliveryQueue::is_settling(Protocol protocol, const Receiver& receiver,
                                TimePoint current_time) const {
  if (!receiver.max_ordered_count || current_time > receiver.progress_time + kMaxSettlingDuration)
    return false;
  if (protocol == Protocol::Udp && !relay_.has_handled_request(burst_number_)) return true;
  const std::optional<SocketStatus> socket = find_receiver(protocol, receiver.last_location);
  return socket && socket->used_capacity > socket->capacity / 8;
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
      receiver.take_first_packet().expire();
    } else if (handlers_.must_hold(*packet) ||
               (is_datagram && !packet->is_approved_in(service_.screening_generation))) {
      handlers_.on_revocation(receiver.take_first_packet());
    } else if (!receiver.requests.get_packets().empty() && packet->is_abandoned(current_time)) {
      receiver.abandoned_requests.add_request(receiver.requests.take_first());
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
  std::optional<SocketStatus> socket = find_receiver(protocol, packet->get_location());
  // After a restart the packets move to the queues of the new sockets.
  while (socket && socket->cookie != socket_cookie) {
    insert_packet(receiver.take_first_packet(), socket);
    if ((packet = find_valid_packet(receiver, current_time)) == nullptr) return;
    socket = find_receiver(protocol, packet->get_location());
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
  protocol == Protocol::Udp
      ? deliver_datagrams(receiver, DatagramWindow(*socket, pending_bytes), current_time)
      : deliver_connections(receiver, *socket, current_time);
}

void DeliveryQueue::deliver_datagrams(Receiver& receiver, DatagramWindow window,
                                      TimePoint current_time) {
  const bool is_release = receiver.continue_release();
  const std::uint32_t previous_number = relay_.get_last_request_number();
  while (const QueuedPacket* packet = find_valid_packet(receiver, current_time)) {
    if (!window.reserve_capacity(packet->get_header())) break;
    receiver.take_first_packet().accept();
    receiver.progress_time = current_time;
  }
  if (!is_release || relay_.get_last_request_number() == previous_number) return;
  burst_time_ = current_time;
  burst_number_ = relay_.get_last_request_number();
  start_ordering(Protocol::Udp);
}

void DeliveryQueue::deliver_connections(Receiver& receiver, const SocketStatus& listener,
                                        TimePoint current_time) {
  ConnectionWindow& window = receiver.connection_window;
  const bool is_ordered = receiver.continue_release() && !window.is_mostly_unanswered();
  if (is_ordered) start_ordering(Protocol::Tcp);
  while (const QueuedPacket* first_packet = find_valid_packet(receiver, current_time)) {
    using Share = ConnectionWindow::Share;
    const bool is_abandoned = first_packet->is_abandoned(current_time);
    const Share share = is_ordered ? Share::Whole : Share::Half;
    if (!window.has_capacity(listener, is_abandoned ? Share::Quarter : share) ||
        !accept_limiter_.reserve_capacity(relay_, first_packet->get_location(), current_time))
      return;
    QueuedPacket packet = receiver.take_first_packet();
    if (packet.was_held() && !is_abandoned)
      service_.screening.handle_backlog_release(kFirstRequestDelay);
    const FlowLocation location = packet.get_location();
    receiver.progress_time = current_time;
    packet.advance_timestamp(current_time);
    packet.accept();
    window.add_handshake(location.flow, location.interface_index, relay_.get_last_request_number(),
                         current_time);
  }
}

void DeliveryQueue::visit_packets(const std::function<void(const QueuedPacket&)>& visitor) const {
  for (const auto& [key, receiver] : receivers_) {
    std::ranges::for_each(receiver.datagrams, visitor);
    std::ranges::for_each(receiver.requests.get_packets(), visitor);
    std::ranges::for_each(receiver.abandoned_requests.get_packets(), visitor);
  }
}

}  // namespace tocsin

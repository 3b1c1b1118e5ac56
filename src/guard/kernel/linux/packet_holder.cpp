#include "guard/kernel/linux/packet_holder.h"

#include <atomic>

#include "guard/kernel/linux/datagram_pacer.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// It exceeds TCP's longest retransmission timeout, so a live client always has a copy in the queue.
constexpr Duration kSegmentTimeout = seconds(150);
constexpr Duration kExpiryInterval = seconds(1);
constexpr Duration kActivationInterval = seconds(1);
constexpr Duration kListenerPollInterval = milliseconds(5);
// A flood may keep a queue from ever being empty.
constexpr Duration kMaxRelayDelay = seconds(1);
// If the guard or the loader fails at an opening, new datagrams wait for it this long at most.
constexpr Duration kMaxOrderPeriod = seconds(10);
constexpr std::size_t kOrderedDatagramBytes = 4096;  // An Ethernet frame, with its overhead.
// A dying process keeps its listener this long after its crash, unless the agent reports its end.
constexpr Duration kExitDelay = milliseconds(20);
// A service that the agent reports as running this long after a crash has restarted or survived.
constexpr Duration kSurvivalPeriod = seconds(1);

}  // namespace

PacketHolder::PacketHolder(ServiceContext& service, RelayClient& relay, ServiceControl& control,
                           std::function<bool(const PacketHeader&)> must_hold,
                           std::function<void(QueuedPacket)> pass_datagram)
    : service_(service),
      relay_(relay),
      control_(control),
      must_hold_(std::move(must_hold)),
      pass_datagram_(std::move(pass_datagram)),
      datagram_timer_(service.resources.loop, [this] { release_datagrams(); }),
      connection_timer_(service.resources.loop, [this] { release_connections(); }),
      expiry_timer_(service.resources.loop, [this] { drop_expired_input(); }),
      activation_timer_(service.resources.loop, [this] { repeat_activations(); }) {}

PacketHolder::~PacketHolder() {
  for (QueuedPacket& packet : datagrams_) packet.repeat();
}

void PacketHolder::hold_input(QueuedPacket packet) {
  ++service_.counters.held_count;
  activate_service(packet);
  if (packet.get_protocol() == Protocol::Udp) {
    datagrams_.push_back(std::move(packet));
  } else {
    segment_flows_.insert(packet.get_header().flow);
    segments_.emplace_back(std::move(packet)).discard_bytes();
  }
  start_expiry_timer();
}

void PacketHolder::release_datagram(QueuedPacket packet) {
  const auto position = std::ranges::upper_bound(datagrams_, packet.get_arrival_time(), {},
                                                 &QueuedPacket::get_arrival_time);
  datagrams_.insert(position, std::move(packet));
  has_datagram_backlog_ = true;
  datagram_timer_.start_if_idle();
  start_expiry_timer();
}

void PacketHolder::activate_service(const QueuedPacket& packet) {
  const std::uint16_t port = packet.get_header().flow.service_port;
  if (service_.has_backend() || !activated_ports_.insert(port).second) return;
  relay_.activate_service(port);
  activation_timer_.start_if_idle(kActivationInterval);
}

// The service may have been stopping at the previous request.
void PacketHolder::repeat_activations() {
  activated_ports_.clear();
  for (const auto* packets : {&segments_, &datagrams_, &connections_}) {
    for (const QueuedPacket& packet : *packets) activate_service(packet);
  }
}

void PacketHolder::start_expiry_timer() {
  expiry_timer_.start_if_idle(std::min(kExpiryInterval, service_.settings.hold_timeout));
}

void PacketHolder::prepare_release() {
  if (has_datagram_backlog_ || !relay_.has_channel() ||
      std::ranges::all_of(datagrams_, must_hold_, &QueuedPacket::get_header))
    return;
  has_datagram_backlog_ = true;
  store_shared(control_.order_deadline_ns, to_kernel_time(get_current_time() + kMaxOrderPeriod));
  store_shared(control_.ordered_datagram_count,
               static_cast<__s64>(relay_.get_spare_bytes() / kOrderedDatagramBytes));
}

void PacketHolder::release_input() {
  for (QueuedPacket& packet : std::exchange(segments_, {})) {
    if (must_hold_(packet.get_header())) {
      segments_.push_back(std::move(packet));
    } else {
      segment_flows_.extract(packet.get_header().flow);
      packet.repeat();
    }
  }
  if (!datagrams_.empty()) datagram_timer_.start_if_idle();
  if (!service_.has_backend()) activation_timer_.start_if_idle();
}

void PacketHolder::release_datagrams() {
  std::atomic_ref ordered_count(control_.ordered_datagram_count);
  __s64 expected_count = ordered_count.load();
  // This reads the queues. The socket's buffer does not show a burst that the loader has yet to
  // release.
  const TimePoint current_time = get_current_time();
  const bool is_confirmed = relay_.confirm_requests(burst_number_);
  if (!is_confirmed && current_time < burst_time_ + kMaxRelayDelay)
    return datagram_timer_.start(DatagramPacer::kInterval);
  const std::size_t held_count = datagrams_.size();
  has_datagram_backlog_ = !release_burst(current_time);
  // New datagrams may pass the guard once all earlier ones have reached the service's socket.
  if (has_datagram_backlog_ ||
      (expected_count > 0 && (datagrams_.size() != held_count ||
                              !ordered_count.compare_exchange_strong(expected_count, 0))))
    datagram_timer_.start(DatagramPacer::kInterval);
}

bool PacketHolder::release_burst(TimePoint current_time) {
  std::optional<DatagramPacer> pacer;
  for (auto packet = datagrams_.begin(); packet != datagrams_.end();) {
    const PacketHeader& header = packet->get_header();
    if (must_hold_(header)) {
      ++packet;
      continue;
    }
    if (!pacer) pacer.emplace(relay_, *packet);
    if (!pacer->reserve_capacity(header.payload_length)) return false;
    pass_datagram_(std::move(*packet));
    packet = datagrams_.erase(packet);
    burst_time_ = current_time;
    burst_number_ = relay_.get_last_request_number();
  }
  return true;
}

void PacketHolder::drop_expired_input() {
  const TimePoint current_time = get_current_time();
  while (!segments_.empty() &&
         segments_.front().get_arrival_time() + kSegmentTimeout <= current_time) {
    segment_flows_.extract(segments_.front().get_header().flow);
    segments_.pop_front();
  }
  const Duration timeout = service_.settings.hold_timeout;
  while (!datagrams_.empty() && datagrams_.front().get_arrival_time() + timeout <= current_time) {
    datagrams_.pop_front();
    ++service_.counters.hold_timeout_count;
    ++service_.counters.dropped_datagram_count;
  }
  if (!segments_.empty() || !datagrams_.empty()) start_expiry_timer();
}

void PacketHolder::hold_connection(QueuedPacket packet) {
  activate_service(packet);
  connections_.push_back(std::move(packet));
  connection_timer_.start_if_idle();
}

void PacketHolder::handle_service_start() {
  service_start_time_ = get_current_time();
  if (!connections_.empty()) connection_timer_.start();
}

bool PacketHolder::is_service_listening(const QueuedPacket& packet, TimePoint current_time) const {
  const TimePoint crash_time(Duration(load_shared(control_.counters.crash_time_ns)));
  if (current_time >
      std::min(crash_time, packet.get_arrival_time()) + Duration(TOCSIN_MAX_RESTART_NS))
    return true;
  if (!service_.has_backend()) return false;
  // The look-up misses a listener that is bound to an interface.
  const FlowLocation location = packet.get_location();
  const TimePoint start_time = std::min(crash_time, packet.get_arrival_time());
  if (current_time < start_time + kSurvivalPeriod &&
      (current_time < start_time + kExitDelay ||
       !count_free_backlog_slots(relay_.get_diagnostics_socket(location),
                                 get_service_endpoint(location.flow).data())))
    return false;
  if (service_start_time_ > crash_time || current_time > crash_time + kSurvivalPeriod)
    store_shared(control_.policy.recovery_time_ns, crash_time.time_since_epoch().count());
  return true;
}

void PacketHolder::release_connections() {
  const TimePoint current_time = get_current_time();
  std::set<std::uint16_t> closed_ports;  // The later connections to a port keep their order.
  for (QueuedPacket& packet : std::exchange(connections_, {})) {
    const std::uint16_t port = packet.get_header().flow.service_port;
    if (!closed_ports.contains(port) && is_service_listening(packet, current_time)) {
      packet.accept();
    } else {
      closed_ports.insert(port);
      connections_.push_back(std::move(packet));
    }
  }
  if (!connections_.empty()) connection_timer_.start(kListenerPollInterval);
}

std::size_t PacketHolder::count_flows() const {
  std::set<FlowKey> flows;
  for (const auto* entries : {&segments_, &datagrams_, &connections_}) {
    for (const QueuedPacket& packet : *entries) flows.insert(packet.get_header().flow);
  }
  return flows.size();
}

}  // namespace tocsin

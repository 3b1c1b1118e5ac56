#include "guard/kernel/linux/packet_holder.h"

#include "guard/kernel/linux/datagram_pacer.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// It exceeds TCP's longest retransmission timeout, so a live client always has a copy in the queue.
constexpr Duration kSegmentTimeout = seconds(150);
constexpr Duration kExpiryInterval = seconds(1);
constexpr Duration kListenerPollInterval = milliseconds(5);
// Other requests may keep the channel from ever being empty.
constexpr Duration kMaxRelayDelay = seconds(1);
// A dying process keeps its listener this long after its crash, unless the agent reports its end.
constexpr Duration kExitDelay = milliseconds(20);
// A service that the agent reports as running this long after a crash has restarted or survived.
constexpr Duration kSurvivalPeriod = seconds(1);

}  // namespace

PacketHolder::PacketHolder(ServiceContext& service, RelayClient& relay, ServiceControl& control,
                           std::function<bool(const PacketHeader&)> must_hold)
    : service_(service),
      relay_(relay),
      control_(control),
      must_hold_(std::move(must_hold)),
      datagram_timer_(service.resources.loop, [this] { release_datagrams(); }),
      connection_timer_(service.resources.loop, [this] { release_connections(); }),
      expiry_timer_(service.resources.loop, [this] { drop_expired_input(); }) {}

void PacketHolder::hold_input(QueuedPacket packet) {
  ++service_.counters.held_count;
  if (packet.get_protocol() == Protocol::Tcp) segment_flows_.insert(packet.get_header().flow);
  (packet.get_protocol() == Protocol::Udp ? datagrams_ : segments_)
      .push_back({get_current_time(), std::move(packet)});
  expiry_timer_.start_if_idle(std::min(kExpiryInterval, service_.settings.hold_timeout));
}

void PacketHolder::release_input() {
  for (Entry& entry : std::exchange(segments_, {})) {
    if (must_hold_(entry.packet.get_header())) {
      segments_.push_back(std::move(entry));
    } else {
      segment_flows_.extract(entry.packet.get_header().flow);
      entry.packet.repeat();
    }
  }
  if (!datagrams_.empty()) datagram_timer_.start_if_idle();
}

void PacketHolder::release_datagrams() {
  // The socket's buffer does not show a burst that the loader has yet to release.
  const TimePoint current_time = get_current_time();
  if (current_time < burst_time_ + kMaxRelayDelay && relay_.has_unread_requests())
    return datagram_timer_.start(DatagramPacer::kInterval);
  std::optional<DatagramPacer> pacer;
  for (auto entry = datagrams_.begin(); entry != datagrams_.end();) {
    const PacketHeader& header = entry->packet.get_header();
    if (must_hold_(header)) {
      ++entry;
      continue;
    }
    if (!pacer) pacer.emplace(relay_, entry->packet);
    if (!pacer->reserve_capacity(header.payload_length))
      return datagram_timer_.start(DatagramPacer::kInterval);
    entry->packet.repeat();
    entry = datagrams_.erase(entry);
    burst_time_ = current_time;
  }
}

void PacketHolder::drop_expired_input() {
  const TimePoint current_time = get_current_time();
  while (!segments_.empty() && segments_.front().arrival_time + kSegmentTimeout <= current_time) {
    segment_flows_.extract(segments_.front().packet.get_header().flow);
    segments_.pop_front();
  }
  const Duration timeout = service_.settings.hold_timeout;
  while (!datagrams_.empty() && datagrams_.front().arrival_time + timeout <= current_time) {
    datagrams_.pop_front();
    ++service_.counters.hold_timeout_count;
    ++service_.counters.dropped_datagram_count;
  }
  if (!segments_.empty() || !datagrams_.empty())
    expiry_timer_.start(std::min(kExpiryInterval, timeout));
}

void PacketHolder::hold_connection(QueuedPacket packet) {
  connections_.push_back({get_current_time(), std::move(packet)});
  connection_timer_.start_if_idle();
}

void PacketHolder::handle_service_start() {
  service_start_time_ = get_current_time();
  if (!connections_.empty()) connection_timer_.start();
}

bool PacketHolder::is_service_listening(const Entry& entry, TimePoint current_time) const {
  const TimePoint crash_time(Duration(load_shared(control_.counters.crash_time_ns)));
  if (current_time > std::min(crash_time, entry.arrival_time) + Duration(TOCSIN_MAX_RESTART_NS))
    return true;
  if (!service_.has_backend()) return false;
  // The look-up misses a listener that is bound to an interface.
  const FlowLocation location = entry.packet.get_location();
  const TimePoint start_time = std::min(crash_time, entry.arrival_time);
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
  for (Entry& entry : std::exchange(connections_, {})) {
    const std::uint16_t port = entry.packet.get_header().flow.service_port;
    if (!closed_ports.contains(port) && is_service_listening(entry, current_time)) {
      entry.packet.accept();
    } else {
      closed_ports.insert(port);
      connections_.push_back(std::move(entry));
    }
  }
  if (!connections_.empty()) connection_timer_.start(kListenerPollInterval);
}

std::size_t PacketHolder::count_flows() const {
  std::set<FlowKey> flows;
  for (const auto* entries : {&segments_, &datagrams_, &connections_}) {
    for (const Entry& entry : *entries) flows.insert(entry.packet.get_header().flow);
  }
  return flows.size();
}

}  // namespace tocsin

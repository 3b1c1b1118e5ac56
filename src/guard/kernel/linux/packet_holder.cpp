#include "guard/kernel/linux/packet_holder.h"

#include "platform/clock.h"

namespace tocsin {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kExpiryInterval = seconds(1);
constexpr Duration kActivationInterval = seconds(1);
constexpr Duration kListenerPollInterval = milliseconds(5);
// The kernel knows the server only once the observer has found it. Another process that dies keeps
// its listener this long after its crash.
constexpr Duration kExitDelay = milliseconds(20);
// A service that the agent reports as running this long after a crash has restarted or survived.
constexpr Duration kSurvivalPeriod = seconds(1);
// The rest of a released request follows within this time, and has waited too.
constexpr Duration kRemainingInputDelay = seconds(1);

}  // namespace

PacketHolder::PacketHolder(ServiceContext& service, RelayClient& relay, ServiceControl& control,
                           std::function<Admission(const QueuedPacket&)> admit_packet,
                           std::function<void(QueuedPacket)> pass_input)
    : service_(service),
      relay_(relay),
      control_(control),
      admit_packet_(std::move(admit_packet)),
      must_hold_(
          [this](const QueuedPacket& packet) { return admit_packet_(packet) == Admission::Hold; }),
      pass_input_(std::move(pass_input)),
      delivery_queue_(service, relay, control,
                      {must_hold_, std::bind_front(&PacketHolder::return_input, this)}),
      datagram_timer_(service.resources.loop, [this] { release_datagrams(); }),
      connection_timer_(service.resources.loop, [this] { release_connections(); }),
      expiry_timer_(service.resources.loop, [this] { drop_expired_input(); }),
      activation_timer_(service.resources.loop, [this] { repeat_activations(); }) {}

PacketHolder::~PacketHolder() {
  for (QueuedPacket& packet : datagrams_) packet.repeat();
}

void PacketHolder::hold_input(QueuedPacket packet) {
  ++service_.counters.held_count;
  store_packet(std::move(packet));
}

void PacketHolder::return_input(QueuedPacket packet) {
  (packet.get_protocol() == Protocol::Udp ? datagram_timer_ : connection_timer_).start_if_idle();
  store_packet(std::move(packet));
}

void PacketHolder::store_packet(QueuedPacket packet) {
  activate_service(packet);
  start_expiry_timer();
  packet.mark_held();
  packet.revoke_approval();
  if (packet.get_protocol() == Protocol::Udp)
    return insert_by_arrival(datagrams_, std::move(packet));
  if (packet.is_connection_request()) return connections_.add_request(std::move(packet));
  const FlowKey flow = packet.get_header().flow;
  if (const auto entry = segments_.find(flow); entry != segments_.end())
    return entry->second.add_segment(std::move(packet));
  segments_.emplace(flow, HeldSegments(std::move(packet)));
}

void PacketHolder::add_connection(QueuedPacket packet) {
  activate_service(packet);
  start_expiry_timer();
  connections_.add_request(std::move(packet));
  connection_timer_.start_if_idle();
}

void PacketHolder::visit_packets(const std::function<void(const QueuedPacket&)>& visitor) const {
  for (const auto& [flow, segments] : segments_) visitor(segments.get_first_segment());
  std::ranges::for_each(datagrams_, visitor);
  std::ranges::for_each(connections_.get_packets(), visitor);
  delivery_queue_.visit_packets(visitor);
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
  visit_packets([this](const QueuedPacket& packet) { activate_service(packet); });
}

void PacketHolder::start_expiry_timer() {
  expiry_timer_.start_if_idle(std::min(kExpiryInterval, service_.settings.hold_timeout));
}

void PacketHolder::prepare_release() {
  if (!std::ranges::all_of(datagrams_, must_hold_)) delivery_queue_.start_ordering(Protocol::Udp);
  if (!std::ranges::all_of(connections_.get_packets(), must_hold_))
    delivery_queue_.start_ordering(Protocol::Tcp);
}

void PacketHolder::release_input() {
  std::vector<std::pair<TimePoint, FlowKey>> flows;
  for (const auto& [flow, segments] : segments_) {
    if (!must_hold_(segments.get_first_segment()))
      flows.emplace_back(segments.get_start_time(), flow);
  }
  std::ranges::sort(flows);
  for (const auto& [start_time, flow] : flows) release_segments(flow);
  release_datagrams();
  release_connections();
  if (!service_.has_backend()) activation_timer_.start_if_idle();
}

void PacketHolder::release_earlier_input(const QueuedPacket& packet) {
  if (packet.get_protocol() == Protocol::Tcp) return release_segments(packet.get_header().flow);
  if (datagram_timer_.is_pending() || (!datagrams_.empty() && !must_hold_(datagrams_.back())))
    release_datagrams();
}

void PacketHolder::release_segments(const FlowKey& flow) {
  auto entry = segments_.extract(flow);
  if (!entry) return;
  service_.screening.handle_backlog_release(kRemainingInputDelay);
  // Without a framing, screening can separate a request from a later exploit only by their packets.
  const bool should_merge = admit_packet_(entry.mapped().get_first_segment()) == Admission::Serve;
  for (QueuedPacket& packet : entry.mapped().take_segments(get_current_time(), should_merge))
    pass_input_(std::move(packet));
}

void PacketHolder::release_datagrams() {
  datagram_timer_.cancel();
  for (QueuedPacket& packet : std::exchange(datagrams_, {}))
    must_hold_(packet) ? insert_by_arrival(datagrams_, std::move(packet))
                       : pass_input_(std::move(packet));
}

void PacketHolder::drop_expired_input() {
  const TimePoint current_time = get_current_time();
  // A client that has closed its socket gives up retransmitting, and these are then the only copy.
  if (relay_.get_spare_bytes() == 0) {
    service_.counters.hold_timeout_count += std::erase_if(segments_, [&](const auto& entry) {
      return entry.second.get_last_arrival_time() + QueuedPacket::kSegmentTimeout <= current_time;
    });
  }
  const auto is_expired = [&](const QueuedPacket& packet) {
    return packet.is_expired(service_.settings, current_time);
  };
  connections_.take_if(is_expired);
  for (; !datagrams_.empty() && is_expired(datagrams_.front()); datagrams_.pop_front())
    datagrams_.front().expire();
  if (!segments_.empty() || !datagrams_.empty() || !connections_.get_packets().empty())
    start_expiry_timer();
}

void PacketHolder::handle_service_start() { service_start_time_ = get_current_time(); }

bool PacketHolder::is_service_listening(const QueuedPacket& packet, TimePoint current_time) const {
  const TimePoint crash_time(Duration(load_shared(control_.counters.crash_time_ns)));
  const TimePoint start_time = std::min(crash_time, packet.get_arrival_time());
  if (current_time > start_time + Duration(TOCSIN_MAX_RESTART_NS)) return true;
  if (!service_.has_backend()) return false;
  // The server's listener stays open while its core is dumped and its memory is freed.
  const TimePoint failure_time(Duration(load_shared(control_.counters.server_failure_time_ns)));
  if (service_start_time_ < failure_time) return false;
  if (current_time < start_time + kExitDelay) return false;
  if (current_time < start_time + kSurvivalPeriod &&
      !relay_.query_receiver(Protocol::Tcp, packet.get_location()))
    return false;
  if (service_start_time_ > crash_time || current_time > crash_time + kSurvivalPeriod)
    store_shared(control_.policy.recovery_time_ns, crash_time.time_since_epoch().count());
  return true;
}

void PacketHolder::release_connections() {
  const TimePoint current_time = get_current_time();
  std::set<std::uint16_t> closed_ports;  // The later connections to a port keep their order.
  const auto may_pass = [&](QueuedPacket& packet) {
    if (must_hold_(packet)) return false;
    const std::uint16_t port = packet.get_header().flow.service_port;
    if (!closed_ports.contains(port) && is_service_listening(packet, current_time)) return true;
    closed_ports.insert(port);
    if (!service_.has_backend()) packet.mark_held();
    return false;
  };
  for (QueuedPacket& packet : connections_.take_if(may_pass)) pass_input_(std::move(packet));
  if (!closed_ports.empty()) connection_timer_.start(kListenerPollInterval);
}

std::size_t PacketHolder::count_flows() const {
  std::set<FlowKey> flows;
  visit_packets([&](const QueuedPacket& packet) { flows.insert(packet.get_header().flow); });
  return flows.size();
}

}  // namespace tocsin

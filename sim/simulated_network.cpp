#include "sim/simulated_network.h"

#include <cassert>
#include <utility>

#include "sim/hostile/behaviour.h"
#include "transport/transport.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSignCost = 60us;
constexpr Duration kVerifyCost = 140us;
constexpr int kHandshakeFlightCount = 5;
// The Hello and the answer to the peer's Hello, which are not trickled.
constexpr std::size_t kAdmissionMessageCount = 2;

Bytes compute_signature(HostIndex signer, ByteView statement) {
  Bytes signature;
  append_big_endian(signature, overlay::mix_bits(std::hash<ByteView>{}(statement) + signer));
  signature.resize(64);
  return signature;
}

}  // namespace

SimulatedNetwork::SimulatedNetwork(World& world, HostIndex self)
    : world_(world), self_(self), membership_(world.get_membership()) {}

SimulatedNetwork::Notification SimulatedNetwork::handle_event(const Event& event) {
  if (event.type == EventType::Timer) {
    if (current_time_ < timer_event_time_) return {};
    timer_event_time_ = kNever;
    const bool is_due = timer_deadline_ <= current_time_;
    set_timer(is_due ? kNever : timer_deadline_);
    return {.is_timer_due = is_due};
  }
  if (event.is_datagram()) return receive_datagram(event);
  const auto peer = to_roster_index(event.peer);
  if (peer && event.type == EventType::Connect) return accept_connection(event, *peer);

  const auto found = connections_.find(event.peer);
  if (!peer || found == connections_.end() || found->second.identifier != event.identifier) {
    if (event.type != EventType::Close && event.type != EventType::DialTimeout &&
        event.type != EventType::TrickleTimer) {
      Connection unknown{event.identifier};
      send_segment(event.peer, unknown, EventType::Close);
    }
    return {};
  }
  Connection& connection = found->second;
  if (event.type == EventType::Data || event.type == EventType::Fragment) {
    return receive_data(event, *peer, connection);
  }
  if (event.type == EventType::TrickleTimer) {
    send_segment(event.peer, connection,
                 event.payload.empty() ? EventType::Fragment : EventType::Data, event.payload);
    return {};
  }
  if (event.type == EventType::Accept) {
    charge_transfer(event.peer, world_.get_settings().costs.handshake, kHandshakeFlightCount);
    connection.is_established = true;
    connection.establish_time = current_time_;
    return {.peer = *peer, .is_connected = true};
  }
  if (event.type == EventType::DialTimeout && connection.is_established) return {};
  connections_.erase(found);
  return {.peer = *peer, .is_disconnected = true};
}

SimulatedNetwork::Notification SimulatedNetwork::accept_connection(const Event& event,
                                                                   HostIndex peer) {
  charge_transfer(event.peer, world_.get_settings().costs.handshake, kHandshakeFlightCount);
  const TimePoint dial_time{Duration(load_big_endian<std::uint64_t>(event.payload))};
  Connection& connection = connections_[event.peer];
  if (connection.is_established) {
    // The dialler gave this attempt up in favour of the current connection.
    if (dial_time < (connection.is_outbound ? connection.establish_time : connection.dial_time))
      return {};
  } else if (connection.is_outbound && self_ < event.peer &&
             dial_time - connection.dial_time < current_time_ - dial_time) {
    return {};  // Of two simultaneous dials, that of the lower index wins.
  }
  const bool was_established = connection.is_established;
  connection = {event.identifier, true, false, dial_time, current_time_};
  send_segment(event.peer, connection, EventType::Accept);
  return {.peer = peer, .is_disconnected = was_established, .is_connected = true};
}

SimulatedNetwork::Notification SimulatedNetwork::receive_data(const Event& event, HostIndex peer,
                                                              Connection& connection) {
  charge_transfer(event.peer, world_.get_settings().costs.message);
  if (event.type == EventType::Data) {
    connection.frame_start_time = kNever;
    return {.peer = peer, .has_message = true};
  }
  connection.frame_start_time = std::min(connection.frame_start_time, current_time_);
  if (current_time_ - connection.frame_start_time < TransportLimits().frame_timeout) return {};
  close_link(event.peer);
  return {.peer = peer, .is_disconnected = true};
}

SimulatedNetwork::Notification SimulatedNetwork::receive_datagram(const Event& event) {
  if (membership_ == nullptr) return {};
  ++datagram_counts_[static_cast<std::uint8_t>(event.payload.front())];
  charge_transfer(event.peer, world_.get_settings().costs.datagram);
  if (event.type == EventType::PlainDatagram) return {.datagram_security = DatagramSecurity::Plain};
  const auto peer = to_roster_index(event.peer);
  if (!peer) return {};
  return {.peer = *peer, .datagram_security = DatagramSecurity::Sealed};
}

void SimulatedNetwork::set_membership(std::shared_ptr<const overlay::Membership> membership) {
  membership_ = std::move(membership);
  std::vector<HostIndex> closing;
  for (const auto& [host, connection] : connections_) {
    if (!connection.is_established || !to_roster_index(host)) closing.push_back(host);
  }
  for (const HostIndex host : closing) close_link(host);
}

std::vector<HostIndex> SimulatedNetwork::list_connected_peers() const {
  std::vector<HostIndex> peers;
  for (const auto& [host, connection] : connections_) {
    if (connection.is_established) peers.push_back(to_roster_index(host).value());
  }
  return peers;
}

void SimulatedNetwork::close_all_links(bool notifies_peers) {
  while (notifies_peers && !connections_.empty()) close_link(connections_.begin()->first);
  connections_.clear();
  membership_ = nullptr;
  timer_deadline_ = timer_event_time_ = kNever;
}

void SimulatedNetwork::connect_peer(HostIndex peer) {
  const HostIndex destination = to_world_index(peer);
  const std::uint64_t identifier = std::uint64_t{self_} << 32 | ++dial_count_;
  if (!connections_.try_emplace(destination, Connection{identifier, false, true, current_time_})
           .second) {
    return;
  }
  const TimePoint timeout_time = current_time_ + kHandshakeTimeout;
  Event event{current_time_, EventType::Connect, destination, self_, identifier};
  append_big_endian<std::uint64_t>(event.payload, current_time_.time_since_epoch().count());
  const Path path = world_.get_path(self_, destination);
  Uplink& uplink = world_.get_uplink(self_);
  const std::uint64_t initial_bytes = uplink.wan_byte_count;
  event.time = world_.get_network().transmit_handshake(uplink, path, current_time_);
  count_bytes(path, uplink.wan_byte_count - initial_bytes);
  connections_[destination].last_arrival_time = event.time;
  if (event.time < timeout_time) world_.post_event(self_, std::move(event));
  world_.post_event(self_, {timeout_time, EventType::DialTimeout, self_, destination, identifier});
}

void SimulatedNetwork::send_message(HostIndex peer, ByteView message) {
  const auto found = connections_.find(to_world_index(peer));
  if (found == connections_.end() || !found->second.is_established) return;
  auto& [destination, connection] = *found;
  if (++connection.sent_message_count > kAdmissionMessageCount && is_trickling_) {
    return trickle_message(destination, connection, message);
  }
  send_segment(found->first, found->second, EventType::Data, message);
}

void SimulatedNetwork::send_datagram(HostIndex peer, ByteView payload, DatagramSecurity security) {
  const HostIndex destination = to_world_index(peer);
  assert(destination != self_ && !payload.empty() && payload.size() <= kMaxDatagramBytes);
  const Duration agent_delay =
      charge_transfer(destination, world_.get_settings().costs.datagram) - current_time_;
  const Path path = world_.get_path(self_, destination);
  const std::size_t byte_count = payload.size() + get_datagram_overhead_bytes(security);
  count_bytes(path, byte_count);
  const TimePoint arrival_time = world_.get_network().transmit_datagram(
      world_.get_uplink(self_), path, byte_count, current_time_);
  if (arrival_time == kNever) return;
  const EventType type =
      security == DatagramSecurity::Plain ? EventType::PlainDatagram : EventType::SealedDatagram;
  world_.post_event(self_, {arrival_time + agent_delay, type, destination, self_,
                            path.distance == Distance::Wan ? byte_count : 0, Bytes(payload)});
}

bool SimulatedNetwork::is_delivery_stalled(HostIndex peer) {
  const auto found = connections_.find(to_world_index(peer));
  return found != connections_.end() &&
         found->second.last_arrival_time >
             current_time_ + world_.get_settings().network.wan_round_trip + 20ms;
}

Bytes SimulatedNetwork::sign_statement(ByteView statement) {
  charge_agent(kSignCost);
  return compute_signature(self_, statement);
}

bool SimulatedNetwork::verify_statement(HostIndex signer, ByteView statement, ByteView signature) {
  charge_agent(kVerifyCost);
  return signature == compute_signature(to_world_index(signer), statement);
}

std::optional<Bytes> SimulatedNetwork::compute_peer_mac(HostIndex peer, ByteView message) {
  return compute_signature(self_ ^ to_world_index(peer), message);
}

void SimulatedNetwork::set_timer(TimePoint deadline) {
  timer_deadline_ = deadline;
  if (deadline >= timer_event_time_) return;
  timer_event_time_ = std::max(deadline, current_time_);
  world_.post_event(self_, {timer_event_time_, EventType::Timer, self_});
}

void SimulatedNetwork::trickle_message(HostIndex destination, Connection& connection,
                                       ByteView message) {
  TimePoint& time = connection.trickle_end_time;
  time = std::max(time, current_time_);
  for (std::size_t byte_count = message.size() + kFramingBytes; byte_count > 0; --byte_count) {
    time += hostile::kTrickleByteInterval;
    world_.post_event(self_, {time, EventType::TrickleTimer, self_, destination,
                              connection.identifier, byte_count == 1 ? Bytes(message) : Bytes()});
  }
}

void SimulatedNetwork::send_segment(HostIndex destination, Connection& connection, EventType type,
                                    ByteView payload) {
  const Duration agent_delay =
      charge_transfer(destination, world_.get_settings().costs.message) - current_time_;
  const Path path = world_.get_path(self_, destination);
  Uplink& uplink = world_.get_uplink(self_);
  const std::uint64_t initial_bytes = uplink.wan_byte_count;
  const TimePoint arrival_time =
      world_.get_network().transmit_message(uplink, path, payload.size(), current_time_);
  count_bytes(path, uplink.wan_byte_count - initial_bytes);
  connection.last_arrival_time = std::max(
      connection.last_arrival_time, arrival_time == kNever ? kNever : arrival_time + agent_delay);
  world_.post_event(self_, {connection.last_arrival_time, type, destination, self_,
                            connection.identifier, Bytes(payload)});
}

void SimulatedNetwork::close_link(HostIndex destination) {
  const auto found = connections_.find(destination);
  if (found == connections_.end()) return;
  if (found->second.is_established) send_segment(destination, found->second, EventType::Close);
  connections_.erase(found);
}

TimePoint SimulatedNetwork::charge_agent(Duration cost) {
  agent_cpu_time_ += cost;
  const Machine* machine = world_.find_shared_machine(self_);
  agent_idle_time_ = std::max(agent_idle_time_, current_time_) +
                     (machine != nullptr ? machine->estimate_duration(cost) : cost);
  return agent_idle_time_;
}

TimePoint SimulatedNetwork::charge_transfer(HostIndex peer, Duration cost, int message_count) {
  const bool is_tunnelled = world_.get_path(self_, peer).distance != Distance::Loopback;
  return charge_agent(cost +
                      (is_tunnelled ? message_count : 0) * world_.get_settings().costs.tunnel);
}

HostIndex SimulatedNetwork::to_world_index(HostIndex peer) const {
  if (membership_ == world_.get_membership()) return peer;
  return world_.get_membership()->find_host(membership_->get_member(peer).host_id).value();
}

// A stopped host has no roster, and so refuses every connection.
std::optional<HostIndex> SimulatedNetwork::to_roster_index(HostIndex host) const {
  if (membership_ == world_.get_membership()) return host;
  if (membership_ == nullptr) return std::nullopt;
  return membership_->find_host(world_.get_membership()->get_member(host).host_id);
}

void SimulatedNetwork::count_bytes(const Path& path, std::size_t byte_count) {
  if (is_honest_) world_.count_honest_bytes(path, byte_count);
}

}  // namespace tocsin::sim

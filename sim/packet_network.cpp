#include "sim/packet_network.h"

#include <cstring>

namespace tocsin::sim {
namespace {

// SYN, SYN-ACK, and three TLS flights, of which the last carries the link's Hello.
constexpr std::array<std::size_t, 5> kFlightBytes{1, 1, kHandshakeFlightBytes,
                                                  kHandshakeFlightBytes, kHandshakeFlightBytes};
constexpr std::size_t kWindowBytes = kInitialWindowSegmentCount * kSegmentBytes;
constexpr Duration kTimerTick = std::chrono::milliseconds(4);
constexpr int kMaxOrphanTimeoutCount = 8;  // Linux's tcp_orphan_retries.

// Linux's timer wheel at 250 Hz: a timer fires on a tick, or on every eighth if it is over 252 ms.
// The offset stands for the drift between the ticks and the scan traffic.
TimePoint align_to_tick(TimePoint start_time, Duration timeout) {
  const Duration granularity = timeout > 63 * kTimerTick ? 8 * kTimerTick : kTimerTick;
  const Duration time = ((start_time + timeout).time_since_epoch() / granularity + 1) * granularity;
  return TimePoint(time + Duration(overlay::mix_bits(time.count()) % (kTimerTick.count() / 4)));
}

}  // namespace

PacketNetwork::PacketNetwork(const NetworkModel& model, const overlay::Membership& membership,
                             EventQueue& queue, std::uint64_t seed)
    : model_(model), membership_(membership), queue_(queue), random_(seed) {}

void PacketNetwork::limit_links(const PacketLimit& limit, TimePoint current_time) {
  policers_.clear();
  for (HostIndex host = 0; host < membership_.get_host_count(); ++host) {
    policers_.try_emplace(membership_.get_member(host).site_index, limit, current_time);
  }
}

void PacketNetwork::send_event(Event event) {
  if (event.type == EventType::Connect) {
    connections_[event.identifier] = {{event.peer, event.host}, event.time + kHandshakeTimeout};
  }
  const auto found = connections_.find(event.identifier);
  if (found == connections_.end()) return;
  Connection& connection = found->second;
  connection.is_closed |= event.type == EventType::Close;
  const Sender sender{event.identifier, connection, event.peer == connection.hosts[0] ? 0U : 1U,
                      event.time};
  const std::size_t byte_count =
      event.type == EventType::Connect ? kFlightBytes[0] : event.payload.size() + kFramingBytes;
  write_message(sender, byte_count, std::move(event));
}

void PacketNetwork::handle_event(const Event& event) {
  const auto found = connections_.find(event.identifier);
  if (found == connections_.end()) return;
  Step step{};
  std::memcpy(&step, event.payload.data(), sizeof(step));
  const Sender sender{event.identifier, found->second, step.side, event.time};
  switch (step.type) {
    case StepType::Flush:
      return flush_stream(sender);
    case StepType::Arrival:
      if (!admit_packet(sender)) {
        ++counters_.dropped_count;
        return;
      }
      if (step.end_offset > step.start_offset) receive_data(sender, step);
      return receive_acknowledgement(sender.get_reverse(), step);
    case StepType::Timeout:
      if (sender.get_stream().retransmission_time == event.time) handle_timeout(sender);
      return;
    case StepType::DelayedAcknowledgement:
      if (sender.get_stream().acknowledgement_time != event.time) return;
      return send_acknowledgement(sender.get_reverse());
  }
}

bool PacketNetwork::is_delivery_stalled(std::uint64_t identifier, HostIndex sender) const {
  const auto found = connections_.find(identifier);
  if (found == connections_.end()) return true;
  const Stream& stream = found->second.streams[found->second.hosts[0] == sender ? 0 : 1];
  return stream.acknowledged_offset == 0 || stream.timeout_count > 0;
}

void PacketNetwork::schedule_step(const Sender& sender, TimePoint time, Step step) {
  step.side = sender.side;
  Event event{time, EventType::Packet, 0, 0, sender.identifier, Bytes(sizeof(step), '\0')};
  std::memcpy(event.payload.data(), &step, sizeof(step));
  queue_.push_event(std::move(event));
}

// The flush is a later event, so the messages of one handler share a packet.
void PacketNetwork::write_message(const Sender& sender, std::size_t byte_count, Event event) {
  Stream& stream = sender.get_stream();
  stream.written_offset += byte_count;
  stream.undelivered_messages.push_back({stream.written_offset, std::move(event)});
  schedule_step(sender, sender.time, {StepType::Flush});
}

void PacketNetwork::flush_stream(const Sender& sender) {
  Stream& stream = sender.get_stream();
  // After a timeout the congestion window is one packet.
  while (stream.send_offset < stream.written_offset &&
         stream.send_offset - stream.acknowledged_offset <
             (stream.timeout_count > 0 ? 1 : kWindowBytes)) {
    const std::uint64_t start_offset = stream.send_offset;
    stream.send_offset = std::min(stream.written_offset, start_offset + kSegmentBytes);
    if (start_offset < stream.max_sent_offset) {
      ++counters_.retransmission_count;
    } else if (sender.connection.flight_index < kFlightBytes.size()) {
      ++counters_.handshake_count;
    } else {
      ++counters_.data_count;
    }
    stream.max_sent_offset = std::max(stream.max_sent_offset, stream.send_offset);
    send_packet(sender, {.start_offset = start_offset, .end_offset = stream.send_offset});
  }
  if (stream.retransmission_time == kNever && stream.acknowledged_offset < stream.send_offset) {
    restart_timer(sender);
  }
}

void PacketNetwork::send_packet(const Sender& sender, Step packet) {
  Stream& inbound = sender.get_reverse().get_stream();
  inbound.acknowledgement_time = kNever;
  packet.type = StepType::Arrival;
  packet.acknowledged_offset = inbound.received_offset;
  schedule_step(sender, sender.time + model_.get_settings().wan_round_trip / 2, packet);
}

void PacketNetwork::send_acknowledgement(const Sender& sender, bool reports_gap) {
  ++counters_.acknowledgement_count;
  send_packet(sender, {.reports_gap = reports_gap});
}

bool PacketNetwork::admit_packet(const Sender& sender) {
  const auto& hosts = sender.connection.hosts;
  const Path path{hosts[sender.side], hosts[1 - sender.side], Distance::Wan};
  if (model_.is_cut(path, sender.time) || model_.draw_loss(random_, path)) return false;
  const auto policer = policers_.find(membership_.get_member(path.destination).site_index);
  return policer == policers_.end() || policer->second.admit_packet(sender.time);
}

void PacketNetwork::receive_acknowledgement(const Sender& receiver, const Step& packet) {
  Stream& stream = receiver.get_stream();
  if (packet.acknowledged_offset > stream.acknowledged_offset) {
    stream.acknowledged_offset = packet.acknowledged_offset;
    stream.send_offset = std::max(stream.send_offset, stream.acknowledged_offset);
    stream.timeout_count = 0;
    stream.retransmission_time = kNever;
  }
  if (packet.reports_gap && stream.acknowledged_offset >= stream.recovery_offset) {
    stream.recovery_offset = stream.max_sent_offset;
    stream.send_offset = stream.acknowledged_offset;
  }
  flush_stream(receiver);
}

void PacketNetwork::receive_data(const Sender& sender, const Step& packet) {
  Stream& stream = sender.get_stream();
  const bool has_gap = packet.start_offset > stream.received_offset;
  if (has_gap || packet.end_offset <= stream.received_offset) {
    return send_acknowledgement(sender.get_reverse(), has_gap);
  }
  stream.received_offset = packet.end_offset;
  if (stream.acknowledgement_time == kNever) {
    stream.acknowledgement_time = sender.time + model_.get_settings().tcp.acknowledgement_delay;
    schedule_step(sender, stream.acknowledgement_time, {StepType::DelayedAcknowledgement});
  } else if (packet.end_offset - packet.start_offset == kSegmentBytes) {
    send_acknowledgement(sender.get_reverse());
  }
  for (auto& messages = stream.undelivered_messages;
       !messages.empty() && messages.front().end_offset <= stream.received_offset;
       messages.pop_front()) {
    deliver_message(sender, std::move(messages.front().event));
  }
}

void PacketNetwork::deliver_message(const Sender& sender, Event event) {
  Connection& connection = sender.connection;
  if (event.type == EventType::Connect) {
    if (sender.time >= connection.handshake_deadline) return;
    // A new connection acknowledges at once. The SYN-ACK is the acknowledgement of the SYN.
    if (connection.flight_index > 0) send_acknowledgement(sender.get_reverse());
    if (++connection.flight_index < kFlightBytes.size()) {
      return write_message(sender.get_reverse(), kFlightBytes[connection.flight_index],
                           std::move(event));
    }
  }
  event.time = sender.time;
  queue_.push_event(std::move(event));
}

void PacketNetwork::handle_timeout(const Sender& sender) {
  const Connection& connection = sender.connection;
  Stream& stream = sender.get_stream();
  const bool has_dial_failed =
      connection.flight_index < kFlightBytes.size() && sender.time >= connection.handshake_deadline;
  if (has_dial_failed || (connection.is_closed && stream.timeout_count >= kMaxOrphanTimeoutCount)) {
    connections_.erase(sender.identifier);
    return;
  }
  ++stream.timeout_count;
  stream.send_offset = stream.acknowledged_offset;
  stream.retransmission_time = kNever;
  flush_stream(sender);
}

void PacketNetwork::restart_timer(const Sender& sender) {
  Stream& stream = sender.get_stream();
  const NetworkSettings& settings = model_.get_settings();
  const Duration first_timeout = stream.acknowledged_offset == 0
                                     ? kSynTimeout
                                     : settings.tcp.min_timeout + settings.wan_round_trip;
  const Duration timeout = settings.tcp.compute_timeout(first_timeout, stream.timeout_count);
  stream.retransmission_time = settings.shares_kernel
                                   ? align_to_tick(sender.time, timeout)
                                   : sender.time + timeout + random_.draw_duration(kTimerTick);
  schedule_step(sender, stream.retransmission_time, {StepType::Timeout});
}

}  // namespace tocsin::sim

#include "sim/network_model.h"

#include "overlay/context.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

// IP and TCP headers, and half an acknowledgement.
constexpr std::size_t kPacketOverheadBytes = 78;
constexpr Duration kMaxQueueDelay = scenario::LinkQueue::kMaxDelay;
constexpr int kMaxTransmissionCount = 16;

}  // namespace

Duration TcpTimers::compute_timeout(Duration first_timeout, int timeout_count) const {
  return overlay::compute_backoff(first_timeout, timeout_count, max_timeout);
}

TimePoint NetworkModel::transmit_message(Uplink& uplink, const Path& path, std::size_t byte_count,
                                         TimePoint send_time) const {
  byte_count += kFramingBytes;
  const Duration round_trip = get_round_trip(path);
  const TimePoint last_packet_time = transmit_packet(
      uplink, path, byte_count % kSegmentBytes, send_time, settings_.tcp.min_timeout + round_trip);
  if (last_packet_time == kNever || byte_count < kSegmentBytes) return last_packet_time;

  // Full segments are recovered by fast retransmit. The last one shares the first window's round.
  Duration window_delay = -round_trip;
  std::size_t transmission_count = 0;
  std::size_t window = 10;
  for (std::size_t remaining = byte_count / kSegmentBytes; remaining > 0;
       window_delay += round_trip) {
    const std::size_t sent_count = std::min(window, remaining);
    std::size_t lost_count = 0;
    for (std::size_t index = 0; index < sent_count; ++index) {
      if (draw_loss(uplink.random, path)) ++lost_count;
    }
    remaining -= sent_count - lost_count;
    transmission_count += sent_count;
    window = lost_count > 0 ? std::max<std::size_t>(window / 2, 4) : window * 2;
  }
  const TimePoint departure_time = occupy_uplink(
      uplink, path, transmission_count * (kSegmentBytes + kPacketOverheadBytes), send_time);
  return std::max(last_packet_time + window_delay, departure_time + round_trip / 2);
}

TimePoint NetworkModel::transmit_handshake(Uplink& uplink, const Path& path,
                                           TimePoint dial_time) const {
  // Later flights see the queue as it is now, and are charged now.
  Uplink future_uplink{overlay::RandomGenerator(uplink.random.draw_integer()), uplink.queue};
  TimePoint time = transmit_packet(uplink, path, 0, dial_time, kSynTimeout);
  for (int flight = 0; flight < 4; ++flight) {
    if (time > dial_time + kHandshakeTimeout) return kNever;
    const bool is_tls = flight > 0;
    if (is_tls) static_cast<void>(occupy_uplink(uplink, path, kHandshakeFlightBytes, dial_time));
    time = transmit_packet(future_uplink, path, 0, time,
                           is_tls ? settings_.tcp.min_timeout + get_round_trip(path) : kSynTimeout);
  }
  return time;
}

TimePoint NetworkModel::transmit_datagram(Uplink& uplink, const Path& path, std::size_t byte_count,
                                          TimePoint send_time) const {
  std::optional<TimePoint> departure_time = send_time;
  if (path.distance == Distance::Wan) {
    departure_time = uplink.queue.admit_packet(byte_count, send_time);
    if (!departure_time) return kNever;
    uplink.wan_byte_count += byte_count;
  }
  const bool is_dropped = std::ranges::any_of(partitions_, [&](const Partition& partition) {
    return send_time >= partition.start_time && send_time < partition.end_time &&
           partition.is_cut(path.source, path.destination);
  });
  if (is_dropped || draw_loss(uplink.random, path)) return kNever;
  const Duration one_way = get_round_trip(path) / 2;
  return *departure_time + one_way + uplink.random.draw_duration(one_way / 10);
}

TimePoint NetworkModel::transmit_packet(Uplink& uplink, const Path& path, std::size_t byte_count,
                                        TimePoint send_time, Duration timeout) const {
  // A full queue drops the share of the backlog that it cannot hold. Senders back off, so
  // that share is limited to half, and the loss lasts until the whole backlog has been sent.
  const Duration backlog =
      occupy_uplink(uplink, path, byte_count + kPacketOverheadBytes, send_time) - send_time;
  const Duration one_way = get_round_trip(path) / 2;
  TimePoint time = send_time;
  for (int attempt = 0; attempt < kMaxTransmissionCount; ++attempt) {
    const Duration queue_delay = std::max(backlog - (time - send_time), 0ns);
    const bool overflows =
        queue_delay > kMaxQueueDelay &&
        uplink.random.draw_duration(std::min(queue_delay, 2 * kMaxQueueDelay)) > kMaxQueueDelay;
    if (!overflows && !is_cut(path, time) && !draw_loss(uplink.random, path)) {
      return time + std::min(queue_delay, kMaxQueueDelay) + one_way +
             uplink.random.draw_duration(one_way / 10);
    }
    time += settings_.tcp.compute_timeout(timeout, attempt);
  }
  return kNever;
}

TimePoint NetworkModel::occupy_uplink(Uplink& uplink, const Path& path, std::size_t byte_count,
                                      TimePoint send_time) const {
  if (path.distance != Distance::Wan) return send_time;
  uplink.wan_byte_count += byte_count;
  return uplink.queue.add_bytes(byte_count, send_time);
}

// TCP needs acknowledgements, so a cut in one direction stops both.
bool NetworkModel::is_cut(const Path& path, TimePoint time) const {
  return std::any_of(partitions_.begin(), partitions_.end(), [&](const Partition& partition) {
    return time >= partition.start_time && time < partition.end_time &&
           (partition.is_cut(path.source, path.destination) ||
            partition.is_cut(path.destination, path.source));
  });
}

bool NetworkModel::draw_loss(overlay::RandomGenerator& random, const Path& path) const {
  if (path.distance == Distance::Loopback) return false;
  return random.draw_fraction() <
         (path.distance == Distance::Wan ? settings_.wan_loss : settings_.lan_loss);
}

}  // namespace tocsin::sim

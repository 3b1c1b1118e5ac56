#pragma once

#include <chrono>
#include <functional>
#include <vector>

#include "overlay/hashing.h"
#include "scenario/link_queue.h"
#include "sim/event_queue.h"

namespace tocsin::sim {

inline constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);
inline constexpr Duration kSynTimeout = std::chrono::seconds(1);
inline constexpr std::size_t kSegmentBytes = 1448;
inline constexpr std::size_t kFramingBytes = 27;  // TLS record and frame header.
inline constexpr std::size_t kHandshakeFlightBytes = 600;

// The defaults are those of a Linux socket without options.
struct TcpTimers {
  Duration min_timeout = std::chrono::milliseconds(200);
  Duration max_timeout = std::chrono::seconds(120);

  // The retransmission timeout that follows `timeout_count` consecutive timeouts.
  [[nodiscard]] Duration compute_timeout(Duration first_timeout, int timeout_count) const;
};

// The effect of the transport's socket options on Linux 6.15 and later.
inline constexpr TcpTimers kTunedTcpTimers{std::chrono::milliseconds(20), std::chrono::seconds(1)};

struct NetworkSettings {
  Duration lan_round_trip = std::chrono::microseconds(200);
  Duration wan_round_trip = std::chrono::microseconds(200);
  double lan_loss = 0;  // Per packet.
  double wan_loss = 0;
  double wan_megabits_per_second = 10'000;  // Of each site's link, each way.
  TcpTimers tcp;
};

// Drops the packets from `source` to `destination` for which `is_cut` holds, during an interval.
struct Partition {
  TimePoint start_time;
  TimePoint end_time;
  std::function<bool(HostIndex source, HostIndex destination)> is_cut;
};

// The sending side of one site.
struct Uplink {
  overlay::RandomGenerator random;
  scenario::LinkQueue queue;
  std::uint64_t wan_byte_count = 0;  // At the IP layer, with TLS records and acknowledgements.
};

enum class Distance : std::uint8_t { Loopback, Lan, Wan };

struct Path {
  HostIndex source = 0;
  HostIndex destination = 0;
  Distance distance = Distance::Lan;
};

// Computes when TCP delivers data, without an event per packet. It models propagation with 10%
// jitter, a site's uplink queue, retransmission timeouts with exponential backoff, and
// slow start with a window that halves on loss. Thread-safe between calls to add_partition().
class NetworkModel {
 public:
  explicit NetworkModel(const NetworkSettings& settings) : settings_(settings) {}

  // Retransmissions are computed in advance, so the end of a partition must be known at its start.
  void add_partition(Partition partition) { partitions_.push_back(std::move(partition)); }

  // Both return kNever if TCP gives up.
  [[nodiscard]] TimePoint transmit_message(Uplink& uplink, const Path& path, std::size_t byte_count,
                                           TimePoint send_time) const;
  // When the server completes the TCP and TLS handshakes.
  [[nodiscard]] TimePoint transmit_handshake(Uplink& uplink, const Path& path,
                                             TimePoint dial_time) const;
  // `byte_count` includes all headers. Returns kNever if the datagram is lost.
  [[nodiscard]] TimePoint transmit_datagram(Uplink& uplink, const Path& path,
                                            std::size_t byte_count, TimePoint send_time) const;

  void set_wan_loss(double loss_share) { settings_.wan_loss = loss_share; }

 private:
  [[nodiscard]] bool is_cut(const Path& path, TimePoint time) const;
  [[nodiscard]] bool draw_loss(overlay::RandomGenerator& random, const Path& path) const;
  [[nodiscard]] TimePoint transmit_packet(Uplink& uplink, const Path& path, std::size_t byte_count,
                                          TimePoint send_time, Duration timeout) const;
  // When the bytes have left the uplink.
  [[nodiscard]] TimePoint occupy_uplink(Uplink& uplink, const Path& path, std::size_t byte_count,
                                        TimePoint send_time) const;
  [[nodiscard]] Duration get_round_trip(const Path& path) const {
    if (path.distance == Distance::Loopback) return std::chrono::microseconds(50);
    return path.distance == Distance::Wan ? settings_.wan_round_trip : settings_.lan_round_trip;
  }

  NetworkSettings settings_;
  std::vector<Partition> partitions_;
};

}  // namespace tocsin::sim

#include "network_hooks/linux/paced_release.h"

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "platform/clock.h"
#include "platform/linux/network/socket_status.h"

namespace tocsin {
namespace {

constexpr Duration kReleaseTimeout = std::chrono::seconds(5);
constexpr Duration kStallTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(1);
// Older packets are accepted together.
constexpr std::uint32_t kMaxPacedIdCount = 1 << 16;

using PortSet = std::set<std::uint16_t>;

// A socket that the service does not read must not delay the input of the others.
class StallDetector {
 public:
  // Call it at each reading of the socket's status.
  [[nodiscard]] bool is_stalled(const SocketStatus& socket) {
    Progress& progress = progress_[socket.cookie];
    const std::size_t previous_capacity =
        std::exchange(progress.used_capacity, socket.used_capacity);
    if (socket.used_capacity < previous_capacity || 2 * socket.used_capacity < socket.capacity)
      progress.time = get_current_time();
    return get_current_time() > progress.time + kStallTimeout;
  }

 private:
  struct Progress {
    std::size_t used_capacity = SIZE_MAX;
    TimePoint time;
  };

  std::map<std::uint64_t, Progress> progress_;  // By cookie.
};

bool has_half_full_buffer(int diagnostics_socket, const PortSet& ports, StallDetector& stalls) {
  const std::uint16_t port = ports.size() == 1 ? *ports.begin() : 0;
  return !ports.empty() &&
         std::ranges::any_of(list_receivers(diagnostics_socket, Protocol::Udp, port),
                             [&](const SocketStatus& socket) {
                               return ports.contains(socket.port) && !stalls.is_stalled(socket) &&
                                      socket.used_capacity > socket.capacity / 2;
                             });
}

// Of the fullest listener. A handshake whose SYN-ACK has had no answer in time does not count.
std::int64_t count_free_slots(int diagnostics_socket, const PortSet& ports, StallDetector& stalls) {
  std::int64_t slot_count = kMaxPacedIdCount;
  if (ports.empty()) return slot_count;
  const auto sockets = list_receivers(diagnostics_socket, Protocol::Tcp, 0, TcpScope::Handshakes);
  std::map<std::uint16_t, std::int64_t> handshake_counts;
  for (const SocketStatus& socket : sockets) {
    if (socket.kind == SocketStatus::Kind::Handshake && !socket.has_retransmitted)
      ++handshake_counts[socket.port];
  }
  for (const SocketStatus& socket : sockets) {
    if (socket.kind != SocketStatus::Kind::Listener || !ports.contains(socket.port) ||
        stalls.is_stalled(socket))
      continue;
    slot_count = std::min(
        slot_count, static_cast<std::int64_t>((socket.capacity + 1) / 2 - socket.used_capacity) -
                        handshake_counts[socket.port]);
  }
  return slot_count;
}

}  // namespace

void release_packets(const NetworkNamespace& network, PacketQueue& queue, int diagnostics_socket,
                     std::span<const SocketEntry> sockets) {
  PortSet udp_ports;
  PortSet tcp_ports;
  for (const SocketEntry& entry : sockets)
    (entry.protocol == kIpProtocolUdp ? udp_ports : tcp_ports).insert(entry.port);
  const auto read_usage = [&] { return network.read_queue_usage(queue).value_or(QueueUsage()); };
  QueueUsage usage = read_usage();
  std::uint32_t packet_id = usage.last_packet_id - std::min(usage.last_packet_id, kMaxPacedIdCount);
  StallDetector stalls;
  std::int64_t slot_count = 0;
  bool may_have_full_buffer = true;
  for (const TimePoint deadline = get_current_time() + kReleaseTimeout;
       usage.packet_count > 0 && packet_id != usage.last_packet_id &&
       get_current_time() < deadline;) {
    if (slot_count <= 0) slot_count = count_free_slots(diagnostics_socket, tcp_ports, stalls);
    if (slot_count <= 0 ||
        (may_have_full_buffer && has_half_full_buffer(diagnostics_socket, udp_ports, stalls))) {
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    queue.accept_packets_up_to(++packet_id);
    queue.send_verdicts();
    // Many IDs have no packet any more.
    const std::uint32_t previous_count = std::exchange(usage, read_usage()).packet_count;
    may_have_full_buffer = usage.packet_count != previous_count;
    slot_count -= may_have_full_buffer ? 1 : 0;
  }
}

}  // namespace tocsin

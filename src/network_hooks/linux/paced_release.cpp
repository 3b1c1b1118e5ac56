#include "network_hooks/linux/paced_release.h"

#include <sys/socket.h>

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kStallTimeout = std::chrono::seconds(5);
constexpr std::size_t kMessageBufferBytes = 128 << 10;
constexpr int kMaxBatchCount = 256;

}  // namespace

PacedRelease::PacedRelease(PacketQueue& queue, FileDescriptor diagnostics_socket,
                           std::function<void(const QueueMessage&)> accept_segment,
                           std::function<void(std::uint32_t)> accept_packet)
    : queue_(queue),
      diagnostics_socket_(std::move(diagnostics_socket)),
      accept_segment_(std::move(accept_segment)),
      accept_packet_(std::move(accept_packet)),
      buffer_(kMessageBufferBytes) {}

bool PacedRelease::advance() {
  bool has_advanced = read_packets();
  for (auto& [port, packet_ids] : packet_ids_) {
    for (std::int64_t slot_count = count_free_slots(port); slot_count > 0 && !packet_ids.empty();
         --slot_count) {
      accept_packet_(packet_ids.front());
      packet_ids.pop_front();
      --waiting_count_;
      has_advanced = true;
    }
    queue_.send_verdicts();
  }
  std::erase_if(packet_ids_, [](const auto& entry) { return entry.second.empty(); });
  return has_advanced;
}

bool PacedRelease::read_packets() {
  for (int count = 0; count < kMaxBatchCount; ++count) {
    const ssize_t length = recv(queue_.get_socket(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (length < 0 && errno != ENOBUFS) return count > 0;
    const auto message =
        parse_queue_message({buffer_.data(), std::size_t(std::max<ssize_t>(length, 0))});
    if (!message) continue;
    const PacketHeader header = message->header.value_or(PacketHeader{});
    if (header.protocol == kIpProtocolTcp &&
        (header.tcp_flags & (kTcpSyn | kTcpAck | kTcpReset)) != kTcpSyn) {
      accept_segment_(*message);
      queue_.send_verdicts();
      continue;
    }
    const Protocol protocol = header.protocol == kIpProtocolTcp ? Protocol::Tcp : Protocol::Udp;
    packet_ids_[{protocol, header.flow.service_port}].push_back(message->packet_id);
    ++waiting_count_;
  }
  return true;
}

// A handshake whose SYN-ACK has had no answer in time does not count.
std::int64_t PacedRelease::count_free_slots(const Port& port) {
  const auto sockets =
      list_receivers(diagnostics_socket_.get(), port.first, port.second, TcpScope::Handshakes);
  const std::int64_t handshake_count = std::ranges::count_if(sockets, [](const auto& socket) {
    return socket.kind == SocketStatus::Kind::Handshake && !socket.has_retransmitted;
  });
  std::int64_t slot_count = kMaxBatchCount;
  for (const SocketStatus& socket : sockets) {
    if (socket.kind == SocketStatus::Kind::Handshake || is_stalled(socket)) continue;
    const auto free_capacity =
        static_cast<std::int64_t>(socket.capacity / 2 - socket.used_capacity);
    slot_count = std::min(
        slot_count,
        port.first == Protocol::Udp
            ? std::int64_t{free_capacity >= 0}
            : std::max<std::int64_t>(free_capacity, socket.used_capacity == 0) - handshake_count);
  }
  return slot_count;
}

bool PacedRelease::is_stalled(const SocketStatus& socket) {
  Progress& progress = progress_[socket.cookie];
  const std::size_t previous_capacity = std::exchange(progress.used_capacity, socket.used_capacity);
  if (socket.used_capacity < previous_capacity || 2 * socket.used_capacity + 1 < socket.capacity ||
      socket.used_capacity == 0)
    progress.time = get_current_time();
  return get_current_time() > progress.time + kStallTimeout;
}

}  // namespace tocsin

#include "network_hooks/linux/paced_release.h"

#include <algorithm>
#include <thread>

#include "network_hooks/linux/flow_key.h"
#include "platform/clock.h"
#include "platform/socket_queues.h"

namespace tocsin {
namespace {

constexpr Duration kReleaseTimeout = std::chrono::seconds(5);
constexpr Duration kPollInterval = std::chrono::milliseconds(1);
// Older packets are accepted together.
constexpr std::uint32_t kMaxPacedIdCount = 1 << 16;

std::vector<SocketAddress> list_datagram_addresses(std::span<const SocketEntry> sockets) {
  std::vector<SocketAddress> addresses;
  for (const SocketEntry& entry : sockets) {
    if (entry.protocol != kIpProtocolUdp) continue;
    const asio::ip::address_v6 address(std::bit_cast<MappedAddress>(entry.address));
    if (address.is_unspecified())
      addresses.emplace_back(asio::ip::address_v4::loopback(), entry.port);
    addresses.emplace_back(
        address.is_unspecified() ? asio::ip::address_v6::loopback() : unmap_address(address),
        entry.port);
  }
  return addresses;
}

}  // namespace

void release_packets(PacketQueue& queue, const QueueUsage& usage, int diagnostics_socket,
                     std::span<const SocketEntry> sockets) {
  const std::vector<SocketAddress> addresses = list_datagram_addresses(sockets);
  const auto is_half_full = [&](const SocketAddress& address) {
    const auto buffer =
        query_udp_receive_buffer(diagnostics_socket, address.data(), address.data());
    return buffer && buffer->used_bytes > buffer->capacity_bytes / 2;
  };
  const TimePoint deadline = get_current_time() + kReleaseTimeout;
  std::uint32_t packet_id = usage.last_packet_id - std::min(usage.last_packet_id, kMaxPacedIdCount);
  while (!addresses.empty() && packet_id != usage.last_packet_id && get_current_time() < deadline) {
    if (std::ranges::any_of(addresses, is_half_full)) {
      std::this_thread::sleep_for(kPollInterval);
    } else {
      queue.accept_packets_up_to(++packet_id);
      queue.send_verdicts();
    }
  }
}

}  // namespace tocsin

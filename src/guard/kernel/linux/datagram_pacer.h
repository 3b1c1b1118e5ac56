#pragma once

#include "guard/kernel/linux/relay_client.h"
#include "platform/socket_queues.h"

namespace tocsin {

// Limits one burst of released datagrams to half of the free space in the service's socket, without
// what the earlier bursts will take. The other half is for datagrams that pass in the kernel.
class DatagramPacer {
 public:
  // The time until the next burst.
  static constexpr Duration kInterval = std::chrono::milliseconds(1);

  // `packet` is the first of the burst.
  DatagramPacer(const RelayClient& relay, const QueuedPacket& packet) {
    const FlowLocation location = packet.get_location();
    // Before the query, so that a datagram that arrives meanwhile is counted.
    const std::size_t pending_bytes = relay.estimate_pending_bytes(location.flow.service_port);
    const auto buffer = query_udp_receive_buffer(relay.get_diagnostics_socket(location),
                                                 get_client_endpoint(location.flow).data(),
                                                 get_service_endpoint(location.flow).data());
    if (!buffer) return;
    const std::size_t used_bytes = buffer->used_bytes + pending_bytes;
    free_bytes_ =
        (buffer->capacity_bytes - std::min<std::size_t>(buffer->capacity_bytes, used_bytes)) / 2;
    is_empty_ = used_bytes == 0;
  }

  [[nodiscard]] bool reserve_capacity(std::size_t datagram_bytes) {
    const std::size_t byte_count = estimate_datagram_buffer_bytes(datagram_bytes);
    // An empty buffer accepts a datagram of any length.
    if (!std::exchange(is_empty_, false) && byte_count > free_bytes_) return false;
    free_bytes_ -= std::min(free_bytes_, byte_count);
    return true;
  }

 private:
  std::size_t free_bytes_ = std::size_t{64} << 10;
  bool is_empty_ = true;
};

}  // namespace tocsin

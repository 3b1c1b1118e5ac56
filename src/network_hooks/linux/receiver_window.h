#pragma once

#include <algorithm>
#include <deque>

#include "network_hooks/linux/flow_key.h"
#include "platform/linux/network/socket_status.h"
#include "platform/socket_queues.h"

// How much released input a socket can take.
namespace tocsin {

[[nodiscard]] inline std::optional<SocketStatus> query_flow_socket(int diagnostics_socket,
                                                                   const FlowKey& flow,
                                                                   std::uint32_t interface_index) {
  return query_socket_status(diagnostics_socket, Protocol::Tcp, get_client_endpoint(flow).data(),
                             get_service_endpoint(flow).data(), interface_index);
}

// A network driver's receive buffer is at least this large, however short the datagram is.
[[nodiscard]] constexpr std::size_t estimate_buffer_bytes(const PacketHeader& datagram) {
  return std::max<std::size_t>(estimate_datagram_buffer_bytes(datagram.payload_length), 2304);
}

// For one burst of datagrams. It takes half of the free buffer, because their sizes are estimates.
class DatagramWindow {
 public:
  // pending_bytes are released, and may not have reached the socket yet.
  DatagramWindow(const SocketStatus& socket, std::size_t pending_bytes)
      : free_bytes_(
            (socket.capacity - std::min(socket.capacity, socket.used_capacity + pending_bytes)) /
            2),
        is_empty_(socket.used_capacity + pending_bytes == 0) {}

  [[nodiscard]] bool reserve_capacity(const PacketHeader& datagram) {
    const std::size_t byte_count = estimate_buffer_bytes(datagram);
    // An empty buffer accepts a datagram of any length.
    if (!std::exchange(is_empty_, false) && byte_count > free_bytes_) return false;
    free_bytes_ -= std::min(free_bytes_, byte_count);
    return true;
  }

 private:
  std::size_t free_bytes_;
  bool is_empty_;
};

// For the SYNs of one listener. A released SYN enters the accept queue only a round trip later, so
// it counts until its handshake has ended or has timed out.
class ConnectionWindow {
 public:
  // Of the backlog. The values are the divisors.
  enum class Share : std::uint8_t {
    Whole = 1,    // No SYN passes in the kernel.
    Half = 2,     // Some may.
    Quarter = 4,  // For a SYN whose client has probably given up.
  };

  static constexpr Duration kHandshakeTimeout = std::chrono::milliseconds(500);

  // request_number is that of the SYN's verdict.
  void add_handshake(const FlowKey& flow, std::uint32_t interface_index,
                     std::uint32_t request_number, TimePoint current_time) {
    handshakes_.push_back({flow, interface_index, request_number, current_time});
  }

  // Call it before the listener's status is read, so that no connection is missed between the two.
  // is_handled tells whether the kernel has the verdict with that number.
  template <typename Predicate>
  void update_handshakes(int diagnostics_socket, TimePoint current_time,
                         const Predicate& is_handled) {
    std::erase_if(handshakes_, [&](Handshake& handshake) {
      if (!is_handled(handshake.request_number)) {
        handshake.start_time = current_time;
        return false;
      }
      if (current_time >= handshake.start_time + kHandshakeTimeout) {
        ++timeout_count_;
        return true;
      }
      const auto socket =
          query_flow_socket(diagnostics_socket, handshake.flow, handshake.interface_index);
      // Unanswered handshakes fill the SYN queue, and a SYN cookie then leaves no socket.
      const bool is_pending = !socket || socket->kind == SocketStatus::Kind::Handshake ||
                              (socket->kind == SocketStatus::Kind::Listener &&
                               kSpareDivisor * timeout_count_ > socket->capacity);
      completion_count_ += is_pending ? 0 : 1;
      return !is_pending;
    });
  }

  // With more handshakes than its backlog, a listener would answer with SYN cookies.
  [[nodiscard]] bool has_capacity(const SocketStatus& listener, Share share) const {
    const std::size_t used_count = listener.used_capacity + handshakes_.size();
    return used_count == 0 ||
           (static_cast<std::size_t>(share) * used_count + 1 < listener.capacity &&
            handshakes_.size() < listener.capacity - listener.capacity / kSpareDivisor);
  }
  [[nodiscard]] bool is_empty() const { return handshakes_.empty(); }
  // True for a flood with forged addresses, which a release would take minutes to work off.
  [[nodiscard]] bool is_mostly_unanswered() const { return timeout_count_ > completion_count_; }

 private:
  // That part of the SYN queue is left to the handshakes that began earlier, or have timed out.
  static constexpr std::size_t kSpareDivisor = 4;

  struct Handshake {
    FlowKey flow;
    std::uint32_t interface_index;
    std::uint32_t request_number;
    TimePoint start_time;
  };

  std::deque<Handshake> handshakes_;
  std::size_t completion_count_ = 0;
  std::size_t timeout_count_ = 0;
};

}  // namespace tocsin

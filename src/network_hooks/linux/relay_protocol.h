#pragma once

#include <array>
#include <cstdint>

#include "network_hooks/linux/service_memory.h"

// The SOCK_SEQPACKET channel between the guard of one service and the loader. The kernel accepts a
// verdict only from a process with CAP_NET_ADMIN, so the guard reads its queues itself and the
// loader relays the verdicts. A message is an array of requests, or of replies, or one request
// followed by an IP packet. Requests are carried out in order.
namespace tocsin {

inline constexpr std::size_t kMaxRelayBatchCount = 256;
inline constexpr std::size_t kMaxRelayMessageBytes = 65 << 10;

struct RelayRequest {
  enum class Type : std::uint32_t {
    // From a new guard. The replies are Memory, then Queue for each namespace. The packets that an
    // earlier guard left are queued again.
    Start,
    // If Accept or Repeat has a `flow`, the kernel confirms it on the queue's socket. The loader
    // cannot end between the two, as it can before it writes handled_request_number.
    Accept,
    Drop,
    Repeat,  // The packet passes the firewall's match again.
    QueryConnection,
    ResetConnection,
    ScanSockets,  // The service may have sockets in another namespace, or activated ones.
    Activate,     // Input for the port of `flow` waits, and the service is down.
    Ping,
    // These three are followed by a packet for one of the service's selectors.
    AcceptReplacement,  // Of a TCP segment. See TcpSegment::refresh_header.
    // For a datagram that the kernel has discarded from a queue, in place of Repeat and Accept.
    InjectDatagram,
    InjectAcceptedDatagram,
  };

  Type type = Type::Start;
  std::uint32_t interface_index = 0;  // On which `flow` arrives.
  std::uint64_t namespace_cookie = 0;
  std::uint64_t id = 0;  // Of the packet. For Start and QueryConnection, the reply repeats it.
  FlowKey flow{};
  std::uint32_t number = 0;  // ServiceControl::handled_request_number repeats it afterwards.

  [[nodiscard]] bool has_packet() const { return type >= Type::AcceptReplacement; }
};

struct RelayReply {
  enum class Type : std::uint32_t {
    Memory,        // With the descriptor of the service's blocks.
    Queue,         // With the socket of the queue `id`, and a sock_diag socket of its namespace.
    QueueRemoved,  // Its packets have been accepted.
    Connection,
    Sample,  // See ServicePolicy::awaits_sample.
    Health,  // `error` is empty while the hooks and the firewall tables are in place.
    // With the descriptor of the service's SecretTable. The first reply to Start and ScanSockets.
    TlsSecrets,
  };

  Type type = Type::Memory;
  std::uint32_t main_block_count = 0;
  std::uint64_t namespace_cookie = 0;
  std::uint64_t id = 0;
  // Every version must keep the members up to this one, and the request Start.
  std::uint32_t layout_version = kLayoutVersion;
  FlowKey flow{};
  ConnectionState connection{};
  std::array<char, 176> error{};
};

}  // namespace tocsin

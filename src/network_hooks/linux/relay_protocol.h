#pragma once

#include <array>
#include <cstdint>

#include "network_hooks/linux/service_memory.h"

// The SOCK_SEQPACKET channel between the guard of one service and the loader. The kernel accepts a
// verdict only from a process with CAP_NET_ADMIN, so the guard reads its queues itself and the
// loader relays the verdicts. A message is an array of requests, or of replies. Requests are
// carried out in order.
namespace tocsin {

inline constexpr std::size_t kMaxRelayBatchCount = 256;

struct RelayRequest {
  enum class Type : std::uint32_t {
    // From a new guard. The replies are Memory, then Queue for each namespace. The packets that an
    // earlier guard left are queued again.
    Start,
    Accept,
    Drop,
    Repeat,  // The packet passes the firewall's match again.
    QueryConnection,
    ResetConnection,
    ScanSockets,  // The service may have sockets in another namespace, or activated ones.
    Ping,         // Has no effect, except that the guard sees it leave the channel.
  };

  Type type = Type::Start;
  std::uint32_t interface_index = 0;  // On which `flow` arrives.
  std::uint64_t namespace_cookie = 0;
  std::uint64_t id = 0;  // Of the packet. For Start and QueryConnection, the reply repeats it.
  FlowKey flow{};
  std::uint32_t reserved = 0;
};

struct RelayReply {
  enum class Type : std::uint32_t {
    Memory,  // With the descriptor of the service's blocks.
    Queue,   // With the queue's socket, and a sock_diag socket of its namespace.
    QueueRemoved,
    Connection,
    Sample,  // See ServicePolicy::awaits_sample.
    Health,  // `error` is empty while the hooks and the firewall tables are in place.
  };

  Type type = Type::Memory;
  std::uint32_t main_block_count = 0;
  std::uint64_t namespace_cookie = 0;
  std::uint64_t id = 0;
  FlowKey flow{};
  ConnectionState connection{};
  std::array<char, 184> error{};
};

}  // namespace tocsin

#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "platform/socket_queues.h"

namespace tocsin {

// Shared memory in which a service's monitor tells the guard how much of the released datagrams the
// service has read. It replaces query_udp_receive_buffer on Windows, where only a process that can
// duplicate a socket can poll it, and learns only whether it is empty.
struct ReceiveQueueTable {
  // The default of SO_RCVBUF since Windows 8.
  static constexpr std::size_t kBufferBytes = std::size_t{64} << 10;

  // The UDP sockets of one private port. The counts are of estimate_datagram_buffer_bytes.
  struct Entry {
    std::atomic<std::uint16_t> port;        // From the monitor. 0 if the entry is unused.
    std::atomic<std::uint64_t> sent_bytes;  // The guard adds to it after each send.
    std::atomic<std::uint64_t> read_bytes;  // sent_bytes before the sockets were last seen empty.

    [[nodiscard]] ReceiveBufferUsage get_usage() const {
      return {sent_bytes - read_bytes, kBufferBytes};
    }
  };

  [[nodiscard]] Entry* find_entry(std::uint16_t port) {
    for (Entry& entry : entries) {
      if (entry.port == port) return &entry;
    }
    return nullptr;
  }

  std::array<Entry, 64> entries;
};

}  // namespace tocsin

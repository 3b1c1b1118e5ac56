#pragma once

#include <deque>
#include <functional>
#include <map>

#include "network_hooks/linux/packet_queue.h"
#include "network_hooks/linux/queue_parser.h"
#include "platform/linux/network/socket_status.h"

namespace tocsin {

// Accepts the packets of a queue that no guard serves. The segments of connections pass at once.
// The datagrams and the SYNs of each port keep their order, and wait while a buffer or a backlog of
// that port is half full, unless it has not been read for 5 s.
class PacedRelease {
 public:
  PacedRelease(PacketQueue& queue, FileDescriptor diagnostics_socket,
               std::function<void(const QueueMessage&)> accept_segment,
               std::function<void(std::uint32_t packet_id)> accept_packet);

  // Handles some packets without blocking. Returns whether it has read or accepted one.
  bool advance();
  [[nodiscard]] std::size_t get_waiting_count() const { return waiting_count_; }

 private:
  using Port = std::pair<Protocol, std::uint16_t>;

  struct Progress {
    std::size_t used_capacity = SIZE_MAX;
    TimePoint time;
  };

  [[nodiscard]] bool read_packets();
  // How many packets fit now.
  [[nodiscard]] std::int64_t count_free_slots(const Port& port);
  // Call it at each reading of the socket's status.
  [[nodiscard]] bool is_stalled(const SocketStatus& socket);

  PacketQueue& queue_;
  FileDescriptor diagnostics_socket_;
  std::function<void(const QueueMessage&)> accept_segment_;
  std::function<void(std::uint32_t)> accept_packet_;
  std::vector<char> buffer_;
  std::map<Port, std::deque<std::uint32_t>> packet_ids_;
  std::size_t waiting_count_ = 0;
  std::map<std::uint64_t, Progress> progress_;  // By socket cookie.
};

}  // namespace tocsin

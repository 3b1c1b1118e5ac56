#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <unordered_set>

#include "platform/inet_socket.h"

namespace tocsin {

// Chooses the port from which each UDP flow reaches its service. A service identifies a client by
// that port, and may still reply to it after the flow has ended. So a flow gets, in this order:
// 1. a port that the same client address and port had;
// 2. a port that no flow has had, while the kernel still finds one;
// 3. the longest unused port of the same client address, if that has released many;
// 4. the longest unused port.
// Only rule 4 passes a port to another address, and rule 3 keeps one address from forcing that.
// Memory is bounded by the number of ephemeral ports.
class SourcePortPool {
 public:
  // `source` and is_transparent are as for open_datagram_socket.
  [[nodiscard]] Result<FileDescriptor> open_socket(const SocketAddress& client,
                                                   const asio::ip::address& source,
                                                   bool is_transparent);
  void release_port(const SocketAddress& client, std::uint16_t port);

 private:
  struct ReleasedPort {
    SocketAddress client;
    std::uint16_t port;
  };

  [[nodiscard]] std::optional<std::uint64_t> choose_released_port(
      const SocketAddress& client) const;
  ReleasedPort take_released_port(std::uint64_t release_number);

  std::unordered_set<std::uint16_t> used_ports_;
  std::map<std::uint64_t, ReleasedPort> released_ports_;  // By release number, so oldest first.
  std::map<SocketAddress, std::uint64_t> release_numbers_by_client_;
  std::map<asio::ip::address, std::set<std::uint64_t>> release_numbers_by_address_;
  std::uint64_t release_count_ = 0;
  bool is_exhausted_ = false;  // The kernel's last choices were all in used_ports_.
};

}  // namespace tocsin

#pragma once

#include <optional>

#include "platform/inet_socket.h"
#include "platform/linux/network/replica_network.h"

namespace tocsin {

// The I/O of a UDP client socket that is not connected, so that it also receives the replies that
// a service sends from a new port, as in TFTP. It never blocks.
class ReplyPortTracker {
 public:
  explicit ReplyPortTracker(const Endpoint& server)
      : server_(to_socket_address(server).value_or(SocketAddress())) {}

  void send_message(int socket, ByteView message) const;
  [[nodiscard]] AvailableData receive_replies(int socket);
  // The source of the latest reply that came from another port than the server's.
  [[nodiscard]] const std::optional<Endpoint>& get_reply_endpoint() const {
    return reply_endpoint_;
  }

 private:
  SocketAddress server_;
  std::optional<Endpoint> reply_endpoint_;
};

}  // namespace tocsin

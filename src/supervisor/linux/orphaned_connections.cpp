#include "supervisor/linux/orphaned_connections.h"

#include <fcntl.h>

#include "platform/clock.h"
#include "platform/inet_socket.h"
#include "platform/linux/network/socket_diagnostics.h"

namespace tocsin {
namespace {

constexpr Duration kRetentionPeriod = std::chrono::seconds(5);

}  // namespace

bool is_listening_socket(int socket) {
  int is_listener = 0;
  socklen_t length = sizeof(is_listener);
  getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &is_listener, &length);
  return is_listener != 0;
}

void OrphanedConnections::adopt_sockets(std::vector<FileDescriptor> sockets) {
  std::vector<FileDescriptor> connections;
  for (FileDescriptor& socket : sockets) {
    if (!is_listening_socket(socket.get())) {
      connections.push_back(std::move(socket));
      continue;
    }
    fcntl(socket.get(), F_SETFL, O_NONBLOCK);
    while (auto connection = accept_client(socket.get(), nullptr))
      connections.push_back(std::move(*connection));
    socket.reset();
  }
  // The guard connects again at once, so every listener must have been closed.
  for (FileDescriptor& connection : connections) {
    if (mark_connection_orphaned(connection.get()))
      connections_.emplace_back(get_current_time() + kRetentionPeriod, std::move(connection));
  }
  while (connections_.size() > get_descriptor_limit() / 2) connections_.pop_front();
}

void OrphanedConnections::close_expired_connections() {
  while (get_poll_timeout() <= Duration::zero()) connections_.pop_front();
}

Duration OrphanedConnections::get_poll_timeout() const {
  return connections_.empty() ? Duration::max() : connections_.front().first - get_current_time();
}

}  // namespace tocsin

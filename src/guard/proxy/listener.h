#pragma once

#include <memory>

#include "guard/service_context.h"

namespace tocsin {

// Owns a service's public socket and its sessions.
class Listener {
 public:
  virtual ~Listener() = default;

  // Neither call affects TCP connections. UDP flows end, because they reply through the socket.
  [[nodiscard]] virtual Result<> open_socket(FileDescriptor socket) = 0;
  virtual void close_socket() = 0;
  // Also for the open sessions.
  virtual void set_listener_index(std::size_t listener_index) = 0;
};

[[nodiscard]] std::unique_ptr<Listener> make_tcp_listener(ServiceContext& service,
                                                          std::size_t listener_index);
[[nodiscard]] std::unique_ptr<Listener> make_udp_listener(ServiceContext& service,
                                                          std::size_t listener_index);

}  // namespace tocsin

#pragma once

#include <map>
#include <memory>
#include <string>

#include "common/endpoint.h"
#include "common/session.h"
#include "platform/linux/network/listener_watch.h"
#include "platform/linux/process/ptrace.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// A port that the service binds as service_port, and that is at `endpoint` instead.
struct PortMapping {
  Protocol protocol = Protocol::Tcp;
  Endpoint endpoint;
  std::uint16_t service_port = 0;
};

// Returns `first`, and one mapping at its address for each other port of extra_listeners.
[[nodiscard]] std::vector<PortMapping> list_port_mappings(
    const PortMapping& first, const std::vector<PrivateListener>& extra_listeners);

// The address of a port's socket number `index`, unless that socket has the endpoint's address.
// A replica's IPv6-only sockets have a separate range, by which find_socket_endpoint tells them.
[[nodiscard]] std::string make_further_address(std::size_t index, bool uses_ipv6_range);

// Performs a replica's binds to its ports, so that each is reachable at a known IPv4 address
// whatever address the replica asks for. The first requested address becomes the endpoint's, and
// each further one a distinct address of 127.1.0.0/16.
class PrivatePort {
 public:
  PrivatePort(Protocol protocol, const Endpoint& endpoint,
              const std::vector<PrivateListener>& extra_listeners);

  // Handles a Seccomp stop.
  void handle_syscall(int task_id, int process_id, const Registers& registers);

  // True once the replica has called listen (TCP) or bind (UDP) for every listener.
  [[nodiscard]] bool is_listening() const;
  [[nodiscard]] bool is_listening(Protocol protocol, std::uint16_t port) const;
  // True if a port's first socket is IPv6-only, and another follows.
  [[nodiscard]] bool has_leading_ipv6_socket() const;
  [[nodiscard]] const Endpoint& get_endpoint() const { return listeners_.front().endpoint; }
  [[nodiscard]] bool is_private_socket(int socket) {
    return find_bound_listener(socket) != nullptr;
  }

 private:
  struct Listener : PortMapping {
    std::map<std::string, std::string> assigned_addresses;  // By requested address.
    bool is_first_socket_ipv6_only = false;
    bool is_listening = false;
    std::shared_ptr<ListenerWatch> bound_sockets;  // TCP, from the first bind to the first listen.

    [[nodiscard]] Endpoint assign_endpoint(const std::string& requested_address, int socket);
  };

  [[nodiscard]] Listener* find_bound_listener(int socket);
  void redirect_bind(int task_id, const Registers& registers, int socket);

  std::vector<Listener> listeners_;
};

}  // namespace tocsin

#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "common/endpoint.h"
#include "common/session.h"
#include "platform/linux/network/listener_watch.h"
#include "platform/linux/network/port_reservations.h"
#include "platform/linux/process/ptrace.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// The address of a port's socket number `index`, unless that socket has the endpoint's address.
// A replica's IPv6-only sockets have a separate range, by which find_socket_endpoint tells them.
[[nodiscard]] std::string make_further_address(std::size_t index, bool uses_ipv6_range);

// Performs a traced service's binds to its private ports, so that each port is reachable only at a
// known address whatever address the service asks for. The first address that the service requests
// becomes the endpoint's address, and each further one a distinct address of 127.1.0.0/16.
// The tracer binds a duplicate of the socket, so the service cannot change the address afterwards.
class PrivatePort {
 public:
  // endpoint.address is an IPv4 address, or "::1", which only an IPv6 socket can take. The extra
  // listeners get the same address. If service_port is not 0, the service uses that number for
  // endpoint.port, in bind and in the result of getsockname.
  PrivatePort(Protocol protocol, const Endpoint& endpoint,
              const std::vector<PrivateListener>& extra_listeners, std::uint16_t service_port = 0);

  // For a transparent guard, which cannot change a client's address family: each port is also
  // reachable at ::1 if the service binds it for IPv6, and each further IPv6 address gets another
  // port of ::1. Call it before the first bind. It has no effect on a host without ::1.
  void accept_ipv6_clients();
  // IPv6 clients come only through a proxy, so an IPv6-only socket serves IPv4 clients unless an
  // earlier socket of its port accepts IPv4. Call it before the first bind.
  void prefer_ipv4_clients() { prefers_ipv4_clients_ = true; }

  // The service trusts PROXY headers from the guard's IPv4 address, so IPv6 sockets that serve
  // remote clients stay at IPv4 addresses. Call it before the first bind.
  void expect_proxy_header() { expects_proxy_header_ = true; }
  [[nodiscard]] bool expects_proxy_header() const { return expects_proxy_header_; }

  // For a live service: reserves its endpoints, and binds only reserved ones. Call it after
  // accept_ipv6_clients. `reservations` must outlive this object.
  void reserve_endpoints(PortReservations& reservations);

  // Handles a Seccomp stop. Returns true if it has performed the syscall for the task.
  bool handle_syscall(int task_id, int process_id, const Registers& registers);

  // True once the service has called listen (TCP) or bind (UDP) for every listener.
  [[nodiscard]] bool is_listening() const { return find_missing_listener() == nullptr; }
  [[nodiscard]] bool is_listening(Protocol protocol, std::uint16_t port) const {
    return std::ranges::any_of(listeners_, [&](const Listener& listener) {
      return listener.protocol == protocol && listener.endpoint.port == port &&
             listener.is_listening;
    });
  }
  // Undoes the first listener's listen or bind for is_listening.
  void forget_first_listener() { listeners_.front().is_listening = false; }
  // True if the address is "::1" and the service has bound a port with IPv4 sockets only.
  [[nodiscard]] bool has_only_ipv4_sockets() const;
  // For a replica: true if a port's first socket is IPv6-only, and another follows.
  [[nodiscard]] bool has_leading_ipv6_socket() const;
  // Completes "the service ...". Requires !is_listening().
  [[nodiscard]] std::string describe_missing_listener() const;
  [[nodiscard]] const Endpoint& get_endpoint() const { return listeners_.front().endpoint; }
  [[nodiscard]] bool is_private_socket(int socket) {
    return find_bound_listener(socket) != nullptr;
  }
  // The port that the service has asked for, or 0 if the socket is not private.
  [[nodiscard]] std::uint16_t find_service_port(int socket) {
    const Listener* const listener = find_bound_listener(socket);
    return listener != nullptr ? listener->service_port : 0;
  }
  [[nodiscard]] bool has_udp_service_port(std::uint16_t port) const {
    return std::ranges::any_of(listeners_, [port](const Listener& listener) {
      return listener.protocol == Protocol::Udp && listener.service_port == port;
    });
  }
  // True if the service asks for TCP port `port`, and gets another.
  [[nodiscard]] bool is_translated_tcp_port(std::uint16_t port) const {
    return std::ranges::any_of(listeners_, [port](const Listener& listener) {
      return listener.protocol == Protocol::Tcp && listener.service_port == port &&
             listener.endpoint.port != port;
    });
  }
  [[nodiscard]] bool has_assigned_address(const std::string& requested_address) const {
    return std::ranges::any_of(listeners_, [&](const Listener& listener) {
      return listener.assigned_addresses.contains(requested_address);
    });
  }
  [[nodiscard]] bool is_first_listener_socket(int socket) {
    return find_bound_listener(socket) == &listeners_.front();
  }

  struct SocketRoute {
    BackendRoute route;
    bool is_default = false;  // The guard reaches the socket without the route.

    bool operator==(const SocketRoute&) const = default;
  };
  // Empty unless the socket is private. A socket at "::" has a route for each address family.
  [[nodiscard]] std::vector<SocketRoute> find_routes(int socket) const;
  // True if no UDP socket at route.backend receives new clients, as when all are connected.
  [[nodiscard]] bool lacks_udp_receiver(const BackendRoute& route) const;

 private:
  struct Listener {
    Protocol protocol;
    Endpoint endpoint;
    std::uint16_t service_port;
    std::map<std::string, std::string> assigned_addresses;
    bool is_endpoint_assigned = false;
    bool is_first_socket_ipv6_only = false;  // Set only in a replica.
    bool is_listening = false;
    bool is_wildcard_dual_stack = false;   // The latest bind to "::" was without IPV6_V6ONLY.
    bool has_unobservable_socket = false;  // PortReservations::has_listener has missed a UDP one.
    std::string ipv6_address;              // The requested address at ::1 and endpoint.port.
    std::map<std::string, std::uint16_t> ipv6_ports;  // At ::1, by further requested address.
    std::shared_ptr<ListenerWatch> bound_sockets;  // TCP, from the first bind to the first listen.

    void release_addresses();
    [[nodiscard]] bool has_ipv4_socket() const;  // Includes a dual-stack socket.
    [[nodiscard]] const std::string& assign_address(const std::string& requested_address,
                                                    bool is_ipv6_socket,
                                                    bool uses_ipv6_range = false);
    [[nodiscard]] std::optional<std::string> find_requested_address(const Endpoint& bound) const;
  };

  [[nodiscard]] const Listener* find_missing_listener() const;
  [[nodiscard]] bool translate_socket_name(int task_id, const Registers& registers,
                                           int socket) const;
  [[nodiscard]] Listener* find_bound_listener(int socket);
  // Once all UDP sockets of `listener` are closed, the next one gets the endpoint, as at the start.
  void release_closed_addresses(Listener& listener) const;
  // Whether a later IPv6-only socket behind a plain guard is bound to ::1. At an IPv4 address it
  // would see the peer ::ffff:127.0.0.1, which its access rules may not match.
  [[nodiscard]] bool can_keep_ipv6_family(const Listener& listener,
                                          const std::string& requested_address) const;
  [[nodiscard]] std::string choose_address(Listener& listener, const std::string& requested_address,
                                           int socket) const;
  [[nodiscard]] Endpoint choose_endpoint(Listener& listener, const std::string& requested_address,
                                         int socket) const;

  std::vector<Listener> listeners_;
  bool accepts_ipv6_clients_ = false;
  bool prefers_ipv4_clients_ = false;
  bool expects_proxy_header_ = false;
  PortReservations* reservations_ = nullptr;
};

}  // namespace tocsin

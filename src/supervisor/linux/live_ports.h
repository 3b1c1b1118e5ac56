#pragma once

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "platform/linux/network/port_reservations.h"
#include "sandbox/linux/spec/private_port.h"

namespace tocsin {

// Moves the guarded ports of one run of a live service to reserved loopback endpoints. The
// supervisor binds a duplicate of each socket, so the service cannot change the address afterwards.
// The first address that the service requests for a port gets the mapping's endpoint, and each
// further one an address of 127.1.0.0/16, or ::1.
class LivePorts {
 public:
  // `reservations` must outlive this object. proxy_header is that of SupervisorSettings.
  LivePorts(const std::vector<PortMapping>& mappings, PortReservations& reservations,
            Bytes proxy_header);

  // These handle a Seccomp stop. `socket` is a duplicate of the call's first argument.
  // Returns false if the port is not guarded, so that the task performs the call itself.
  [[nodiscard]] bool redirect_bind(int task_id, const Registers& registers, int socket,
                                   const Endpoint& requested);
  void observe_listen(int socket);
  // For getsockname: shows the service the port and the address that it has requested.
  void translate_socket_name(int task_id, const Registers& registers, int socket) const;

  // True once the service has called listen (TCP) or bind (UDP) for the port.
  [[nodiscard]] bool has_listened(Protocol protocol, std::uint16_t private_port) const;
  [[nodiscard]] bool has_first_port_listened() const { return ports_.front().has_listened; }
  [[nodiscard]] std::size_t count_listened_ports() const;
  [[nodiscard]] std::size_t count_ports() const { return ports_.size(); }
  // For a listener that was only a start script's test of the port.
  void forget_first_listener() { ports_.front().has_listened = false; }
  // True if the endpoint is at ::1, and the service has bound the port with IPv4 sockets only.
  [[nodiscard]] bool has_only_ipv4_sockets() const;
  // Completes "the service ..." for each port that it has not listened on.
  [[nodiscard]] std::vector<std::string> describe_missing_ports() const;

  [[nodiscard]] const Endpoint& get_endpoint() const { return ports_.front().endpoint; }
  [[nodiscard]] const Bytes& get_proxy_header() const { return proxy_header_; }
  [[nodiscard]] bool is_private_socket(int socket) const { return find_port(socket) != nullptr; }
  [[nodiscard]] bool is_first_port_socket(int socket) const {
    return find_port(socket) == &ports_.front();
  }
  // True if the service asks for a port of `protocol`, and gets another.
  [[nodiscard]] bool has_translated_port(Protocol protocol) const;
  // The private endpoint of the open socket that the kernel would select for `destination`, if that
  // is a local address with a translated port.
  [[nodiscard]] std::optional<Endpoint> find_backend(Protocol protocol,
                                                     const Endpoint& destination) const;

  // False while every client belongs to the socket at its port's endpoint.
  [[nodiscard]] bool needs_routes() const;
  // One for each requested address, if needs_routes.
  [[nodiscard]] std::vector<BackendRoute> list_routes() const;

 private:
  // The sockets of one requested address.
  struct Binding {
    BackendRoute route;
    ListenerWatch watch;
  };
  struct Port : PortMapping {
    std::list<Binding> bindings;  // In the order of their first bind.
    bool has_listened = false;

    [[nodiscard]] bool is_translated() const { return service_port != endpoint.port; }
    [[nodiscard]] const Binding* find_binding(const std::string& private_address) const;
  };

  [[nodiscard]] const Port* find_port(int socket) const;
  [[nodiscard]] std::string choose_address(const Port& port, const std::string& requested_address,
                                           int socket) const;
  [[nodiscard]] int bind_socket(Port& port, const std::string& requested_address, int socket);

  std::vector<Port> ports_;
  PortReservations& reservations_;
  Bytes proxy_header_;
};

}  // namespace tocsin

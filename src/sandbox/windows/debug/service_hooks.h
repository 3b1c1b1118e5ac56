#pragma once

#include <asio/ip/address.hpp>
#include <set>

#include "common/endpoint.h"
#include "common/session.h"
#include "platform/inet_socket.h"
#include "sandbox/replay_outcome.h"
#include "sandbox/windows/debug/breakpoints.h"
#include "sandbox/windows/spec/port_plan.h"

namespace tocsin {

// The private port of each guarded UDP socket, by its handle in the service's process.
using DatagramPorts = std::map<std::uint64_t, std::uint16_t>;

// The breakpoints in system libraries that a live service and its replicas have in common. They
// move its sockets to the private ports on loopback, and report its attempts to create a process.
class ServiceHooks {
 public:
  // Returns false to make the call fail. It may instead redirect the thread.
  using ExecHandler = std::function<bool(const ObservedExec&, StoppedThread&)>;

  ServiceHooks(TargetProcess& process, Breakpoints& breakpoints, PortPlan ports,
               ExecHandler on_exec, std::function<void()> on_route_change = {})
      : process_(process),
        breakpoints_(breakpoints),
        ports_(std::move(ports)),
        on_exec_(std::move(on_exec)),
        on_route_change_(std::move(on_route_change)),
        endpoints_(ports_.listeners.size()) {}

  [[nodiscard]] Result<> add_hooks(const LoadedModule& module);
  // Set once the service has begun the call that opens its port.
  [[nodiscard]] const std::optional<Endpoint>& get_endpoint(std::size_t listener_index = 0) const {
    return endpoints_.at(listener_index);
  }
  [[nodiscard]] bool has_opened_all_ports() const;
  // A socket_index (see MessageRoute) that the port lacks stands for its first socket.
  [[nodiscard]] std::optional<Endpoint> find_socket_endpoint(std::size_t listener_index,
                                                             std::size_t socket_index) const;
  // Those of each port that has a listening socket at another private address than the guard's
  // default.
  [[nodiscard]] std::vector<BackendRoute> list_routes() const;
  [[nodiscard]] const DatagramPorts& get_datagram_ports() const { return datagram_ports_; }

 private:
  struct BoundSocket {
    PortMapping mapping;
    BackendRoute route;
    DWORD thread_id = 0;  // Of the call to bind.
    std::uint64_t handle = 0;
  };

  struct AddressAssignment {
    asio::ip::address requested;
    asio::ip::address assigned;
    bool is_latest_holder = false;  // No other requested address has been bound there since.
  };

  [[nodiscard]] asio::ip::address assign_address(const asio::ip::address& requested_address,
                                                 const PortMapping& mapping);
  [[nodiscard]] const PortMapping* find_mapping(const SocketAddress& address,
                                                std::uint64_t socket_type) const;
  [[nodiscard]] std::vector<BackendRoute> list_open_routes(const PortMapping& mapping) const;
  [[nodiscard]] bool keeps_address(const SocketAddress& address, const PortMapping& mapping) const;
  void mark_closed_sockets(DWORD thread_id);
  void handle_bind(StoppedThread& thread);
  void query_socket_options(StoppedThread& thread);
  void clear_ipv6_only(StoppedThread& thread);
  void handle_listen(const StoppedThread& thread);
  void handle_process_creation(StoppedThread& thread);

  TargetProcess& process_;
  Breakpoints& breakpoints_;
  PortPlan ports_;
  ExecHandler on_exec_;
  std::function<void()> on_route_change_;
  std::map<std::uint16_t, std::vector<AddressAssignment>> assignments_by_port_;
  std::map<std::uint64_t, BoundSocket> bound_sockets_;  // Until they listen.
  // Those that have listened. A closed one keeps its position, in case it is opened again.
  std::vector<BoundSocket> sockets_;
  std::vector<BackendRoute> reported_routes_;
  DatagramPorts datagram_ports_;
  std::vector<std::optional<Endpoint>> endpoints_;  // By listener_index.
  std::uint64_t getsockopt_address_ = 0;
  std::uint64_t setsockopt_address_ = 0;
  std::set<DWORD> querying_thread_ids_;
  std::set<DWORD> reentering_thread_ids_;  // Their call to bind has already been handled.
};

// Converts the arguments of CreateProcess. The script of `cmd /c` stays one argument.
[[nodiscard]] ObservedExec describe_process_creation(const std::wstring& program,
                                                     const std::wstring& command_line);

}  // namespace tocsin

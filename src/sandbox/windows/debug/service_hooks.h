#pragma once

#include <asio/ip/address.hpp>
#include <set>

#include "common/endpoint.h"
#include "common/session.h"
#include "sandbox/replay_outcome.h"
#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

struct PortMapping {
  Protocol protocol = Protocol::Tcp;
  std::uint16_t requested_port = 0;  // What the service binds.
  std::uint16_t private_port = 0;    // What it gets.
  // A socket of the other protocol stays where it is. A replica's must not take that public port.
  bool is_live = false;
};

// The breakpoints in system libraries that a live service and its replicas have in common. They
// move its socket to the private port on loopback, and report its attempts to create a process.
class ServiceHooks {
 public:
  // Returns false to make the call fail. It may instead redirect the thread.
  using ExecHandler = std::function<bool(const ObservedExec&, StoppedThread&)>;

  ServiceHooks(TargetProcess& process, Breakpoints& breakpoints, PortMapping mapping,
               ExecHandler on_exec)
      : process_(process),
        breakpoints_(breakpoints),
        mapping_(mapping),
        on_exec_(std::move(on_exec)) {}

  [[nodiscard]] Result<> add_hooks(const LoadedModule& module);
  // Set once the service has begun the call that opens its port.
  [[nodiscard]] const std::optional<Endpoint>& get_endpoint() const { return endpoint_; }
  // Those of the listening IPv4 sockets. Empty unless they have several private addresses.
  [[nodiscard]] std::vector<BackendRoute> list_routes() const;

 private:
  [[nodiscard]] asio::ip::address assign_address(const asio::ip::address& requested_address);
  void handle_bind(StoppedThread& thread);
  void query_socket_type(StoppedThread& thread);
  void handle_listen(const StoppedThread& thread);
  void handle_process_creation(StoppedThread& thread);

  TargetProcess& process_;
  Breakpoints& breakpoints_;
  PortMapping mapping_;
  ExecHandler on_exec_;
  std::map<asio::ip::address, asio::ip::address> assigned_addresses_;
  std::map<std::uint64_t, BackendRoute> routes_by_socket_;  // Until they listen.
  std::vector<BackendRoute> routes_;
  std::optional<Endpoint> endpoint_;
  std::uint64_t getsockopt_address_ = 0;
  std::set<DWORD> querying_thread_ids_;
};

// Converts the arguments of CreateProcess. The script of `cmd /c` stays one argument.
[[nodiscard]] ObservedExec describe_process_creation(const std::wstring& program,
                                                     const std::wstring& command_line);

}  // namespace tocsin

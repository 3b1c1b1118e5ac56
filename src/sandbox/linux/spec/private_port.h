#pragma once

#include <map>
#include <string>

#include "common/endpoint.h"
#include "common/session.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

// Performs a traced service's binds to its private port, so that the port is reachable only at a
// known address whatever address the service asks for. The first address that the service requests
// becomes the endpoint's address, and each further one a distinct address of 127.1.0.0/16.
// The tracer binds a duplicate of the socket, so the service cannot change the address afterwards.
class PrivatePort {
 public:
  // endpoint.address is an IPv4 address.
  PrivatePort(Protocol protocol, Endpoint endpoint)
      : protocol_(protocol), endpoint_(std::move(endpoint)) {}

  // Handles a Seccomp stop. Returns true if it has performed the syscall for the task.
  bool handle_syscall(int task_id, int process_id, const Registers& registers);

  // True once the service has called listen (TCP) or has bound the port (UDP).
  [[nodiscard]] bool is_listening() const { return is_listening_; }
  [[nodiscard]] Protocol get_protocol() const { return protocol_; }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }

 private:
  [[nodiscard]] const std::string& assign_address(const std::string& requested_address);

  Protocol protocol_;
  Endpoint endpoint_;
  std::map<std::string, std::string> assigned_addresses_;
  bool is_listening_ = false;
};

}  // namespace tocsin

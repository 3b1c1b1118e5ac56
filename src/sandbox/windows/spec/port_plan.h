#pragma once

#include "sandbox/windows/spec/replica_spec.h"

namespace tocsin {

struct PortMapping {
  Protocol protocol = Protocol::Tcp;
  std::uint16_t requested_port = 0;  // What the service binds.
  std::uint16_t private_port = 0;    // What it gets.

  bool operator==(const PortMapping&) const = default;
};

// The loopback ports of one process. Windows has no network namespaces, so each has its own.
struct PortPlan {
  std::vector<PortMapping> listeners;     // By listener_index.
  std::vector<std::uint16_t> stub_ports;  // In the order of ReplicaSettings::backend_stubs.
  bool is_live = false;

  [[nodiscard]] std::set<std::uint16_t> list_private_ports() const;
};

[[nodiscard]] PortPlan plan_live_ports(const ReplicaSpec& spec, std::uint16_t first_private_port);
[[nodiscard]] Result<PortPlan> plan_replica_ports(const ReplicaSpec& spec);

}  // namespace tocsin

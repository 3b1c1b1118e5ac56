#include "sandbox/windows/spec/port_plan.h"

#include "platform/inet_socket.h"

namespace tocsin {

std::set<std::uint16_t> PortPlan::list_private_ports() const {
  std::set<std::uint16_t> ports(stub_ports.begin(), stub_ports.end());
  for (const PortMapping& mapping : listeners) ports.insert(mapping.private_port);
  return ports;
}

PortPlan plan_live_ports(const ReplicaSpec& spec, std::uint16_t first_private_port) {
  const PortMapping first{spec.protocol,
                          spec.fixed_port != 0 ? spec.fixed_port : first_private_port,
                          first_private_port};
  PortPlan plan{.listeners = {first}, .is_live = true};
  for (const PrivateListener& listener : spec.settings.extra_listeners) {
    plan.listeners.push_back(
        listener.port == 0
            ? PortMapping{listener.protocol, first.requested_port, first.private_port}
            : PortMapping{listener.protocol,
                          listener.service_port != 0 ? listener.service_port : listener.port,
                          listener.port});
  }
  return plan;
}

Result<PortPlan> plan_replica_ports(const ReplicaSpec& spec) {
  std::vector<FileDescriptor> reservations;  // They keep the ports distinct.
  const auto reserve_port = [&](Protocol protocol) -> Result<std::uint16_t> {
    TOCSIN_ASSIGN_OR_RETURN(socket, open_listener(protocol, {asio::ip::address_v4::loopback(), 0}));
    return get_local_address(reservations.emplace_back(std::move(socket)).get()).port();
  };
  TOCSIN_ASSIGN_OR_RETURN(first_port, reserve_port(spec.protocol));
  PortPlan plan{.listeners = plan_live_ports(spec, first_port).listeners};
  std::map<std::pair<Protocol, std::uint16_t>, std::uint16_t> private_ports;
  private_ports[{spec.protocol, plan.listeners.front().requested_port}] = first_port;
  for (PortMapping& mapping : plan.listeners) {
    std::uint16_t& private_port = private_ports[{mapping.protocol, mapping.requested_port}];
    TOCSIN_ASSIGN_OR_RETURN(port,
                            private_port != 0 ? private_port : reserve_port(mapping.protocol));
    mapping.private_port = private_port = port;
  }
  while (plan.stub_ports.size() < spec.settings.backend_stubs.size()) {
    TOCSIN_ASSIGN_OR_RETURN(port, reserve_port(Protocol::Tcp));
    plan.stub_ports.push_back(port);
  }
  return plan;
}

}  // namespace tocsin

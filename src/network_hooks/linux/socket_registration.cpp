#include "network_hooks/linux/socket_registration.h"

#include <algorithm>

#include "network_hooks/linux/socket_table.h"

namespace tocsin {
namespace {

SelectorKey make_selector_key(const NetworkNamespace& network, std::uint32_t protocol,
                              const AddressWords& address, std::uint16_t port) {
  SelectorKey key{network.get_cookie(), {}, port, protocol};
  std::ranges::copy(address, key.address);
  return key;
}

void add_selectors(const KernelPrograms& programs, std::uint32_t attachment_id,
                   const NetworkNamespace& network, const std::vector<SocketEntry>& servers) {
  std::map<std::tuple<std::uint32_t, AddressWords, std::uint16_t>, std::int32_t> socket_counts;
  for (const SocketEntry& entry : servers) {
    programs.update_selector(
        {make_selector_key(network, entry.protocol, entry.address, entry.port), kExistingSockets,
         attachment_id, ++socket_counts[{entry.protocol, entry.address, entry.port}],
         static_cast<std::uint32_t>(entry.cgroup_id), entry.is_dual_stack, /*is_scanned=*/1});
  }
}

}  // namespace

Result<bool> register_sockets(const KernelPrograms& programs, std::uint32_t attachment_id,
                              const NetworkNamespace& network, const ProcessScan& scan) {
  const auto claim_if_foreign = [&](const SocketEntry& entry) {
    const auto holder = scan.sockets.find(entry.inode);
    if (holder == scan.sockets.end() || scan.cgroup_ids.contains(entry.cgroup_id)) return false;
    programs.claim_socket(duplicate_socket(holder->second, entry.inode).get(), attachment_id);
    return true;
  };
  TOCSIN_ASSIGN_OR_RETURN(servers, list_server_sockets(network.get_diagnostics_socket()));
  std::erase_if(servers, [&](const auto& entry) { return !scan.sockets.contains(entry.inode); });
  std::set<std::uint16_t> claimed_ports;
  for (const SocketEntry& entry : servers) {
    if (claim_if_foreign(entry) && entry.protocol == kIpProtocolTcp)
      claimed_ports.insert(entry.port);
  }
  add_selectors(programs, attachment_id, network, servers);
  // Only the later connections of a claimed listener inherit its state.
  if (!claimed_ports.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(connections, list_tcp_connections(network.get_diagnostics_socket()));
    for (const SocketEntry& entry : connections) {
      if (claimed_ports.contains(entry.port)) claim_if_foreign(entry);
    }
  }
  return !servers.empty();
}

Result<> reserve_ports(const KernelPrograms& programs, std::uint32_t attachment_id,
                       const NetworkNamespace& network, std::span<const ActivatedPort> ports) {
  std::vector<SelectorKey> keys;
  for (const auto& [protocol, address, port] : ports)
    keys.push_back(make_selector_key(network, protocol, address, port));
  TOCSIN_RETURN_IF_ERROR(programs.set_reservations(attachment_id, keys));
  if (keys.empty()) return {};
  TOCSIN_ASSIGN_OR_RETURN(servers, list_server_sockets(network.get_diagnostics_socket()));
  std::erase_if(servers, [&](const SocketEntry& entry) {
    return std::ranges::count(
               keys, make_selector_key(network, entry.protocol, entry.address, entry.port)) == 0;
  });
  add_selectors(programs, attachment_id, network, servers);
  return {};
}

bool is_service_address(const KernelPrograms& programs, std::uint32_t attachment_id,
                        const NetworkNamespace& network, const PacketHeader& header) {
  return programs.has_selector(
      make_selector_key(network, header.protocol, std::to_array(header.flow.service_address),
                        header.flow.service_port),
      attachment_id);
}

}  // namespace tocsin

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

// Raises the count of the entry's address to socket_count.
void update_selector(const KernelPrograms& programs, std::uint32_t attachment_id,
                     const NetworkNamespace& network, const SocketEntry& entry,
                     std::int32_t socket_count) {
  programs.update_selector({make_selector_key(network, entry.protocol, entry.address, entry.port),
                            kExistingSockets, attachment_id, socket_count,
                            static_cast<std::uint32_t>(entry.cgroup_id), entry.is_dual_stack,
                            /*is_scanned=*/1});
}

void raise_socket_counts(const KernelPrograms& programs, std::uint32_t attachment_id,
                         const NetworkNamespace& network, const std::vector<SocketEntry>& servers) {
  std::map<std::tuple<std::uint32_t, AddressWords, std::uint16_t>, std::int32_t> socket_counts;
  for (const SocketEntry& entry : servers) {
    update_selector(programs, attachment_id, network, entry,
                    ++socket_counts[{entry.protocol, entry.address, entry.port}]);
  }
}

// A socket that closes between its listing and the update would count as open for good. So a second
// listing follows. The hook may have subtracted such a socket too, which the next update repairs.
Result<> add_selectors(const KernelPrograms& programs, std::uint32_t attachment_id,
                       const NetworkNamespace& network, std::vector<SocketEntry> servers) {
  constexpr int kMaxCorrectionCount = 3;
  const auto get_key = [](const SocketEntry& entry) {
    return std::tuple(entry.protocol, entry.address, entry.port, entry.cgroup_id);
  };
  raise_socket_counts(programs, attachment_id, network, servers);
  for (int count = 0; count < kMaxCorrectionCount && !servers.empty(); ++count) {
    TOCSIN_ASSIGN_OR_RETURN(current, list_server_sockets(network.get_diagnostics_socket()));
    std::set<std::uint64_t> open_inodes;
    for (const SocketEntry& entry : current) open_inodes.insert(entry.inode);
    std::set<decltype(get_key(servers.front()))> corrected_keys;
    for (const SocketEntry& entry : servers) {
      if (open_inodes.contains(entry.inode)) continue;
      corrected_keys.insert(get_key(entry));
      programs.update_selector(
          {make_selector_key(network, entry.protocol, entry.address, entry.port), kClosedSocket,
           attachment_id, 0, 0, entry.is_dual_stack});
    }
    std::erase_if(current,
                  [&](const auto& entry) { return !corrected_keys.contains(get_key(entry)); });
    servers = std::move(current);
    raise_socket_counts(programs, attachment_id, network, servers);
  }
  return {};
}

}  // namespace

Result<bool> register_sockets(const KernelPrograms& programs, std::uint32_t attachment_id,
                              const NetworkNamespace& network, const ProcessScan& scan,
                              std::set<std::uint64_t>& counted_inodes) {
  std::erase_if(counted_inodes, [&](std::uint64_t inode) { return !scan.sockets.contains(inode); });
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
  // The hooks keep a count current, so it is set only for an address with a further socket.
  std::set<std::tuple<std::uint32_t, AddressWords, std::uint16_t>> changed_addresses;
  for (const SocketEntry& entry : servers) {
    if (counted_inodes.insert(entry.inode).second)
      changed_addresses.emplace(entry.protocol, entry.address, entry.port);
  }
  std::vector<SocketEntry> uncounted_servers;
  for (const SocketEntry& entry : servers) {
    if (changed_addresses.contains({entry.protocol, entry.address, entry.port})) {
      uncounted_servers.push_back(entry);
    } else {
      update_selector(programs, attachment_id, network, entry, /*socket_count=*/0);
    }
  }
  TOCSIN_RETURN_IF_ERROR(
      add_selectors(programs, attachment_id, network, std::move(uncounted_servers)));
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
  return add_selectors(programs, attachment_id, network, std::move(servers));
}

bool is_service_address(const KernelPrograms& programs, std::uint32_t attachment_id,
                        const NetworkNamespace& network, const PacketHeader& header) {
  return programs.has_selector(
      make_selector_key(network, header.protocol, std::to_array(header.flow.service_address),
                        header.flow.service_port),
      attachment_id);
}

}  // namespace tocsin

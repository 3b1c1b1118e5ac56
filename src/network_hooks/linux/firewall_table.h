#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/bytes.h"
#include "common/result.h"
#include "network_hooks/linux/descriptor_store.h"
#include "network_hooks/linux/hook_maps.h"

namespace tocsin {

// The descriptors of the programs that the rules run.
struct MatchPrograms {
  int possibly_held_input = -1;
  int socket_cgroup = -1;
  int held_input = -1;
  std::array<int, kServiceIdBitCount> service_id_bits{};
};

// The nftables tables, for IPv4 and IPv6, that send the held packets of one network namespace to
// their services' queues. Other packets meet one rule, however many services there are.
//
// A packet that may have to wait first passes a chain that looks up the cgroup of its socket.
//
// The other chains form a binomial tree. A packet in chain N has a service ID whose low bits are N.
// The chain tests each higher bit, goes to chain N + 2^bit at the first that is set, and otherwise
// queues the packet for service N.
//
// The tables belong to this object's netlink socket: `nft flush ruleset` skips them, no other
// process can change them, and the kernel removes them when the socket closes.
class FirewallTable {
 public:
  // The socket may have the tables of an earlier process. Their rules are then replaced as the
  // services get their queues, because deleting a base chain would discard all queued packets.
  // With ascending service IDs, no service is without its rule meanwhile.
  [[nodiscard]] static Result<FirewallTable> create(StoredDescriptor socket,
                                                    const MatchPrograms& programs);

  [[nodiscard]] Result<> set_queue(std::uint32_t service_id, std::uint16_t queue_number);
  // Removes the chains that no other service needs. The next change then waits for an RCU grace
  // period.
  [[nodiscard]] Result<> remove_service(std::uint32_t service_id);

 private:
  FirewallTable(StoredDescriptor socket, const MatchPrograms& programs);
  [[nodiscard]] Result<> commit_batch(const Bytes& batch) const;

  StoredDescriptor socket_;
  MatchPrograms programs_;
  std::string name_;
  // The chains that have their branches, with the number of their queue.
  std::map<std::uint32_t, std::optional<std::uint16_t>> chains_;
  std::set<std::uint32_t> service_ids_;
};

}  // namespace tocsin

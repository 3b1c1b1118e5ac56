#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "common/result.h"
#include "network_hooks/linux/hook_maps.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// The descriptors of the programs that the rules run.
struct MatchPrograms {
  int held_input = -1;
  std::array<int, kServiceIdBitCount> service_id_bits{};
};

// The nftables tables, for IPv4 and IPv6, that send the held packets of one network namespace to
// their services' queues. Other packets meet one rule, however many services there are.
//
// The chains form a binomial tree. A packet in chain N has a service ID whose low bits are N. The
// chain tests each higher bit, goes to chain N + 2^bit at the first that is set, and otherwise
// queues the packet for service N.
//
// The tables belong to this object's netlink socket: `nft flush ruleset` skips them, no other
// process can change them, and the kernel removes them when the socket closes.
class FirewallTable {
 public:
  // In the calling thread's network namespace.
  [[nodiscard]] static Result<FirewallTable> create(const MatchPrograms& programs);

  // The rule stays after the service has gone, when no packet reaches it. Deleting a rule would
  // make the next change wait for an RCU grace period.
  [[nodiscard]] Result<> set_queue(std::uint32_t service_id, std::uint16_t queue_number);

 private:
  FirewallTable(FileDescriptor socket, const MatchPrograms& programs);
  [[nodiscard]] Result<> commit_batch(const Bytes& batch) const;

  FileDescriptor socket_;
  MatchPrograms programs_;
  std::string name_;
  // The chains that have their branches, with the number of their queue.
  std::map<std::uint32_t, std::optional<std::uint16_t>> chains_;
};

}  // namespace tocsin

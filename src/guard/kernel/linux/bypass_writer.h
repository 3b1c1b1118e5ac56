#pragma once

#include <asio/ip/address.hpp>
#include <span>

#include "common/time.h"
#include "network_hooks/linux/bypass_table.h"

namespace tocsin {

// The guard's access to a BypassTable. The kernel reads the table meanwhile, so no method lets an
// attacker's input bypass the guard even briefly.
class BypassWriter {
 public:
  // Clears the table, and leaves it disabled.
  explicit BypassWriter(BypassTable& table);

  void set_enabled(bool is_enabled);
  void set_deadline(TimePoint deadline);
  void set_known_deadline(TimePoint deadline);
  // Returns false if the kernel would still queue the flow's input. In a full bucket it replaces
  // another flow, whose input is then queued again.
  [[nodiscard]] bool add_flow(const FlowKey& flow, __u8 protocol);
  // Also resets the deadlines.
  void remove_all_flows();
  void set_attackers(std::span<const asio::ip::address> addresses);
  void set_known_clients(std::span<const asio::ip::address> addresses);

  [[nodiscard]] bool may_bypass(const PacketHeader& header, TimePoint current_time) const;

 private:
  void write_bloom_filter(std::span<const asio::ip::address> addresses,
                          std::span<__u64> shared_words) const;

  BypassTable& table_;
  std::size_t replacement_count_ = 0;
};

}  // namespace tocsin

#pragma once

#include <asio/ip/udp.hpp>
#include <thread>

#include "drill/context.h"

// Faults of the drill's private network. They affect peer traffic only, so that the controller can
// still send triggers and benign requests to a host that is cut off. Call enter_private_network
// first. Functions throw std::runtime_error if nftables refuses a rule.
namespace tocsin::drill {

// Starts or ends a partition or transit fault. fault_index names its rules.
void set_partition(const DrillPlan& plan, std::size_t fault_index, bool is_cut);

// Drops the data that the kernel would still send for a killed agent, as if its machine had failed.
void drop_orphaned_data(const DrillPlan& plan);

// The number of peer packets that all network faults have dropped: evidence that they took effect.
[[nodiscard]] std::uint64_t count_dropped_packets(const DrillPlan& plan);

// Applies --loss and --scan-load from construction until the end of the drill.
class LinkImpairment {
 public:
  explicit LinkImpairment(DrillContext& context);

 private:
  void send_scan_packets();

  DrillContext& context_;
  asio::ip::udp::socket scan_socket_;
  std::vector<asio::ip::udp::endpoint> scan_targets_;  // One host of each site.
  UnixTime next_scan_time_;
  // Scan traffic takes much of a core, which would delay the event loop's measurements.
  std::jthread scan_thread_;
};

}  // namespace tocsin::drill

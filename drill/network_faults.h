#pragma once

#include "drill/plan.h"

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

// Applies --loss until the end of the drill.
void start_packet_loss(const DrillPlan& plan);

}  // namespace tocsin::drill

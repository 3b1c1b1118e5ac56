#include "drill/network_faults.h"

#include <nftables/libnftables.h>

#include <cassert>
#include <memory>

#include "scenario/seeded_random.h"

namespace tocsin::drill {
namespace {

constexpr int kLossResolution = 10'000;

constexpr std::string_view kDrop = "counter name dropped drop";

// Runs the commands as one transaction and returns their output.
std::string run_nftables(const DrillPlan& plan, const std::string& commands) {
  assert(!plan.is_multi_machine());  // Which would be the machine's own network namespace.
  // Closing the netlink socket waits for an RCU grace period, so it stays open.
  static const std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> context(nft_ctx_new(NFT_CTX_DEFAULT),
                                                                    nft_ctx_free);
  nft_ctx_buffer_output(context.get());
  nft_ctx_buffer_error(context.get());
  if (nft_run_cmd_from_buffer(context.get(), commands.c_str()) != 0) {
    throw std::runtime_error("nftables: " + escape_bytes(nft_ctx_get_error_buffer(context.get())));
  }
  return nft_ctx_get_output_buffer(context.get());
}

// Replaces the rules that a named chain applies to peer traffic. It uses the input hook, because a
// packet dropped on output is reported to the sending TCP socket and so is not a real loss. Each
// port has its own rule, because nftables 1.0.6 merges "sport != P dport != P" into one comparison.
void replace_chain(const DrillPlan& plan, const std::string& name,
                   const std::vector<std::string>& rules) {
  std::string commands = fmt::format(
      "add table ip drill\n"
      "add counter ip drill dropped\n"
      "add chain ip drill {0}\n"
      "add chain ip drill {0}_input {{ type filter hook input priority 0; }}\n"
      "flush chain ip drill {0}\n"
      "flush chain ip drill {0}_input\n"
      "add rule ip drill {0}_input th sport {1} goto {0}\n"
      "add rule ip drill {0}_input th dport {1} goto {0}\n",
      name, kPeerPort);
  for (const std::string& rule : rules)
    commands += fmt::format("add rule ip drill {} {}\n", name, rule);
  run_nftables(plan, commands);
}

std::vector<std::string> build_partition_rules(const DrillPlan& plan, const Fault& fault) {
  std::string addresses;
  for (const std::size_t host : fault.target_hosts)
    addresses += plan.placements[host].peer_endpoint.address + ",";
  std::vector<std::string> rules;
  if (fault.type.kind == FaultKind::Transit) {
    for (std::size_t site = 0; site < plan.layout.site_count; ++site) {
      rules.push_back(fmt::format("ip saddr {0} ip daddr {0} accept", get_site_network(site)));
    }
    rules.push_back(
        fmt::format("ip saddr != {{ {0} }} ip daddr != {{ {0} }} {1}", addresses, kDrop));
    return rules;
  }
  if (fault.type.kind != FaultKind::InboundPartition) {
    rules.push_back(fmt::format("ip saddr {{ {0} }} ip daddr != {{ {0} }} {1}", addresses, kDrop));
  }
  if (fault.type.kind != FaultKind::OutboundPartition) {
    rules.push_back(fmt::format("ip saddr != {{ {0} }} ip daddr {{ {0} }} {1}", addresses, kDrop));
  }
  return rules;
}

}  // namespace

void set_partition(const DrillPlan& plan, std::size_t fault_index, bool is_cut) {
  replace_chain(
      plan, fmt::format("fault{}", fault_index),
      is_cut ? build_partition_rules(plan, plan.faults[fault_index]) : std::vector<std::string>());
}

// "meta skuid" matches only a socket that a process still holds.
void drop_orphaned_data(const DrillPlan& plan) {
  run_nftables(plan,
               fmt::format("add table ip drill\n"
                           "add chain ip drill orphans {{ type filter hook output priority 0; }}\n"
                           "add rule ip drill orphans meta skuid >= 0 accept\n"
                           "add rule ip drill orphans tcp sport {0} tcp flags psh drop\n"
                           "add rule ip drill orphans tcp dport {0} tcp flags psh drop\n",
                           kPeerPort));
}

std::uint64_t count_dropped_packets(const DrillPlan& plan) {
  replace_chain(plan, "empty", {});  // Creates the counter if no fault has.
  constexpr std::string_view kLabel = "packets ";
  const std::string listing = run_nftables(plan, "list counter ip drill dropped");
  return std::stoull(listing.substr(listing.find(kLabel) + kLabel.size()));
}

void start_packet_loss(const DrillPlan& plan) {
  if (plan.options.loss_share == 0) return;
  replace_chain(
      plan, "loss",
      {fmt::format("numgen random mod {} < {} {}", kLossResolution + 1,
                   scenario::apply_share(plan.options.loss_share, kLossResolution), kDrop)});
}

}  // namespace tocsin::drill

#include "drill/network_faults.h"

#include <nftables/libnftables.h>

#include <cassert>

namespace tocsin::drill {
namespace {

using namespace std::chrono_literals;

// The capacity of the link into a site under --scan-load: 60 Mbit/s of full Ethernet frames.
constexpr int kLinkPacketsPerSecond = 5000;
constexpr int kLinkBurstPacketCount = 100;
constexpr Duration kScanInterval = 1ms;
constexpr Duration kMaxScanBacklog = 50ms;
constexpr int kLossResolution = 10'000;

// Replaces the rules of a chain in one transaction. The chain uses the input hook, because a packet
// dropped on output is reported to the sending TCP socket and so is not a real loss.
void replace_chain(const DrillPlan& plan, const std::string& name,
                   const std::vector<std::string>& rules) {
  assert(!plan.is_multi_machine());  // Which would be the machine's own network namespace.
  std::string commands = fmt::format(
      "add table ip drill\n"
      "add chain ip drill {0} {{ type filter hook input priority 0; }}\n"
      "flush chain ip drill {0}\n",
      name);
  for (const std::string& rule : rules)
    commands += fmt::format("add rule ip drill {} {}\n", name, rule);
  // Closing the netlink socket waits for an RCU grace period, so it stays open.
  static const std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> context(nft_ctx_new(NFT_CTX_DEFAULT),
                                                                    nft_ctx_free);
  nft_ctx_buffer_error(context.get());
  if (nft_run_cmd_from_buffer(context.get(), commands.c_str()) != 0) {
    throw std::runtime_error(fmt::format("nftables refused chain={}: {}", name,
                                         escape_bytes(nft_ctx_get_error_buffer(context.get()))));
  }
}

std::string build_non_peer_rule() {
  return fmt::format("th sport != {0} th dport != {0} accept", kPeerPort);
}

std::vector<std::string> build_partition_rules(const DrillPlan& plan, const Fault& fault) {
  std::string addresses;
  for (const std::size_t host : fault.target_hosts)
    addresses += plan.placements[host].peer_endpoint.address + ",";
  std::vector<std::string> rules{build_non_peer_rule()};
  if (fault.type.kind == FaultKind::Transit) {
    for (std::size_t site = 0; site < plan.layout.site_count; ++site) {
      rules.push_back(fmt::format("ip saddr {0} ip daddr {0} accept", get_site_network(site)));
    }
    rules.push_back(fmt::format("ip saddr != {{ {0} }} ip daddr != {{ {0} }} drop", addresses));
    return rules;
  }
  if (fault.type.kind != FaultKind::InboundPartition) {
    rules.push_back(fmt::format("ip saddr {{ {0} }} ip daddr != {{ {0} }} drop", addresses));
  }
  if (fault.type.kind != FaultKind::OutboundPartition) {
    rules.push_back(fmt::format("ip saddr != {{ {0} }} ip daddr {{ {0} }} drop", addresses));
  }
  return rules;
}

std::vector<std::string> build_impairment_rules(const DrillPlan& plan) {
  std::vector<std::string> rules{build_non_peer_rule()};
  if (plan.options.loss_share > 0) {
    rules.push_back(fmt::format("numgen random mod {} < {} drop", kLossResolution + 1,
                                scenario::apply_share(plan.options.loss_share, kLossResolution)));
  }
  if (plan.options.scan_load > 0) {
    for (std::size_t site = 0; site < plan.layout.site_count; ++site) {
      rules.push_back(fmt::format(
          "ip saddr != {0} ip daddr {0} limit rate over {1}/second burst {2} packets drop",
          get_site_network(site), kLinkPacketsPerSecond, kLinkBurstPacketCount));
    }
    rules.emplace_back("ip protocol udp drop");
  }
  return rules;
}

}  // namespace

void set_partition(const DrillPlan& plan, std::size_t fault_index, bool is_cut) {
  replace_chain(
      plan, fmt::format("fault{}", fault_index),
      is_cut ? build_partition_rules(plan, plan.faults[fault_index]) : std::vector<std::string>());
}

LinkImpairment::LinkImpairment(DrillContext& context)
    : context_(context),
      scan_socket_(context.loop.get_io_context()),
      next_scan_time_(get_unix_time()) {
  const DrillPlan& plan = context.plan;
  if (plan.options.loss_share == 0 && plan.options.scan_load == 0) return;
  replace_chain(plan, "impairment", build_impairment_rules(plan));
  if (plan.options.scan_load == 0) return;
  scan_socket_.open(asio::ip::udp::v4());
  scan_targets_.resize(plan.layout.site_count);
  for (const std::size_t host : plan.local_hosts) {
    scan_targets_[plan.layout.hosts[host].site] = {
        asio::ip::make_address(plan.placements[host].peer_endpoint.address), kPeerPort};
  }
  context.loop.repeat_while(kScanInterval, [this] {
    send_scan_packets();
    return true;
  });
}

// Sends empty datagrams, which use link capacity and are then dropped.
void LinkImpairment::send_scan_packets() {
  const auto packet_interval = std::chrono::ceil<Duration>(
      1s / std::max(1.0, context_.plan.options.scan_load * kLinkPacketsPerSecond));
  const UnixTime current_time = get_unix_time();
  next_scan_time_ = std::max(next_scan_time_, current_time - kMaxScanBacklog);
  for (; next_scan_time_ < current_time; next_scan_time_ += packet_interval) {
    for (const auto& target : scan_targets_) scan_socket_.send_to(asio::const_buffer(), target);
  }
}

}  // namespace tocsin::drill

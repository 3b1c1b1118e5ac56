#include "agent/lease_status.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "alert/alert.h"

namespace tocsin {
namespace {

// Fewer may simply be switched off.
constexpr std::size_t kMinUnheardSiteWitnessCount = 2;
constexpr std::size_t kMaxListedNameCount = 8;

std::vector<std::string> list_unheard_sites(const overlay::NodeStatus& node, const Roster& roster) {
  std::map<std::string, std::size_t> counts;
  for (const auto host : node.unheard_witnesses) ++counts[std::string(roster.get_host(host).site)];
  for (const auto host : node.heard_witnesses)
    counts.erase(std::string(roster.get_host(host).site));
  std::vector<std::string> sites;
  for (const auto& [site, count] : counts) {
    if (count >= kMinUnheardSiteWitnessCount) sites.push_back(site);
  }
  return sites;
}

std::string join_names(std::vector<std::string> names) {
  if (const std::size_t count = names.size(); count > kMaxListedNameCount) {
    names.resize(kMaxListedNameCount);
    names.push_back(fmt::format("{} more", count - kMaxListedNameCount));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

nlohmann::json describe_lease(const overlay::NodeStatus& node, const Roster& roster,
                              overlay::HostIndex self, TimePoint current_time) {
  const std::size_t heard_peer_count =
      node.heard_witnesses.size() - std::ranges::count(node.heard_witnesses, self);
  return {
      {"state", to_string(node.lease_state)},
      {"remaining_ms", to_milliseconds(std::max(node.lease_deadline, current_time) - current_time)},
      {"sampled_peer_count", heard_peer_count + node.unheard_witnesses.size()},
      {"responsive_peer_count", heard_peer_count},
      {"quorum", node.witness_quorum},
      {"epoch", node.epoch},
      {"unheard_sites", list_unheard_sites(node, roster)},
      {"lapse_count", node.counters.lease_lapse_count}};
}

std::vector<std::string> list_lease_warnings(const overlay::NodeStatus& node,
                                             const Roster& roster) {
  constexpr std::string_view kRemedy = "firewalls must pass UDP as well as TCP on the peer port";
  std::vector<std::string> warnings;
  if (node.lease_state == overlay::LeaseState::NoQuorum) {
    warnings.push_back(fmt::format(
        "this host is cut off from the fleet: {} of {} witnesses are heard by UDP, and {} must be",
        node.heard_witnesses.size(), node.heard_witnesses.size() + node.unheard_witnesses.size(),
        node.witness_quorum));
  } else if (node.is_handover_overdue) {
    warnings.push_back(fmt::format(
        "the previous witnesses still count, because {} of the roster's are heard and {} must be; "
        "mark absent hosts with installed=no, or run `tocsin issuer remove`",
        node.heard_witnesses.size(), node.witness_quorum));
  }
  if (!node.overdue_services.empty()) {
    warnings.push_back(fmt::format(
        "service={} is closed until its missed alerts are checked and its supervisor has applied "
        "their filters",
        join_names(node.overdue_services)));
  }
  if (!node.newer_format_services.empty()) {
    warnings.push_back(fmt::format(
        "service={} may be unprotected: a peer sent an alert with a format version above {}, which "
        "this host cannot check; upgrade Tocsin",
        join_names(node.newer_format_services), kMaxAlertVersion));
  }
  std::vector<std::string> hosts;
  for (const auto host : node.udp_blocked_peers) hosts.emplace_back(roster.get_host(host).name);
  if (!hosts.empty()) {
    warnings.push_back(
        fmt::format("UDP is blocked, although TCP reaches {}: {}", join_names(hosts), kRemedy));
  }
  if (const auto sites = list_unheard_sites(node, roster); !sites.empty()) {
    warnings.push_back(fmt::format("no UDP datagram arrives from site {}: it is down, or {}",
                                   join_names(sites), kRemedy));
  }
  return warnings;
}

}  // namespace tocsin

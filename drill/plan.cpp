#include "drill/plan.h"

#include <algorithm>
#include <set>

#include "drill/wine_host.h"

namespace tocsin::drill {
namespace {

constexpr std::size_t kMaxHostsPerMachine = 4000;
constexpr std::size_t kPortLimit = 16384;
constexpr std::size_t kFirstAttachedPort = 10000;
constexpr std::size_t kHostsPerSubnet = 250;
// A site has a /20 network of loopback addresses, which holds kMaxHostsPerMachine hosts.
constexpr std::size_t kSubnetsPerSite = 16;
constexpr std::size_t kSitesPerRow = 250;  // The second byte of an address selects among these.

std::string format_address(std::size_t site, std::size_t subnet, std::size_t last_byte) {
  return fmt::format("127.{}.{}.{}", site % kSitesPerRow + 1,
                     site / kSitesPerRow * kSubnetsPerSite + subnet, last_byte);
}

struct Machine {
  std::size_t index = 0;
  std::string address;
  std::size_t site = 0;  // The first of its site_count sites.
  std::size_t site_count = 1;
};

// Parses ADDRESS[@SITE] entries and orders them by site. Sites are numbered as they first appear.
Result<std::vector<Machine>> parse_machines(const std::vector<std::string>& entries) {
  std::vector<Machine> machines;
  std::vector<std::string> site_names;
  std::set<std::string> addresses;
  for (const std::string& entry : entries) {
    const std::string address = entry.substr(0, entry.find('@'));
    if (!parse_endpoint(address + ":1") || address.starts_with('[') ||
        !addresses.insert(address).second) {
      return make_error("--machines: address={} is not a distinct IPv4 address", address);
    }
    const std::string site_name = entry.substr(address.size());
    const auto site = static_cast<std::size_t>(
        std::find(site_names.begin(), site_names.end(), site_name) - site_names.begin());
    if (site == site_names.size()) site_names.push_back(site_name);
    machines.push_back({machines.size(), address, site});
  }
  std::stable_sort(machines.begin(), machines.end(), [](const Machine& left, const Machine& right) {
    return left.site < right.site;
  });
  return machines;
}

// Without @SITE names, --sites divides the machines into equal groups, or each machine into sites.
Result<> assign_sites(std::vector<Machine>& machines, std::size_t site_count) {
  const std::size_t named_count = machines.back().site + 1;
  if (site_count == 0 || site_count == named_count) return {};
  if (named_count > 1) {
    return make_error("--sites={} does not fit --machines, which has {} machines in {} sites",
                      site_count, machines.size(), named_count);
  }
  for (Machine& machine : machines) {
    machine.site = machine.index * site_count / machines.size();
    machine.site_count =
        std::max<std::size_t>((machine.index + 1) * site_count / machines.size() - machine.site, 1);
  }
  return {};
}

Result<> place_on_machines(DrillPlan& plan) {
  const DrillOptions& options = plan.options;
  const std::size_t host_count = options.scenario.host_count;
  TOCSIN_ASSIGN_OR_RETURN(machines, parse_machines(options.machines));
  if (options.machine_index >= machines.size() || host_count < machines.size()) {
    return make_error("--machine-index={} and --hosts={} do not fit the {} entries of --machines",
                      options.machine_index, host_count, machines.size());
  }
  TOCSIN_RETURN_IF_ERROR(assign_sites(machines, options.scenario.site_count));
  std::vector<std::size_t> site_sizes(machines.back().site + machines.back().site_count);
  for (const Machine& machine : machines) {
    const std::size_t share = (host_count + machine.index) / machines.size();
    if (options.base_port + 2 * share > kPortLimit) {
      return make_error("--base-port={} with {} hosts on one machine needs ports above {}",
                        options.base_port, share, kPortLimit - 1);
    }
    if (share < machine.site_count) {
      return make_error("--sites={} with --hosts={} leaves a site of machine={} empty",
                        site_sizes.size(), host_count, machine.index);
    }
    for (std::size_t index = 0; index < share; ++index) {
      ++site_sizes[machine.site + index * machine.site_count / share];
      const Endpoint peer{machine.address,
                          static_cast<std::uint16_t>(options.base_port + 2 * index)};
      const Endpoint service{is_loopback(peer) ? peer.address : "127.0.0.1",
                             static_cast<std::uint16_t>(peer.port + 1)};
      plan.placements.push_back({machine.index, peer, service, service.address});
    }
  }
  TOCSIN_ASSIGN_OR_RETURN(layout, scenario::plan_fleet(options.scenario, site_sizes));
  plan.layout = std::move(layout);
  return {};
}

Result<> place_on_loopback(DrillPlan& plan) {
  if (plan.options.scenario.host_count > kMaxHostsPerMachine) {
    return make_error("--hosts={} exceeds {} on one machine; use --machines or `tocsin simulate`",
                      plan.options.scenario.host_count, kMaxHostsPerMachine);
  }
  TOCSIN_ASSIGN_OR_RETURN(layout, scenario::plan_fleet(plan.options.scenario));
  for (std::size_t host = 0; host < layout.hosts.size(); ++host) {
    const std::string address =
        format_address(layout.hosts[host].site, host / kHostsPerSubnet, host % kHostsPerSubnet + 1);
    plan.placements.push_back({0, {address, kPeerPort}, {address, kServicePort}, address});
  }
  plan.layout = std::move(layout);
  return {};
}

}  // namespace

bool DrillPlan::has_fault(std::size_t host, FaultKind kind) const {
  return std::any_of(faults.begin(), faults.end(), [&](const Fault& fault) {
    return fault.type.kind == kind &&
           std::count(fault.target_hosts.begin(), fault.target_hosts.end(), host) > 0;
  });
}

void DrillPlan::select_kernel_path(Path socket) {
  loader_socket = std::move(socket);
  for (const std::size_t host : local_hosts) {
    Endpoint& service = placements[host].service_endpoint;
    if (!is_attached(host)) continue;
    service.address = "127.0.0.1";
    if (!is_multi_machine()) service.port = static_cast<std::uint16_t>(kFirstAttachedPort + host);
  }
}

std::string get_site_network(std::size_t site) { return format_address(site, 0, 0) + "/20"; }

std::size_t find_address_site(std::uint32_t address) {
  const std::size_t column = (address >> 16 & 0xff) - std::size_t{1};
  if (column >= kSitesPerRow) return SIZE_MAX;
  return (address >> 8 & 0xff) / kSubnetsPerSite * kSitesPerRow + column;
}

Result<DrillPlan> make_plan(const DrillOptions& options) {
  DrillPlan plan{.options = options};
  TOCSIN_RETURN_IF_ERROR(plan.is_multi_machine() ? place_on_machines(plan)
                                                 : place_on_loopback(plan));
  TOCSIN_RETURN_IF_ERROR(choose_windows_hosts(options, plan.layout));
  for (std::size_t host = 0; host < plan.placements.size(); ++host) {
    if (plan.is_local(host)) plan.local_hosts.push_back(host);
  }
  TOCSIN_ASSIGN_OR_RETURN(behaviours, hostile::parse_behaviours(options.scenario.get_behaviours()));
  plan.behaviours = std::move(behaviours);
  for (const std::string& text : options.faults) {
    TOCSIN_ASSIGN_OR_RETURN(fault, parse_fault(text, plan.layout, options.scenario.seed));
    plan.faults.push_back(std::move(fault));
  }
  plan.toy = load_toy(options.toy_name, options.scenario);
  return plan;
}

}  // namespace tocsin::drill

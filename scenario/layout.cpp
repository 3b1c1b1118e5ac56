#include "scenario/layout.h"

#include <algorithm>
#include <numeric>

#include "scenario/seeded_random.h"

namespace tocsin::scenario {
namespace {

constexpr std::size_t kDefaultHostsPerSite = 12;
constexpr std::size_t kMaxDefaultSiteCount = 8;
// Hosts turn hostile at kClusterWeight times the base rate in this share of the sites.
constexpr double kClusteredSiteShare = 0.25;
constexpr double kClusterWeight = 4;

// Requires 1 <= site_count <= host_count.
std::vector<std::size_t> compute_zipf_sizes(std::size_t host_count, std::size_t site_count) {
  double weight_sum = 0;
  for (std::size_t rank = 1; rank <= site_count; ++rank) {
    weight_sum += 1 / static_cast<double>(rank);
  }
  const double largest_size = static_cast<double>(host_count - site_count) / weight_sum;
  std::vector<std::size_t> sizes;
  for (std::size_t rank = 1; rank <= site_count; ++rank) {
    sizes.push_back(1 + static_cast<std::size_t>(largest_size / static_cast<double>(rank)));
  }
  sizes.front() += host_count - std::reduce(sizes.begin(), sizes.end());
  return sizes;
}

Result<std::vector<std::size_t>> compute_site_sizes(const ScenarioOptions& options) {
  const std::size_t host_count = options.host_count;
  const std::size_t site_count =
      options.site_count != 0
          ? options.site_count
          : std::clamp<std::size_t>(host_count / kDefaultHostsPerSite, 1, kMaxDefaultSiteCount);
  if (site_count > host_count) {
    return make_error("--sites={} exceeds --hosts={}", site_count, host_count);
  }
  const std::size_t origin_size = options.origin_site_host_count;
  if (origin_size == 0) {
    return compute_zipf_sizes(host_count, site_count);
  }
  if (site_count < 2 || origin_size > host_count - (site_count - 1)) {
    return make_error("--origin-site-hosts={} leaves no other site with --hosts={} and --sites={}",
                      origin_size, host_count, site_count);
  }
  std::vector<std::size_t> sizes = compute_zipf_sizes(host_count - origin_size, site_count - 1);
  sizes.push_back(origin_size);
  return sizes;
}

Result<std::size_t> choose_origin_site(const ScenarioOptions& options,
                                       std::vector<std::size_t> sizes) {
  if (options.patched_site) {
    if (*options.patched_site >= sizes.size()) {
      return make_error("--patched-site={} is not in 0..{}", *options.patched_site,
                        sizes.size() - 1);
    }
    sizes[*options.patched_site] = SIZE_MAX;
  }
  const auto chosen = options.origin_site_host_count != 0
                          ? sizes.rbegin()
                          : std::min_element(sizes.rbegin(), sizes.rend());
  const auto site = static_cast<std::size_t>(sizes.rend() - chosen - 1);
  if (site == options.patched_site) {
    return make_error("--patched-site={} is the origin's site", site);
  }
  return site;
}

// Weighted sampling without replacement: the hosts with the smallest exponential keys are chosen.
Result<> assign_hostile_roles(const ScenarioOptions& options, FleetLayout& layout) {
  SeededRandom random(options.seed, "hostile");
  const std::size_t origin_site = layout.hosts[layout.origin].site;
  std::vector<double> site_weights;
  for (std::size_t site = 0; site < layout.site_count; ++site) {
    const bool is_clustered = random.draw_boolean(kClusteredSiteShare) || site == origin_site;
    site_weights.push_back(is_clustered ? kClusterWeight : 1);
  }
  std::vector<std::pair<double, std::size_t>> candidates;
  std::size_t forced_count = 0;
  for (std::size_t host = 0; host < layout.hosts.size(); ++host) {
    const std::size_t site = layout.hosts[host].site;
    if (host == layout.origin) {
      continue;
    }
    if (site != origin_site || options.origin_site_host_count == 0) {
      candidates.emplace_back(random.draw_exponential(site_weights[site]), host);
    } else if (forced_count < options.origin_site_hostile_count) {
      candidates.emplace_back(-1, host);
      ++forced_count;
    }
  }
  const std::size_t hostile_count =
      std::max(forced_count, apply_share(options.hostile_share, layout.hosts.size()));
  if (hostile_count > candidates.size() || forced_count < options.origin_site_hostile_count) {
    return make_error("--hostile={} with --origin-site-hostile={} leaves no honest origin",
                      options.hostile_share, options.origin_site_hostile_count);
  }
  std::sort(candidates.begin(), candidates.end());
  for (std::size_t rank = 0; rank < hostile_count; ++rank) {
    PlannedHost& host = layout.hosts[candidates[rank].second];
    host.role = Role::Hostile;
    host.behaviour_index = rank;
  }
  return {};
}

void assign_honest_roles(const ScenarioOptions& options, FleetLayout& layout) {
  SeededRandom random(options.seed, "honest");
  const auto draw_hosts = [&](std::size_t count) {
    std::vector<std::size_t> candidates = layout.list_hosts(Role::Vulnerable);
    std::erase(candidates, layout.origin);
    std::erase(candidates, layout.second_origin);
    return random.draw_sample(std::move(candidates), count);
  };
  const auto draw_share = [&](double share) {
    return draw_hosts(apply_share(share, layout.list_hosts(Role::Vulnerable).size()));
  };
  for (const std::size_t host : draw_share(options.patched_share)) {
    layout.hosts[host].role = Role::Patched;
  }
  for (PlannedHost& host : layout.hosts) {
    if (host.role == Role::Vulnerable && host.site == options.patched_site) {
      host.role = Role::Patched;
    }
  }
  for (const std::size_t host : draw_hosts(1)) {
    layout.second_origin = host;
  }
  for (const std::size_t host : draw_share(options.detecting_share)) {
    layout.hosts[host].is_detecting = true;
  }
  layout.hosts[layout.origin].is_detecting = true;
  layout.hosts[layout.second_origin].is_detecting = true;
  layout.initially_infected = draw_hosts(options.initial_infected_count);
  for (const std::size_t host : layout.initially_infected) {
    layout.hosts[host].is_detecting = false;
  }
}

}  // namespace

std::vector<std::size_t> FleetLayout::list_hosts(Role role) const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (hosts[index].role == role) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

Result<FleetLayout> plan_fleet(const ScenarioOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(site_sizes, compute_site_sizes(options));
  return plan_fleet(options, site_sizes);
}

Result<FleetLayout> plan_fleet(const ScenarioOptions& options,
                               const std::vector<std::size_t>& site_sizes) {
  TOCSIN_ASSIGN_OR_RETURN(origin_site, choose_origin_site(options, site_sizes));
  FleetLayout layout{.site_count = site_sizes.size()};
  for (std::size_t site = 0; site < site_sizes.size(); ++site) {
    if (site == origin_site) {
      layout.origin =
          layout.hosts.size() + SeededRandom(options.seed, "origin").draw_index(site_sizes[site]);
      layout.second_origin = layout.origin;
    }
    for (std::size_t index = 0; index < site_sizes[site]; ++index) {
      layout.hosts.push_back({.site = site, .behaviour_index = layout.hosts.size()});
    }
  }
  TOCSIN_RETURN_IF_ERROR(assign_hostile_roles(options, layout));
  assign_honest_roles(options, layout);
  const std::size_t honest_count =
      layout.list_hosts(Role::Vulnerable).size() - layout.initially_infected.size();
  if (options.detector_count > honest_count) {
    return make_error("--detectors={} exceeds honest_count={}", options.detector_count,
                      honest_count);
  }
  return layout;
}

std::size_t apply_share(double share, std::size_t total_count) {
  return static_cast<std::size_t>(std::llround(share * static_cast<double>(total_count)));
}

std::string_view to_string(Role role) {
  constexpr std::string_view kNames[] = {"vulnerable", "patched", "hostile"};
  return kNames[static_cast<std::size_t>(role)];
}

}  // namespace tocsin::scenario

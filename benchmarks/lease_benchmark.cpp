// Measures the lease in simulation: idle cost, false closures, and the time to close and reopen.
#include <fmt/core.h>

#include <numeric>

#include "scenario/seeded_random.h"
#include "sim/simulated_fleet.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

constexpr HostIndex kSiteSize = 700;
constexpr HostIndex kHostCount = 6 * kSiteSize;

std::unique_ptr<SimulatedFleet> start_fleet(std::uint64_t seed, double loss = 0) {
  std::vector<HostSpec> hosts(kHostCount);
  for (HostIndex host = 0; host < kHostCount; ++host) hosts[host].site_index = host / kSiteSize;
  auto fleet = std::make_unique<SimulatedFleet>(
      WorldSettings{.network = {.wan_round_trip = 80ms, .lan_loss = loss, .wan_loss = loss},
                    .thread_count = 6,
                    .seed = seed},
      hosts);
  fleet->start_agents(1s);
  fleet->run_for(20s);
  return fleet;
}

std::string measure_idle_cost(std::uint64_t seed) {
  constexpr Duration kDuration = 30s;
  const auto fleet = start_fleet(seed);
  const auto read_totals = [&] {
    Duration cpu_time{};
    for (const auto& host : fleet->get_hosts()) cpu_time += host.get_agent_cpu_time();
    return std::pair(cpu_time, fleet->get_world().get_uplink(0).wan_byte_count);
  };
  const auto [initial_cpu_time, initial_bytes] = read_totals();
  fleet->run_for(kDuration);
  const auto [cpu_time, bytes] = read_totals();
  const double duration_ms = to_milliseconds(kDuration);
  return fmt::format("{:.2f} | {:.2f}",
                     static_cast<double>(bytes - initial_bytes) / 125 / duration_ms,
                     100 * to_milliseconds(cpu_time - initial_cpu_time) / duration_ms / kHostCount);
}

// Returns the number of honest hosts that close in the minute after 30% of the hosts fall silent.
std::size_t count_false_closures(std::uint64_t seed) {
  const auto fleet = start_fleet(seed, 0.15);
  std::vector<HostIndex> hosts(kHostCount);
  std::iota(hosts.begin(), hosts.end(), 0);
  for (const HostIndex host :
       scenario::SeededRandom(seed, "silent").draw_sample(hosts, kHostCount * 3 / 10)) {
    fleet->get_hosts()[host].turn_hostile(hostile::Behaviour::Silent);
  }
  std::vector<bool> has_closed(kHostCount);
  for (Duration elapsed{}; elapsed < 1min; elapsed += 10ms) {
    fleet->run_for(10ms);
    for (const auto& host : fleet->get_hosts()) {
      if (host.is_honest() && !host.is_serving()) has_closed[host.get_index()] = true;
    }
  }
  return std::count(has_closed.begin(), has_closed.end(), true);
}

std::string measure_partition(std::uint64_t seed) {
  constexpr HostIndex kIsolatedCount = kHostCount / 3;
  constexpr Duration kCutDuration = 12s;
  const auto fleet = start_fleet(seed);
  const auto wait_for_gates = [&](bool is_open) {
    const auto first = fleet->get_hosts().begin();
    const auto is_pending = [&](const auto& host) { return host.is_serving() != is_open; };
    Duration elapsed{};
    for (; elapsed < kCutDuration && std::any_of(first, first + kIsolatedCount, is_pending);
         elapsed += 10ms) {
      fleet->run_for(10ms);
    }
    return elapsed;
  };
  fleet->cut_links(kCutDuration, [](HostIndex source, HostIndex destination) {
    return source < kIsolatedCount && destination >= kIsolatedCount;
  });
  const Duration close_duration = wait_for_gates(false);
  fleet->run_for(kCutDuration - close_duration);
  return fmt::format("{} | {}", to_milliseconds(close_duration),
                     to_milliseconds(wait_for_gates(true)));
}

void print_row(std::uint64_t seed) {
  fmt::print("| {} | {} | {} | {} |\n", seed, measure_idle_cost(seed), count_false_closures(seed),
             measure_partition(seed));
}

}  // namespace
}  // namespace tocsin::sim

int main() {
  fmt::print(
      "Simulation of 6 sites of 700 hosts, with an 80 ms WAN round trip.\n\n"
      "| Seed | Idle WAN (Mbit/s) | Idle CPU (%) | Closed: 30% silent, 15% loss "
      "| A third closes (ms) | It reopens (ms) |\n"
      "|---|---|---|---|---|---|\n");
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    tocsin::sim::print_row(seed);
  }
}

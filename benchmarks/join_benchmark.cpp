// Measures a simulated fleet first without joins, and then while hosts join and leave.
#include <thread>

#include "scenario/command_line.h"
#include "scenario/layout.h"
#include "sim/churn.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;
using Traffic = std::vector<scenario::WanTraffic>;

constexpr std::size_t kStepsPerSecond = 10;

// A site above 700 hosts is scaled down to that size, as its budgets are.
void print_traffic(const std::vector<Traffic>& samples,
                   const std::vector<std::size_t>& site_sizes) {
  const auto compute_mbit = [&](std::size_t site, std::size_t first, std::size_t last) {
    const scenario::WanTraffic& before = samples[first][site];
    const scenario::WanTraffic& after = samples[last][site];
    const std::uint64_t byte_count = std::max(after.sent_bytes - before.sent_bytes,
                                              after.received_bytes - before.received_bytes);
    return 8e-6 * static_cast<double>(byte_count * kStepsPerSecond) /
           static_cast<double>(last - first) /
           std::max(1.0, static_cast<double>(site_sizes[site]) / 700);
  };
  double peak = 0;
  std::vector<double> means;
  for (std::size_t site = 0; site < site_sizes.size(); ++site) {
    for (std::size_t last = kStepsPerSecond; last < samples.size(); ++last)
      peak = std::max(peak, compute_mbit(site, last - kStepsPerSecond, last));
    means.push_back(compute_mbit(site, 0, samples.size() - 1));
  }
  std::ranges::sort(means);
  fmt::print("  Mbit/s: median_site={:.3f} busiest_site={:.3f} busiest_second={:.3f}\n",
             means[means.size() / 2], means.back(), peak);
  std::fflush(stdout);
}

void measure_churn(Churn& churn, const std::vector<std::size_t>& site_sizes,
                   std::size_t revision_count) {
  SimulatedFleet& fleet = churn.get_fleet();
  const auto count_closures = [&] {
    return fleet.sum_counter(&overlay::Counters::lease_lapse_count);
  };
  std::vector<Traffic> samples;
  const auto add_sample = [&] { samples.push_back(fleet.get_world().get_honest_wan_traffic()); };
  add_sample();
  churn.run_interval(add_sample);
  fmt::print("without joins: closure_count={}\n", count_closures());
  print_traffic(samples, site_sizes);

  samples.erase(samples.begin(), samples.end() - 1);
  for (std::size_t count = 1; count <= revision_count; ++count) {
    churn.publish_revision();
    churn.run_interval(add_sample);
    fmt::print(
        "revision {}: closure_count={} closed_host_count={} lagging_host_count={} "
        "max_spread_ms={:.0f} whole_download_count={}\n",
        count, count_closures(), fleet.count_hosts(std::not_fn(&SimulatedHost::is_serving)),
        fleet.count_hosts(
            [&](const SimulatedHost& host) { return !churn.has_newest_revision(host); }),
        to_milliseconds(churn.get_max_spread_time()), churn.get_whole_download_count());
    print_traffic(samples, site_sizes);
  }
  // Hosts disagree on their partners while a revision spreads.
  churn.publish_revision();
  fleet.run_for(500ms);
  fleet.get_host(0).send_trigger({});
  // A new host stays closed until its site knows it.
  const auto is_exposed = [](const SimulatedHost& host) {
    return host.is_serving() && host.get_protection_time() == kNever;
  };
  const auto time =
      fleet.run_until_all([&](const SimulatedHost& host) { return !is_exposed(host); }, 10s);
  fmt::print("alert during a revision: last_serving_host_ms={} exposed_host_count={}\n",
             time ? to_milliseconds(*time) : -1, fleet.count_hosts(is_exposed));
}

int run_benchmark(int argument_count, char** arguments) {
  CLI::App parser("Measure joins in simulation");
  scenario::ScenarioOptions options{.host_count = 50'000, .site_count = 600};
  scenario::add_scenario_options(parser, options);
  scenario::WanOptions wan;
  scenario::add_wan_options(parser, wan);
  ChurnSettings settings;
  std::size_t revision_count = 6;
  parser.add_option("--joins-per-minute", settings.joins_per_minute, "And as many departures");
  parser.add_option("--revisions", revision_count, "One every 10 s");
  if (const auto status = parse_command_line(parser, argument_count, arguments)) return *status;
  const auto layout = scenario::plan_fleet(options);
  if (!layout) {
    fmt::print(stderr, "{}\n", layout.error().message);
    return 2;
  }

  std::vector<HostSpec> hosts;
  std::vector<std::size_t> site_sizes(layout->site_count);
  for (const scenario::PlannedHost& host : layout->hosts) {
    hosts.push_back({static_cast<std::uint16_t>(host.site)});
    ++site_sizes[host.site];
  }
  settings.duration = static_cast<std::int64_t>(revision_count + 1) * settings.revision_interval;
  Churn churn({.network = {.wan_round_trip = wan.round_trip.value_or(80ms),
                           .wan_loss = wan.loss_share,
                           .wan_megabits_per_second = wan.get_rate_mbit()},
               .thread_count = std::thread::hardware_concurrency(),
               .seed = options.seed},
              hosts, settings);
  churn.get_fleet().get_world().set_batching(true);
  churn.start_agents();
  churn.run_interval();
  churn.get_fleet().get_world().set_batching(false);
  for (const std::size_t host : layout->list_hosts(scenario::Role::Hostile)) {
    if (host != 0) churn.get_fleet().get_host(host).turn_hostile(hostile::Behaviour::Silent);
  }
  fmt::print("start: closure_count={}\n",
             churn.get_fleet().sum_counter(&overlay::Counters::lease_lapse_count));
  measure_churn(churn, site_sizes, revision_count);
  return 0;
}

}  // namespace
}  // namespace tocsin::sim

int main(int argc, char** argv) { return tocsin::sim::run_benchmark(argc, argv); }

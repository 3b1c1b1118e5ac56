// Measures the lease of one simulated fleet through a start, an attack, cuts and a restart. No step
// is batched.
#include <fmt/ranges.h>

#include <numeric>
#include <thread>

#include "scenario/command_line.h"
#include "scenario/layout.h"
#include "sim/simulated_fleet.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 100ms;
constexpr Duration kOpeningTimeout = 40s;

using SitePredicate = std::function<bool(std::size_t site)>;

class LeaseBenchmark {
 public:
  LeaseBenchmark(const WorldSettings& settings, const scenario::FleetLayout& layout)
      : layout_(layout), site_sizes_(layout.site_count), fleet_(settings, make_host_specs()) {}

  void measure_start(std::string_view name) {
    for (SimulatedHost& host : fleet_.get_hosts()) host.cut_power();
    fleet_.start_agents(100ms);
    measure_phase(name, 1s, [](std::size_t /*site*/) { return true; });
  }

  void turn_hostile(const std::vector<hostile::Behaviour>& behaviours) {
    for (const std::size_t host : layout_.list_hosts(scenario::Role::Hostile))
      fleet_.get_host(host).turn_hostile(behaviours[host % behaviours.size()]);
  }

  // Isolates each selected site for 5 s.
  void measure_heal(std::string_view name, const SitePredicate& is_selected) {
    fleet_.cut_links(5s, [this, is_selected](HostIndex source, HostIndex destination) {
      const std::size_t first = layout_.hosts[source].site;
      const std::size_t second = layout_.hosts[destination].site;
      return first != second && (is_selected(first) || is_selected(second));
    });
    fleet_.run_for(5s);
    measure_phase(name, 1s, is_selected);
  }

  // Runs for `min_duration`, and until the selected sites serve.
  void measure_phase(std::string_view name, Duration min_duration,
                     const SitePredicate& is_selected = nullptr) {
    const std::uint64_t lapse_count = count_lapses();
    const DatagramCounts initial_counts = count_datagrams();
    std::vector<Samples> samples{fleet_.get_world().get_honest_wan_traffic()};
    std::map<std::size_t, Duration> openings;
    Duration elapsed{};
    for (bool is_closed = true;
         elapsed < min_duration || (is_closed && elapsed < kOpeningTimeout);) {
      fleet_.run_for(kStep);
      elapsed += kStep;
      samples.push_back(fleet_.get_world().get_honest_wan_traffic());
      is_closed = false;
      for (const SimulatedHost& host : fleet_.get_hosts()) {
        const std::size_t site = layout_.hosts[host.get_index()].site;
        if (!is_selected || !host.is_honest() || host.is_serving() || !is_selected(site)) continue;
        is_closed = true;
        openings[site] = elapsed + kStep;
      }
    }
    fmt::print("{}: closure_count={}", name, count_lapses() - lapse_count);
    print_openings(openings);
    print_traffic(samples);
    print_datagram_rates(initial_counts, elapsed);
  }

  // The site whose size is nearest.
  [[nodiscard]] std::size_t find_site(std::ptrdiff_t host_count) const {
    const auto get_distance = [&](std::ptrdiff_t size) { return std::abs(size - host_count); };
    return std::ranges::min_element(site_sizes_, {}, get_distance) - site_sizes_.begin();
  }

 private:
  using Samples = std::vector<scenario::WanTraffic>;

  std::vector<HostSpec> make_host_specs() {
    std::vector<HostSpec> specs;
    for (const scenario::PlannedHost& host : layout_.hosts) {
      specs.push_back({static_cast<std::uint16_t>(host.site)});
      ++site_sizes_[host.site];
    }
    return specs;
  }

  [[nodiscard]] std::uint64_t count_lapses() const {
    return fleet_.sum_counter(&overlay::Counters::lease_lapse_count);
  }

  DatagramCounts count_datagrams() {
    DatagramCounts totals{};
    for (const SimulatedHost& host : fleet_.get_hosts()) {
      if (host.is_honest())
        std::ranges::transform(totals, host.get_datagram_counts(), totals.begin(), std::plus{});
    }
    return totals;
  }

  static void print_openings(const std::map<std::size_t, Duration>& openings) {
    std::vector<double> times_ms;
    times_ms.reserve(openings.size());
    for (const auto& [site, duration] : openings) times_ms.push_back(to_milliseconds(duration));
    std::ranges::sort(times_ms);
    if (times_ms.empty()) return;
    fmt::print(" site_opening_ms(median, 99%, max)={}, {}, {}", times_ms[times_ms.size() / 2],
               times_ms[times_ms.size() * 99 / 100], times_ms.back());
  }

  // Larger sites than 700 hosts are scaled down to that size, as their budgets are.
  void print_traffic(const std::vector<Samples>& samples) const {
    const auto compute_mbit = [&](std::size_t site, std::size_t first, std::size_t last) {
      const double scale = 0.008 / to_milliseconds(kStep * (last - first)) /
                           std::max(1.0, static_cast<double>(site_sizes_[site]) / 700);
      const scenario::WanTraffic& before = samples[first][site];
      const scenario::WanTraffic& after = samples[last][site];
      return std::pair(scale * static_cast<double>(after.sent_bytes - before.sent_bytes),
                       scale * static_cast<double>(after.received_bytes - before.received_bytes));
    };
    constexpr std::size_t kWindow = 1s / kStep;
    std::array<std::pair<double, std::ptrdiff_t>, 2> peaks{};
    std::vector<double> means;
    for (std::size_t site = 0; site < site_sizes_.size(); ++site) {
      for (std::size_t last = kWindow; last < samples.size(); ++last) {
        const auto [sent, received] = compute_mbit(site, last - kWindow, last);
        peaks[0] = std::max(peaks[0], {sent, site_sizes_[site]});
        peaks[1] = std::max(peaks[1], {received, site_sizes_[site]});
      }
      const auto [sent, received] = compute_mbit(site, 0, samples.size() - 1);
      means.push_back(std::max(sent, received));
    }
    std::ranges::sort(means);
    fmt::print("\n  Mbit/s: peak_sent={:.2f} ({} hosts) peak_received={:.2f} ({} hosts)",
               peaks[0].first, peaks[0].second, peaks[1].first, peaks[1].second);
    fmt::print(" mean(median site, max)={:.3f}, {:.3f}", means[means.size() / 2], means.back());
    for (const std::size_t site : {find_site(700), find_site(80)}) {
      const auto [sent, received] = compute_mbit(site, 0, samples.size() - 1);
      fmt::print(" mean({} hosts)={:.3f} sent, {:.3f} received", site_sizes_[site], sent, received);
    }
  }

  void print_datagram_rates(const DatagramCounts& initial_counts, Duration elapsed) {
    const DatagramCounts counts = count_datagrams();
    const double divisor =
        to_milliseconds(elapsed) / 1000 *
        static_cast<double>(std::ranges::count_if(fleet_.get_hosts(), &SimulatedHost::is_honest));
    std::vector<std::string> texts;
    double total = 0;
    for (std::size_t type = 0; type < counts.size(); ++type) {
      const double rate = static_cast<double>(counts[type] - initial_counts[type]) / divisor;
      if (rate >= 0.05) texts.push_back(fmt::format("{:x}:{:.1f}", type, rate));
      total += rate;
    }
    fmt::print("\n  received datagrams per host and second: {:.1f}; by type {}\n", total,
               fmt::join(texts, " "));
    std::fflush(stdout);
  }

  const scenario::FleetLayout& layout_;
  std::vector<std::ptrdiff_t> site_sizes_;
  SimulatedFleet fleet_;
};

int run_benchmark(int argument_count, char** arguments) {
  CLI::App parser("Measure the lease in simulation");
  scenario::ScenarioOptions options{.host_count = 4200, .site_count = 6, .hostile_share = 0.3};
  scenario::add_scenario_options(parser, options);
  scenario::WanOptions wan;
  scenario::add_wan_options(parser, wan);
  bool has_equal_sites = false;
  parser.add_flag("--equal-sites", has_equal_sites, "Give every site the same size");
  Duration settling_duration = 15s;
  scenario::add_duration_option(parser, "--settling", settling_duration, "Before the idle phase");
  if (const auto status = parse_command_line(parser, argument_count, arguments)) return *status;

  std::vector<std::size_t> sizes(options.site_count);
  for (std::size_t host = 0; host < options.host_count; ++host) ++sizes[host % sizes.size()];
  const auto layout =
      has_equal_sites ? scenario::plan_fleet(options, sizes) : scenario::plan_fleet(options);
  const auto behaviours = hostile::parse_behaviours(
      options.behaviours == "mixed" ? "silent,withhold,lie" : options.behaviours);
  if (!layout || !behaviours) {
    fmt::print(stderr, "{}\n", (layout ? behaviours.error() : layout.error()).message);
    return 2;
  }
  LeaseBenchmark benchmark({.network = {.wan_round_trip = wan.round_trip.value_or(80ms),
                                        .wan_loss = wan.loss_share,
                                        .wan_megabits_per_second = wan.get_rate_mbit()},
                            .thread_count = std::thread::hardware_concurrency(),
                            .seed = options.seed},
                           *layout);
  benchmark.measure_start("start");
  benchmark.measure_phase("settling", settling_duration);
  benchmark.measure_phase("idle", 5s);
  benchmark.turn_hostile(*behaviours);
  benchmark.measure_phase("hostile", 10s);
  for (const std::ptrdiff_t host_count : {700, 80}) {
    benchmark.measure_heal(fmt::format("heal of the site nearest to {} hosts", host_count),
                           [selected = benchmark.find_site(host_count)](std::size_t site) {
                             return site == selected;
                           });
  }
  benchmark.measure_heal("heal of every site", [](std::size_t /*site*/) { return true; });
  benchmark.measure_start("restart");
  benchmark.measure_phase("after the restart", 5s);
  return 0;
}

}  // namespace
}  // namespace tocsin::sim

int main(int argc, char** argv) { return tocsin::sim::run_benchmark(argc, argv); }

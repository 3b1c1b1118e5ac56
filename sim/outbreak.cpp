#include "sim/outbreak.h"

#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "report/outbreak.h"
#include "scenario/summary.h"
#include "scenario/worm.h"
#include "sim/simulated_fleet.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;
using overlay::Counters;
using scenario::Role;

constexpr Duration kStartInterval = kBatchInterval;
// Batches align the overlay's timers, which would delay the last host. This outlasts the short
// ones.
constexpr Duration kExactLeadTime = 400ms;
constexpr Duration kStartTimeout = 5min;
constexpr Duration kSettlingDuration = 1500ms;  // For cohort links.
// Probes, triggers and benign requests take effect at the start of the step that they fall in.
constexpr Duration kStep = 10ms;
constexpr Duration kBenignRequestInterval = 100us;
constexpr const char* kClosureCountKey = "connected_gate_closure_count";

WorldSettings make_world_settings(const OutbreakOptions& options) {
  WorldSettings settings = options.world;
  settings.seed = options.scenario.seed;
  settings.overlay.is_flooding_enabled = !options.scenario.is_flooding_disabled;
  return settings;
}

std::vector<HostSpec> make_host_specs(const scenario::FleetLayout& layout) {
  std::vector<HostSpec> specs;
  specs.reserve(layout.hosts.size());
  for (const scenario::PlannedHost& host : layout.hosts) {
    specs.push_back({static_cast<std::uint16_t>(host.site),
                     host.role == Role::Patched ? Build::Patched : Build::Vulnerable});
  }
  return specs;
}

// Each probe of a new host is caught with probability detecting_share, and otherwise infects it.
std::size_t draw_undetected_infection_count(const scenario::ScenarioOptions& options) {
  scenario::SeededRandom random(options.seed, "undetected");
  const std::size_t detecting_count =
      std::max<std::size_t>(1, scenario::apply_share(options.detecting_share, options.host_count));
  std::size_t infection_count = 0;
  while (random.draw_index(options.host_count - infection_count) >= detecting_count)
    ++infection_count;
  return scenario::apply_share((1 - options.hostile_share) * (1 - options.patched_share),
                               infection_count);
}

// As in the drill, the sites are groups of machines.
Result<scenario::FleetLayout> plan_machine_layout(const OutbreakOptions& options) {
  const MachineSettings& machines = options.world.machines;
  const std::size_t host_count = options.scenario.host_count;
  std::vector<std::size_t> sizes(std::max<std::size_t>(1, options.scenario.site_count));
  if (machines.machine_count < sizes.size() || machines.machine_count > host_count) {
    return make_error("--machine-count={} is not between --sites={} and --hosts={}",
                      machines.machine_count, sizes.size(), host_count);
  }
  std::vector<std::size_t> machine_sites;
  for (std::size_t site = 0; site < options.site_machine_counts.size(); ++site)
    machine_sites.insert(machine_sites.end(), options.site_machine_counts[site], site);
  for (std::size_t index = 0; index < machines.machine_count; ++index) {
    const std::size_t site = machine_sites.empty() ? index * sizes.size() / machines.machine_count
                                                   : machine_sites[index];
    sizes[site] += machines.count_hosts(index, host_count);
  }
  return scenario::plan_fleet(options.scenario, sizes);
}

Result<scenario::FleetLayout> plan_layout(const OutbreakOptions& options) {
  if (options.world.machines.machine_count > 1) return plan_machine_layout(options);
  TOCSIN_ASSIGN_OR_RETURN(layout, scenario::plan_fleet(options.scenario));
  if (!options.has_equal_sites) return layout;
  std::vector<std::size_t> sizes(layout.site_count);
  for (std::size_t host = 0; host < layout.hosts.size(); ++host) ++sizes[host % sizes.size()];
  return scenario::plan_fleet(options.scenario, sizes);
}

class Outbreak {
 public:
  Outbreak(const OutbreakOptions& options, const scenario::FleetLayout& layout,
           std::vector<hostile::Behaviour> behaviours)
      : options_(options),
        layout_(layout),
        behaviours_(std::move(behaviours)),
        fleet_(make_world_settings(options), make_host_specs(layout)),
        probes_(options.scenario, layout),
        next_probe_(probes_.draw_next_probe()),
        triggers_(scenario::plan_triggers(options.scenario, layout)),
        random_(options.scenario.seed, "simulator") {}

  Result<> start_fleet() {
    fleet_.get_world().set_batching(is_large_fleet());
    fleet_.start_agents(kStartInterval);
    const TimePoint deadline = fleet_.get_time() + kStartTimeout;
    const auto is_starting = [&] {
      return fleet_.count_hosts(&SimulatedHost::is_serving) < layout_.hosts.size();
    };
    run_step({});
    while (is_starting() && fleet_.get_time() < deadline) run_step(kBatchInterval);
    start_duration_ = fleet_.get_time() - (deadline - kStartTimeout);
    if (is_starting()) {
      return make_error("serving_count={} of {} hosts after {} ms on the simulated network",
                        fleet_.count_hosts(&SimulatedHost::is_serving), layout_.hosts.size(),
                        to_milliseconds(kStartTimeout));
    }
    // A batch of events would otherwise reach the shared cores at the instant of the release.
    if (options_.world.machines.is_shared()) fleet_.get_world().set_batching(false);
    run_step(kSettlingDuration);
    return {};
  }

  void run_outbreak() {
    release_time_ = fleet_.get_time();
    trigger_time_ = release_time_ + options_.scenario.detection_delay;
    initial_totals_ = sum_totals();
    fleet_.get_world().set_scan_load(options_.scan_load);
    for (const std::size_t host : layout_.list_hosts(Role::Hostile)) turn_hostile(host);
    for (const std::size_t host : layout_.initially_infected) infect_host(host);
    while (!is_finished()) {
      // No step spans the first trigger, so the clock starts exactly at it.
      const Duration remaining = trigger_time_ - fleet_.get_time();
      const bool is_batched =
          is_large_fleet() && !options_.world.machines.is_shared() &&
          (remaining >= kExactLeadTime + kBatchInterval || are_all_hosts_protected());
      fleet_.get_world().set_batching(is_batched);
      Duration step = is_batched ? kBatchInterval : kStep;
      if (remaining > 0ns) step = std::min(step, remaining);
      switch_power();
      send_attacks(fleet_.get_time() + step - release_time_);
      send_benign_requests(step);
      run_step(step);
    }
  }

  nlohmann::json make_report() {
    const std::vector<double> times_ms = list_protection_times(0, trigger_time_);
    summary_.honest_count =
        fleet_.count_hosts(is_vulnerable) + summary_.infected_after_detection_count;
    summary_.protected_count = times_ms.size();
    summary_.infected_count = infection_times_ms_.size();
    if (!times_ms.empty()) summary_.last_protected_host_ms = times_ms.back();
    summary_.max_sandbox_checks = fleet_.get_max_valid_check_count();
    summary_.connected_gate_closure_count =
        sum_totals()[kClosureCountKey] - initial_totals_[kClosureCountKey];
    scenario::add_standard_failures(summary_);
    std::optional<double> second_bug_ms;
    if (const auto delay = options_.scenario.second_bug_delay) {
      second_bug_ms = get_last_time(list_protection_times(1, trigger_time_ + *delay));
      if (!second_bug_ms) summary_.failures.emplace_back("the second bug missed an honest host");
    }

    nlohmann::json report = scenario::encode_summary(summary_);
    report["measurement"] = "simulation";
    if (second_bug_ms) report["second_bug_last_host_ms"] = *second_bug_ms;
    if (!times_ms.empty()) report["median_host_ms"] = times_ms[times_ms.size() / 2];
    report.update(wan_meter_.describe_traffic(release_time_.time_since_epoch(),
                                              trigger_time_.time_since_epoch()));
    report["start_ms"] = to_milliseconds(start_duration_);
    report["duration_ms"] = to_milliseconds(fleet_.get_time() - release_time_);
    report["muted_honest_count"] = fleet_.count_muted_honest_hosts();
    for (const auto& [key, total] : sum_totals()) report[key] = total - initial_totals_[key];
    report["timeline"] = report::encode_timeline(infection_times_ms_, times_ms);
    return report;
  }

 private:
  static bool is_vulnerable(const SimulatedHost& host) {
    return host.get_build() == Build::Vulnerable;
  }

  bool is_finished() {
    const Duration elapsed = fleet_.get_time() - trigger_time_;
    if (elapsed < options_.min_duration || (options_.power_cut_site && !is_power_restored_))
      return false;
    return elapsed >= options_.timeout ||
           (next_trigger_index_ == triggers_.size() && are_all_hosts_protected());
  }

  [[nodiscard]] bool is_large_fleet() const {
    return layout_.hosts.size() > options_.max_exact_host_count;
  }

  bool are_all_hosts_protected() {
    const auto is_unprotected = [&](const SimulatedHost& host) {
      return host.is_honest() && is_vulnerable(host) &&
             (host.get_protection_time(0) == kNever ||
              (options_.scenario.second_bug_delay && host.get_protection_time(1) == kNever));
    };
    return std::none_of(fleet_.get_hosts().begin(), fleet_.get_hosts().end(), is_unprotected);
  }

  void run_step(Duration duration) {
    fleet_.run_for(duration);
    wan_meter_.add_sample(fleet_.get_time().time_since_epoch(),
                          fleet_.get_world().get_honest_wan_traffic());
  }

  [[nodiscard]] bool loses_power(const SimulatedHost& host) const {
    return layout_.hosts[host.get_index()].site == options_.power_cut_site;
  }

  void switch_power() {
    const Duration elapsed = fleet_.get_time() - trigger_time_ - options_.power_cut_delay;
    if (!options_.power_cut_site || elapsed < 0ns) return;
    if (!std::exchange(was_power_cut_, true)) {
      for (const SimulatedHost& host : fleet_.get_hosts()) {
        if (host.is_honest() && loses_power(host)) recovering_hosts_.insert(host.get_index());
      }
      for (const std::size_t index : recovering_hosts_) fleet_.get_host(index).cut_power();
    }
    if (elapsed >= options_.power_cut_duration && !std::exchange(is_power_restored_, true)) {
      for (const std::size_t index : recovering_hosts_) fleet_.get_host(index).start_agent();
    }
  }

  void send_attacks(Duration end_offset) {
    for (;
         next_trigger_index_ < triggers_.size() && triggers_[next_trigger_index_].time < end_offset;
         ++next_trigger_index_) {
      const scenario::PlannedTrigger& trigger = triggers_[next_trigger_index_];
      SimulatedHost& target = fleet_.get_host(trigger.target);
      if (!target.is_honest()) continue;
      target.send_trigger({static_cast<std::uint32_t>(trigger.bug_index), next_trigger_index_},
                          options_.session_bytes);
    }
    for (; next_probe_.time < end_offset; next_probe_ = probes_.draw_next_probe()) {
      if (is_infected_[next_probe_.source]) send_probe(next_probe_.target);
    }
  }

  void send_probe(std::size_t index) {
    SimulatedHost& target = fleet_.get_host(index);
    if (!target.is_honest() || !is_vulnerable(target) || target.has_filter() ||
        !target.is_serving()) {
      return;
    }
    if (!layout_.hosts[index].is_detecting) return infect_host(index);
    const auto variant_index =
        static_cast<std::uint32_t>(random_.draw_index(options_.scenario.count_variants()));
    target.send_trigger({0, variant_index}, options_.session_bytes);
  }

  // The filter model blocks no benign input, so only a closed gate can stop these requests.
  void send_benign_requests(Duration step) {
    for (auto count = step / kBenignRequestInterval; count > 0; --count) {
      const SimulatedHost& host = fleet_.get_host(random_.draw_skewed_index(layout_.hosts.size()));
      if (!host.is_honest()) continue;
      ++summary_.benign_sent_count;
      if (host.is_serving()) {
        recovering_hosts_.erase(host.get_index());
      } else if (!recovering_hosts_.contains(host.get_index())) {
        ++summary_.benign_blocked_count;
      }
    }
  }

  void turn_hostile(std::size_t index) {
    fleet_.get_host(index).turn_hostile(
        behaviours_[layout_.hosts[index].behaviour_index % behaviours_.size()]);
  }

  void infect_host(std::size_t index) {
    turn_hostile(index);
    is_infected_[index] = true;
    infection_times_ms_.push_back(to_milliseconds(fleet_.get_time() - trigger_time_));
    if (next_trigger_index_ > 0) ++summary_.infected_after_detection_count;
  }

  // Over the hosts that were not planned to be hostile or to lose power.
  std::map<std::string, std::uint64_t> sum_totals() {
    std::map<std::string, std::uint64_t> totals;
    for (const SimulatedHost& host : fleet_.get_hosts()) {
      if (layout_.hosts[host.get_index()].role == Role::Hostile || loses_power(host)) continue;
      const Counters counters = host.get_honest_counters();
      totals["check_count"] += counters.check_count;
      totals["dial_count"] += counters.dial_count;
      totals[kClosureCountKey] += counters.lease_lapse_count;
      totals["message_count"] += counters.sent_message_count;
      totals["statement_round_count"] += counters.statement_round_count;
    }
    return totals;
  }

  std::vector<double> list_protection_times(std::uint32_t bug_index, TimePoint start_time) {
    std::vector<double> times_ms;
    for (const SimulatedHost& host : fleet_.get_hosts()) {
      const TimePoint time = host.get_protection_time(bug_index);
      if (host.is_honest() && time != kNever)
        times_ms.push_back(to_milliseconds(time - start_time));
    }
    std::sort(times_ms.begin(), times_ms.end());
    return times_ms;
  }

  [[nodiscard]] std::optional<double> get_last_time(const std::vector<double>& times_ms) const {
    if (times_ms.empty() || times_ms.size() < summary_.honest_count) return std::nullopt;
    return times_ms.back();
  }

  const OutbreakOptions& options_;
  const scenario::FleetLayout& layout_;
  std::vector<hostile::Behaviour> behaviours_;
  SimulatedFleet fleet_;
  scenario::ProbeSchedule probes_;
  scenario::Probe next_probe_;
  std::vector<scenario::PlannedTrigger> triggers_;
  std::uint32_t next_trigger_index_ = 0;
  scenario::SeededRandom random_;

  TimePoint release_time_;
  TimePoint trigger_time_;
  std::vector<bool> is_infected_ = std::vector<bool>(layout_.hosts.size());
  bool was_power_cut_ = false;
  bool is_power_restored_ = false;
  std::set<std::size_t> recovering_hosts_;  // From the power cut until their first benign reply.
  std::vector<double> infection_times_ms_;
  std::map<std::string, std::uint64_t> initial_totals_;
  Duration start_duration_{};
  scenario::WanMeter wan_meter_;
  scenario::Summary summary_;
};

}  // namespace

Result<nlohmann::json> simulate_outbreak(OutbreakOptions options) {
  if (options.uses_natural_detection) {
    options.scenario.initial_infected_count += draw_undetected_infection_count(options.scenario);
    options.scenario.detection_delay = {};
  }
  if (const auto& counts = options.site_machine_counts; !counts.empty()) {
    options.scenario.site_count = counts.size();
    options.world.machines.machine_count = std::reduce(counts.begin(), counts.end());
  }
  TOCSIN_ASSIGN_OR_RETURN(layout, plan_layout(options));
  if (options.power_cut_site >= layout.site_count) {
    return make_error("--power-cut-site={} is not in 0..{}", *options.power_cut_site,
                      layout.site_count - 1);
  }
  TOCSIN_ASSIGN_OR_RETURN(behaviours, hostile::parse_behaviours(options.scenario.get_behaviours()));
  Outbreak outbreak(options, layout, std::move(behaviours));
  TOCSIN_RETURN_IF_ERROR(outbreak.start_fleet());
  outbreak.run_outbreak();
  return outbreak.make_report();
}

}  // namespace tocsin::sim

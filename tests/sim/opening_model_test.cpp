// Compares every opening of random fleets with a reference model of the opening rule.
#include <set>

#include "overlay/lease/opening_rule.h"
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

// The invariant of docs/lease.md, from the state of the whole fleet. It knows no messages, indexes
// or timers. Construct it at the instant at which closed hosts can reach the fleet again.
class OpeningModel {
 public:
  // `exploits` are the bugs' only inputs.
  OpeningModel(SimulatedFleet& fleet, const std::vector<Exploit>& exploits)
      : return_time_(fleet.get_time()) {
    for (const Exploit& exploit : exploits) {
      const auto has_proof = [&](const SimulatedHost& host) {
        return host.has_filter(exploit.bug_index);
      };
      if (fleet.count_hosts(has_proof) > 0) verified_exploits_.push_back(exploit);
    }
  }

  // Safety: the host enforces a filter for each bug of its build that an honest witness had proved.
  [[nodiscard]] std::set<std::uint32_t> list_required_bugs(Build build) const {
    std::set<std::uint32_t> bug_indexes;
    for (const Exploit& exploit : verified_exploits_) {
      if (exploit.triggers_build(build)) bug_indexes.insert(exploit.bug_index);
    }
    return bug_indexes;
  }

  // Liveness: beyond the time for contact and for the true alerts, hostile hosts get one share.
  [[nodiscard]] TimePoint get_latest_opening_time(bool has_hostile_hosts) const {
    return return_time_ + 5s + (has_hostile_hosts ? overlay::lease::kMinorityShare : 0s);
  }

  [[nodiscard]] testing::AssertionResult check_host(const SimulatedHost& host,
                                                    bool has_hostile_hosts) const {
    const auto& openings = host.get_openings();
    const auto opening =
        std::ranges::lower_bound(openings, return_time_, {}, &SimulatedHost::Opening::time);
    if (opening == openings.end() || opening->time > get_latest_opening_time(has_hostile_hosts))
      return testing::AssertionFailure() << "host=" << host.get_index() << " opened too late";
    if (!std::ranges::includes(opening->bug_indexes, list_required_bugs(host.get_build())))
      return testing::AssertionFailure() << "host=" << host.get_index() << " lacked a filter";
    return testing::AssertionSuccess();
  }

 private:
  TimePoint return_time_;
  std::vector<Exploit> verified_exploits_;
};

enum class Fault : std::uint8_t { Restart, EmptyDisk, Pause, Partition, Count };

class OpeningModelTest : public FleetFixture {
 protected:
  static constexpr Duration kFaultDuration = 6s;

  template <typename Values>
  auto draw_value(const Values& values) {
    return values.at(random_.draw_index(values.size()));
  }

  // Up to 128 hosts, every host is a witness. The last one is vulnerable.
  std::vector<HostSpec> draw_hosts() {
    std::vector<std::size_t> site_sizes(3 + random_.draw_index(3));
    for (std::size_t& size : site_sizes) size = 2 + random_.draw_index(8);
    std::ranges::sort(site_sizes);
    auto hosts = make_sites(site_sizes);
    constexpr std::array kBuilds{Build::Vulnerable, Build::LargerBuffer, Build::Patched,
                                 make_distinct_build(0), Build::Absent};
    const std::size_t build_count = 1 + random_.draw_index(kBuilds.size());
    for (HostSpec& host : std::span(hosts).first(hosts.size() - 1))
      host.build = kBuilds.at(random_.draw_index(build_count));
    return hosts;
  }

  void start_fault(Fault fault, HostIndex host_count) {
    if (fault == Fault::Partition)
      return isolate_hosts([=](HostIndex host) { return host < host_count; }, kFaultDuration);
    for (HostIndex index = 0; index < host_count; ++index) {
      SimulatedHost& host = get_host(index);
      if (!host.is_honest()) continue;
      if (fault == Fault::Pause) {
        host.pause_host(kFaultDuration);
        continue;
      }
      host.kill_agent();
      if (fault == Fault::EmptyDisk) host.erase_disk();
      host.start_agent(kFaultDuration);
    }
  }

  void run_scenario() {
    settings_.seed = random_.draw_index(UINT32_MAX);
    settings_.network.wan_round_trip = draw_value(std::array{2ms, 80ms, 280ms});
    settings_.network.wan_loss = draw_value(std::array{0.0, 0.05, 0.15});
    const auto hosts = draw_hosts();
    start_fleet(hosts);
    const HostIndex origin = hosts.size() - 1;
    std::vector<Exploit> exploits;
    const auto raise_alerts = [&](std::size_t count) {
      for (; count > 0; --count) {
        const auto bug_index = static_cast<std::uint32_t>(exploits.size());
        exploits.push_back({.bug_index = bug_index, .is_long = random_.draw_index(3) > 0});
        get_host(origin).send_trigger(exploits.back(), draw_value(std::array{256U, 3000U}));
        fleet_->run_for(100ms);
      }
    };
    raise_alerts(random_.draw_index(3));
    fleet_->run_for(2s);

    const std::string_view behaviours = draw_value(std::to_array<std::string_view>(
        {"", "mixed", "silent,withhold", "lie", "forge,forge-hanging", "forge-relayed",
         "flood-variants", "invent-digest", "invent-index", "stall-alert", "stall-alert,forge"}));
    if (!behaviours.empty())
      turn_hostile(behaviours, [=](HostIndex host) { return host != origin; });
    const auto fault =
        static_cast<Fault>(random_.draw_index(static_cast<std::size_t>(Fault::Count)));
    const auto faulty_count =
        static_cast<HostIndex>(std::ranges::count(hosts, 0, &HostSpec::site_index));
    SCOPED_TRACE(fmt::format("world_seed={} host_count={} behaviours={} fault={} loss={}",
                             settings_.seed, hosts.size(), behaviours, static_cast<int>(fault),
                             settings_.network.wan_loss));
    const TimePoint return_time = fleet_->get_time() + kFaultDuration;
    start_fault(fault, faulty_count);
    raise_alerts(1 + random_.draw_index(3));
    fleet_->run_for(return_time - fleet_->get_time() - 1us);

    const OpeningModel model(*fleet_, exploits);
    fleet_->run_for(1ms);
    static_cast<void>(fleet_->run_until_all(&SimulatedHost::is_serving, 30s));
    for (HostIndex index = 0; index < faulty_count; ++index) {
      if (!get_host(index).is_honest()) continue;
      EXPECT_TRUE(model.check_host(get_host(index), !behaviours.empty()));
    }
  }
};

TEST_P(OpeningModelTest, every_opening_is_safe_and_timely) {
  for (int round = 0; round < 8; ++round) run_scenario();
}

INSTANTIATE_TEST_SUITE_P(Seed, OpeningModelTest, list_seeds(3));

}  // namespace
}  // namespace tocsin::sim

// O6 for agents that wait for a core at irregular intervals.
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

class SlowMachine : public FleetFixture {
 protected:
  // Each selected agent alternately runs for a moment and waits for up to `max_delay`.
  std::uint64_t count_closures(const IndexPredicate& is_slow, Duration max_delay) {
    constexpr Duration kStep = 5ms;
    std::vector<Duration> resume_times(fleet_->get_hosts().size());
    for (Duration time{}; time < 20s; time += kStep) {
      for (HostIndex host = 0; host < resume_times.size(); ++host) {
        if (!is_slow(host) || time < resume_times[host] + kStep) continue;
        const Duration delay =
            random_.draw_index(std::min(time / 4, max_delay) / kStep + 1) * kStep;
        get_host(host).pause_host(delay);
        resume_times[host] = time + delay;
      }
      fleet_->run_for(kStep);
    }
    return fleet_->sum_counter(&Counters::lease_lapse_count);
  }
};

TEST_P(SlowMachine, site_whose_agents_wait_for_over_a_second_closes_no_gate) {
  settings_.network.wan_loss = 0.05;
  start_fleet(make_sites({160, 160, 160, 160}));
  turn_hostile("silent,withhold,garble,lie");
  EXPECT_EQ(count_closures([](HostIndex host) { return host < 160; }, 1200ms), 0);
}

TEST_P(SlowMachine, agent_that_stalls_after_an_alert_closes_no_gate) {
  settings_.network.wan_round_trip = 1ms;
  start_fleet(make_sites({150, 100, 50}));
  get_host(0).send_trigger({});
  fleet_->run_for(3s);
  for (HostIndex host = 5; host < 300; host += 10) {
    get_host(host).pause_host(1700ms);
    fleet_->run_for(130ms);
  }
  fleet_->run_for(3s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

// An open bug, which tests/system/test_open_lease_bugs.py runs.
TEST_P(SlowMachine, DISABLED_fleet_whose_agents_wait_for_over_a_second_closes_no_gate) {
  start_fleet(make_sites({150, 100, 50}));
  turn_hostile("silent,withhold,garble,lie");
  EXPECT_EQ(count_closures([](HostIndex /*host*/) { return true; }, 1300ms), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, SlowMachine, list_seeds(1));

}  // namespace
}  // namespace tocsin::sim

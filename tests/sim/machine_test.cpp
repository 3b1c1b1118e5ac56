#include "sim/machine.h"

#include <gmock/gmock.h>

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;
using testing::DoubleNear;
using testing::Pointwise;

// Starts all jobs at once, and returns their completion times in milliseconds.
std::vector<double> run_jobs(std::size_t core_count, double cost_factor,
                             const std::vector<Duration>& costs) {
  EventQueue queue;
  Machine machine(core_count, cost_factor, queue);
  for (HostIndex host = 0; host < costs.size(); ++host) {
    machine.start_job(costs[host], {TimePoint(), EventType::Task, host});
  }
  std::vector<double> times_ms(costs.size());
  while (queue.get_next_time() != kNever) {
    const Event event = queue.pop_event();
    if (event.type == EventType::Scheduler) {
      machine.handle_event(event);
    } else {
      times_ms[event.host] = to_milliseconds(event.time.time_since_epoch());
    }
  }
  return times_ms;
}

TEST(Machine, job_uses_at_most_one_core) {
  EXPECT_THAT(run_jobs(8, 1, {10ms, 20ms}), Pointwise(DoubleNear(0.001), {10.0, 20.0}));
}

TEST(Machine, jobs_share_the_cores_equally) {
  EXPECT_THAT(run_jobs(2, 1, {30ms, 10ms, 10ms, 10ms}),
              Pointwise(DoubleNear(0.001), {40.0, 20.0, 20.0, 20.0}));
}

TEST(Machine, cost_factor_slows_every_job) {
  EXPECT_THAT(run_jobs(1, 1.5, {10ms, 20ms}), Pointwise(DoubleNear(0.001), {30.0, 45.0}));
}

}  // namespace
}  // namespace tocsin::sim

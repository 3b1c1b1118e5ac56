#include "sim/outbreak.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

OutbreakOptions make_options() {
  return {.scenario = {.host_count = 100, .hostile_share = 0.3, .variant_count = 200},
          .world = {.network = {.wan_round_trip = 80ms, .wan_loss = 0.05}}};
}

TEST(Outbreak, result_depends_on_the_seed_and_not_on_the_thread_count) {
  OutbreakOptions options = make_options();
  const nlohmann::json report = simulate_outbreak(options).value();
  EXPECT_EQ(report["passed"], true);
  options.world.thread_count = 4;
  EXPECT_EQ(simulate_outbreak(options).value(), report);
  ++options.scenario.seed;
  EXPECT_NE(simulate_outbreak(options).value(), report);
}

TEST(Outbreak, result_on_shared_machines_does_not_depend_on_the_thread_count) {
  OutbreakOptions options = make_options();
  options.scenario.site_count = 4;
  options.world.machines = {.core_count = 2, .machine_count = 7, .max_cost_factor = 2};
  options.world.costs.installation = 3ms;
  const nlohmann::json report = simulate_outbreak(options).value();
  EXPECT_EQ(report["passed"], true);
  options.world.thread_count = 4;
  EXPECT_EQ(simulate_outbreak(options).value(), report);
}

TEST(Outbreak, batched_result_does_not_depend_on_the_thread_count) {
  OutbreakOptions options = make_options();
  options.scenario.host_count = 400;  // Site 0 then has two lanes.
  options.scenario.site_count = 2;
  options.max_exact_host_count = 0;
  const nlohmann::json report = simulate_outbreak(options).value();
  EXPECT_EQ(report["passed"], true);
  options.world.thread_count = 4;
  EXPECT_EQ(simulate_outbreak(options).value(), report);
}

TEST(Outbreak, rejects_fewer_machines_than_sites) {
  const auto result =
      simulate_outbreak({.scenario = {.site_count = 3},
                         .world = {.machines = {.core_count = 8, .machine_count = 2}}});
  ASSERT_FALSE(result);
  EXPECT_NE(result.error().message.find("--machine-count=2"), std::string::npos);
}

TEST(Outbreak, worm_spreads_only_without_flooding) {
  OutbreakOptions options{
      .scenario = {.host_count = 100, .initial_infected_count = 4, .doubling_time = 2s},
      .min_duration = 15s,
      .timeout = 15s};
  EXPECT_LE(simulate_outbreak(options).value()["infected_after_detection_count"], 1);
  options.scenario.is_flooding_disabled = true;
  const nlohmann::json control = simulate_outbreak(options).value();
  EXPECT_GT(control["infected_after_detection_count"], 20);
  EXPECT_EQ(control["passed"], false);
}

TEST(Outbreak, counts_a_host_infected_after_a_late_detection_as_missed) {
  OutbreakOptions options{.scenario = {.host_count = 100,
                                       .initial_infected_count = 30,
                                       .doubling_time = 1s,
                                       .detection_delay = 0s}};
  options.world.costs.check_padding = 200ms;
  const nlohmann::json report = simulate_outbreak(options).value();
  EXPECT_EQ(report["honest_count"], 70);
  EXPECT_GT(report["infected_after_detection_count"], 0);
  EXPECT_EQ(report["protected_count"], 100 - report["infected_count"].get<int>());
  EXPECT_TRUE(report["last_host_ms"].is_null());
  EXPECT_GT(report["last_protected_host_ms"], 200);
  EXPECT_EQ(report["passed"], false);
}

TEST(Outbreak, simultaneous_detectors_each_prove_their_own_trigger) {
  const OutbreakOptions options{.scenario = {.host_count = 100,
                                             .initial_infected_count = 0,
                                             .detector_count = 40,
                                             .is_flooding_disabled = true},
                                .timeout = 50ms};
  EXPECT_EQ(simulate_outbreak(options).value()["protected_count"], 40);
}

TEST(Outbreak, site_that_loses_power_during_the_flood_catches_up) {
  OutbreakOptions options = make_options();
  options.power_cut_site = 1;
  const nlohmann::json report = simulate_outbreak(options).value();
  EXPECT_EQ(report["failures"], nlohmann::json::array());
  EXPECT_GT(report["last_host_ms"], to_milliseconds(options.power_cut_duration));
}

TEST(Outbreak, rejects_an_unknown_behaviour) {
  const auto result = simulate_outbreak({.scenario = {.behaviours = "forge,polite"}});
  ASSERT_FALSE(result);
  EXPECT_NE(result.error().message.find("behaviour=\"polite\""), std::string::npos);
}

}  // namespace
}  // namespace tocsin::sim

#include "drill/report.h"

#include <gtest/gtest.h>

#include "drill/clock_sync.h"
#include "drill/record.h"
#include "drill/task_times.h"
#include "tests/support/result_matchers.h"

namespace tocsin::drill {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

// A passing run with one host on each of two machines. The second machine's clock is 7 s behind.
class DrillReport : public testing::Test {
 protected:
  static constexpr std::array<Duration, 2> kClockOffsets{0s, 7s};

  void SetUp() override {
    const Json host{{"site", 0}, {"role", "vulnerable"}, {"address", "127.0.0.1"}};
    const Json scenario{{"machine_count", 2},
                        {"origin", 0},
                        {"deadline_ms", nullptr},
                        {"bug_ids", {"bug"}},
                        {"hosts", {host, host}}};
    for (const std::size_t index : {0, 1}) {
      add_event(index, 0ms, "drill_started",
                {{"version", 1}, {"machine", index}, {"scenario", scenario}});
      add_event(index, 0ms, "clock_sampled",
                {{"offset_ns", kClockOffsets.at(index).count()}, {"error_ns", index * 2'000'000}});
    }
    add_event(0, 1000ms, "trigger_sent", {{"bug_index", 0}, {"causes_crash", true}});
    add_event(0, 1002ms, "service_crashed");
    add_event(0, 1010ms, "service_started");
    add_event(0, 1020ms, "filter_saved", {{"filter_id", "bug"}});
    add_event(1, 1050ms, "filter_saved", {{"filter_id", "bug"}});
    for (const std::size_t index : {0, 1}) {
      add_event(index, 3s, "host_audited", {{"error", ""}});
      add_event(index, 3s, "drill_finished");
    }
  }

  static std::int64_t to_local_time(std::size_t host, Duration time) {
    return (1000s + time - kClockOffsets.at(host)).count();
  }

  void add_event(std::size_t host, Duration time, const char* name, Json fields = Json::object()) {
    fields.update({{"event", name}, {"host", host}, {"time_unix_ns", to_local_time(host, time)}});
    records_.at(host) += fields.dump() + '\n';
  }

  void add_benign_failure(std::size_t host, Duration start_time, Duration end_time,
                          bool has_wrong_reply = false, bool has_reused_login = false) {
    add_event(host, end_time, "benign_failed",
              {{"sent_unix_ns", to_local_time(host, start_time)},
               {"has_wrong_reply", has_wrong_reply},
               {"has_reused_login", has_reused_login},
               {"error", "reset"}});
  }

  Result<FleetHistory> merge_machines(std::initializer_list<std::size_t> machines) {
    std::vector<Path> paths;
    for (const std::size_t machine : machines) {
      paths.push_back(directory_.get_path() / std::to_string(machine));
      require_value(write_file(paths.back(), records_.at(machine)));
    }
    return merge_records(paths);
  }

  Json build_merged_report() { return build_report(require_value(merge_machines({1, 0}))); }
  std::vector<std::string> list_failures() { return build_merged_report().at("failures"); }

  TemporaryDirectory directory_;
  std::array<std::string, 2> records_;
};

TEST_F(DrillReport, corrects_clock_offsets_and_states_their_error) {
  records_[1] += "{\"event\":\"torn";
  const Json report = build_merged_report();
  EXPECT_EQ(report.at("passed"), true);
  EXPECT_EQ(report.at("protected_count"), 2);
  EXPECT_EQ(report.at("last_host_ms"), 50);
  EXPECT_EQ(report.at("clock_error_ms"), 2);
}

TEST_F(DrillReport, states_the_longest_delay_of_a_trigger) {
  for (const int delay_ms : {700, 30}) {
    add_event(1, 2s, "trigger_sent",
              {{"bug_index", 0}, {"causes_crash", true}, {"delay_ms", delay_ms}});
  }
  EXPECT_EQ(build_merged_report().at("resources").at("max_trigger_delay_ms"), 700);
}

TEST_F(DrillReport, excuses_a_lost_request_only_during_a_crash_of_that_host) {
  add_benign_failure(0, 1001ms, 1003ms);
  EXPECT_EQ(build_merged_report().at("passed"), true);
  add_benign_failure(1, 1001ms, 1003ms);
  add_benign_failure(0, 990ms, 995ms);
  add_benign_failure(0, 1011ms, 1012ms);
  add_benign_failure(0, 1001ms, 1003ms, /*has_wrong_reply=*/true);
  const Json report = build_merged_report();
  EXPECT_EQ(report.at("benign_lost_to_crash_count"), 1);
  EXPECT_EQ(report.at("benign_blocked_count"), 4);
  EXPECT_EQ(report.at("passed"), false);
}

TEST_F(DrillReport, excuses_a_refused_login_token_only_across_a_crash) {
  add_benign_failure(0, 990ms, 1012ms, /*has_wrong_reply=*/true, /*has_reused_login=*/true);
  EXPECT_EQ(build_merged_report().at("passed"), true);
  add_benign_failure(0, 1011ms, 1012ms, /*has_wrong_reply=*/true, /*has_reused_login=*/true);
  EXPECT_EQ(build_merged_report().at("benign_blocked_count"), 1);
}

TEST_F(DrillReport, excuses_a_fault_only_until_the_host_recovers) {
  add_event(1, 500ms, "fault_started",
            {{"fault", "pause"}, {"interrupts_service", true}, {"delays_filter", true}});
  add_event(1, 1040ms, "fault_ended", {{"fault", "pause"}});
  add_event(1, 1060ms, "host_recovered");
  add_benign_failure(1, 600ms, 700ms);
  add_benign_failure(1, 1061ms, 1062ms);
  const Json report = build_merged_report();
  EXPECT_EQ(report.at("benign_lost_to_fault_count"), 1);
  EXPECT_EQ(report.at("benign_blocked_count"), 1);
  EXPECT_EQ(report.at("last_connected_host_ms"), 20);
  EXPECT_EQ(report.at("faults").at(0).at("max_recovery_ms"), 20);
}

TEST_F(DrillReport, excuses_a_gate_closure_only_within_the_lease_limit_of_that_hosts_last_cut) {
  const auto count_closures = [this] {
    return build_merged_report().at("connected_gate_closure_count");
  };
  add_event(0, 1s, "worm_released");
  add_event(1, 2s, "fault_started",
            {{"fault", "flapping"}, {"interrupts_service", true}, {"delays_filter", true}});
  add_event(1, 6s, "cut_repeated", {{"fault", "flapping"}});
  add_event(1, 10s, "cut_repeated", {{"fault", "flapping"}});
  add_event(1, 12s, "fault_ended", {{"fault", "flapping"}});
  add_event(1, 12010ms, "host_recovered");
  add_event(1, 13s, "gate_closed");
  EXPECT_EQ(count_closures(), 0);
  add_event(1, 13001ms, "gate_closed");
  EXPECT_EQ(count_closures(), 1);
  add_event(0, 12400ms, "gate_closed");
  EXPECT_EQ(count_closures(), 2);
}

TEST_F(DrillReport, fails_on_a_gate_closure_unless_another_machine_has_stopped) {
  add_event(0, 1s, "worm_released");
  add_event(0, 20s, "machine_stopped");
  add_event(1, 22s, "gate_closed");
  EXPECT_EQ(build_merged_report().at("passed"), true);
  add_event(1, 19s, "gate_closed");
  EXPECT_EQ(build_merged_report().at("failures"),
            Json({"connected_gate_closure_count=1, expected 0"}));
}

TEST_F(DrillReport, does_not_count_a_saved_filter_that_fails_the_audit) {
  add_event(1, 4s, "host_audited", {{"error", "a variant harmed the service"}});
  const Json report = build_merged_report();
  EXPECT_EQ(report.at("protected_count"), 1);
  EXPECT_TRUE(report.at("last_host_ms").is_null());
  EXPECT_EQ(report.at("passed"), false);
}

TEST_F(DrillReport, keeps_a_host_infected_after_the_first_trigger_in_honest_count) {
  add_event(1, 1030ms, "host_infected", {{"sent_unix_ns", to_local_time(1, 999ms)}});
  EXPECT_EQ(build_merged_report().at("honest_count"), 1);
  EXPECT_EQ(build_merged_report().at("passed"), true);
  add_event(1, 1030ms, "host_infected", {{"sent_unix_ns", to_local_time(1, 1001ms)}});
  const Json report = build_merged_report();
  EXPECT_EQ(report.at("honest_count"), 2);
  EXPECT_TRUE(report.at("last_host_ms").is_null());
  EXPECT_EQ(report.at("last_protected_host_ms"), 20);
  EXPECT_EQ(report.at("passed"), false);
}

TEST_F(DrillReport, attributes_a_lost_request_to_an_infection_from_its_trigger_on) {
  add_event(1, 1030ms, "host_infected", {{"sent_unix_ns", to_local_time(1, 1010ms)}});
  add_benign_failure(1, 1002ms, 1009ms);
  add_benign_failure(1, 1005ms, 1020ms);
  const Json report = build_merged_report();
  EXPECT_EQ(report.at("benign_blocked_count"), 1);
  EXPECT_EQ(report.at("benign_lost_to_infection_count"), 1);
  EXPECT_EQ(report.at("passed"), false);
}

TEST_F(DrillReport, divides_the_time_of_the_slowest_host_into_stages) {
  add_event(1, 1040ms, "alert_verified",
            {{"filter_id", "bug"}, {"queue_ms", 7}, {"check_ms", 4}, {"failed_check_count", 3}});
  add_event(1, 1042ms, "filter_derived", {{"filter_id", "bug"}});
  add_event(1, 1045ms, "filter_enforced", {{"filter_id", "bug"}});
  EXPECT_EQ(build_merged_report().at("slowest_hosts").at(0), Json({{"name", "host-1"},
                                                                   {"site", 0},
                                                                   {"machine", 0},
                                                                   {"protected_ms", 50},
                                                                   {"delivery_ms", 29},
                                                                   {"queue_ms", 7},
                                                                   {"check_ms", 4},
                                                                   {"derivation_ms", 2},
                                                                   {"enforcement_ms", 3},
                                                                   {"save_ms", 5},
                                                                   {"network_ms", 0},
                                                                   {"commit_ms", 0},
                                                                   {"hop_count", 0},
                                                                   {"cause", "own_work"},
                                                                   {"failed_check_count", 3}}));
}

// Host 0 raises the alert at 8 ms. Host 1 receives it at 29 ms and saves its filter at 50 ms.
class DrillPhases : public DrillReport {
 protected:
  void SetUp() override {
    DrillReport::SetUp();
    add_event(0, 1008ms, "alert_raised", {{"filter_id", "bug"}});
    add_event(1, 1040ms, "alert_verified",
              {{"filter_id", "bug"}, {"queue_ms", 7}, {"check_ms", 4}});
    add_event(1, 1041ms, "alert_forwarded", {{"filter_id", "bug"}, {"sender", "host-0"}});
    add_event(1, 1042ms, "filter_derived", {{"filter_id", "bug"}});
    add_event(1, 1045ms, "filter_enforced", {{"filter_id", "bug"}});
  }
};

TEST_F(DrillPhases, gives_the_last_time_of_each_phase_on_the_reference_clock) {
  std::vector<std::pair<std::string, double>> last_times;
  for (const Json& phase : Json(build_merged_report().at("phases")))
    last_times.emplace_back(phase.at("phase"), phase.at("last_ms"));
  EXPECT_EQ(last_times, (decltype(last_times){{"detected", 2},
                                              {"alert_built", 8},
                                              {"received", 29},
                                              {"check_started", 36},
                                              {"proved", 40},
                                              {"forwarded", 41},
                                              {"filter_derived", 42},
                                              {"enforced", 45},
                                              {"saved", 50}}));
}

TEST_F(DrillPhases, divides_the_mean_time_of_a_host_into_states) {
  EXPECT_EQ(build_merged_report().at("host_states_ms"), Json({{"waiting_for_origin", 8},
                                                              {"waiting_for_sender", 0},
                                                              {"network", 21 / 2.0},
                                                              {"check_queue", 7 / 2.0},
                                                              {"check", 4 / 2.0},
                                                              {"derivation", (12 + 2) / 2.0},
                                                              {"enforcement", 3 / 2.0},
                                                              {"disk", 5 / 2.0},
                                                              {"finished", 30 / 2.0}}));
}

TEST_F(DrillPhases, traces_the_path_to_the_last_host) {
  const Json path = build_merged_report().at("last_host_path");
  ASSERT_EQ(path.size(), 2U);
  EXPECT_EQ(path[0].at("name"), "host-0");
  EXPECT_EQ(path[1].at("network_ms"), 21);
  EXPECT_EQ(path[1].at("hop_count"), 1);
}

TEST_F(DrillPhases, counts_the_limit_from_the_round_trip_and_the_hosts_per_core) {
  add_event(1, 3s, "resources_measured",
            {{"machine", 1}, {"core_count", 8}, {"resources", Json::object()}});
  const Json limit = build_merged_report().at("limit");
  EXPECT_EQ(limit.at("network_ms"), 2);
  EXPECT_DOUBLE_EQ(limit.at("total_ms"), 2 + 2 * limit.at("host_cpu_ms").get<double>());
}

TEST_F(DrillPhases, attributes_the_tail_to_a_crash_before_the_filter) {
  add_event(1, 1030ms, "service_crashed");
  EXPECT_EQ(build_merged_report().at("tail_causes"), Json({{"own_crash", 1}}));
}

TEST_F(DrillPhases, lists_the_closure_of_a_connected_host_with_its_reason) {
  add_event(0, 0ms, "worm_released");
  add_event(1, 1500ms, "gate_closed", {{"reason", "no_quorum"}});
  add_event(1, 1900ms, "gate_opened");
  EXPECT_EQ(build_merged_report().at("connected_gate_closures"),
            Json::array({{{"name", "host-1"},
                          {"site", 0},
                          {"machine", 0},
                          {"time_ms", 500},
                          {"duration_ms", 400},
                          {"reason", "no_quorum"}}}));
}

TEST(DrillTaskTimes, counts_only_the_time_between_the_readings_for_a_reaped_process) {
  const TaskTimesById start{{-1, {"child of tocsin"}},
                            {1, {"tocsin", 5ms, 1ms}},
                            {-2, {"child of tocsin"}},
                            {2, {"child of tocsin", 20ms}}};
  const TaskTimesById end{
      {-1, {"child of tocsin", 30ms}}, {1, {"tocsin", 7ms, 4ms}}, {3, {"tocsin", 1ms, 2ms}}};
  const auto times = subtract_task_times(end, start);
  EXPECT_EQ(times.at("tocsin").cpu_time, 3ms);
  EXPECT_EQ(times.at("tocsin").run_queue_time, 5ms);
  EXPECT_EQ(times.at("child of tocsin").cpu_time, 10ms);
}

TEST_F(DrillReport, fails_when_a_trigger_passes_a_saved_filter) {
  add_event(0, 2000ms, "trigger_sent", {{"bug_index", 0}, {"causes_crash", true}});
  add_event(0, 2001ms, "service_crashed");
  add_event(1, 2001ms, "host_infected", {{"sent_unix_ns", to_local_time(1, 2000ms)}});
  EXPECT_THAT(list_failures(), Contains(HasSubstr("host-0 has crash_count=2")));
  EXPECT_THAT(list_failures(), Contains("host-1 was infected after it saved its filter"));
}

TEST_F(DrillReport, counts_a_hit_of_an_execution_filter_as_a_crash) {
  const Json hit{{"filter_id", "bug"}, {"action", "ended_process"}};
  add_event(1, 1030ms, "trigger_sent", {{"bug_index", 0}, {"causes_crash", true}});
  add_event(1, 1060ms, "execution_filter_hit", hit);
  add_event(
      1, 1061ms, "benign_failed",
      {{"sent_unix_ns", to_local_time(1, 1040ms)}, {"has_wrong_reply", false}, {"error", "reset"}});
  add_event(1, 1070ms, "service_started");
  EXPECT_TRUE(list_failures().empty());

  add_event(1, 2000ms, "trigger_sent", {{"bug_index", 0}, {"causes_crash", true}});
  add_event(1, 2001ms, "execution_filter_hit", hit);
  EXPECT_THAT(list_failures(), Contains(HasSubstr("host-1 has crash_count=2")));
}

TEST_F(DrillReport, fails_when_a_host_has_a_filter_for_another_bug) {
  add_event(1, 2s, "filter_enforced", {{"filter_id", "forged"}});
  EXPECT_THAT(list_failures(), Contains("host-1 has a filter for no triggered bug"));
}

TEST_F(DrillReport, refuses_duplicate_malformed_and_unrelated_records) {
  EXPECT_TRUE(has_error(merge_machines({0, 0}), "second record of machine=0"));
  add_event(0, 2s, "trigger_sent", {{"bug_index", "text"}});
  EXPECT_TRUE(has_error(merge_machines({1, 0}), "malformed event"));
  records_[0].replace(records_[0].find("\"bug\""), 5, "\"other\"");
  EXPECT_TRUE(has_error(merge_machines({1, 0}), "records of different drills"));
}

TEST(ClockEstimate, bounds_the_true_offset_when_delays_are_asymmetric) {
  constexpr Duration kTrueOffset = 5s;
  const ClockEstimate estimate =
      estimate_clock(100s, 100s + 70ms + kTrueOffset, 100s + 80ms, 115070ms);
  EXPECT_EQ(estimate.error, 41ms);
  EXPECT_LE(std::chrono::abs(estimate.offset - kTrueOffset), estimate.error);
}

}  // namespace
}  // namespace tocsin::drill

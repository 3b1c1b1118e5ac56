#include <gtest/gtest.h>

#include "tests/verifier/toy_alerts.h"

namespace tocsin {
namespace {

using freight::encode_field;
using freight::encode_request;

class ToyCheck : public testing::TestWithParam<ToyAlert> {};

TEST_P(ToyCheck, verifies_alert_in_a_few_native_runs) {
  PoolFixture fixture(GetParam().make_options());
  const CheckResult result = fixture.check_alert(GetParam().alert);
  ASSERT_TRUE(has_verdict(result, Verdict::Verified));
  EXPECT_EQ(result.bug.type, GetParam().alert.type);
  EXPECT_TRUE(fixture.filter->specific);
  EXPECT_EQ(fixture.get_counters(JobKind::Check).traced_run_count, 0);
  const std::map<std::string, int> extra_run_counts = {
      {"return_to_marker", 2}, {"code", 1}, {"fortify", -1}};
  const auto extra = extra_run_counts.find(GetParam().name);
  EXPECT_EQ(fixture.count_runs(JobKind::Check),
            2 + (extra == extra_run_counts.end() ? 0 : extra->second));
}

TEST_P(ToyCheck, refutes_alert_on_patched_build_in_two_native_runs_and_one_for_helpers) {
  ToyAlert patched = GetParam();
  patched.program = patched.program.substr(0, patched.program.find('-')) + "-patched";
  PoolFixture fixture(patched.make_options());
  EXPECT_TRUE(has_verdict(fixture.check_peer_alert(patched.alert), Verdict::Refuted));
  // One more run shows that a skipped helper hides no violation.
  EXPECT_LE(fixture.count_runs(JobKind::Check), GetParam().name == "command_word" ? 3 : 2);
  EXPECT_EQ(fixture.get_counters(JobKind::Check).traced_run_count, patched.name == "command_word");
}

TEST_P(ToyCheck, analysis_and_check_agree_on_bug) {
  PoolFixture origin(GetParam().make_options());
  const AnalysisResult analysis = origin.analyse_session(GetParam().alert.messages);
  ASSERT_TRUE(analysis.finding) << analysis.error;
  PoolFixture receiver(GetParam().make_options());
  EXPECT_EQ(receiver.check_alert(analysis.finding->alert).bug, analysis.finding->bug);
  EXPECT_EQ(receiver.classify_session(GetParam().alert.messages).check.bug, analysis.finding->bug);
}

INSTANTIATE_TEST_SUITE_P(Toys, ToyCheck, testing::ValuesIn(list_toy_alerts()));

// The parameter is WorkerPoolOptions::use_tracing.
class FreightCheck : public testing::TestWithParam<bool> {
 public:
  static WorkerPoolOptions make_options(const std::string& program = "freightd") {
    WorkerPoolOptions options = make_pool_options("toys/" + program);
    options.use_tracing = GetParam();
    options.replica_spec.settings.limits.replay_cpu_limit = std::chrono::milliseconds(150);
    return options;
  }

  PoolFixture fixture{make_options()};
};

TEST_P(FreightCheck, refutes_benign_request_that_contains_trigger_bytes) {
  Alert alert = make_label_alert();
  alert.messages[0][freight::kHeaderBytes] = 'N';
  EXPECT_TRUE(has_verdict(fixture.check_peer_alert(alert), Verdict::Refuted));
  EXPECT_EQ(fixture.get_counters(JobKind::Check).traced_run_count, 0);
}

TEST_P(FreightCheck, refutes_plain_crash_under_every_type) {
  Alert alert = make_forged_alert(freight::build_crash_request());
  for (int type = 1; type <= 4; ++type) {
    alert.type = static_cast<ViolationType>(type);
    EXPECT_TRUE(has_verdict(fixture.check_peer_alert(alert), Verdict::Refuted));
  }
  EXPECT_LE(fixture.count_runs(JobKind::Check), 8);
  EXPECT_TRUE(has_verdict(fixture.classify_session(alert.messages).check, Verdict::Refuted));
}

TEST_P(FreightCheck, reports_the_replica_limit_for_input_that_hangs) {
  const CheckResult result = fixture.check_alert(make_forged_alert(freight::build_hang_request()));
  EXPECT_TRUE(has_verdict(result, Verdict::Unverifiable));
  EXPECT_EQ(result.gap.value_or(ReplicaGap()).kind, ResourceKind::Limit);
}

TEST_P(FreightCheck, accepts_wrong_location_or_type_only_from_another_build) {
  Alert wrong_location = make_label_alert();
  wrong_location.location.offset = 16;
  Alert wrong_type = make_label_alert();
  wrong_type.type = ViolationType::CodeExecution;
  for (const Alert& alert : {wrong_location, wrong_type}) {
    EXPECT_TRUE(has_verdict(fixture.check_alert(alert), Verdict::Refuted));
    EXPECT_TRUE(
        has_verdict(fixture.check_alert(alert, ClaimMatching::AnyViolation), Verdict::Verified));
  }
}

TEST_P(FreightCheck, refutes_alert_on_build_with_larger_buffer) {
  PoolFixture large(make_options("freightd-large"));
  EXPECT_TRUE(has_verdict(large.check_alert(make_label_alert()), Verdict::Refuted));
}

TEST_P(FreightCheck, locates_controlling_bytes_that_span_messages) {
  const Bytes frame = freight::build_label_trigger(0x4243'4445'4647'4849)[0];
  const AnalysisResult analysis = fixture.analyse_session({frame.substr(0, 83), frame.substr(83)});
  ASSERT_TRUE(analysis.finding) << analysis.error;
  EXPECT_EQ(analysis.finding->alert.location, (InputLocation{0, 80, 8}));
  EXPECT_TRUE(has_verdict(fixture.check_alert(analysis.finding->alert), Verdict::Verified));
}

INSTANTIATE_TEST_SUITE_P(Tracing, FreightCheck, testing::Bool());

TEST(BugIdentity, is_stable_for_code_without_call_frame_information) {
  PoolFixture fixture(make_pool_options("toys/witnessd", "single"));
  std::set<std::string> code_locations;
  for (int count = 0; count < 10; ++count) {
    for (const Bytes& target : {Bytes("BCDEFG\0\0", 8), Bytes("BCDEF")}) {
      const Bytes request = freight::encode_frame(Bytes("B\0\0", 3) + Bytes(72, 'A') + target);
      code_locations.insert(fixture.check_peer_alert(make_forged_alert(request)).bug.code_location);
    }
  }
  EXPECT_THAT(code_locations, testing::ElementsAre(testing::StartsWith("witnessd+0x")));
}

TEST(Screening, reports_replay_that_ends_before_last_message) {
  PoolFixture fixture(make_pool_options("toys/freightd"));
  EXPECT_TRUE(fixture.classify_session({freight::build_crash_request(), encode_request('P')})
                  .has_ended_early);
  EXPECT_FALSE(fixture.classify_session({encode_request('P'), freight::build_crash_request()})
                   .has_ended_early);
}

TEST(Screening, blocks_every_length_that_reaches_return_address) {
  PoolFixture fixture(make_pool_options("toys/freightd"));
  const Bug bug = fixture.check_peer_alert(make_label_alert()).bug;
  const auto screen_label = [&](std::size_t length) {
    return fixture.classify_session({encode_request('L', encode_field('N', Bytes(length, 'x')))});
  };
  EXPECT_TRUE(has_verdict(screen_label(freight::kLabelBytes).check, Verdict::Refuted));
  for (const std::size_t length : {73, 74, 78, 80, 1000}) {
    const CheckResult result = screen_label(length).check;
    EXPECT_TRUE(has_verdict(result, Verdict::Verified)) << "length=" << length;
    EXPECT_EQ(result.bug.code_location, bug.code_location) << "length=" << length;
  }
}

}  // namespace
}  // namespace tocsin

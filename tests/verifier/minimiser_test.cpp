#include "verifier/minimiser.h"

#include <gmock/gmock.h>

namespace tocsin {
namespace {

using testing::ElementsAre;

// Models a service that crashes at TRIGGER after SETUP. Each message has its own connection.
class MinimiserTest : public testing::Test, public ReplayBackend {
 protected:
  Session minimise_script() {
    Replayer replayer(*this, {});
    const ReplayScript script{{"OTHER CLIENT", "SETUP", "TRIGGER"}, {{{0}, {1}, {2}}}};
    const auto has_crashed = [](const Observation& trial) {
      return trial.outcome.end == ReplayEnd::Crash;
    };
    return drop_unneeded_messages(replayer, replayer.observe_script(script, true).value(), {},
                                  has_crashed)
        .script.messages;
  }

  Result<ReplayOutcome> replay_script(const ReplayScript& script, const RunProbes& /*probes*/,
                                      const RunLimits& /*limits*/) override {
    if (++run_count_ == failed_run_number_) return make_error("the replica did not start");
    ReplayOutcome outcome{.sent_script = script, .sent_message_count = script.messages.size()};
    if (concatenate_messages(script.messages).ends_with("SETUPTRIGGER") &&
        script.messages.front().starts_with(needed_text_))
      outcome.end = ReplayEnd::Crash;
    if (depends_on_heap_layout_) outcome.code_location = std::to_string(script.messages.size());
    return outcome;
  }
  Result<Trace> trace_session(const Session& /*session*/,
                              const TraceOptions& /*options*/) override {
    return make_error("the model has no tracer");
  }
  Result<ExecutionFilter> derive_execution_filter(const Violation& /*violation*/,
                                                  const ReplayScript& /*script*/) override {
    return ExecutionFilter();
  }
  [[nodiscard]] const ServiceProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const ReplicaSettings& get_settings() const override { return settings_; }

  ServiceProfile profile_;
  ReplicaSettings settings_;
  Bytes needed_text_;
  int run_count_ = 0;
  int failed_run_number_ = 0;
  bool depends_on_heap_layout_ = false;
};

TEST_F(MinimiserTest, overwrites_a_value_despite_an_inconclusive_run) {
  Replayer replayer(*this, {});
  failed_run_number_ = 2;
  const ReplayScript script{{"pass=hidden", "SETUP", "TRIGGER"}};
  const auto blanked =
      blank_unneeded_words(replayer, replayer.observe_script(script, true).value(), {}, {});
  ASSERT_TRUE(blanked);
  EXPECT_THAT(blanked->input, Not(testing::HasSubstr("hidden")));
  EXPECT_FALSE(replayer.has_untried_values());
}

TEST_F(MinimiserTest, reports_values_that_the_trial_limit_leaves_untried) {
  Replayer replayer(*this, {});
  needed_text_ = "name=";
  for (int number = 1000; number < 1300; ++number) needed_text_ += fmt::format("q{};", number);
  const ReplayScript script{{needed_text_ + " SETUPTRIGGER"}};
  std::ignore =
      blank_unneeded_words(replayer, replayer.observe_script(script, true).value(), {}, {});
  EXPECT_TRUE(replayer.has_untried_values());
}

TEST_F(MinimiserTest, overwrites_keywords_after_the_deadline) {
  Replayer replayer(*this, {});
  needed_text_ = "\"needed\"";
  const ReplayScript script{{needed_text_ + " {\"Okonkwo\":1} Zx81kQp2=9\nMargaret SETUPTRIGGER"}};
  const auto blanked =
      blank_unneeded_words(replayer, replayer.observe_script(script, true).value(), {}, {});
  ASSERT_TRUE(blanked);
  EXPECT_EQ(blanked->input, needed_text_ + " {\"Aaaaaaa\":1} Aa11aAa1=9\nAaaaaaaa SETUPTRIGGER");
}

TEST_F(MinimiserTest, overwrites_the_data_between_needed_bytes_after_the_deadline) {
  Replayer replayer(*this, {});
  needed_text_ = "q";
  const ReplayScript script{{"q4539148803436467SETUPTRIGGER"}};
  const auto blanked =
      blank_unneeded_words(replayer, replayer.observe_script(script, true).value(), {}, {});
  ASSERT_TRUE(blanked);
  EXPECT_THAT(blanked->input, testing::MatchesRegex("q1{13}...SETUPTRIGGER"));
}

TEST_F(MinimiserTest, drops_another_connection_despite_an_inconclusive_run) {
  failed_run_number_ = 2;
  EXPECT_THAT(minimise_script(), ElementsAre("SETUP", "TRIGGER"));
}

TEST_F(MinimiserTest, drops_another_connection_that_only_moves_the_crash) {
  depends_on_heap_layout_ = true;
  EXPECT_THAT(minimise_script(), ElementsAre("SETUP", "TRIGGER"));
}

}  // namespace
}  // namespace tocsin

#include "call_policy/exec_gate.h"

#include <gtest/gtest.h>

#include <random>

namespace tocsin {
namespace {

using enum CallRisk;
using enum ExecAction;
using enum ExecVerdict;

ExecCall make_shell_call(const std::string& script) { return {"/bin/sh", {"sh", "-c", script}}; }

class ExecGateTest : public testing::Test {
 protected:
  ExecAction admit_script(int task_id, const std::string& script, CallRisk risk = High) {
    return gate_.admit_call(task_id, make_shell_call(script), risk, current_time_);
  }

  void answer_last_query(ExecVerdict verdict) {
    gate_.apply_decision({queries_.back().query_id, verdict}, current_time_);
  }

  void clear_script(const std::string& script, ExecVerdict verdict, CallRisk risk = High) {
    ASSERT_EQ(admit_script(1, script, risk), Pause) << script;
    answer_last_query(verdict);
    ASSERT_EQ(gate_.take_released_task(current_time_), 1);
    ASSERT_EQ(admit_script(1, script, risk), ExecAction::Run);
  }

  bool is_cleared(const std::string& script, CallRisk risk = High) {
    const bool is_running = admit_script(9, script, risk) == ExecAction::Run;
    gate_.remove_task(9);
    if (!is_running) answer_last_query(Refuse);
    return is_running;
  }

  TimePoint current_time_;
  std::vector<ExecQuery> queries_;
  ExecGate gate_{100, [this](const ExecQuery& query) { queries_.push_back(query); }};
};

TEST_F(ExecGateTest, constant_calls_admit_no_other_arguments) {
  clear_script("echo dock", AllowCall);
  clear_script("echo gate", AllowCall);
  EXPECT_TRUE(is_cleared("echo dock"));
  EXPECT_FALSE(is_cleared("echo marker"));
}

TEST_F(ExecGateTest, variable_calls_admit_only_changes_of_the_variable_part) {
  clear_script("lp -t job9 -d dock", AllowVariants);
  clear_script("lp -t job12 -d dock", AllowVariants);
  EXPECT_TRUE(is_cleared("lp -t crate12345 -d dock"));
  EXPECT_FALSE(is_cleared("lp -t job1 -d other"));
  EXPECT_FALSE(is_cleared("lp -t job1 -o marker -d dock"));
  EXPECT_FALSE(is_cleared("lp -t job1;marker -d dock"));
}

TEST_F(ExecGateTest, many_distinct_calls_become_a_pattern) {
  for (std::size_t index = 0; index < ExecAllowlist::kMaxExactCallCount + 2; ++index)
    clear_script("lp " + std::to_string(index), AllowCall);
  EXPECT_TRUE(is_cleared("lp 5f3a"));
}

TEST_F(ExecGateTest, low_risk_call_clears_no_call_of_a_proven_bug) {
  clear_script("echo box", AllowCall, Low);
  EXPECT_TRUE(is_cleared("echo 'any; text'", Low));
  EXPECT_FALSE(is_cleared("echo box; echo", Low));
  EXPECT_FALSE(is_cleared("echo marker", High));
}

TEST_F(ExecGateTest, longer_script_extends_a_cleared_one_unless_it_is_cleared_too) {
  clear_script("date | mail", AllowCall, Low);
  clear_script("date", AllowCall, Low);
  const ExecAllowlist& allowlist = gate_.get_allowlist();
  EXPECT_TRUE(allowlist.extends_cleared_call(make_shell_call("date $(marker)")));
  EXPECT_FALSE(allowlist.extends_cleared_call(make_shell_call("date -u | mail")));
  EXPECT_FALSE(allowlist.extends_cleared_call(make_shell_call("df | mail")));
}

TEST_F(ExecGateTest, calls_of_the_same_programs_share_a_query_but_not_a_refusal) {
  EXPECT_EQ(admit_script(1, "echo marker"), Pause);
  EXPECT_EQ(admit_script(2, "echo dock"), Pause);
  EXPECT_EQ(admit_script(3, "echo dock"), Pause);
  ASSERT_EQ(queries_.size(), 1);
  answer_last_query(Refuse);
  EXPECT_EQ(gate_.take_released_task(current_time_), 1);
  EXPECT_EQ(gate_.take_released_task(current_time_), std::nullopt);
  EXPECT_EQ(admit_script(1, "echo marker"), Fail);
  answer_last_query(AllowCall);
  EXPECT_EQ(gate_.take_released_task(current_time_), 2);
  EXPECT_EQ(gate_.take_released_task(current_time_), 3);
  EXPECT_EQ(queries_.size(), 2);
}

TEST_F(ExecGateTest, unanswered_call_is_decided_by_its_risk_and_teaches_nothing) {
  EXPECT_EQ(admit_script(1, "echo a; marker", High), Pause);
  EXPECT_EQ(admit_script(2, "logrotate", Low), Pause);
  current_time_ = gate_.get_next_release_time();
  EXPECT_EQ(gate_.take_released_task(current_time_), 2);
  EXPECT_EQ(admit_script(2, "logrotate", Low), ExecAction::Run);
  current_time_ = gate_.get_next_release_time();
  EXPECT_EQ(gate_.take_released_task(current_time_), 1);
  EXPECT_EQ(admit_script(1, "echo a; marker", High), Fail);
  EXPECT_EQ(gate_.get_next_release_time(), TimePoint::max());
  EXPECT_FALSE(is_cleared("logrotate", Low));
}

TEST_F(ExecGateTest, pending_review_keeps_calls_from_failing_up_to_a_limit) {
  EXPECT_EQ(admit_script(1, "echo dock"), Pause);
  EXPECT_EQ(admit_script(2, "echo gate"), Pause);
  const TimePoint deadline = current_time_ + ExecGate::kMaxPauseDuration;
  for (; current_time_ < deadline; current_time_ += ExecGate::kFailTimeout / 5) {
    ASSERT_EQ(gate_.take_released_task(current_time_), std::nullopt);
    answer_last_query(current_time_ == deadline - ExecGate::kFailTimeout ? AllowCall : Pending);
    if (const auto task_id = gate_.take_released_task(current_time_)) {
      EXPECT_EQ(admit_script(*task_id, "echo dock"), ExecAction::Run);
    }
  }
  EXPECT_EQ(queries_.size(), 2);
  EXPECT_EQ(gate_.take_released_task(current_time_), 2);
  EXPECT_EQ(admit_script(2, "echo gate"), Fail);
}

TEST_F(ExecGateTest, pending_review_clears_nothing_and_delays_no_call_of_low_risk) {
  EXPECT_EQ(admit_script(1, "logrotate", Low), Pause);
  answer_last_query(Pending);
  EXPECT_EQ(gate_.get_next_release_time(), current_time_ + ExecGate::kRunTimeout);
  EXPECT_FALSE(is_cleared("logrotate", Low));
}

TEST_F(ExecGateTest, pending_review_keeps_a_familiar_call_from_running) {
  EXPECT_EQ(admit_script(1, "expr marker", Familiar), Pause);
  answer_last_query(Pending);
  current_time_ += ExecGate::kRunTimeout;
  EXPECT_EQ(gate_.take_released_task(current_time_), std::nullopt);
  answer_last_query(Refuse);
  EXPECT_EQ(gate_.take_released_task(current_time_), 1);
  EXPECT_EQ(admit_script(1, "expr marker", Familiar), Fail);
}

TEST_F(ExecGateTest, late_answer_clears_later_calls) {
  EXPECT_EQ(admit_script(1, "logrotate", Low), Pause);
  current_time_ += ExecGate::kRunTimeout;
  gate_.remove_task(1);
  answer_last_query(AllowCall);
  EXPECT_TRUE(is_cleared("logrotate", Low));
}

TEST_F(ExecGateTest, call_that_changes_while_paused_is_reviewed_again) {
  EXPECT_EQ(admit_script(1, "echo dock"), Pause);
  answer_last_query(AllowCall);
  EXPECT_EQ(gate_.take_released_task(current_time_), 1);
  EXPECT_EQ(admit_script(1, "marker"), Pause);
}

TEST_F(ExecGateTest, listed_programs_need_no_review) {
  gate_.set_allowed_programs({"sort", "uniq"});
  EXPECT_TRUE(is_cleared("sort | uniq -c"));
  EXPECT_FALSE(is_cleared("sort | marker"));
  EXPECT_EQ(gate_.admit_call(1, {"/tmp/sh", {"sh", "-c", "sort"}}, High, current_time_), Pause);
}

TEST_F(ExecGateTest, a_redirection_of_a_listed_program_runs_unless_a_review_refuses_it) {
  gate_.set_allowed_programs({"sort"});
  for (const ExecVerdict verdict : {Refuse, AllowCall}) {
    ASSERT_EQ(admit_script(1, "sort > file"), Pause);
    EXPECT_EQ(queries_.back().risk, Familiar);
    answer_last_query(verdict);
    ASSERT_EQ(gate_.take_released_task(current_time_), 1);
    EXPECT_EQ(admit_script(1, "sort > file"), verdict == Refuse ? Fail : ExecAction::Run);
  }
  EXPECT_TRUE(is_cleared("sort > file"));
  EXPECT_FALSE(is_cleared("sort > other"));
}

TEST_F(ExecGateTest, a_burst_of_calls_waits_for_its_review) {
  for (int task_id = 1; task_id <= 1000; ++task_id) ASSERT_EQ(admit_script(task_id, "sort"), Pause);
  answer_last_query(AllowCall);
  for (int task_id = 1; task_id <= 1000; ++task_id) {
    ASSERT_EQ(gate_.take_released_task(current_time_), task_id);
    ASSERT_EQ(admit_script(task_id, "sort"), ExecAction::Run);
  }
}

TEST_F(ExecGateTest, a_stalled_agent_delays_a_call_and_only_an_absent_one_fails_it) {
  gate_.set_agent_connected(true, current_time_);
  ASSERT_EQ(admit_script(1, "sort"), Pause);
  current_time_ += 3 * ExecGate::kFailTimeout;
  ASSERT_EQ(gate_.take_released_task(current_time_), std::nullopt);
  EXPECT_EQ(queries_.size(), 2);
  answer_last_query(AllowCall);
  ASSERT_EQ(gate_.take_released_task(current_time_), 1);
  EXPECT_EQ(admit_script(1, "sort"), ExecAction::Run);

  gate_.set_agent_connected(false, current_time_);
  ASSERT_EQ(admit_script(1, "uniq"), Pause);
  current_time_ += ExecGate::kFailTimeout;
  ASSERT_EQ(gate_.take_released_task(current_time_), 1);
  EXPECT_EQ(admit_script(1, "uniq"), Fail);
  EXPECT_EQ(admit_script(1, "uniq", Familiar), ExecAction::Run);
}

TEST(ExecAllowlistTest, keeps_every_cleared_call_of_random_arguments) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    ExecAllowlist allowlist;
    std::vector<ExecCall> calls;
    while (calls.size() < 6) {
      ExecCall& call = calls.emplace_back(ExecCall{"/bin/lp", {"lp"}});
      call.arguments.resize(1 + random() % 3);
      for (std::size_t count = random() % 6; count > 0; --count)
        call.arguments[random() % call.arguments.size()] += "ab -\xe9"[random() % 5];
      allowlist.add_call(call, High, AllowVariants);
      for (const ExecCall& cleared : calls)
        ASSERT_TRUE(allowlist.has_call(cleared, High)) << "seed=" << seed;
    }
  }
}

TEST(CallProfileTest, matches_the_calls_that_an_injection_can_produce) {
  const CallProfile profile{{"sh", "echo"}, {"sh", "echo", "wc"}};
  for (const char* const script : {"echo a; marker | wc", "echo $(marker) | wc", "echo `a` #",
                                   "echo a >b | wc", "echo () { a; }; echo"})
    EXPECT_TRUE(matches_profile(make_shell_call(script), profile)) << script;
  for (const char* const script : {"echo a | wc", "echo a", "date | wc"})
    EXPECT_FALSE(matches_profile(make_shell_call(script), profile)) << script;
  EXPECT_TRUE(matches_profile({"/bin/date", {"date"}}, {}));
}

TEST(ExecCallTest, only_a_search_of_path_loses_its_directory) {
  EXPECT_EQ(remove_search_directory({"/opt/bin/lp", {"lp"}}, "/opt/bin").path, "lp");
  EXPECT_EQ(remove_search_directory({"/tmp/lp", {"lp"}}, "/opt/bin").path, "/tmp/lp");
  EXPECT_EQ(remove_search_directory({"/lp", {"lp"}}, "").path, "/lp");
}

}  // namespace
}  // namespace tocsin

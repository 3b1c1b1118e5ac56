#include "guard/screening/skip_policy.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

using namespace std::chrono_literals;

class SkipPolicyTest : public testing::Test {
 protected:
  SkipPolicyTest() { record_passes(); }

  void record_passes() {
    for (std::size_t count = 0; count < SkipPolicy::kMinPassCount; ++count) policy_.record_pass(1);
  }
  bool review_input(ClientClass client_class, Duration wait_duration, std::size_t backlog_count,
                    bool is_unusual = false) {
    return policy_.review_input({client_class, wait_duration, backlog_count, false, is_unusual},
                                current_time_);
  }
  [[nodiscard]] bool should_skip(ClientClass client_class, bool is_cut_off = false) const {
    return policy_.should_skip_all_input(client_class, is_cut_off, current_time_) ||
           policy_.should_skip_usual_input(client_class, is_cut_off, current_time_);
  }

  TimePoint current_time_{1h};
  GuardServiceSettings settings_;
  SkipPolicy policy_{settings_};
};

TEST_F(SkipPolicyTest, skips_only_clean_clients_during_a_moderate_overload) {
  EXPECT_FALSE(should_skip(ClientClass::Clean));
  EXPECT_FALSE(review_input(ClientClass::Clean, 2s, 1));
  EXPECT_TRUE(review_input(ClientClass::Clean, 50ms, 1000));
  EXPECT_FALSE(review_input(ClientClass::Clean, 50ms, 1000, /*is_unusual=*/true));
  EXPECT_FALSE(review_input(ClientClass::Unknown, 50ms, 1000));
  EXPECT_TRUE(should_skip(ClientClass::Clean));
  EXPECT_FALSE(should_skip(ClientClass::Clean, /*is_cut_off=*/true));
  EXPECT_FALSE(should_skip(ClientClass::Unknown));
  current_time_ += SkipPolicy::kMinOverloadPeriod;
  EXPECT_FALSE(should_skip(ClientClass::Clean));
}

TEST_F(SkipPolicyTest, skips_unknown_clients_but_no_attacker_after_a_long_wait_in_a_large_backlog) {
  EXPECT_FALSE(review_input(ClientClass::Unknown, 30s, 10));
  EXPECT_TRUE(review_input(ClientClass::Unknown, 4s, 1000));
  EXPECT_FALSE(review_input(ClientClass::AttackerSubnet, 4s, 1000));
  EXPECT_FALSE(review_input(ClientClass::Attacker, 4s, 1000));
}

TEST_F(SkipPolicyTest, does_not_count_the_first_screener_startup_as_an_overload) {
  SkipPolicy new_policy(settings_);
  new_policy.record_screener_startup(current_time_);
  EXPECT_FALSE(new_policy.review_input({ClientClass::Unknown, 2s, 64}, current_time_));
  EXPECT_TRUE(new_policy.review_input({ClientClass::Unknown, 3s, 64},
                                      current_time_ + SkipPolicy::kMinUntestedWait));

  policy_.record_screener_startup(current_time_);
  EXPECT_TRUE(review_input(ClientClass::Unknown, 2s, 64, /*is_unusual=*/true));
}

TEST_F(SkipPolicyTest, keeps_an_overload_that_follows_a_stall_of_its_clients) {
  EXPECT_TRUE(review_input(ClientClass::Clean, 50ms, 1000));
  for (int index = 0; index < 300; ++index) policy_.record_input(current_time_ += 1ms);
  policy_.record_input(current_time_ += 500ms);
  EXPECT_TRUE(review_input(ClientClass::Clean, 1s, 8));
  policy_.record_input(current_time_ += 500ms);
  EXPECT_TRUE(should_skip(ClientClass::Clean));
}

TEST_F(SkipPolicyTest, skips_only_the_long_sessions_of_a_pool_that_keeps_waiting) {
  const auto has_overload_after = [this](std::int64_t backlog_count, Duration duration) {
    for (const TimePoint end_time = current_time_ + duration; current_time_ < end_time;)
      policy_.review_pool_backlog(backlog_count, 10ms, current_time_ += 10ms);
    return policy_.should_skip_pool_input(ClientClass::Clean, false, current_time_);
  };
  EXPECT_FALSE(has_overload_after(2, 60s));
  EXPECT_FALSE(has_overload_after(8, 100ms));
  current_time_ += 1s;
  EXPECT_FALSE(has_overload_after(8, 100ms));
  EXPECT_TRUE(has_overload_after(8, 100ms));
  EXPECT_FALSE(should_skip(ClientClass::Clean));
  EXPECT_FALSE(policy_.should_skip_pool_input(ClientClass::Unknown, false, current_time_));
  EXPECT_FALSE(policy_.should_skip_pool_input(ClientClass::Clean, true, current_time_));
  settings_.skip_screening = ScreeningSkip::Never;
  EXPECT_FALSE(has_overload_after(8, 1s));
}

TEST_F(SkipPolicyTest, ends_an_overload_when_the_load_falls) {
  EXPECT_TRUE(review_input(ClientClass::Clean, 50ms, 1000));
  for (int index = 0; index < 300; ++index) policy_.record_input(current_time_ += 1ms);
  EXPECT_TRUE(should_skip(ClientClass::Clean));
  policy_.record_input(current_time_ += 500ms);
  EXPECT_FALSE(should_skip(ClientClass::Clean));
}

TEST_F(SkipPolicyTest, takes_a_backlog_for_an_overload_only_once_input_has_passed_a_replica) {
  policy_.record_pass(0);
  policy_.review_service_delay({}, current_time_);
  policy_.review_service_delay(2s, current_time_);
  EXPECT_FALSE(review_input(ClientClass::Clean, 500ms, 1000));
  EXPECT_FALSE(review_input(ClientClass::Unknown, 500ms, 1000));
  record_passes();
  EXPECT_TRUE(review_input(ClientClass::Unknown, 500ms, 1000));
}

TEST_F(SkipPolicyTest, passes_nothing_unscreened_while_a_bug_is_uncovered) {
  settings_.skip_screening = ScreeningSkip::CleanClients;
  policy_.protection.is_covered = false;
  policy_.set_replica_availability(false, current_time_ - 1min);
  EXPECT_FALSE(review_input(ClientClass::Clean, 30s, 4000));
  EXPECT_FALSE(should_skip(ClientClass::Clean));
}

TEST_F(SkipPolicyTest, suspends_skipping_for_the_class_of_client_that_sent_an_exploit) {
  settings_.skip_screening = ScreeningSkip::CleanClients;
  policy_.record_exploit(ClientClass::Unknown, current_time_);
  EXPECT_FALSE(review_input(ClientClass::Unknown, 4s, 1000));
  EXPECT_TRUE(should_skip(ClientClass::Clean));
  for (int count = 0; count < 20; ++count)
    policy_.record_exploit(ClientClass::Clean, current_time_);
  current_time_ += SkipPolicy::kMaxSuspension - 1ms;
  EXPECT_FALSE(should_skip(ClientClass::Clean));
  current_time_ += 1ms;
  EXPECT_TRUE(should_skip(ClientClass::Clean));
}

TEST_F(SkipPolicyTest, ends_optional_skipping_after_a_live_hit) {
  settings_.skip_screening = ScreeningSkip::CleanClients;
  EXPECT_TRUE(should_skip(ClientClass::Clean));
  policy_.protection.has_live_hit = true;
  EXPECT_FALSE(review_input(ClientClass::Clean, 100ms, 1000));
  EXPECT_FALSE(should_skip(ClientClass::Clean));
  EXPECT_TRUE(review_input(ClientClass::Clean, 4s, 1000));
  EXPECT_FALSE(review_input(ClientClass::Unknown, 4s, 1000));
}

TEST_F(SkipPolicyTest, serves_a_covered_service_whose_replicas_are_unavailable) {
  policy_.set_replica_availability(false, current_time_);
  EXPECT_FALSE(should_skip(ClientClass::Unknown));
  current_time_ += SkipPolicy::kMinOutageDuration;
  EXPECT_TRUE(should_skip(ClientClass::Unknown));
  EXPECT_FALSE(should_skip(ClientClass::Attacker));
}

TEST_F(SkipPolicyTest, awaits_replicas_if_cut_off_or_suspended_or_configured_never_to_skip) {
  policy_.set_replica_availability(false, current_time_ - 1min);
  EXPECT_FALSE(should_skip(ClientClass::Clean, /*is_cut_off=*/true));
  policy_.suspend_skipping(current_time_ + 1s);
  EXPECT_FALSE(should_skip(ClientClass::Clean));
  current_time_ += 1s;
  EXPECT_TRUE(should_skip(ClientClass::Clean));
  settings_.skip_screening = ScreeningSkip::Never;
  EXPECT_FALSE(should_skip(ClientClass::Clean));
}

}  // namespace
}  // namespace tocsin

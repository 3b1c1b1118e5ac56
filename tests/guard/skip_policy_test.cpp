#include "guard/screening/skip_policy.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

using namespace std::chrono_literals;

const asio::ip::address_v4 kCleanClient(1);
const asio::ip::address_v4 kUnknownClient(2);
const asio::ip::address_v4 kAttacker(3);

class SkipPolicyTest : public testing::Test {
 protected:
  SkipPolicyTest() {
    clients_.mark_attacker(kAttacker, 100, current_time_);
    for (std::uint32_t count = 0; count < ClientHistory::kMinCleanPassCount; ++count) {
      clients_.record_pass(kCleanClient);
      clients_.record_pass(kAttacker);
    }
  }

  ScreeningAction review_input(const asio::ip::address& client, Duration wait_duration,
                               std::size_t backlog_count) {
    return policy_.review_input({client, wait_duration, backlog_count, 4000, true, false, false,
                                 false, is_replica_starting_},
                                current_time_);
  }
  [[nodiscard]] bool should_skip(const asio::ip::address& client, bool is_cut_off = false) const {
    return policy_.should_skip(client, is_cut_off, current_time_);
  }

  bool is_replica_starting_ = false;
  TimePoint current_time_{1h};
  GuardServiceSettings settings_;
  ClientHistory clients_;
  SkipPolicy policy_{settings_, clients_};
};

TEST_F(SkipPolicyTest, skips_only_clean_clients_and_only_during_an_overload) {
  EXPECT_FALSE(should_skip(kCleanClient));
  EXPECT_EQ(review_input(kCleanClient, 2s, 1), ScreeningAction::Retry);
  EXPECT_EQ(review_input(kCleanClient, 50ms, 1000), ScreeningAction::PassUnscreened);
  EXPECT_EQ(review_input(kUnknownClient, 50ms, 1000), ScreeningAction::Retry);
  EXPECT_TRUE(should_skip(kCleanClient));
  EXPECT_FALSE(should_skip(kCleanClient, /*is_cut_off=*/true));
  EXPECT_FALSE(should_skip(kUnknownClient));
  EXPECT_FALSE(should_skip(kAttacker));
  current_time_ += SkipPolicy::kMinOverloadPeriod;
  EXPECT_FALSE(should_skip(kCleanClient));
}

TEST_F(SkipPolicyTest, sheds_a_proven_attacker_where_another_client_passes) {
  EXPECT_EQ(review_input(kUnknownClient, 4s, 1000), ScreeningAction::Retry);
  is_replica_starting_ = true;
  EXPECT_EQ(review_input(kUnknownClient, 30s, 10), ScreeningAction::Retry);
  EXPECT_EQ(review_input(kUnknownClient, 4s, 1000), ScreeningAction::PassUnscreened);
  EXPECT_EQ(review_input(kAttacker, 4s, 1000), ScreeningAction::Shed);
  EXPECT_EQ(review_input(kAttacker, 50ms, 2001), ScreeningAction::Shed);
  EXPECT_EQ(review_input(kAttacker, 30s, 10), ScreeningAction::Retry);
}

TEST_F(SkipPolicyTest, sheds_an_address_without_benign_sessions_before_a_shared_one) {
  clients_.mark_attacker(kUnknownClient, 100, current_time_);
  EXPECT_EQ(review_input(kUnknownClient, 50ms, 200), ScreeningAction::Shed);
  EXPECT_EQ(review_input(kAttacker, 50ms, 200), ScreeningAction::Retry);
}

TEST_F(SkipPolicyTest, passes_nothing_unscreened_while_a_bug_is_uncovered) {
  settings_.skip_screening = ScreeningSkip::CleanClients;
  policy_.protection.is_covered = false;
  policy_.set_replica_availability(false, current_time_ - 1min);
  EXPECT_EQ(review_input(kCleanClient, 30s, 4000), ScreeningAction::Retry);
  EXPECT_EQ(review_input(kCleanClient, 30s, 4001), ScreeningAction::Shed);
  EXPECT_FALSE(should_skip(kCleanClient));
}

TEST_F(SkipPolicyTest, suspends_optional_skipping_during_an_attack) {
  settings_.skip_screening = ScreeningSkip::CleanClients;
  policy_.record_attack(current_time_);
  EXPECT_FALSE(should_skip(kCleanClient));
  current_time_ += SkipPolicy::kAttackPeriod;
  EXPECT_TRUE(should_skip(kCleanClient));
}

TEST_F(SkipPolicyTest, ends_optional_skipping_after_a_live_hit) {
  settings_.skip_screening = ScreeningSkip::CleanClients;
  EXPECT_TRUE(should_skip(kCleanClient));
  policy_.protection.has_live_hit = true;
  EXPECT_EQ(review_input(kCleanClient, 30s, 1000), ScreeningAction::Retry);
  EXPECT_FALSE(should_skip(kCleanClient));
}

TEST_F(SkipPolicyTest, serves_a_covered_service_whose_replicas_are_unavailable) {
  policy_.set_replica_availability(false, current_time_);
  EXPECT_FALSE(should_skip(kUnknownClient, /*is_cut_off=*/true));
  current_time_ += SkipPolicy::kMinUnknownClientWait;
  EXPECT_TRUE(should_skip(kUnknownClient, /*is_cut_off=*/true));
  EXPECT_FALSE(should_skip(kAttacker));
}

}  // namespace
}  // namespace tocsin

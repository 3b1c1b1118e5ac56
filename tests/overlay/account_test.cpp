#include "overlay/checks/account.h"

#include <gtest/gtest.h>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

TEST(Account, is_blank_once_the_budget_of_a_link_has_refilled) {
  Account account{kStartTime};
  account.message_budget.take_tokens(kStartTime, 64);
  EXPECT_FALSE(account.is_blank(kStartTime + 1ms));
  EXPECT_TRUE(account.is_blank(kStartTime + 1s));
}

TEST(Account, is_not_blank_after_a_penalty) {
  Account account{kStartTime};
  account.penalty_count.add_event(kStartTime);
  EXPECT_FALSE(account.is_blank(kStartTime + 5min));
}

}  // namespace
}  // namespace tocsin::overlay

#include "alert/listener_assignments.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tocsin {
namespace {

using testing::ElementsAre;

ScriptLayout make_layout(const ListenerIndices& indices) {
  ScriptLayout layout;
  for (const std::uint8_t index : indices)
    layout.routes.push_back({static_cast<std::uint8_t>(layout.routes.size()), index});
  return layout;
}

TEST(ListenerAssignmentsTest, lists_every_listener_after_the_claimed_one) {
  EXPECT_THAT(list_listener_assignments(make_layout({2}), 3).entries,
              ElementsAre(ListenerIndices{2}, ListenerIndices{1}, ListenerIndices{0}));
  EXPECT_THAT(list_listener_assignments(make_layout({5}), 1).entries,
              ElementsAre(ListenerIndices{0}));
}

TEST(ListenerAssignmentsTest, keeps_shared_ports_and_reply_ports) {
  constexpr std::uint8_t kReply = kReplyPortListenerIndex;
  EXPECT_THAT(list_listener_assignments(make_layout({0, kReply, 0}), 2).entries,
              ElementsAre(ListenerIndices{0, kReply, 0}, ListenerIndices{1, kReply, 1}));
}

TEST(ListenerAssignmentsTest, reports_that_it_has_omitted_some) {
  EXPECT_TRUE(list_listener_assignments(make_layout({0, 1}), 8).is_complete);
  const ListenerAssignments assignments = list_listener_assignments(make_layout({0, 1, 2}), 8);
  EXPECT_FALSE(assignments.is_complete);
  EXPECT_EQ(assignments.entries.size(), kMaxListenerAssignmentCount);
  EXPECT_EQ(assignments.entries.front(), (ListenerIndices{0, 1, 2}));
}

}  // namespace
}  // namespace tocsin

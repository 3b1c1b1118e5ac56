#include "platform/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <deque>

namespace tocsin {
namespace {

class EventLoopTest : public testing::Test {
 protected:
  // Makes one watch per group ready, in that order, and returns the indices of those that ran.
  std::vector<std::size_t> run_iteration(const std::vector<std::uint8_t>& groups,
                                         const std::function<void()>& handler) {
    std::vector<std::size_t> indices;
    for (const std::uint8_t group : groups) {
      watches_.emplace_back(loop_, [&, index = watches_.size()](EventLoop::Readiness) {
        indices.push_back(index);
        handler();
        loop_.stop();
      });
      watches_.back().set_dispatch_group(group);
      EXPECT_TRUE(watches_.back().open(FileDescriptor(eventfd(1, EFD_CLOEXEC)),
                                       EventLoop::Trigger::WhileReadable));
    }
    loop_.run();
    return indices;
  }

  EventLoop loop_;
  std::deque<EventLoop::Watch> watches_;
};

TEST_F(EventLoopTest, dispatches_groups_in_the_order_of_their_oldest_events) {
  EXPECT_THAT(run_iteration({255, 0, 7, 0, 255, 7}, [] {}), testing::ElementsAre(0, 4, 1, 3, 2, 5));
}

TEST_F(EventLoopTest, skips_a_reordered_watch_that_an_earlier_handler_closed) {
  EXPECT_THAT(run_iteration({1, 2, 1, 2}, [&] { watches_[1].close(); }),
              testing::ElementsAre(0, 2, 3));
}

}  // namespace
}  // namespace tocsin

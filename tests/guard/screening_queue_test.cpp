#include "guard/screening/screening_queue.h"

#include <gmock/gmock.h>

namespace tocsin {
namespace {

using testing::ElementsAre;

class ScreeningQueueTest : public testing::Test {
 protected:
  // The tens digit of an ID is its client.
  void enqueue_entries(std::initializer_list<unsigned> screening_ids, float risk = -5) {
    for (const unsigned id : screening_ids)
      queue_.enqueue_entry({id, asio::ip::address_v4(id / 10), risk});
  }

  std::vector<std::uint64_t> drain_queue() {
    std::vector<std::uint64_t> screening_ids;
    while (const auto id = queue_.dequeue_entry()) screening_ids.push_back(*id);
    return screening_ids;
  }

  ScreeningQueue queue_;
};

TEST_F(ScreeningQueueTest, alternates_between_clients) {
  enqueue_entries({11, 12, 13, 21, 22, 31});
  EXPECT_THAT(drain_queue(), ElementsAre(11, 21, 31, 12, 22, 13));
}

TEST_F(ScreeningQueueTest, skips_removed_entries) {
  enqueue_entries({11, 12, 21});
  for (const unsigned id : {11, 21, 99}) queue_.remove_entry(id);
  EXPECT_THAT(drain_queue(), ElementsAre(12));
}

TEST_F(ScreeningQueueTest, serves_probable_exploits_last_in_order_of_risk) {
  enqueue_entries({11}, 8);
  enqueue_entries({12, 21}, 1);
  enqueue_entries({13}, kMaxBenignRisk);
  enqueue_entries({22});
  EXPECT_THAT(drain_queue(), ElementsAre(13, 22, 12, 21, 11));
}

TEST_F(ScreeningQueueTest, serves_the_highest_risk_under_continuous_load) {
  enqueue_entries({11}, 20);
  for (std::uint64_t turn = 0; turn < ScreeningQueue::kFairTurnPeriod; ++turn) {
    enqueue_entries({21});
    ASSERT_TRUE(queue_.dequeue_entry());
  }
  EXPECT_THAT(drain_queue(), ElementsAre(21));
}

}  // namespace
}  // namespace tocsin

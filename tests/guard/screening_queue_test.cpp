#include "guard/screening_queue.h"

#include <gmock/gmock.h>

namespace tocsin {
namespace {

using testing::ElementsAre;

class ScreeningQueueTest : public testing::Test {
 protected:
  // The tens digit of an ID is its client.
  static asio::ip::address get_client(unsigned screening_id) {
    return asio::ip::address_v4(screening_id / 10);
  }

  void enqueue_entries(std::initializer_list<unsigned> screening_ids) {
    for (const unsigned id : screening_ids) queue_.enqueue_entry(id, get_client(id), current_time_);
  }

  std::vector<std::uint64_t> drain_queue() {
    std::vector<std::uint64_t> screening_ids;
    while (const auto id = queue_.dequeue_entry(current_time_)) screening_ids.push_back(*id);
    return screening_ids;
  }

  ScreeningQueue queue_;
  TimePoint current_time_;
};

TEST_F(ScreeningQueueTest, alternates_between_clients) {
  enqueue_entries({11, 12, 13, 21, 22, 31});
  EXPECT_THAT(drain_queue(), ElementsAre(11, 21, 31, 12, 22, 13));
}

TEST_F(ScreeningQueueTest, skips_removed_entries) {
  enqueue_entries({11, 12, 21});
  for (const unsigned id : {11, 21, 99}) queue_.remove_entry(id, get_client(id));
  EXPECT_THAT(drain_queue(), ElementsAre(12));
}

TEST_F(ScreeningQueueTest, serves_an_attacker_last_until_the_mark_expires) {
  enqueue_entries({11, 12, 21, 22});
  queue_.mark_attacker(get_client(11), current_time_);
  EXPECT_THAT(drain_queue(), ElementsAre(21, 22, 11, 12));
  current_time_ += ScreeningQueue::kAttackerExpiry;
  enqueue_entries({13, 23});
  EXPECT_THAT(drain_queue(), ElementsAre(13, 23));
}

}  // namespace
}  // namespace tocsin

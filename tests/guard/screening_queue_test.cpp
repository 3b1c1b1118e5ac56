#include "guard/screening/screening_queue.h"

#include <gmock/gmock.h>

namespace tocsin {
namespace {

using testing::ElementsAre;

class ScreeningQueueTest : public testing::Test {
 protected:
  // The tens digit of an ID is its client, and the hundreds digit selects its size class.
  static ScreeningEntry make_entry(unsigned screening_id) {
    return {screening_id, asio::ip::address_v4(screening_id / 10 % 10), 8U << (screening_id / 100)};
  }

  void enqueue_entries(std::initializer_list<unsigned> screening_ids) {
    for (const unsigned id : screening_ids) queue_.enqueue_entry(make_entry(id), current_time_);
  }

  void mark_attacker(unsigned screening_id) {
    const ScreeningEntry entry = make_entry(screening_id);
    clients_.mark_attacker(entry.client, entry.frame_bytes, current_time_);
  }

  std::vector<std::uint64_t> drain_queue() {
    std::vector<std::uint64_t> screening_ids;
    while (const auto id = queue_.dequeue_entry(current_time_)) screening_ids.push_back(*id);
    return screening_ids;
  }

  ClientHistory clients_;
  ScreeningQueue queue_{clients_};
  TimePoint current_time_;
};

TEST_F(ScreeningQueueTest, alternates_between_clients) {
  enqueue_entries({11, 12, 13, 21, 22, 31});
  EXPECT_THAT(drain_queue(), ElementsAre(11, 21, 31, 12, 22, 13));
}

TEST_F(ScreeningQueueTest, skips_removed_entries) {
  enqueue_entries({11, 12, 21});
  for (const unsigned id : {11, 21, 99}) queue_.remove_entry(make_entry(id), current_time_);
  EXPECT_THAT(drain_queue(), ElementsAre(12));
}

TEST_F(ScreeningQueueTest, serves_an_attacker_last_until_the_mark_expires) {
  enqueue_entries({11, 12, 21, 22});
  mark_attacker(11);
  EXPECT_THAT(drain_queue(), ElementsAre(21, 22, 11, 12));
  current_time_ += ClientHistory::kAttackerExpiry;
  enqueue_entries({13, 23});
  EXPECT_THAT(drain_queue(), ElementsAre(13, 23));
}

TEST_F(ScreeningQueueTest, alternates_between_the_size_classes_of_one_client) {
  enqueue_entries({311, 312, 111, 112, 11});
  EXPECT_THAT(drain_queue(), ElementsAre(11, 111, 311, 112, 312));
}

TEST_F(ScreeningQueueTest, serves_other_sizes_from_an_attacker_address_before_the_exploit_size) {
  enqueue_entries({11, 12, 111, 112, 21});
  mark_attacker(11);
  EXPECT_THAT(drain_queue(), ElementsAre(21, 111, 112, 11, 12));
}

TEST_F(ScreeningQueueTest, serves_every_entry_of_an_attacker_address_under_continuous_load) {
  mark_attacker(11);
  for (const unsigned competing_id : {21, 211}) {
    enqueue_entries({11, 111});
    std::set<std::uint64_t> served_ids;
    for (std::uint64_t turn = 0; turn < 2 * ScreeningQueue::kFairTurnPeriod; ++turn) {
      enqueue_entries({competing_id});
      served_ids.insert(queue_.dequeue_entry(current_time_).value());
    }
    EXPECT_THAT(served_ids, testing::UnorderedElementsAre(11, 111, competing_id));
    drain_queue();
  }
}

}  // namespace
}  // namespace tocsin

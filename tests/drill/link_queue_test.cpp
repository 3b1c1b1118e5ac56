#include "scenario/link_queue.h"

#include <gtest/gtest.h>

namespace tocsin::scenario {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

TEST(LinkQueue, sends_at_its_rate_and_drops_beyond_its_delay) {
  LinkQueue queue(2, 1);
  for (int count = 1; count <= 51; ++count) {
    EXPECT_EQ(queue.admit_packet(1000, kStartTime), kStartTime + count * 4ms);
  }
  EXPECT_FALSE(queue.admit_packet(1000, kStartTime));
  EXPECT_TRUE(queue.admit_packet(1000, kStartTime + 4ms));
}

TEST(LinkQueue, scan_load_of_two_fills_the_queue_and_drops_half) {
  for (const double rate_mbit : {2.0, 1000.0}) {
    LinkQueue queue(rate_mbit, 1);
    queue.set_scan_load(2, kStartTime);
    int admitted_count = 0;
    for (TimePoint time = kStartTime + 1s; time < kStartTime + 101s; time += 50ms) {
      const auto departure_time = queue.admit_packet(50, time);
      if (!departure_time) continue;
      ++admitted_count;
      EXPECT_GT(*departure_time - time, 170ms);
    }
    EXPECT_NEAR(admitted_count, 1000, 80);
  }
}

}  // namespace
}  // namespace tocsin::scenario

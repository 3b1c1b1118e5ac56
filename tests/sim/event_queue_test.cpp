#include "sim/event_queue.h"

#include <gtest/gtest.h>

#include "overlay/hashing.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

TEST(EventQueue, orders_by_time_and_then_by_insertion) {
  overlay::RandomGenerator random(1);
  EventQueue queue;
  std::multimap<TimePoint, std::uint64_t> expected_events;
  TimePoint current_time;
  for (std::uint64_t identifier = 0; identifier < 20'000; ++identifier) {
    if (expected_events.empty() || random.draw_index(2) == 0) {
      const TimePoint time = current_time + random.draw_index(20) * 250us;
      queue.push_event({.time = time, .identifier = identifier});
      expected_events.emplace(time, identifier);
      continue;
    }
    const auto expected_event = expected_events.extract(expected_events.begin());
    current_time = queue.get_next_time();
    ASSERT_EQ(current_time, expected_event.key());
    ASSERT_EQ(queue.pop_event().identifier, expected_event.mapped());
  }
}

}  // namespace
}  // namespace tocsin::sim

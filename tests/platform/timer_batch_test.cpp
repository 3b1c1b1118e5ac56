#include <list>
#include <thread>

#include "platform/event_loop.h"
#include "platform/inet_socket.h"
#include "platform/local_socket.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

TEST(TimerBatchTest, serves_a_descriptor_before_a_long_batch_ends) {
  constexpr int kTimerCount = 200;
  EventLoop loop;
  auto sockets = require_value(create_socket_pair());
  EventLoop::Watch watch(loop, [&](EventLoop::Readiness) { loop.stop(); });
  require_value(watch.open(std::move(sockets.second), EventLoop::Trigger::WhileReadable));
  int run_count = 0;
  const auto run_slow_handler = [&] {
    if (run_count++ == 0) require_value(send_all(sockets.first.get(), "!"));
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  };
  std::list<EventLoop::Timer> timers;
  while (timers.size() < kTimerCount) timers.emplace_back(loop, run_slow_handler).start();
  loop.run();
  EXPECT_LT(run_count, kTimerCount);
}

}  // namespace
}  // namespace tocsin

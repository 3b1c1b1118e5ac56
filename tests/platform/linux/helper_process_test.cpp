#include "platform/helper_process.h"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <csignal>

namespace tocsin {
namespace {

int spawn_and_destroy_helper(asio::io_context& io_context) {
  return HelperProcess(io_context, ChildProcess::spawn({{"/bin/sleep", "600"}}).value()).get_pid();
}

// Also true for a zombie.
bool has_process(int process_id) { return kill(process_id, 0) == 0; }

TEST(HelperProcess, destruction_leaves_the_wait_to_the_event_loop) {
  asio::io_context io_context;
  const int process_id = spawn_and_destroy_helper(io_context);
  EXPECT_TRUE(has_process(process_id));
  io_context.run();
  EXPECT_FALSE(has_process(process_id));
}

TEST(HelperProcess, process_does_not_outlive_its_event_loop) {
  int process_id = 0;
  {
    asio::io_context io_context;
    process_id = spawn_and_destroy_helper(io_context);
    io_context.stop();
    EXPECT_FALSE(has_process(spawn_and_destroy_helper(io_context)));
  }
  EXPECT_FALSE(has_process(process_id));
}

}  // namespace
}  // namespace tocsin

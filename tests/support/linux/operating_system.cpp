#include "tests/support/operating_system.h"

#include <csignal>
#include <filesystem>

namespace tocsin {

std::size_t count_open_descriptors(int process_id) {
  return std::distance(
      std::filesystem::directory_iterator("/proc/" + std::to_string(process_id) + "/fd"), {});
}

void set_process_paused(int process_id, bool is_paused) {
  EXPECT_EQ(kill(process_id, is_paused ? SIGSTOP : SIGCONT), 0);
}

}  // namespace tocsin

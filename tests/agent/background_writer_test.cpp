#include "agent/background_writer.h"

#include <gmock/gmock.h>

#include <atomic>

#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

TEST(BackgroundWriterTest, reports_a_failure_and_repeats_the_newest_write_until_it_succeeds) {
  std::atomic<bool> is_disk_full = true;
  std::atomic<int> saved_version = 0;
  std::atomic<int> failure_count = 0;
  BackgroundWriter writer;
  for (const int version : {1, 2}) {
    writer.submit_write(
        "the roster",
        [&, version]() -> Result<> {
          if (is_disk_full) return make_error("no space");
          saved_version = version;
          return {};
        },
        [&](const Result<>& result) { failure_count += result ? 0 : 1; });
  }
  ASSERT_TRUE(wait_until([&] { return failure_count == 2; }));
  EXPECT_THAT(writer.list_failures(), testing::ElementsAre("cannot save the roster: no space"));
  is_disk_full = false;
  ASSERT_TRUE(wait_until([&] { return writer.list_failures().empty(); }));
  EXPECT_EQ(saved_version, 2);
}

}  // namespace
}  // namespace tocsin

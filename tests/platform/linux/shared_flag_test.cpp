#include "platform/shared_flag.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "platform/linux/io/open_file.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

TEST(SharedFlag, changes_only_when_its_creator_clears_it) {
  const auto flag = require_value(SharedFlag::create());
  const int descriptor = dup(flag->get_descriptor()->get());
  const auto copy = require_value(SharedFlag::open(FileDescriptor(descriptor)));
  EXPECT_EQ(pwrite(descriptor, "", 1, 0), -1);
  EXPECT_EQ(ftruncate(descriptor, 0), -1);
  EXPECT_TRUE(copy->is_set());
  flag->clear();
  EXPECT_FALSE(copy->is_set());
}

TEST(SharedFlag, has_the_file_size_that_version_0_4_0_requires) {
  const auto flag = require_value(SharedFlag::create());
  EXPECT_EQ(read_file_metadata(flag->get_descriptor()->get()).size_bytes, 1U);
}

TEST(SharedFlag, rejects_a_file_that_can_be_truncated) {
  EXPECT_FALSE(SharedFlag::open(require_value(create_memory_file("\1"))).has_value());
  EXPECT_FALSE(SharedFlag::open({}).has_value());
}

}  // namespace
}  // namespace tocsin

#include "binding/authentication_skipper.h"

#include <gtest/gtest.h>

namespace tocsin::binding {
namespace {

const Bytes kFrame("p\0\0\0\x09proof", 10);

TEST(AuthenticationSkipperTest, skips_one_run_of_frames_and_keeps_pipelined_input) {
  AuthenticationSkipper skipper;
  EXPECT_EQ(skipper.filter_message("startup", "p"), "startup");
  EXPECT_EQ(skipper.filter_message(kFrame, "p"), "");
  EXPECT_EQ(skipper.filter_message(kFrame + "query", "p"), "query");
  EXPECT_EQ(skipper.filter_message(kFrame, "p"), kFrame);
}

TEST(AuthenticationSkipperTest, keeps_incomplete_and_late_frames) {
  AuthenticationSkipper skipper;
  for (std::size_t length = 0; length <= kFrame.size(); ++length)
    EXPECT_EQ(skipper.filter_message(kFrame.substr(0, length), "p"), kFrame.substr(0, length));
  EXPECT_EQ(AuthenticationSkipper().filter_message(kFrame, ""), kFrame);
}

}  // namespace
}  // namespace tocsin::binding

#include "execution_filter/execution_filter.h"

#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using namespace std::string_view_literals;

TEST(ExecutionFilterTest, call_filter_of_version_0_5_0_keeps_its_check_until_it_is_derived_again) {
  // A critical-call check at a+0x10, covers_bug=true and first_alert_unix_ms=5.
  const ExecutionFilter filter = require_value(
      decode_execution_filter("\x0a\x07\x08\x0a\x12\x01\x61\x18\x10\x10\x01\x20\x05"sv));
  EXPECT_FALSE(filter.covers_bug);
  const auto is_true = [](const BugId&) { return true; };
  const auto assessment = assess_call(list_call_filters({{{BugId(), filter}}}),
                                      {"/bin/tool", {"tool"}}, false, is_true, is_true);
  ASSERT_TRUE(assessment);
  EXPECT_EQ(assessment->risk, CallRisk::High);
}

TEST(ExecutionFilterTest, encoding_preserves_the_call_profile) {
  const ExecutionFilter filter{
      {{CheckKind::CriticalCall}}, true, "", {{"sh", "lp"}, {"sh", "lp", "wc"}, {7}, true, true}};
  EXPECT_EQ(require_value(decode_execution_filter(encode_execution_filter(filter))), filter);
}

}  // namespace
}  // namespace tocsin

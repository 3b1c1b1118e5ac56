#include "common/json.h"

#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

TEST(Json, limits_nesting_and_ignores_brackets_in_strings) {
  const auto nest_value = [](const std::string& value) {
    return std::string(kMaxJsonDepth, '[') + value + std::string(kMaxJsonDepth, ']');
  };
  EXPECT_TRUE(parse_json(nest_value(R"("[\"{")")).has_value());
  EXPECT_TRUE(has_error(parse_json(nest_value(R"("]\\", {})")), "max_depth=16"));
  EXPECT_TRUE(has_error(parse_json("]["), "parse error"));
}

}  // namespace
}  // namespace tocsin

#include "execution_filter/program_origin.h"

#include <gmock/gmock.h>

namespace tocsin {
namespace {

TEST(ProgramOrigin, literal_may_contain_utf8) {
  FunctionLiterals literals;
  append_string_literals("pr\u00fcfen %s", literals);
  EXPECT_THAT(literals, testing::Contains("pr\u00fcfen "));
}

}  // namespace
}  // namespace tocsin

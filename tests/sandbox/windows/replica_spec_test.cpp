#include "sandbox/windows/spec/replica_spec.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

BuildId compute_id_with_argument(const std::string& argument) {
  return compute_build_id({.arguments = {R"(C:\service.exe)", argument}});
}

TEST(ReplicaSpec, build_id_omits_only_absolute_paths) {
  const BuildId expected_id = compute_id_with_argument(R"(C:\one)");
  for (const char* path : {R"(D:\two)", "D:/two", R"(--data=D:\two)", R"(\\host\share)"})
    EXPECT_EQ(compute_id_with_argument(path), expected_id) << path;
  for (const char* argument : {R"(--pattern=\d+)", "http://example.test/", R"(scripts\one.lua)"})
    EXPECT_NE(compute_id_with_argument(argument), expected_id) << argument;
}

}  // namespace
}  // namespace tocsin

#include "verifier/linux/build_texts.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tocsin {
namespace {

TEST(BuildTexts, hold_a_password_whose_path_follows_many_files_of_packages) {
  ReplicaSpec spec;
  Bytes content;
  for (int count = 0; count < 70'000; ++count) content += "word\n";
  spec.files["/usr/share/runtime/words.txt"] = {.role = FileRole::Configuration,
                                                .content = content};
  spec.files["/var/lib/app/app.conf"] = {.role = FileRole::Configuration,
                                         .content = "password dummy"};
  const auto values = binding::list_configuration_values(list_configuration_texts(spec));
  EXPECT_GT(std::ranges::count(values, "dummy", &binding::ConfigurationValue::text), 0);
}

}  // namespace
}  // namespace tocsin

#include "verifier/secret_references.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

TEST(SecretReferences, distinguish_more_passwords_of_one_length_than_hash_values) {
  std::vector<Bytes> passwords(300);
  for (std::size_t index = 0; index < passwords.size(); ++index)
    passwords[index] = "dummy" + std::to_string(100 + index);
  for (const Bytes& password : passwords) {
    const ReplayScript original{{"LOGIN " + password + "\n", "request\n"},
                                {.routes = {{.connection_index = 0}, {.connection_index = 1}}}};
    ReplayScript script = original;
    ASSERT_TRUE(redact_secrets(script, passwords));
    ASSERT_TRUE(restore_secrets(script, passwords));
    ASSERT_EQ(script.messages, original.messages);
  }
}

}  // namespace
}  // namespace tocsin

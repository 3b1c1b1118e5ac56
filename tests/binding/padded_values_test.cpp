#include <gtest/gtest.h>

#include "binding/translator.h"

namespace tocsin::binding {
namespace {

Bytes pad_values(const Bytes& first, const Bytes& second) {
  const Bytes padding(4, '\0');
  return padding + first + padding + second + padding;
}

// As in an SMB2 file ID: two 64-bit fields with 32 random bits each.
TEST(PaddedValuesTest, both_of_two_values_with_shared_padding_are_translated) {
  Translator translator;
  const Bytes live = pad_values("\x8b\xa3\xb9\xf7", "\xba\x87\x85\x9b");
  const Bytes replica = pad_values("\xf3\xb1\xf8\xd5", "\xe2\xc9\x96\xef");
  translator.add_replies({}, live, replica);
  EXPECT_EQ(translator.translate_request({}, "\x09" + live), "\x09" + replica);
}

}  // namespace
}  // namespace tocsin::binding

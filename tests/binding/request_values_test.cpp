#include "binding/request_values.h"

#include <gtest/gtest.h>

#include "binding/configuration_values.h"

namespace tocsin::binding {
namespace {

using namespace std::string_literals;

TEST(RequestValuesTest, tells_a_name_from_the_password_of_an_account_called_user) {
  EXPECT_TRUE(list_request_values({{"USER clerk\n"}}).back().is_name);
  EXPECT_TRUE(list_request_values({{"user\0clerk\0"s}}).back().is_name);
  EXPECT_FALSE(list_request_values({{"LOGIN user kingfisher\n"}}).back().is_name);
  EXPECT_FALSE(list_request_values({{"LOGIN user:kingfisher\n"}}).back().is_name);
}

TEST(RequestValuesTest, joins_the_short_runs_of_a_generated_password) {
  EXPECT_EQ(list_request_values({{"GO Kq3:mZt;8Rw&2L x"}}).at(0).position.range,
            (ByteRange{3, 17}));
  EXPECT_TRUE(list_request_values({{"GO b=2&c=3&d=4"}}).empty());
  EXPECT_TRUE(list_request_values({{"GO Op=3&pin=429"}}).at(0).has_credential_label);
}

TEST(RequestValuesTest, narrows_wide_text) {
  const std::vector<WideText> texts = list_wide_texts({"\xff\xffP\0I\0N\0 \0\x3f\x04"s});
  ASSERT_EQ(texts.size(), 1);
  EXPECT_EQ(texts.front().position.range, (ByteRange{2, 12}));
  EXPECT_EQ(texts.front().text, "PIN e");
}

TEST(RequestValuesTest, recognises_password_hashes) {
  const auto has_hash = [](ByteView content) {
    const ConfigurationText text{"users", content};
    return has_digest({&text, 1});
  };
  EXPECT_TRUE(has_hash("depot:$apr1$x1b2c3d4$aaaaaaaaaaaaaaaaaaaaaa"));
  EXPECT_TRUE(has_hash("user depot on #0123456789abcdef0123456789abcdef"));
  EXPECT_FALSE(has_hash("port 7000\ndirectory /srv/0123456789abcdef0123456789ABCDEF"));
}

TEST(RequestValuesTest, finds_a_constant_only_behind_an_opcode) {
  EXPECT_TRUE(has_immediate_word("\x48\xb8toy-pass\x48\x39\x07\x81\x7f\x08word", "toy-password"));
  EXPECT_FALSE(has_immediate_word("\x48\xb8toy-pass\x48\x39\x07", "toy-password"));
  EXPECT_FALSE(has_immediate_word("0123456789", "2345"));
}

}  // namespace
}  // namespace tocsin::binding

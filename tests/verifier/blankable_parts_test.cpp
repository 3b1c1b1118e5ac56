#include "verifier/blankable_parts.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace tocsin {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::IsEmpty;

std::vector<Bytes> list_texts(const Session& messages, const std::vector<InputOffsets>& parts) {
  const Bytes input = concatenate_messages(messages);
  std::vector<Bytes> texts;
  for (const InputOffsets& offsets : parts) {
    Bytes& text = texts.emplace_back();
    for (const std::size_t offset : offsets) text += input.at(offset);
  }
  return texts;
}

BlankableParts list_parts(const Session& messages, const std::vector<InputRange>& ranges = {}) {
  return list_blankable_parts({messages}, ranges,
                              [](ByteView word) { return word == "users" || word == "mode"; });
}

TEST(BlankableParts, omit_only_those_keywords_that_are_constants) {
  const Session messages = {
      "POST /users/jsmith HTTP/1.1\r\nContent-Length: "
      "2048\r\n\r\n{\"Jones\":\"users\",\"mode\":\"Kelly\"}"};
  const BlankableParts parts = list_parts(messages);
  EXPECT_THAT(list_texts(messages, parts.values), ElementsAre("Kelly"));
  // A value is tried even if the code has it too.
  EXPECT_THAT(list_texts(messages, parts.likely_needed_values), ElementsAre("users"));
  EXPECT_THAT(list_texts(messages, parts.words), ElementsAre("jsmith", "Jones"));
}

TEST(BlankableParts, omit_padding_and_the_tags_and_lengths_of_a_binary_format) {
  const Session messages = {"\0\0\0\x06secretN\0P"s + "hidden" + Bytes(66, 'Z') + "BBBBBB\0\0"s};
  const std::size_t end = messages.front().size();
  const BlankableParts parts = list_parts(messages, {{end - 8, end}});
  EXPECT_THAT(list_texts(messages, parts.values), ElementsAre("secret", "hidden"));
  EXPECT_THAT(parts.words, IsEmpty());
}

TEST(BlankableParts, hold_a_password_that_looks_like_padding) {
  const Session messages = {"user=jo&password=" + Bytes(40, 'z'), "GO\n"};
  EXPECT_THAT(list_texts(messages, list_parts(messages).likely_needed_values),
              ElementsAre("jo", Bytes(40, 'z')));
}

TEST(BlankableParts, hold_a_number_that_repeats_a_digit) {
  const Session messages = {"card=4000000000000002"};
  EXPECT_THAT(list_texts(messages, list_parts(messages).values), ElementsAre("4000000000000002"));
}

TEST(BlankableParts, hold_a_field_that_follows_compressed_data) {
  const Session messages = {"\x1f\x8b\x08\0\xe7\x01kq7Z\x02\x03\0\0Jones\0"s};
  EXPECT_THAT(list_texts(messages, list_parts(messages).compressed_words.at(0)),
              ElementsAre("kq7Z", "Jones"));
}

Bytes overwrite_all_parts(const Bytes& message) {
  const BlankableParts parts = list_parts({message});
  Bytes result = message;
  for (const auto* group :
       {&parts.values, &parts.likely_needed_values, &parts.binary_values, &parts.words}) {
    for (const InputOffsets& offsets : *group) {
      for (const std::size_t offset : offsets) result.at(offset) = parts.filler.at(offset);
    }
  }
  return result;
}

TEST(BlankableParts, hold_text_outside_ascii_in_each_encoding) {
  EXPECT_EQ(overwrite_all_parts(
                "GET /\xd0\x98\xd1\x80 HTTP/1.1\r\nHost: \xe7\x8e\x8b\xe5\xb0\x8f p\xc3\xa4ss\r\n"),
            "GET /aaaa HTTP/1.1\r\nHost: aaaaaa aaaaa\r\n");
  EXPECT_EQ(overwrite_all_parts(R"(q=%D0%98%20%42o&r="\u738b\u0020\n")"),
            R"(q=%61%61%20%61a&r="\u0061\u0020\n")");
}

TEST(BlankableParts, hold_utf16_text_and_runs_of_punctuation) {
  EXPECT_EQ(overwrite_all_parts("\x01\0J\0o\0e\0 \0R\0\x18\x04\r\n"s),
            "\x01\0A\0a\0a\0a\0A\0a\x04\r\n"s);
  EXPECT_EQ(overwrite_all_parts("p=%21%40%23%24&q=1 */* !@#$^~"), "p=%61%61%61%61&q=1 */* aaaaaa");
}

TEST(BlankableParts, hold_a_binary_key_without_its_length) {
  EXPECT_EQ(overwrite_all_parts("K\0\x88\x9e\x01\xf8#\x80\x07\x16\xbf\r\n\xff"s),
            "K\0\x88"s + "aaaaaaaa\r\n\xff");
}

RC_GTEST_PROP(BlankableParts, are_disjoint_and_outside_the_protected_range,
              (const Bytes& first, const Bytes& second)) {
  const Session messages = {first + " name=Jones ", "\x01\x05" + second};
  const std::size_t byte_count = count_session_bytes(messages);
  const auto begin = *rc::gen::inRange<std::size_t>(0, byte_count);
  const InputRange range{begin, *rc::gen::inRange<std::size_t>(begin, byte_count + 1)};
  BlankableParts parts = list_parts(messages, {range});
  for (const InputOffsets& offsets : parts.binary_values) {
    for (const std::size_t offset : offsets) RC_ASSERT(offset < range.begin || offset >= range.end);
  }
  parts.compressed_words.insert(parts.compressed_words.end(),
                                {parts.values, parts.likely_needed_values, parts.words});
  std::set<std::size_t> seen_offsets;
  for (const std::vector<InputOffsets>& group : parts.compressed_words) {
    for (const InputOffsets& offsets : group) {
      for (const std::size_t offset : offsets) {
        RC_ASSERT(offset < byte_count);
        RC_ASSERT(offset < range.begin || offset >= range.end);
        RC_ASSERT(seen_offsets.insert(offset).second);
      }
    }
  }
}

}  // namespace
}  // namespace tocsin

#include "effects/input_text.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "effects/archive_names.h"

namespace tocsin {
namespace {

// Replaces `old_value` in the first decoding of the last message that has it.
ReplayScript replace_value(const ReplayScript& script, ByteView old_value, ByteView new_value) {
  for (const InputText& text : InputText::list_decodings(script.messages.back())) {
    const std::size_t offset = text.get_text().find(old_value);
    if (offset == ByteView::npos) continue;
    return replace_field(
        script, {script.messages.size() - 1, text, {offset, offset + old_value.size()}}, new_value);
  }
  return {};
}

Bytes replace_value(ByteView message, ByteView old_value, ByteView new_value) {
  return replace_value(ReplayScript{{Bytes(message)}}, old_value, new_value).messages.at(0);
}

TEST(InputText, keeps_the_encoding_of_a_field) {
  EXPECT_EQ(replace_value("a=%2e.%2Fold;", "../old", "../../new"), "a=%2e%2e%2F%2e%2e%2Fnew;");
  EXPECT_EQ(replace_value("a=..%252fold;", "../old", "../new one"), "a=..%252fnew%2520one;");
  EXPECT_EQ(replace_value(R"("..\/old")", "../old", "../\"new"), R"("..\/\u0022new")");
  EXPECT_EQ(replace_value("a=Li4vb2xkLnR4dA==;", "../old", "../older"), "a=Li4vb2xkZXIudHh0;");
  EXPECT_EQ(replace_value("a 2E2E2F6F6C64\n", "../old", "x"), "a 78\n");
}

TEST(InputText, decodes_base64_in_lines) {
  const Bytes line(76, 'A');
  const Bytes message = "Subject: x\r\n\r\n" + line + "\r\nb2xkIHRleHQ=\r\n.\r\n";
  EXPECT_EQ(replace_value(message, Bytes(2, '\0') + "old", Bytes(2, '\0') + "new"),
            "Subject: x\r\n\r\n" + line + "\r\nbmV3IHRleHQ=\r\n.\r\n");
}

TEST(InputText, corrects_lengths_copies_and_bindings) {
  const Bytes head = "PUT / HTTP/1.1\r\nContent-Length: ";
  ReplayScript script{{"login", head + "14\r\n\r\nold old ticket"}};
  const auto ticket_offset = static_cast<std::uint32_t>(script.messages[1].find("ticket"));
  script.layout.bindings.push_back({{1, ticket_offset, 6}});
  const ReplayScript result = replace_value(script, "old", "newer");
  EXPECT_EQ(result.messages[1], head + "18\r\n\r\nnewer newer ticket");
  EXPECT_EQ(result.layout.bindings[0].target.offset, ticket_offset + 4);
}

TEST(InputText, corrects_the_checksum_of_a_tar_header) {
  const auto make_header = [](Bytes header) {
    header.resize(512);
    header.replace(148, 8, 8, ' ').replace(257, 5, "ustar");
    unsigned sum = 0;
    for (const char byte : header) sum += static_cast<std::uint8_t>(byte);
    return "upload " + header.replace(148, 6, fmt::format("{:06o}", sum)).replace(154, 1, 1, '\0');
  };
  EXPECT_EQ(replace_value(make_header("a/../old"), "../old", "../../newer"),
            make_header("a/../../newer"));
}

RC_GTEST_PROP(ArchiveNames, a_change_lies_inside_any_text, ()) {
  using namespace std::string_literals;
  const std::vector<Bytes> parts = {"PK\3\4",  "PK\5\6", "ustar",         "\0\0\0\0"s,
                                    "\x2e\0"s, "\xff",   Bytes(18, '\0'), Bytes(250, 'a')};
  Bytes text;
  for (const Bytes& part : *rc::gen::container<std::vector<Bytes>>(rc::gen::elementOf(parts)))
    text += part;
  const std::size_t end = *rc::gen::inRange<std::size_t>(0, text.size() + 1);
  const binding::ByteRange range{
      end - *rc::gen::inRange<std::size_t>(0, std::min<std::size_t>(end, 40) + 1), end};
  if (const auto change = rename_archive_entry(text, range, "name"))
    RC_ASSERT(change->range.begin <= range.begin && change->range.end <= text.size());
}

RC_GTEST_PROP(InputText, every_range_has_a_source_inside_its_message, ()) {
  const Bytes message =
      *rc::gen::container<Bytes>(rc::gen::elementOf(Bytes("%25\\u00aF7=/+-\r\n \x80")));
  for (const InputText& text : InputText::list_decodings(message)) {
    const std::size_t end = *rc::gen::inRange<std::size_t>(0, text.get_text().size() + 1);
    const InputField field{0, text, {*rc::gen::inRange<std::size_t>(0, end + 1), end}};
    RC_ASSERT(field.get_location().offset + field.get_location().length <= message.size());
    RC_ASSERT(replace_field({{message}}, field, *rc::gen::arbitrary<Bytes>()).messages.size() ==
              1U);
  }
}

}  // namespace
}  // namespace tocsin

#include "binding/placeholders.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "binding/request_values.h"
#include "binding/script_binder.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

using Texts = std::vector<ConfigurationText>;

ReplayScript redact_request(const Bytes& request, const Texts& texts) {
  ReplayScript script{{request}};
  const auto values = list_configuration_values(texts);
  for (const RequestValue& value : list_request_values(script)) {
    if (value.is_keyword) continue;
    if (const auto match = find_configured_value(script, value.position, values))
      add_placeholder(script, *match);
  }
  return script;
}

struct FilledRequest {
  Bytes request;
  InputLocation location;
  bool is_certain = false;
};

FilledRequest fill_request(ReplayScript script, const Texts& texts, InputLocation location = {}) {
  const bool is_certain = fill_placeholders(script, location, list_configuration_values(texts));
  EXPECT_FALSE(has_placeholders(script));
  return {script.messages.front(), location, is_certain};
}

TEST(Placeholders, hide_a_password_in_each_usual_encoding) {
  const Texts texts{{"service.conf", "port 80\npassword = \"dummy pa$s\"\r\n"}};
  for (const auto& [request, secret] : std::vector<std::pair<Bytes, Bytes>>{
           {"LOGIN dummy pa$s\n", "dummy"},
           {"GET /?pass=dummy%20pa%24s HTTP/1.1\r\n\r\n", "dummy"},
           {"KEY 64756d6d792070612473\n", "64756d6d79"},
           {"AUTH ZHVtbXkgcGEkcw==\n", "ZHVtbXk"},
           {"GET / HTTP/1.1\r\nAuthorization: Basic Ym9iOmR1bW15IHBhJHM=\r\n\r\n", "R1bW15"}}) {
    const ReplayScript script = redact_request(request, texts);
    EXPECT_EQ(script.messages.front().find(secret), Bytes::npos) << request;
    EXPECT_TRUE(validate_layout(script.layout, script.messages));
    const FilledRequest filled = fill_request(script, texts);
    EXPECT_EQ(filled.request, request);
    EXPECT_TRUE(filled.is_certain);
  }
}

TEST(Placeholders, hide_a_password_with_a_quote_however_it_is_escaped) {
  for (const char* line : {R"(password "du\"my\\7,x")", R"(password du"my\7,x)"}) {
    for (const Bytes request : {R"(LOGIN du"my\7,x)", R"({"password":"du\"my\\7,x"})"}) {
      const ReplayScript script = redact_request(request, {{"a.conf", line}});
      EXPECT_EQ(script.messages.front().find("du"), Bytes::npos) << line << request;
      EXPECT_EQ(fill_request(script, {{"a.conf", line}}).request, request);
    }
  }
}

TEST(Placeholders, take_the_longer_password_of_another_host_and_move_the_location) {
  const Bytes request = "*2\r\n$4\r\nAUTH\r\n$5\r\ndummy\r\nTARGET\r\n";
  const ReplayScript script = redact_request(request, {{"a.conf", "requirepass dummy"}});
  const FilledRequest filled =
      fill_request(script, {{"b.conf", "# requirepass old\nport 1\nrequirepass another-dummy"}},
                   {0, static_cast<std::uint32_t>(request.find("TARGET")), 6});
  EXPECT_EQ(filled.request, "*2\r\n$4\r\nAUTH\r\n$13\r\nanother-dummy\r\nTARGET\r\n");
  EXPECT_EQ(filled.request.substr(filled.location.offset, filled.location.length), "TARGET");
  EXPECT_FALSE(filled.is_certain);
}

TEST(Placeholders, distinguish_more_passwords_under_one_label_than_hash_values) {
  Bytes content;
  for (int number = 100; number < 400; ++number)
    content += "password dummy" + std::to_string(number) + "\n";
  const Texts texts{{"", content}};
  for (int number = 100; number < 400; ++number) {
    const Bytes request = "LOGIN dummy" + std::to_string(number) + "\n";
    const ReplayScript script = redact_request(request, texts);
    ASSERT_TRUE(has_placeholders(script));
    ASSERT_EQ(fill_request(script, texts).request, request);
  }
}

TEST(Placeholders, an_empty_one_is_never_filled) {
  ReplayScript script{{"LOGIN dummy\n"}};
  add_empty_placeholder(script, {0, {6, 11}});
  const FilledRequest filled = fill_request(script, {{"a.conf", "password dummy"}});
  EXPECT_EQ(filled.request, "LOGIN AAAAA\n");
  EXPECT_FALSE(filled.is_certain);
}

TEST(Placeholders, are_not_taken_from_a_replica_login_of_the_greatest_length) {
  const ReplayScript script = redact_request("LOGIN dummy\n", {{"a.conf", "password dummy"}});
  const Session login(kMaxLoginMessageCount, "password other\n");
  EXPECT_EQ(ScriptBinder(script, login).prepare_message(0, {}), "LOGIN AAAAA\n");
}

TEST(Placeholders, fill_the_reference_in_an_alert_of_version_0_5_0) {
  // The encoding that 0.5.0 gave "dummy0password".
  const Bytes reference("\xff<ref\x0e\x00\xf1\xff\xff\xff\xff\xff\xff", 14);
  const ReplayScript script{{"LOGIN " + reference + "\n", "request\n"},
                            {.routes = {{.connection_index = 0}, {.connection_index = 1}}}};
  ASSERT_TRUE(has_placeholders(script));
  EXPECT_EQ(fill_request(script, {{"users", "admin dummy0password"}}).request,
            "LOGIN dummy0password\n");
}

RC_GTEST_PROP(Placeholders, forged_ones_leave_a_valid_script,
              (const Bytes& message, const Bytes& configuration)) {
  const Bytes content = configuration + "\npassword dummy";
  const Texts texts{{"a.conf", content}};
  const auto values = list_configuration_values(texts);
  ReplayScript script{{message + " text"}};
  const std::size_t size = script.messages[0].size();
  const auto begin = *rc::gen::inRange<std::size_t>(0, size);
  const auto end = *rc::gen::inRange<std::size_t>(begin + 1, size + 1);
  const auto transform =
      static_cast<ValueTransform>(*rc::gen::inRange<std::size_t>(0, kValueTransformCount));
  add_placeholder(script, {{0, {begin, end}}, *rc::gen::elementOf(values), transform});
  InputLocation location{0, *rc::gen::inRange<std::uint32_t>(0, size)};
  location.length = *rc::gen::inRange<std::uint32_t>(0, size - location.offset + 1);
  fill_placeholders(script, location, values);
  RC_ASSERT(script.layout.empty());
  RC_ASSERT(location.offset + location.length <= script.messages[0].size());
}

RC_GTEST_PROP(ValuePrefilter, passes_a_value_in_each_encoding,
              (const Bytes& prefix, const Bytes& text, const Bytes& suffix)) {
  using enum ValueTransform;
  const Bytes value = text + "key";
  const auto transform = *rc::gen::element(Identity, EncodePercent, EncodeHex, EncodeUpperHex,
                                           EncodeBase64, ReplaceBasicPassword);
  const Bytes encoded = transform_value(value, transform, "dXNlcjpvbGQ=").value();
  const ValuePrefilter prefilter({"first", prefix + "  " + encoded + "  " + suffix});
  RC_ASSERT(prefilter.may_contain_value(value));
}

TEST(ConfigurationValues, keep_their_numbers_if_others_are_not_selected) {
  const Texts texts{{"a.conf", "password first\npassword second\n"}};
  const ValuePrefilter prefilter({"LOGIN second\n"});
  const auto values = list_configuration_values(
      texts, [&](ByteView value) { return prefilter.may_contain_value(value); });
  ASSERT_FALSE(values.empty());
  for (const ConfigurationValue& value : values) {
    EXPECT_EQ(value.text, "second");
    EXPECT_EQ(value.number, 2);
  }
}

RC_GTEST_PROP(CodeWords, are_found_at_any_offset, (const Bytes& prefix, const Bytes& suffix)) {
  RC_ASSERT(has_code_word(prefix + '\0' + "LABEL" + '\0' + suffix, "label", /*is_library=*/true));
  RC_ASSERT(!has_code_word(Bytes(prefix.size(), ' ') + "labels" + Bytes(suffix.size(), ' '),
                           "label", true));
}

RC_GTEST_PROP(RequestValues, lie_in_order_inside_their_message, (const Bytes& message)) {
  const ReplayScript script{{message}};
  std::size_t previous_end = 0;
  for (const RequestValue& value : list_request_values(script)) {
    RC_ASSERT(value.position.range.begin >= previous_end);
    previous_end = value.position.range.end;
    RC_ASSERT(previous_end <= message.size());
    std::ignore = resembles_credential(script.messages, value, /*may_be_login=*/true);
  }
}

TEST(RequestValues, exclude_the_syntax_of_an_http_request) {
  const ReplayScript script{
      {"POST /parcels HTTP/1.1\r\nContent-Type: application/json\r\nCookie: name=dummy\r\n\r\n"
       R"({"consignee":"Lovelace","password":"ab"})"}};
  std::vector<ByteView> texts;
  for (const RequestValue& value : list_request_values(script)) {
    if (!value.is_keyword) texts.push_back(value.position.slice(script.messages));
  }
  EXPECT_EQ(texts, (std::vector<ByteView>{"dummy", "Lovelace", "ab"}));
}

}  // namespace
}  // namespace tocsin::binding

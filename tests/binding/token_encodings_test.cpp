// A client repeats a token in another encoding than the reply has, or inside other framing.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>

#include "binding/escaped_text.h"
#include "binding/login_translator.h"
#include "binding/script_binder.h"
#include "binding/token_keys.h"
#include "binding/translator.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

using Encoder = std::function<Bytes(const Bytes&)>;

Bytes to_base64(ByteView bytes) {
  return transform_value(bytes, ValueTransform::EncodeBase64).value();
}

// It has both characters that need an escape.
Bytes draw_token(std::mt19937_64& generator) {
  Bytes token;
  while (token.find('/') == Bytes::npos || token.find('+') == Bytes::npos) {
    Bytes bytes;
    while (bytes.size() < 64) bytes.push_back(static_cast<char>(generator()));
    token = to_base64(bytes);
  }
  return token;
}

Encoder make_escaper(const char* characters, const char* format) {
  return [=](const Bytes& token) {
    Bytes text;
    for (const char byte : token) {
      text += ByteView(characters).find(byte) == Bytes::npos
                  ? Bytes(1, byte)
                  : fmt::format(fmt::runtime(format), int{byte});
    }
    return text;
  };
}

struct EncodingCase {
  Encoder encode_reply;
  Encoder encode_request;
  Encoder encode_expected;
  bool has_extensions = false;
};

std::vector<EncodingCase> list_cases() {
  const Encoder plain = std::identity();
  const Encoder percent = make_escaper("+/=", "%{:02X}");
  const Encoder json = make_escaper("/", "\\{:c}");
  const Encoder user = [](const Bytes& token) { return "Basic " + to_base64(token + ":"); };
  const Encoder password = [](const Bytes& token) { return "basic " + to_base64("me:" + token); };
  return {{plain, make_escaper("+/=", "%{:02x}"), percent},
          {plain, make_escaper("+=", "%{:02X}"), percent},
          {plain, make_escaper("+/=abcdefgh", "%{:02x}"), percent},
          {plain, json, plain},
          {percent, percent, percent},
          {json, json, json},
          {percent, plain, plain, true},
          {percent, make_escaper("+/=", "%{:02x}"), percent, true},
          {json, plain, plain, true},
          {json, percent, percent, true},
          {make_escaper("+=", "\\u{:04x}"), plain, plain, true},
          {plain, user, user, true},
          {json, password, password, true}};
}

Bytes make_reply(const Bytes& text) { return R"(OK {"token": ")" + text + "\"}\r\n"; }
Bytes make_request(const Bytes& text) { return "GET / HTTP/1.1\r\nAuth: " + text + "\r\n\r\n"; }

class TokenEncodings : public testing::TestWithParam<std::size_t> {};

TEST_P(TokenEncodings, token_is_found_bound_and_translated) {
  const EncodingCase encoding = list_cases().at(GetParam());
  std::mt19937_64 generator(1);
  const Session login;
  for (int trial = 0; trial < 200; ++trial) {
    const Bytes live = draw_token(generator);
    const Bytes live_reply = make_reply(encoding.encode_reply(live));
    const Bytes request = make_request(encoding.encode_request(live));
    SCOPED_TRACE(live_reply + request);
    const std::vector<std::uint64_t> keys = list_issued_keys(live_reply, "");
    ASSERT_NE(std::ranges::find_first_of(keys, list_repeated_keys(request)), keys.end());
    ReplayScript script{{"HELLO\n", request}, {}, {live_reply, ""}};
    for (const Bytes& token : {draw_token(generator), draw_token(generator)}) {
      const Session replies = {make_reply(encoding.encode_reply(token))};
      const Bytes expected = make_request(encoding.encode_expected(token));
      Translator translator;
      translator.add_replies({}, live_reply, replies[0]);
      ASSERT_EQ(translator.translate_request({}, request), expected);
      ScriptBinder binder(script, login);
      ASSERT_EQ(binder.prepare_message(0, {}), "HELLO\n");
      ASSERT_EQ(binder.prepare_message(1, replies), expected);
      script = decode_script(encode_script(binder.take_sent_script())).value();
      ASSERT_EQ(script.layout.has_extensions(), encoding.has_extensions);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, TokenEncodings, testing::Range<std::size_t>(0, list_cases().size()));

TEST(EscapedText, maps_each_byte_of_random_text_to_its_escape) {
  std::mt19937_64 generator(1);
  constexpr ByteView kAlphabet = "%\\/u002fF ";
  for (int trial = 0; trial < 10000; ++trial) {
    Bytes text;
    while (generator() % 16 != 0) text += kAlphabet[generator() % kAlphabet.size()];
    const UnescapedText decoded = unescape_text(text);
    ASSERT_EQ(decoded.offsets.size(), decoded.text.size() + 1) << text;
    for (std::size_t index = 0; index < decoded.text.size(); ++index) {
      const ByteRange range{decoded.offsets[index], decoded.offsets[index + 1]};
      ASSERT_EQ(unescape_text(range.slice(text)).text, decoded.text.substr(index, 1)) << text;
    }
  }
}

TEST(ChunkedBody, size_follows_the_length_of_a_value) {
  for (const Bytes& head :
       {Bytes("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"), Bytes()}) {
    Translator translator;
    translator.add_replies({}, "ID 132\n", "ID 1\n");
    EXPECT_EQ(translator.translate_request(
                  {}, head + "2\r\nab\r\n10;a=b\r\nid=132&text=Hull\r\n0\r\n\r\n"),
              head + "2\r\nab\r\ne;a=b\r\nid=1&text=Hull\r\n0\r\n\r\n");
  }
}

TEST(Guesses, short_number_can_stay_or_shift_and_a_token_cannot) {
  Translator translator;
  translator.add_replies({}, "LEFT 50000 KEY 4f1c9a77e2\n", "LEFT 90000 KEY 0b3d8c55a1\n");
  const ByteView request = "USE 50000 4f1c9a77e2\n";
  Guesses guesses;
  EXPECT_EQ(translator.translate_request({}, request, &guesses), "USE 90000 0b3d8c55a1\n");
  Guesses literal{.literal = guesses.applied};
  EXPECT_EQ(translator.translate_request({}, request, &literal), "USE 50000 0b3d8c55a1\n");
  EXPECT_EQ(literal.applied, 0);
  Guesses shifted{.shifted = guesses.applied};
  EXPECT_EQ(translator.translate_request({}, request, &shifted), "USE 89999 0b3d8c55a1\n");
}

TEST(LoginTranslator, replaces_a_login_that_is_divided_or_pipelined) {
  const Bytes head = "POST /login HTTP/1.1\r\nContent-Length: ";
  const Bytes next = "GET /next HTTP/1.1\r\n\r\n";
  for (const auto& [own, replica] :
       {std::pair(fmt::format("{}6\r\n\r\npw=own{}", head, next),
                  fmt::format("{}10\r\n\r\npw=replica{}", head, next)),
        {"LOGIN clerk secret\nLIST\n", "LOGIN replica word\nLIST\n"}}) {
    const Session login = {replica.substr(0, replica.size() - (own[0] == 'P' ? next.size() : 5))};
    const std::size_t end = own[0] == 'P' ? own.size() - next.size() : own.find('\n');
    for (std::size_t offset = own[0] == 'P' ? head.size() : 6; offset <= end; ++offset) {
      LoginTranslator translator;
      Bytes output;
      for (const Bytes& part : {own.substr(0, offset), own.substr(offset)})
        output += translator.translate_message(part, login).value_or(part);
      EXPECT_EQ(output, replica) << "offset=" << offset;
    }
  }
}

TEST(LoginTranslator, replaces_a_login_between_other_requests_for_every_segmentation) {
  for (const auto& [other, own, replica] :
       {std::array<Bytes, 3>{"NOOP\n", "AUTH clerk secret\n", "AUTH replica word\n"},
        {"*1\r\n$4\r\nPING\r\n", "*2\r\n$4\r\nAUTH\r\n$6\r\nsecret\r\n",
         "*2\r\n$4\r\nAUTH\r\n$4\r\nword\r\n"},
        {"GET / HTTP/1.1\r\n\r\n", "POST /login HTTP/1.1\r\nContent-Length: 6\r\n\r\npw=own",
         "POST /login HTTP/1.1\r\nContent-Length: 7\r\n\r\npw=word"}}) {
    const Bytes input = fmt::format("{0}{1}{0}", other, own);
    for (std::size_t end = 0; end <= input.size(); ++end) {
      for (std::size_t begin = 0; begin <= end; ++begin) {
        LoginTranslator translator;
        Bytes output;
        for (const Bytes& part :
             {input.substr(0, begin), input.substr(begin, end - begin), input.substr(end)})
          output += translator.translate_message(part, {replica}).value_or(part);
        ASSERT_EQ(output, fmt::format("{0}{1}{0}", other, replica))
            << "begin=" << begin << " end=" << end;
      }
    }
  }
}

}  // namespace
}  // namespace tocsin::binding

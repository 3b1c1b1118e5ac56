// Each format is run with three random tokens: the live service's, that of the replica in which the
// bindings are found, and that of another host's replica, which has only the bindings.
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "binding/script_binder.h"
#include "binding/translator.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

using namespace std::string_literals;
using Generator = std::mt19937_64;

Bytes draw_bytes(Generator& generator, std::size_t count) {
  Bytes bytes;
  while (bytes.size() < count) bytes.push_back(static_cast<char>(generator()));
  return bytes;
}

Bytes to_base64(ByteView bytes) {
  return transform_value(bytes, ValueTransform::EncodeBase64).value();
}
Bytes draw_binary(Generator& generator) { return draw_bytes(generator, 8); }
Bytes draw_handle(Generator& generator) { return draw_bytes(generator, 4); }
Bytes draw_hex(Generator& generator) { return encode_hex(draw_bytes(generator, 16)); }
Bytes draw_short_hex(Generator& generator) { return encode_hex(draw_handle(generator)); }
Bytes draw_base64(Generator& generator) { return to_base64(draw_bytes(generator, 16)); }
Bytes draw_decimal(Generator& generator) {
  const std::uint64_t shift = 1 + generator() % 50;
  return std::to_string(10000 + (generator() >> shift));
}
Bytes draw_uuid(Generator& generator) {
  Bytes uuid = "xxxxxxxx-xxxx-4xxx-axxx-xxxxxxxxxxxx";
  for (char& digit : uuid) {
    if (digit == 'x') digit = "0123456789abcdef"[generator() % 16];
  }
  return uuid;
}
Bytes draw_signed_claims(Generator& generator) {
  const Bytes claims = to_base64(R"({"sub":"driver","jti":)" + draw_short_hex(generator) + " }");
  return "eyJhbGciOiJIUzI1NiJ9." + claims.substr(0, claims.find('=')) + "." +
         to_base64(draw_bytes(generator, 30));
}

Bytes make_frame(char type, const Bytes& body) {
  return encode_integer(body.size() + 1, 4, true) + type + body;
}
Bytes make_http(const Bytes& head, const Bytes& body) {
  return fmt::format("{}\r\nContent-Length: {}\r\n\r\n{}", head, body.size(), body);
}

struct TokenFormat {
  std::string name;
  Bytes (*draw_token)(Generator&);
  // `noise` is another random value of the reply, which the client does not repeat.
  std::function<Bytes(const Bytes& token, const Bytes& noise)> make_reply;
  std::function<Bytes(const Bytes& token)> make_request;
};

std::ostream& operator<<(std::ostream& stream, const TokenFormat& format) {
  return stream << format.name;
}

Bytes reply_with_line(const Bytes& token, const Bytes& noise) {
  return fmt::format("OK {} {}\r\n", load_integer(noise.substr(0, 2), true), token);
}
Bytes request_with_line(const Bytes& token) { return "PUT " + token + " some text\r\n"; }
Bytes reply_with_cookie(const Bytes& token, const Bytes& noise) {
  const char* optional_header =
      noise[0] % 2 == 0 ? "Connection: close" : "Keep-Alive: timeout=5, max=9";
  return make_http(
      fmt::format("HTTP/1.1 200 OK\r\n{}\r\nX-Request: {}\r\nSet-Cookie: sid={}; Path=/",
                  optional_header, encode_hex(noise), token),
      "{}");
}
Bytes request_with_cookie(const Bytes& token) {
  return make_http("POST /notes HTTP/1.1\r\nConnection: close\r\nCookie: a=b; sid=" + token,
                   "text");
}
Bytes reply_with_json(const Bytes& token, const Bytes& noise) {
  return make_http("HTTP/1.1 200 OK",
                   fmt::format(R"({{"trace":"{}","token":"{}"}})", encode_hex(noise), token));
}
Bytes request_with_json(const Bytes& token) {
  return make_http("POST /notes HTTP/1.1",
                   fmt::format(R"({{"count":3,"session":"{}","text":"{:56}"}})", token, ""));
}
Bytes reply_with_frame(const Bytes& token, const Bytes& noise) {
  return make_frame('T', token + "\0\0\0\0"s + noise);
}
Bytes request_with_frame(const Bytes& token) { return make_frame('Q', token + "\1text"); }
// The terminator makes these messages binary.
Bytes reply_with_element(const Bytes& token, const Bytes& /*noise*/) {
  return "<session id=\"" + token + "\"/>\0"s;
}
Bytes request_with_element(const Bytes& token) {
  return R"(<feedback pin="2468" session=")" + token + "\"/>\0"s;
}

std::vector<TokenFormat> list_formats() {
  std::vector<TokenFormat> formats;
  for (const auto& [name, draw] : {std::pair("hex"s, &draw_hex),
                                   {"short_hex", draw_short_hex},
                                   {"uuid", draw_uuid},
                                   {"base64", draw_base64},
                                   {"decimal", draw_decimal},
                                   {"signed_claims", draw_signed_claims}}) {
    formats.push_back({name + "_in_line", draw, reply_with_line, request_with_line});
    formats.push_back({name + "_in_cookie", draw, reply_with_cookie, request_with_cookie});
    formats.push_back({name + "_in_body", draw, reply_with_json, request_with_json});
    formats.push_back({name + "_in_frame", draw, reply_with_frame, request_with_frame});
  }
  const auto convert = [](ValueTransform transform, auto make_request) {
    return
        [=](const Bytes& token) { return make_request(transform_value(token, transform).value()); };
  };
  formats.insert(
      formats.end(),
      {{"binary", draw_binary, reply_with_frame, request_with_frame},
       {"uuid_in_element", draw_uuid, reply_with_element, request_with_element},
       {"hex_in_element", draw_hex, reply_with_element, request_with_element},
       {"binary_after_length", draw_binary,
        [](const Bytes& token, const Bytes&) { return "O\4" + token + "\0\0\0\0"s; },
        [](const Bytes& token) { return "N0" + token + Bytes(48, 'A'); }},
       {"binary_handle", draw_handle, reply_with_frame, request_with_frame},
       {"decimal_in_bulk_string", draw_decimal, reply_with_line,
        [](const Bytes& token) {
          return fmt::format("*3\r\n$3\r\nUSE\r\n${}\r\n{}\r\n$1\r\nx\r\n", token.size(), token);
        }},
       {"decimal_in_nested_lengths", draw_decimal, reply_with_line,
        [](const Bytes& token) {
          const Bytes body = static_cast<char>(token.size()) + token + "\4text";
          return "MF\1" + encode_integer(body.size(), 2, false) + body;
        }},
       {"decimal_in_pipelined_frames", draw_decimal, reply_with_frame,
        [](const Bytes& token) { return request_with_frame(token) + make_frame('R', token); }},
       {"decimal_in_pipelined_bodies", draw_decimal, reply_with_json,
        [](const Bytes& token) { return request_with_json(token) + request_with_json(token); }},
       {"decimal_in_path", draw_decimal, reply_with_json,
        [](const Bytes& token) {
          return make_http("PUT /notes/" + token + "/text HTTP/1.1", "x");
        }},
       {"hex_to_binary", draw_hex, reply_with_line,
        convert(ValueTransform::DecodeHex, request_with_frame)},
       {"base64_to_binary", draw_base64, reply_with_json,
        convert(ValueTransform::DecodeBase64, request_with_frame)},
       {"base64_to_percent", draw_base64, reply_with_json,
        convert(ValueTransform::EncodePercent, request_with_json)},
       {"binary_to_hex", draw_binary, reply_with_frame,
        convert(ValueTransform::EncodeHex, request_with_line)},
       {"binary_to_base64", draw_binary, reply_with_frame,
        convert(ValueTransform::EncodeBase64, request_with_line)},
       {"binary_to_decimal", draw_handle, reply_with_frame,
        convert(ValueTransform::BigEndianToDecimal, request_with_json)}});
  return formats;
}

class TokenFormats : public testing::TestWithParam<TokenFormat> {
 protected:
  struct Exchange {
    Bytes reply;
    Bytes request;
  };

  Exchange draw_exchange() {
    const Bytes token = GetParam().draw_token(generator_);
    return {GetParam().make_reply(token, draw_binary(generator_)), GetParam().make_request(token)};
  }

  static constexpr int kTrialCount = 1000;
  Generator generator_{1};
};

TEST_P(TokenFormats, bindings_found_in_one_replica_are_filled_by_another) {
  const Session login;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const Exchange live = draw_exchange();
    ReplayScript script{{"HELLO\n", live.request}, {}, {live.reply, ""}};
    for (const Exchange& replica : {draw_exchange(), draw_exchange()}) {
      ScriptBinder binder(script, login);
      const std::vector<Bytes> replies = {replica.reply};
      ASSERT_EQ(binder.prepare_message(0, {}), "HELLO\n");
      ASSERT_EQ(binder.prepare_message(1, replies), replica.request)
          << "trial=" << trial << " live=" << escape_bytes(live.reply)
          << " replica=" << escape_bytes(replica.reply);
      script = decode_script(encode_script(binder.take_sent_script())).value();
      // The script is the request, except that it lacks each bound value that can be a secret.
      Bytes restored = script.messages[1];
      for (const Binding& binding : script.layout.bindings) {
        const auto [message_index, offset, length] = binding.target;
        const Bytes value = replica.request.substr(offset, length);
        ASSERT_TRUE(length < 6 || restored.substr(offset, length) != value);
        restored.replace(offset, length, value);
      }
      ASSERT_EQ(restored, replica.request);
      ASSERT_TRUE(script.recorded_replies.empty());
    }
  }
}

TEST_P(TokenFormats, translator_follows_a_token_to_another_connection) {
  Translator translator;
  for (std::uint64_t trial = 0; trial < kTrialCount; ++trial) {
    const Exchange live = draw_exchange();
    const Exchange replica = draw_exchange();
    SCOPED_TRACE(escape_bytes(live.reply) + " " + escape_bytes(replica.reply));
    ASSERT_TRUE(have_same_shape(live.reply, replica.reply));
    translator.add_replies({1, 2 * trial}, live.reply, draw_exchange().reply);  // An earlier run.
    translator.add_replies({1, 2 * trial}, live.reply, replica.reply);
    ASSERT_EQ(translator.translate_request({1, 2 * trial + 1}, live.request), replica.request)
        << "trial=" << trial;
  }
}

TEST(TextTokenInBinaryReply, is_not_matched_by_four_of_its_characters) {
  Translator translator;
  translator.add_replies({1, 1}, reply_with_element("feed04cb-2468-4c69-abde-53e04dea7e69", ""),
                         reply_with_element("5b2b1cd7-939a-4509-a5c1-ee521d3224eb", ""));
  EXPECT_EQ(translator.translate_request({1, 2}, request_with_element("none")), std::nullopt);
}

TEST(TextTokenInBinaryReply, is_translated_to_the_latest_token_despite_equal_characters) {
  const Bytes live = "7dbe95d5-5d68-4c7a-a990-d3b708e1d09f";
  Translator translator;
  for (const char* replica :
       {"c4707682-0e48-4742-aa5a-f5d1b76d78c7", "6617ea78-4e49-4614-aefa-a7800138d09f",
        "911c7468-1d98-4c7a-ab3f-f71c2706cd27"}) {
    translator.add_replies({1, 1}, reply_with_element(live, ""), reply_with_element(replica, ""));
    EXPECT_EQ(translator.translate_request({1, 2}, request_with_element(live)),
              request_with_element(replica));
  }
}

INSTANTIATE_TEST_SUITE_P(All, TokenFormats, testing::ValuesIn(list_formats()),
                         [](const auto& format) { return format.param.name; });

}  // namespace
}  // namespace tocsin::binding

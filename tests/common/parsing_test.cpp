#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "common/bytes.h"
#include "common/digest.h"
#include "common/endpoint.h"
#include "common/time.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

TEST(Hex, decodes_what_it_encodes) {
  EXPECT_TRUE(rc::check([](const Bytes& bytes) {
    RC_ASSERT(require_value(decode_hex(encode_hex(bytes))) == bytes);
  }));
}

TEST(Hex, rejects_invalid_digits) {
  for (const char* text : {"a", "0g", "-1", " 1"}) EXPECT_FALSE(decode_hex(text)) << text;
}

TEST(EscapeBytes, replaces_control_characters_and_truncates) {
  EXPECT_EQ(escape_bytes("a\n\x1b\\\xffz", 5), "a\\x0a\\x1b\\x5c\\xff...");
}

TEST(Sha256, matches_the_standard_test_vector) {
  EXPECT_EQ(compute_sha256("abc").to_hex(),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(Duration, requires_a_number_and_a_unit) {
  EXPECT_EQ(require_value(parse_duration("250ms")), 250ms);
  EXPECT_EQ(require_value(parse_duration("1.5h")), 90min);
  for (const char* text : {"", "5", "s", "-1s", "nans", "infs", "1e3s", "4000d", "1 s"}) {
    EXPECT_TRUE(has_error(parse_duration(text), text));
  }
}

TEST(Endpoint, requires_a_numeric_address_and_a_port) {
  for (const char* text : {"127.0.0.1:7000", "[::1]:65535"}) {
    EXPECT_EQ(to_string(require_value(parse_endpoint(text))), text);
  }
  for (const char* text : {"127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "::1:80", "host:80"}) {
    EXPECT_TRUE(has_error(parse_endpoint(text), text));
  }
}

}  // namespace
}  // namespace tocsin

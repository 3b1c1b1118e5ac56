#include "alert/alert.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

Alert make_alert() {
  return {"manifest", ViolationType::ExecutionControl, {"ab", "cde"}, {0, 1, 3}};
}

TEST(Alert, encodes_format_version_1) {
  EXPECT_EQ(encode_hex(encode_alert(make_alert())),
            "545343410101086d616e6966657374"
            "000000000000000100000003"
            "00000002"
            "000000026162"
            "00000003636465");
}

TEST(Alert, rejects_every_truncation_and_trailing_bytes) {
  const Bytes encoded = encode_alert(make_alert());
  for (std::size_t length = 0; length < encoded.size(); ++length) {
    EXPECT_FALSE(decode_alert(encoded.substr(0, length))) << length;
  }
  EXPECT_TRUE(has_error(decode_alert(encoded + "x"), "trailing_bytes=1"));
}

TEST(Alert, rejects_location_past_the_session) {
  Alert alert = make_alert();
  alert.location.length = 5;
  EXPECT_TRUE(has_error(decode_alert(encode_alert(alert)), "length=5 is outside"));
}

TEST(Alert, enforces_session_limits) {
  Alert alert = make_alert();
  alert.messages = {Bytes(kMaxSessionBytes, 'a')};
  EXPECT_TRUE(decode_alert(encode_alert(alert)));
  alert.messages.emplace_back("a");
  EXPECT_TRUE(has_error(decode_alert(encode_alert(alert)), "max_session_bytes"));
  alert.messages.assign(kMaxSessionMessageCount + 1, "abcd");
  EXPECT_TRUE(has_error(decode_alert(encode_alert(alert)), "message_count=4097"));
}

TEST(Alert, escapes_an_invalid_service_name_in_the_error) {
  EXPECT_TRUE(has_error(validate_service_name("a\nb"), "a\\x0ab"));
  EXPECT_FALSE(validate_service_name(".."));
}

TEST(Alert, decodes_what_it_encodes) {
  EXPECT_TRUE(rc::check([](const Session& extra_messages) {
    Alert alert = make_alert();
    alert.messages.insert(alert.messages.end(), extra_messages.begin(), extra_messages.end());
    RC_ASSERT(require_value(decode_alert(encode_alert(alert))) == alert);
  }));
}

TEST(Alert, accepts_only_canonical_encodings) {
  EXPECT_TRUE(rc::check([](std::size_t offset, char value) {
    Bytes encoded = encode_alert(make_alert());
    encoded[offset % encoded.size()] = value;
    const Result<Alert> alert = decode_alert(encoded);
    if (alert) RC_ASSERT(encode_alert(*alert) == encoded);
  }));
}

}  // namespace
}  // namespace tocsin

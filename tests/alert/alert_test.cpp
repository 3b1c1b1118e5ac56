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

Alert make_bound_alert() {
  Alert alert = make_alert();
  alert.layout = {
      {{0, 0, true}, {1, 2}},
      {{{1, 1, 2}, 0, {3, 0xabcd, 4, 0, ValueExtent::Digits}, ValueTransform::EncodeHex}}};
  return alert;
}

TEST(Alert, encodes_a_layout_as_format_version_2) {
  const Bytes encoded = encode_alert(make_bound_alert());
  EXPECT_EQ(encode_hex(encoded),
            "545343410201086d616e6966657374"
            "000000000000000100000003"
            "0000000200000002616200000003636465"
            "00020000010001020000"
            "0001000100000001000200000003abcd00040000010100");
  EXPECT_EQ(decode_alert(encoded), make_bound_alert());
}

TEST(Alert, uses_format_version_3_only_for_extensions) {
  Alert alert = make_bound_alert();
  Bytes encoded = encode_alert(alert) + Bytes(4, '\0');
  encoded[4] = 3;
  EXPECT_TRUE(has_error(decode_alert(encoded), "expected version=2"));
  alert.layout.routes[1].tls = {"a.test", "h2"};
  encoded.replace(encoded.size() - 2, 2, "\6a.test\2h2");
  EXPECT_EQ(encode_alert(alert), encoded);
  EXPECT_EQ(decode_alert(encoded), alert);
  for (std::size_t size = 0; size < encoded.size(); ++size)
    EXPECT_FALSE(decode_alert(encoded.substr(0, size)));

  alert = make_bound_alert();
  alert.layout.bindings[0].transform = ValueTransform::Unescape;
  EXPECT_EQ(encode_alert(alert)[4], 3);
  EXPECT_EQ(decode_alert(encode_alert(alert)), alert);
}

TEST(Alert, encodes_a_socket_index_as_format_version_3) {
  Alert alert = make_bound_alert();
  alert.layout.routes[0].socket_index = kMaxSocketCount - 1;
  EXPECT_EQ(encode_alert(alert)[4], 3);
  EXPECT_EQ(decode_alert(encode_alert(alert)), alert);
  alert.layout.routes[0].socket_index = kMaxSocketCount;
  EXPECT_TRUE(has_error(decode_alert(encode_alert(alert)), "socket_index=32"));
}

TEST(Alert, rejects_version_2_without_a_layout) {
  Bytes encoded = encode_alert(make_alert()) + Bytes(4, '\0');
  encoded[4] = 2;
  EXPECT_TRUE(has_error(decode_alert(encoded), "version=2 has an empty layout"));
}

TEST(Alert, rejects_invalid_layouts) {
  using Change = void (*)(ScriptLayout&);
  const std::vector<std::pair<Change, const char*>> cases = {
      {[](auto& layout) { layout.routes.pop_back(); }, "route_count=1"},
      {[](auto& layout) { layout.routes[1].connection_index = 4; }, "connection_index=4"},
      {[](auto& layout) { layout.routes[1].connection_index = 2; }, "not canonical"},
      {[](auto& layout) { layout.routes[1].connection_index = 0; }, "not canonical"},
      {[](auto& layout) { layout.routes[1].listener_index = 8; }, "listener_index=8"},
      {[](auto& layout) { layout.routes[0].login_number = 1; }, "login_number=1"},
      {[](auto& layout) { layout.bindings[0].target.length = 3; }, "outside its message"},
      {[](auto& layout) { layout.bindings[0].target.offset = UINT32_MAX; }, "outside its message"},
      {[](auto& layout) { layout.bindings.resize(2, layout.bindings[0]); }, "out of order"},
      {[](auto& layout) { layout.bindings.resize(1025); }, "binding_count=1025"},
      {[](auto& layout) { layout.bindings[0].source_message_index = 1; }, "invalid source"},
      {[](auto& layout) { layout.bindings[0].source = {.length = 4097}; }, "invalid source"},
      {[](auto& layout) { layout.bindings[0].transform = ValueTransform{15}; }, "invalid source"}};
  for (const auto& [change_layout, expected_error] : cases) {
    Alert alert = make_bound_alert();
    change_layout(alert.layout);
    EXPECT_TRUE(has_error(decode_alert(encode_alert(alert)), expected_error));
  }
}

TEST(ReplayScript, becomes_plain_when_the_other_connection_is_dropped) {
  ReplayScript script = to_script(make_bound_alert());
  script.layout.routes[1].listener_index = 0;
  EXPECT_EQ(select_messages(script, {false, true}), ReplayScript{{"cde"}});
}

TEST(ReplayScript, keeps_bindings_and_closes_when_messages_change) {
  const ValueLocator source{.length = 2};
  ReplayScript script{{"a", "b", "c", "xxID"},
                      {{{}, {}, {0, 0, true}, {1}}, {{{3, 2, 2}, 1, source}}}};
  script = select_messages(script, {false, true, false, true});
  replace_bytes(script, 1, 0, 2, "y");
  EXPECT_EQ(script, (ReplayScript{{"b", "yID"}, {{{0, 0, true}, {1}}, {{{1, 1, 2}, 0, source}}}}));
  replace_bytes(script, 1, 2, 1, "z");
  EXPECT_FALSE(is_bound(script.layout, 1, 0, 3));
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

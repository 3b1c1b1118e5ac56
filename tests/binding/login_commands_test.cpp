#include "binding/login_commands.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "binding/request_values.h"

namespace tocsin::binding {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Bytes encode_array(const std::vector<Bytes>& elements) {
  Bytes array = "*" + std::to_string(elements.size()) + "\r\n";
  for (const Bytes& element : elements)
    array += "$" + std::to_string(element.size()) + "\r\n" + element + "\r\n";
  return array;
}

std::vector<Bytes> list_passwords(const Bytes& message) {
  std::vector<Bytes> passwords;
  for (const RequestValue& value : list_request_values({{message}})) {
    if (value.has_credential_label) passwords.emplace_back(value.position.range.slice(message));
  }
  return passwords;
}

TEST(LoginCommands, delimit_the_password_of_a_resp_array) {
  EXPECT_THAT(list_passwords(encode_array({"AUTH", "b=c; d"})), ElementsAre("b=c; d"));
  EXPECT_THAT(list_passwords(encode_array({"auth", "clerk", "!@#"})), ElementsAre("!@#"));
  EXPECT_THAT(list_passwords(encode_array({"PING"}) + encode_array({"HELLO", "3", "AUTH", "clerk",
                                                                    "b\r\nc", "SETNAME", "n"})),
              ElementsAre("b\r\nc"));
  EXPECT_THAT(list_passwords(encode_array({"SET", "auth", "value"})), IsEmpty());
}

TEST(LoginCommands, make_no_login_of_the_last_request) {
  const auto is_in_login = [](const Bytes& message) {
    return std::ranges::any_of(list_request_values({{message}}),
                               &RequestValue::is_in_login_request);
  };
  EXPECT_TRUE(is_in_login("LOGIN secret\nGO\n"));
  EXPECT_FALSE(is_in_login("GO\nLOGIN secret\n"));
}

RC_GTEST_PROP(LoginCommands, lie_in_order_inside_their_message,
              (const std::vector<Bytes>& arguments, const Bytes& suffix)) {
  std::vector<Bytes> elements = arguments;
  elements.insert(elements.begin(), "AUTH");
  Bytes message = "login x\n" + encode_array(elements) + encode_array(elements);
  message.resize(*rc::gen::inRange<std::size_t>(0, message.size() + 1));
  message += suffix;
  std::size_t offset = 0;
  for (const auto& [range, password] : list_login_commands(message)) {
    RC_ASSERT(offset <= range.begin && range.begin < range.end && range.end <= message.size());
    RC_ASSERT(password.size() == 0U || (range.begin < password.begin && password.end <= range.end));
    offset = range.end;
  }
}

}  // namespace
}  // namespace tocsin::binding

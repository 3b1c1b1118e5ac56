#include "drill/session.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace tocsin::drill {
namespace {

const std::vector<Variable> kVariables{{"<id>", ""}, {"<ticket>", ";"}};

RC_GTEST_PROP(SessionValues, repeats_values_however_the_reply_is_segmented,
              (std::uint64_t number)) {
  const auto id = *rc::gen::container<Bytes>(4, rc::gen::arbitrary<char>());
  const Bytes ticket = std::to_string(number);
  const Bytes reply = "T=" + ticket + ";I=" + id;
  SessionValues values(kVariables);
  for (std::size_t length = 0; length <= reply.size(); ++length) {
    RC_ASSERT(values.match_reply("T=<ticket>;I=<id>", reply.substr(0, length)) ==
              (length < reply.size() ? ReplyMatch::Incomplete : ReplyMatch::Expected));
  }
  RC_ASSERT(values.fill_request("<ticket> <id> <ticket>") == ticket + " " + id + " " + ticket);
}

TEST(SessionValues, rejects_a_reply_that_differs_outside_the_variables) {
  SessionValues values(kVariables);
  for (const char* reply : {"X", "T=12;no", "T=12;ok and more"})
    EXPECT_EQ(values.match_reply("T=<ticket>;ok", reply), ReplyMatch::Wrong) << reply;
}

TEST(Protocol, takes_only_the_declared_reply_for_a_login_refusal) {
  const Protocol protocol{.login_refusal = "HTTP/1.1 401 "};
  EXPECT_TRUE(protocol.is_login_refusal("HTTP/1.1 401 Unauthorized"));
  EXPECT_TRUE(protocol.is_login_refusal("HTTP/1.1 4"));
  EXPECT_FALSE(protocol.is_login_refusal("HTTP/1.1 200 OK"));
  EXPECT_FALSE(Protocol{}.is_login_refusal("HTTP/1.1 401 Unauthorized"));
}

}  // namespace
}  // namespace tocsin::drill

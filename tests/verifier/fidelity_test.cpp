#include "verifier/fidelity.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace tocsin {
namespace {

using namespace std::string_literals;

std::string_view judge_replies(const Session& messages, const std::vector<Bytes>& live,
                               const std::vector<Bytes>& replica) {
  const ReplayScript script{.messages = messages, .recorded_replies = live};
  const ReplayOutcome outcome{.replies = replica, .sent_message_count = messages.size()};
  return to_string(compare_replies(script, outcome, replica).reach);
}

std::string_view judge_reply(const Bytes& live, const Bytes& replica) {
  return judge_replies({"request"}, {live}, {replica});
}

TEST(Fidelity, accepts_a_reply_that_lacks_data) {
  EXPECT_EQ(judge_reply("$4\r\nHull\r\n", "$-1\r\n"), "passed");
  EXPECT_EQ(judge_reply("VALUE a 0 4\r\nHull\r\nEND\r\n", "END\r\n"), "passed");
  EXPECT_EQ(judge_reply("HTTP/1.1 200 OK\r\n\r\nHull", "HTTP/1.1 200 OK\r\n\r\n\0\0\0\0"s),
            "passed");
  EXPECT_EQ(judge_reply("\7\7\x85\x80\0\1\0\1\0\0\0\0answer"s, "\7\7\x85\x80\0\1\0\0\0\0\0\0"s),
            "passed");
}

TEST(Fidelity, quotes_only_the_http_status_of_a_live_reply) {
  const auto describe_difference = [](const Bytes& live, const Bytes& replica) {
    const ReplayScript script{.messages = {"request"}, .recorded_replies = {live}};
    return compare_replies(script, {.replies = {replica}, .sent_message_count = 1}, {replica})
        .description;
  };
  EXPECT_EQ(describe_difference("221 Baker Street", "REFUSED"),
            R"(the reply to message_index=0 is "REFUSED" instead of the live service's)");
  EXPECT_EQ(describe_difference("HTTP/1.1 200 OK\r\n\r\nHull", "HTTP/1.1 500 No"),
            R"(the reply to message_index=0 is "HTTP/1.1 500 No" instead of the live service's, )"
            "which has status=200");
}

TEST(Fidelity, rejects_a_refusal) {
  EXPECT_EQ(judge_reply("OK Hull\n", ""), "failed");
  EXPECT_EQ(judge_reply("EXIT 0\n", "REFUSED\n"), "failed");
  EXPECT_EQ(judge_reply("# node at depot.test\nload 1\n", "# node at depot.test\n# Bad exit\n"),
            "failed");
  EXPECT_EQ(judge_reply("$4\r\nHull\r\n", "-ERR unknown\r\n"), "failed");
  EXPECT_EQ(judge_reply("HTTP/1.1 200 OK\r\n\r\n", "HTTP/1.1 500 OK\r\n\r\n"), "failed");
  EXPECT_EQ(judge_reply("\x20\2\0\0"s, "\x20\2\0\5"s), "failed");
  EXPECT_EQ(judge_reply("\7\7\x85\x80\0\1\0\1\0\0\0\0answer"s, "\7\7\x85\x82\0\1\0\0\0\0\0\0"s),
            "failed");
}

TEST(Fidelity, matches_shifted_replies_in_order_and_once) {
  EXPECT_EQ(judge_replies({"a", "b"}, {"+OK\r\n", "LIST Hull\r\n"}, {"+OK\r\nLIST Hull\r\n", ""}),
            "passed");
  EXPECT_EQ(judge_replies({"a", "b", "c"}, {"+OK\r\n", "+OK\r\n", "+OK\r\n"},
                          {"+OK\r\n", "-ERR\r\n", "+OK\r\n"}),
            "failed");
}

TEST(Fidelity, tells_a_refused_login_from_a_later_refusal) {
  const Session messages = {"USER clerk\r\n", "PASS toy\r\n", "SIZE parcel\r\n"};
  const std::vector<Bytes> live = {"331 Send it\r\n", "230 Welcome\r\n", "213 5\r\n"};
  EXPECT_EQ(judge_replies(messages, live, {live[0], "530 Incorrect\r\n", "530 Log in\r\n"}),
            "passed_until_login");
  EXPECT_EQ(judge_replies(messages, live, {live[0], live[1], "550 Absent\r\n"}), "failed");
  EXPECT_EQ(judge_replies({"HELLO\n", "9f86d081884c7d659a2feaa0\n"},
                          {"NONCE 2c26b46b68ffc68ff99b453c\n", "WELCOME\n"},
                          {"NONCE fcde2b2edba56bf408601fb7\n", "DENIED\n"}),
            "passed_until_login");
  EXPECT_EQ(judge_replies({"OPEN //192.0.2.1/freight\n", "ANONYMOUS YW5vbnltb3VzQGxv\n"},
                          {"success 2c26b46b68ffc68ff99b453c\n", "success\n"}, {"failure\n", ""}),
            "failed");
}

RC_GTEST_PROP(Fidelity, accepts_equal_replies_and_rejects_silence,
              (const std::vector<Bytes>& replies, const Bytes& other)) {
  const Session messages(replies.size(), "request");
  RC_ASSERT(judge_replies(messages, replies, replies) == "passed");
  std::ignore = judge_replies(messages, replies, std::vector(replies.size(), other));
  RC_PRE(count_session_bytes(replies) > 0);
  RC_ASSERT(judge_replies(messages, replies, std::vector<Bytes>(replies.size())) != "passed");
}

}  // namespace
}  // namespace tocsin

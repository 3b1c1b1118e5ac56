#include "binding/script_binder.h"

#include <gmock/gmock.h>

#include "binding/replica_login.h"

namespace tocsin::binding {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

struct Replay {
  Session sent_messages;
  ReplayScript sent_script;
  std::size_t ambiguous_match_count = 0;
};

Replay run_script(const ReplayScript& script, std::vector<Bytes> replies,
                  const Session& login = {}) {
  ScriptBinder binder(script, login);
  replies.resize(binder.get_script().messages.size());
  Replay replay;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    replay.sent_messages.push_back(binder.prepare_message(index, replies));
  }
  replay.ambiguous_match_count = binder.get_ambiguous_match_count();
  replay.sent_script = binder.take_sent_script();
  EXPECT_TRUE(validate_layout(replay.sent_script.layout, replay.sent_script.messages));
  return replay;
}

Binding bind_to_first_field(InputLocation target) {
  return {target, 0, {.field_number = 1, .extent = ValueExtent::Field}};
}

TEST(ScriptBinder, does_not_bind_a_value_that_the_client_chose) {
  const ReplayScript script{
      {"PUT box-20480012\n", "GET box-20480012\n"}, {}, {"OK box-20480012\n", ""}};
  EXPECT_EQ(run_script(script, {"OK box-20480012\n"}).sent_script, ReplayScript{script.messages});
}

TEST(ScriptBinder, binds_a_token_that_the_first_replica_chose_too) {
  const ReplayScript script{{"OPEN\n", "USE 1799400000\n"}, {}, {"ID 1799400000\n", ""}};
  const ReplayScript alert = run_script(script, {"ID 1799400000\n"}).sent_script;
  EXPECT_EQ(run_script(alert, {"ID 1799400007\n"}).sent_messages[1], "USE 1799400007\n");
}

TEST(ScriptBinder, binds_two_handles_from_different_replies) {
  const ReplayScript script{{"A", "B", "\3\0\x91\x92\x93\x94\0\0\x81\x82\x83\x84"s},
                            {},
                            {"\1\x81\x82\x83\x84", "\2\x91\x92\x93\x94", ""}};
  EXPECT_EQ(run_script(script, {"\1\xa1\xa2\xa3\xa4", "\2\xb1\xb2\xb3\xb4"}).sent_messages[2],
            "\3\0\xb1\xb2\xb3\xb4\0\0\xa1\xa2\xa3\xa4"s);
}

TEST(ScriptBinder, binds_binary_counters_of_either_byte_order) {
  for (const auto& [live, replica] : {std::pair("\0\0\0\x39"s, "\0\0\0\1"s),
                                      {"\x39\5\0\0"s, "\1\0\0\0"s},
                                      {"\x88\x39", "\0\1"s}}) {
    const ReplayScript script{{"A", "\3" + live + "text"}, {}, {"\x7f" + live, ""}};
    EXPECT_EQ(run_script(script, {"\x7f" + replica}).sent_messages[1], "\3" + replica + "text");
  }
}

TEST(ScriptBinder, mask_selects_among_small_numbers) {
  ReplayScript script{{"OPEN\n", "WRITE 7 count=7\n"}, {}, {"HANDLE 7\n", ""}};
  for (const auto& [mask, expected] : {std::pair(255, "WRITE 1 count=1\n"),
                                       {0, "WRITE 7 count=7\n"},
                                       {1, "WRITE 1 count=7\n"},
                                       {2, "WRITE 7 count=1\n"}}) {
    script.ambiguous_match_mask = mask;
    const Replay replay = run_script(script, {"HANDLE 1\n"});
    EXPECT_EQ(replay.sent_messages[1], expected);
    EXPECT_EQ(replay.ambiguous_match_count, 2U);
  }
}

TEST(ScriptBinder, keeps_the_bytes_of_a_binding_whose_source_is_missing) {
  const ReplayScript script{{"A", "USE abc"}, {.bindings = {bind_to_first_field({1, 4, 3})}}};
  EXPECT_EQ(run_script(script, {"\n"}).sent_script, script);
}

TEST(ScriptBinder, bindings_cannot_expand_a_script_beyond_the_session_limit) {
  ReplayScript script{{"A", Bytes(kMaxBindingCount, '?')}};
  for (std::uint32_t offset = 0; offset < kMaxBindingCount; ++offset) {
    script.layout.bindings.push_back(bind_to_first_field({1, offset, 1}));
  }
  EXPECT_EQ(run_script(script, {Bytes(100, 'x')}).sent_messages[1].size(), 100 * kMaxBindingCount);
  EXPECT_EQ(run_script(script, {Bytes(9000, 'x')}).sent_messages, script.messages);
}

TEST(ReplicaLogin, replaces_login_lines_that_share_a_message_with_other_commands) {
  const ReplayScript script{{"user alice\r\nPASS hunter22\r\nCWD alice\r\n"}, {}, {"OK"}};
  const Replay replay = run_script(script, {}, {"USER probe\r\n", "PASS first-host\r\n"});
  EXPECT_THAT(replay.sent_messages,
              ElementsAre("USER probe\r\n", "PASS first-host\r\n", "CWD probe\r\n"));
  for (const char* credential : {"alice", "hunter22", "probe", "first-host"}) {
    EXPECT_THAT(encode_script(replay.sent_script), Not(HasSubstr(credential)));
  }
  EXPECT_THAT(
      run_script(replay.sent_script, {}, {"USER another\r\n", "PASS second\r\n"}).sent_messages,
      ElementsAre("USER another\r\n", "PASS second\r\n", "CWD another\r\n"));
}

TEST(ReplicaLogin, replaces_every_http_login_and_binds_its_cookie) {
  const auto make_login = [](const Bytes& body) { return "POST /login HTTP/1.1\r\n\r\n" + body; };
  const ReplayScript script{{make_login("u=alice&p=mistyped"), make_login("u=alice&p=hunter22"),
                             "POST /login-log HTTP/1.1\r\nCookie: s=aaaa1111bbbb\r\n\r\n", "end"},
                            {.routes = {{}, {}, {1}, {1}}},
                            {"HTTP/1.1 401 No\r\n\r\n", "Set-Cookie: s=aaaa1111bbbb\r\n", "", ""}};
  const Bytes login = make_login("u=probe&p=x");
  const Replay replay = run_script(script, {"", "Set-Cookie: s=cccc2222dddd\r\n"}, {login});
  EXPECT_THAT(replay.sent_messages,
              ElementsAre(login, login,
                          "POST /login-log HTTP/1.1\r\nCookie: s=cccc2222dddd\r\n\r\n", "end"));
  EXPECT_THAT(encode_script(replay.sent_script), Not(HasSubstr("u=")));
}

TEST(ReplicaLogin, replaces_json_and_binary_logins) {
  const Session json = {R"({"password":"hunter22","op":"login","user":"alice"})",
                        R"({"op":"select","table":"boxes"})", "end"};
  const Bytes json_login = R"({"op":"login","user":"probe","password":"secret"})";
  EXPECT_THAT(run_script({json, {}, {"", "", ""}}, {}, {json_login}).sent_messages,
              ElementsAre(json_login, json[1], "end"));
  const Session frames = {"\0\x0f\1alice\0hunter22"s, "\0\4\2box"s, "end"};
  const Bytes frame_login = "\0\x08\1probe\0x"s;
  EXPECT_THAT(run_script({frames, {}, {"", "", ""}}, {}, {frame_login}).sent_messages,
              ElementsAre(frame_login, frames[1], "end"));
}

TEST(ReplicaLogin, replaces_basic_authentication_in_the_request_itself) {
  const auto make_request = [](const Bytes& path, const Bytes& credentials) {
    return "GET " + path + " HTTP/1.1\r\nAuthorization: Basic " + credentials + "\r\n\r\n";
  };
  const Replay replay = run_script({{make_request("/box", "YWxpY2U6aHVudGVyMjI=")}, {}, {""}}, {},
                                   {make_request("/", "cHJvYmU6eA==")});
  EXPECT_THAT(replay.sent_messages, ElementsAre(make_request("/box", "cHJvYmU6eA==")));
  EXPECT_THAT(replay.sent_script.messages, ElementsAre(make_request("/box", "AAAAAAAAAAAA")));
}

TEST(ReplicaLogin, overlong_value_in_the_last_login_is_replaced_or_keeps_only_its_length) {
  const Session login = {"PASS probe\r\n"};
  ReplayScript script{{"PASS " + Bytes(300, 'x') + "\r\n"}, {}, {""}};
  EXPECT_EQ(run_script(script, {}, login).sent_messages, login);
  ASSERT_EQ(count_unusual_credentials(script, login), 1);
  script.blanked_credential_mask = 1;
  EXPECT_THAT(run_script(script, {}, login).sent_messages,
              ElementsAre("PASS " + Bytes(300, 'v') + "\r\n"));
}

TEST(ReplicaLogin, replaces_a_whole_password_with_punctuation) {
  const Bytes request = R"({"password":"Xk! du\"mmy#0","note":"text"})";
  EXPECT_THAT(run_script({{request}, {}, {""}}, {}, {R"({"password":"probe"})"}).sent_messages,
              ElementsAre(R"({"password":"probe","note":"text"})"));
}

TEST(ReplicaLogin, replaces_a_login_that_is_pipelined_with_the_last_request) {
  const std::vector<std::array<Bytes, 3>> cases = {
      {"p\0\0\0\x0chunter22"s, "p\0\0\0\x09probe"s, "N\0\0\0\x08text"s},
      {"*2\r\n$4\r\nAUTH\r\n$8\r\nhunter22\r\n", "*2\r\n$4\r\nAUTH\r\n$5\r\nprobe\r\n",
       "*1\r\n$4\r\nPING\r\n"},
      {"POST /login HTTP/1.1\r\nContent-Length: 10\r\n\r\np=hunter22",
       "POST /login HTTP/1.1\r\nContent-Length: 7\r\n\r\np=probe", "GET / HTTP/1.1\r\n\r\n"}};
  for (const auto& [client_login, login, request] : cases) {
    EXPECT_THAT(run_script({{client_login + request}, {}, {""}}, {}, {login}).sent_messages,
                ElementsAre(login, request));
  }
}

TEST(ReplicaLogin, replaces_the_login_after_a_failed_attempt_of_the_replica_logins_length) {
  const Session frames = {"p\0\0\0\x09wrong"s, "p\0\0\0\x0chunter22"s, "N\0\0\0\x08text"s};
  const Bytes login = "p\0\0\0\x09probe"s;
  EXPECT_THAT(run_script({frames, {}, {"", "", ""}}, {}, {login}).sent_messages,
              ElementsAre(login, login, frames[2]));
}

TEST(ReplicaLogin, message_that_the_host_lacks_is_empty) {
  EXPECT_THAT(run_script({{"", "x"}, {.routes = {{.login_number = 2}, {}}}}, {}, {"USER probe\n"})
                  .sent_messages,
              ElementsAre("", "x"));
}

}  // namespace
}  // namespace tocsin::binding

#include <gmock/gmock.h>

#include "common/digest.h"
#include "guard/control/guard_wire.h"
#include "guard/inspection/session_log.h"

namespace tocsin {
namespace {

using testing::ElementsAre;

class SessionSources : public testing::Test {
 protected:
  SessionLog::Handle open_session(const char* address = "192.0.2.1") {
    return log_.open_session(++session_count_, {asio::ip::make_address(address), 4000}, {});
  }

  void add_exchange(SessionLog::Handle session, const Bytes& request, const Bytes& reply) {
    session->record.append_frame(request, true, true);
    log_.enforce_limits(session, {8192, 64});
    session->replies.add_input(request.size());
    log_.retain_sources(*session, request);
    log_.add_output(session, reply);
  }

  // Returns the session's script, as the agent receives it.
  ReplayScript run_session(const Bytes& request, const Bytes& reply,
                           const char* address = "192.0.2.1") {
    const auto session = open_session(address);
    add_exchange(session, request, reply);
    log_.close_session(session);
    return make_script(session);
  }

  ReplayScript make_script(SessionLog::Handle session) const {
    return list_replay_scripts(decode_message(encode_message(log_.describe_session(*session))))
        .front();
  }

  SessionLog log_;
  std::uint64_t session_count_ = 0;
};

TEST_F(SessionSources, script_has_the_chain_of_connections_that_issued_its_tokens) {
  run_session("LOGIN", "sid=4f1c9a77e2");
  run_session("LOGIN other", "sid=0b3d8c55a1");
  run_session("OPEN 4f1c9a77e2", "sid=4f1c9a77e2 file=77120934");
  run_session("PING 4f1c9a77e2", "sid=4f1c9a77e2");
  const ReplayScript script = run_session("WRITE 77120934", "");
  EXPECT_THAT(script.messages, ElementsAre("LOGIN", "OPEN 4f1c9a77e2", "WRITE 77120934"));
  EXPECT_THAT(script.layout.routes,
              ElementsAre(MessageRoute{0, 0, true}, MessageRoute{1, 0, true}, MessageRoute{2}));
  EXPECT_EQ(script.recorded_replies.front(), "sid=4f1c9a77e2");
}

TEST_F(SessionSources, finds_the_first_and_the_latest_tokens_of_a_long_session) {
  const auto session = open_session();
  for (int index = 0; index < 1000; ++index)
    add_exchange(session, "GET", "etag=" + compute_sha256(std::to_string(index)).to_hex());
  const auto other = open_session();
  for (const char* number : {"0", "20", "950", "999"}) {
    EXPECT_THAT(log_.find_sources(*other, compute_sha256(number).to_hex()),
                ElementsAre(session->session_id));
  }
}

TEST_F(SessionSources, indexes_late_replies_only_when_sources_are_sought) {
  const auto session = open_session();
  for (int index = 0; index < 100; ++index) add_exchange(session, "PING", "PONG");
  add_exchange(session, "LOGIN", "sid=4f1c9a77e2");
  add_exchange(session, "USE 4f1c9a77e2", "OK");
  EXPECT_THAT(run_session("USE 4f1c9a77e2", "", "192.0.2.2").messages, testing::SizeIs(1));
  EXPECT_THAT(session->token_keys, testing::IsEmpty());
  EXPECT_THAT(run_session("USE 4f1c9a77e2", "").messages, testing::Contains("LOGIN"));
}

TEST_F(SessionSources, late_login_of_a_closed_session_is_a_source) {
  const auto session = open_session();
  for (int index = 0; index < 40; ++index) add_exchange(session, "PING", "PONG");
  add_exchange(session, "LOGIN", "sid=4f1c9a77e2");
  log_.close_session(session);
  EXPECT_THAT(session->token_keys, testing::SizeIs(1));
  EXPECT_THAT(run_session("USE 4f1c9a77e2", "").messages, testing::Contains("LOGIN"));
}

TEST_F(SessionSources, chance_matches_of_binary_keys_do_not_displace_the_login) {
  const Bytes terminator(1, '\0');
  for (const char* reply : {"door", "left", "open"}) run_session("GET", reply + terminator);
  run_session("LOGIN", "sid=4f1c9a77e2");
  const auto session = open_session();
  add_exchange(session, "USE 4f1c9a77e2 ", "");
  add_exchange(session, "door left open" + terminator, "");
  EXPECT_THAT(make_script(session).messages, testing::Contains("LOGIN"));
}

TEST_F(SessionSources, command_that_a_reply_repeats_in_upper_case_is_no_token) {
  const Bytes terminator(1, '\0');
  run_session("begin" + terminator, "BEGIN" + terminator);
  EXPECT_THAT(run_session("BEGIN" + terminator, "").messages, testing::SizeIs(1));
}

TEST_F(SessionSources, id_that_a_reply_repeats_in_upper_case_is_a_token) {
  run_session("NEW 3fa85f64b7c2", "OK 3FA85F64B7C2");
  EXPECT_THAT(run_session("LOG 3FA85F64B7C2", "").messages, testing::SizeIs(2));
}

TEST_F(SessionSources, stolen_token_does_not_bring_in_another_clients_login) {
  run_session("LOGIN alice hunter22", "sid=4f1c9a77e2");
  EXPECT_THAT(run_session("USE 4f1c9a77e2", "", "192.0.2.2").messages,
              ElementsAre("USE 4f1c9a77e2"));
}

TEST_F(SessionSources, stolen_token_brings_in_no_login_of_an_address_with_the_same_hash) {
  std::map<std::size_t, std::string> addresses_by_hash;
  for (int index = 0; index < 65536; ++index) {
    const std::string address =
        fmt::format("2001:db8::{:x}00:0:{:x}00:0", index / 256, index % 256);
    const auto [other, is_new] = addresses_by_hash.emplace(
        std::hash<asio::ip::address>()(asio::ip::make_address(address)), address);
    if (is_new) continue;
    run_session("LOGIN alice hunter22", "sid=4f1c9a77e2", other->second.c_str());
    EXPECT_THAT(run_session("USE 4f1c9a77e2", "", address.c_str()).messages,
                ElementsAre("USE 4f1c9a77e2"));
    return;
  }
  GTEST_SKIP() << "none of the addresses collide in this version of Asio";
}

TEST_F(SessionSources, login_in_use_outlasts_other_logins_within_bounded_memory) {
  run_session("LOGIN", "sid=4f1c9a77e2");
  for (int index = 0; index < 50000; ++index) {
    run_session("LOGIN other", compute_sha256(std::to_string(index)).to_hex());
    if (index % 20000 == 0) run_session("USE 4f1c9a77e2", "OK");
  }
  EXPECT_THAT(run_session("USE 4f1c9a77e2", "").messages, ElementsAre("LOGIN", "USE 4f1c9a77e2"));
  EXPECT_LE(log_.get_allocated_bytes(),
            SessionLog::kMaxClosedBytes + 2 * SessionLog::kMaxTokenBytes);
}

TEST_F(SessionSources, login_stays_while_a_session_that_repeats_its_token_is_open) {
  run_session("LOGIN", "sid=4f1c9a77e2");
  const auto waiting_session = open_session();
  add_exchange(waiting_session, "USE 4f1c9a77e2", "");
  for (int index = 0; index < 20000; ++index) {
    const Bytes token = compute_sha256(std::to_string(index)).to_hex();
    run_session("LOGIN other", token);
    run_session("USE " + token, "OK");
  }
  EXPECT_THAT(make_script(waiting_session).messages, ElementsAre("LOGIN", "USE 4f1c9a77e2"));
}

TEST_F(SessionSources, script_waits_for_a_greeting_only_if_it_may_repeat_it) {
  for (const auto& [request, message_count] : {std::pair("AUTH 5521\n", 2U), {"HELP\n", 1U}}) {
    const auto session = open_session();
    log_.add_output(session, "WELCOME 5521\n");
    add_exchange(session, request, "OK\n");
    const ReplayScript script = make_script(session);
    EXPECT_EQ(script.messages.size(), message_count);
    EXPECT_THAT(script.recorded_replies.front(), testing::StartsWith("WELCOME 5521\n"));
  }
}

TEST_F(SessionSources, replies_stay_with_their_requests_across_the_gap_of_a_long_session) {
  const auto session = open_session();
  for (int index = 0; index < 5000; ++index) {
    add_exchange(session, fmt::format("request {}", index), fmt::format("re: request {}", index));
  }
  const ReplayScript script = make_script(session);
  ASSERT_LT(script.messages.size(), 1000U);
  for (std::size_t index = 0; index < script.messages.size(); ++index) {
    ASSERT_EQ(script.recorded_replies[index], "re: " + script.messages[index]);
  }
  EXPECT_LE(session->replies.get_allocated_bytes(), 2 * ReplyRecord::kDefaultMaxBytes);
}

}  // namespace
}  // namespace tocsin

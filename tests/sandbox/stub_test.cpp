#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "sandbox/linux/confinement/stub_dialects.h"
#include "tests/sandbox/fixture_pool.h"

namespace tocsin {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::StartsWith;

const Bytes kDnsQuery = "\x12\x34\1\0\0\1\0\0\0\0\0\0\2db\7example\0\0\1\0\1"s;
const Bytes kBusLogin = "\0AUTH EXTERNAL\r\nDATA\r\nNEGOTIATE_UNIX_FD\r\nBEGIN\r\n"s;
// A method call with serial 7, whose only header field is its member.
const Bytes kBusHello = "l\1\0\1\0\0\0\0\7\0\0\0\x0e\0\0\0\3\1s\0\5\0\0\0Hello\0\0\0"s;

TEST(AutomaticStub, answers_http_at_any_destination) {
  FixturePool pool;
  for (const std::string destination : {"198.51.100.9:80", "127.0.0.1:8080", "/run/app/http"}) {
    const ReplayOutcome outcome = pool.replay_session({"fetch " + destination});
    EXPECT_THAT(outcome.replies.at(0), StartsWith("HTTP/1.1 200 OK\r\n"));
    EXPECT_EQ(outcome.used_stub, destination);
  }
  EXPECT_EQ(pool.replay_session({"getpwnam root"}).used_stub, "");
}

TEST(AutomaticStub, resolves_any_host_name) {
  const ReplayOutcome outcome = FixturePool().replay_session({"resolve db.example"});
  EXPECT_EQ(outcome.replies.at(0), kStubHostAddress);
  EXPECT_THAT(outcome.used_stub, testing::EndsWith(":53"));
}

TEST(AutomaticStub, ends_a_connection_on_which_the_service_waits_and_refuses_the_next) {
  FixturePool pool;
  for (int run_index = 0; run_index < 3; ++run_index) {
    Replica replica = require_value(pool.get_pool().acquire(ReplicaUse::Restorable));
    EXPECT_EQ(require_value(replica.replay({"reconnect 198.51.100.9:3306"})).replies.at(0), "1");
  }
}

TEST(AutomaticStub, discards_log_messages_without_recording_them) {
  const ReplayOutcome outcome = FixturePool().replay_session({"log"});
  EXPECT_EQ(outcome.replies.at(0), "ok");
  EXPECT_EQ(outcome.used_stub, "");
}

TEST(StartSubstitutes, are_absent_from_a_replica_that_is_started_without_them) {
  const std::string script = R"(
import os, sys, _socket
has_back_end = _socket.socket().connect_ex(("198.51.100.9", 5432)) == 0
open("/tmp/result", "w").write(f"{os.path.exists('/srv/state')} {has_back_end}")
os.execv(sys.argv[1], sys.argv[1:]))";
  ReplicaSpec spec = require_value(make_replica_spec(
      {"/usr/bin/python3", "-Sc", script, kFixtureService, "single", "{port}"}, Protocol::Tcp));
  spec.data_files["/srv/state"] = {0644, 100};
  FixturePool pool(spec);
  Replica replica = require_value(pool.get_pool().acquire_without_substitutes());
  EXPECT_EQ(require_value(replica.replay({"read /tmp/result"})).replies.at(0), "False False");
  EXPECT_EQ(pool.run_command("read /tmp/result"), "True True");
}

TEST(MemoryFile, counts_towards_the_memory_limit) {
  FixturePool pool("single", {.limits = {.max_memory_bytes = 16 << 20}});
  EXPECT_EQ(pool.run_command("fill-memory-file 1"), "ok");
  const ReplayOutcome outcome = pool.replay_session({"fill-memory-file 24"});
  EXPECT_EQ(outcome.end, ReplayEnd::LimitExceeded);
  EXPECT_THAT(outcome.detail, HasSubstr("max_memory_bytes"));
}

TEST(StubDialect, registers_a_bus_client_and_fails_its_other_calls) {
  StubDialogue dialogue;
  EXPECT_THAT(dialogue.receive_data(kBusLogin),
              testing::MatchesRegex("DATA..OK .*AGREE_UNIX_FD.."));
  EXPECT_THAT(dialogue.receive_data(kBusHello),
              testing::AllOf(StartsWith("l\2"), HasSubstr("\5\1u\0\7\0\0\0"s), HasSubstr(":1.1")));
  Bytes other_call = kBusHello;
  other_call.replace(other_call.find("Hello"), 5, "Other");
  EXPECT_THAT(dialogue.receive_data(other_call), HasSubstr("Error.ServiceUnknown"));
}

RC_GTEST_PROP(StubDialect, reply_is_independent_of_segmentation, (const Bytes& suffix)) {
  const Bytes input =
      *rc::gen::element<Bytes>("", "GET / HTTP/1.1\r\n\r\n", kBusLogin, kBusLogin + kBusHello) +
      suffix;
  const auto offset = *rc::gen::inRange<std::size_t>(0, input.size() + 1);
  StubDialogue dialogue;
  Bytes reply = dialogue.receive_data(input.substr(0, offset));
  reply += dialogue.receive_data(input.substr(offset));
  RC_ASSERT(reply == StubDialogue().receive_data(input));
}

RC_GTEST_PROP(StubDialect, answers_a_damaged_dns_query_with_its_id_or_not_at_all, (char byte)) {
  Bytes query = kDnsQuery;
  query[*rc::gen::inRange<std::size_t>(0, query.size())] = byte;
  query.resize(*rc::gen::inRange<std::size_t>(0, query.size() + 8));
  if (const auto reply = answer_dns_query(query)) {
    RC_ASSERT(reply->starts_with(query.substr(0, 2)));
    RC_ASSERT(!answer_dns_query(*reply));
  }
}

}  // namespace
}  // namespace tocsin

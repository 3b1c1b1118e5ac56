#include <gtest/gtest.h>

#include "tests/verifier/pool_fixture.h"
#include "verifier/trace_window.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// Inserts 120 KiB of benign requests, several times what one trace covers, before message_index.
Session insert_padding(Session session, std::ptrdiff_t message_index) {
  session.insert(session.begin() + message_index, 120,
                 freight::encode_request('N', freight::encode_field('C', Bytes(1016, 'x'))));
  return session;
}

class LongSession : public testing::Test {
 protected:
  testing::AssertionResult is_judged_as(const Session& session, Verdict expected) {
    return has_verdict(fixture_.screen_session(session).check, expected);
  }

  PoolFixture fixture_{make_pool_options("toys/freightd")};
  Session marker_session_ =
      insert_padding(freight::build_label_trigger(freight::kMarkerAddress), 0);
};

TEST_F(LongSession, proves_hijack_that_does_not_crash) {
  EXPECT_TRUE(is_judged_as(marker_session_, Verdict::Verified));
}

TEST_F(LongSession, proves_hijack_in_middle_of_one_message) {
  const Bytes message =
      concatenate_messages(insert_padding(marker_session_, std::ssize(marker_session_)));
  EXPECT_TRUE(is_judged_as({message}, Verdict::Verified));
}

TEST_F(LongSession, proves_hijack_whose_target_precedes_traced_window) {
  EXPECT_TRUE(
      is_judged_as(insert_padding(freight::build_manifest_trigger(freight::kMarkerAddress), 4),
                   Verdict::Verified));
}

TEST_F(LongSession, traces_benign_session_to_its_end) {
  const SessionResult result = fixture_.screen_session(insert_padding({}, 0));
  EXPECT_TRUE(has_verdict(result.check, Verdict::Refuted));
  EXPECT_FALSE(result.has_ended_early);
  EXPECT_GT(fixture_.get_counters(JobKind::Screening).traced_run_count, 2);
  EXPECT_EQ(fixture_.pool.get_status().tracing_error, "");
}

TEST_F(LongSession, yields_alert_that_verifies) {
  for (const Session& session :
       {marker_session_,
        insert_padding(freight::build_manifest_trigger(freight::kMarkerAddress), 4)}) {
    const AnalysisResult result = fixture_.analyse_sessions({{session}});
    ASSERT_TRUE(result.finding) << result.error;
    EXPECT_TRUE(has_verdict(fixture_.check_alert(result.finding->alert), Verdict::Verified));
  }
}

TEST_F(LongSession, traces_only_end_of_judged_history_in_each_server_model) {
  for (const char* server_model : {"epoll", "single", "threaded", "forking"}) {
    SCOPED_TRACE(server_model);
    PoolFixture fixture(make_pool_options("toys/freightd", server_model));
    const auto screen_last_message = [&](const Session& session) {
      return fixture.screen_session(session,
                                    concatenate_messages(session).size() - session.back().size());
    };
    const SessionResult result = screen_last_message(insert_padding({}, 0));
    EXPECT_TRUE(has_verdict(result.check, Verdict::Refuted));
    EXPECT_FALSE(result.has_ended_early);
    // One attempt for each budget level, and the shortened session.
    EXPECT_LE(fixture.get_counters(JobKind::Screening).traced_run_count, 4);
    EXPECT_TRUE(has_verdict(screen_last_message(marker_session_).check, Verdict::Verified));
  }
}

TEST_F(LongSession, proves_hijack_whose_target_is_in_judged_history) {
  const Session session =
      insert_padding(freight::build_manifest_trigger(freight::kMarkerAddress), 4);
  const std::size_t history_bytes = concatenate_messages(session).size() - session.back().size();
  EXPECT_TRUE(
      has_verdict(fixture_.screen_session(session, history_bytes).check, Verdict::Verified));
}

TEST(TraceWindow, starts_in_middle_of_datagram_flow) {
  PoolFixture fixture(make_pool_options("toys/telemetryd", "", Protocol::Udp));
  Session session(40, Bytes(500, 'x'));
  const std::size_t history_bytes = concatenate_messages(session).size();
  session.push_back(Bytes("T\x01\x00\x01\xa0", 5) + Bytes(128, 'A') + Bytes(32, '\xcc'));
  EXPECT_TRUE(has_verdict(fixture.screen_session(session, history_bytes).check, Verdict::Verified));
  EXPECT_EQ(fixture.pool.get_status().tracing_error, "");
}

TEST(TraceWindow, divides_streams_but_not_datagrams) {
  const Session session = {Bytes(100, 'a'), Bytes(10'000, 'b')};
  const WindowedSession stream = apply_window(session, Protocol::Tcp, {5100, true});
  EXPECT_THAT(stream.messages, ElementsAre(SizeIs(100), SizeIs(5000), SizeIs(4096), SizeIs(904)));
  EXPECT_EQ(stream.untraced_message_count, 2);
  const WindowedSession datagrams = apply_window(session, Protocol::Udp, {5100, true});
  EXPECT_EQ(datagrams.messages, session);
  EXPECT_EQ(datagrams.untraced_message_count, 1);
}

}  // namespace
}  // namespace tocsin

// Screening ends a session only on the evidence of the client's exact stream.

#include "guard/screening/screening_pipeline.h"
#include "tests/guard/screening_fixture.h"

namespace tocsin {
namespace {

using testing::Contains;
using testing::HasSubstr;

bool contains_text(const ReplicaRun& run, ByteView text) {
  return concatenate_messages(run.messages).find(text) != Bytes::npos;
}

// "PUT" is a hit unless the session has sent "RESERVE".
screening_wire::Result run_reservation_replica(const ReplicaRun& run) {
  return run.completes_text("PUT") && !contains_text(run, "RESERVE")
             ? make_run_result(screening_wire::HIT)
             : run_marker_replica(run);
}

// Answers each line. An unterminated "TRIGGER" is a hit at the end of the stream.
screening_wire::Result run_line_replica(const ReplicaRun& run) {
  const bool is_hit =
      run.has_end_of_input && concatenate_messages(run.messages).ends_with("TRIGGER");
  screening_wire::Result result =
      make_run_result(is_hit ? screening_wire::HIT : screening_wire::CLEAN);
  result.set_is_at_end_of_input(is_hit);
  result.set_has_reply(run.completes_text("\n"));
  return result;
}

// Answers each request, which ends with a semicolon. An incomplete one that contains "TRIGGER" is a
// hit at the end of the stream.
screening_wire::Result run_semicolon_replica(const ReplicaRun& run) {
  const Bytes input = concatenate_messages(run.messages);
  const bool is_hit =
      run.has_end_of_input && input.find("TRIGGER", input.rfind(';') + 1) != Bytes::npos;
  screening_wire::Result result =
      make_run_result(is_hit ? screening_wire::HIT : screening_wire::CLEAN);
  result.set_is_at_end_of_input(is_hit);
  result.set_has_reply(run.completes_text(";"));
  return result;
}

class ScreeningProofTest : public ScreeningTest {
 protected:
  // The session's head and tail lack middle_request. By default it also outgrows its archive.
  TestConnection open_long_session(ByteView middle_request, int request_count = 100) {
    TestConnection connection = open_connection();
    for (int index = 0; index < request_count; ++index)
      connection.exchange_messages(index == 5 ? middle_request : Bytes(50'000, '.'));
    return connection;
  }

  void send_screened(TestConnection& connection, ByteView input) {
    const std::uint64_t count = get_status().counters.screening_count;
    connection.client.send_bytes(input);
    run_until([&] {
      const GuardServiceStatus status = get_status();
      return status.counters.screening_count > count && status.screening_session_count == 0;
    });
  }

  void change_mode(GuardMode mode) {
    settings_.mode = mode;
    require_value(configure_guard({settings_}));
  }
};

TEST_F(ScreeningProofTest, survives_a_change_to_enforce_mode_during_a_background_run) {
  is_screening_automatic_ = false;
  add_filter();
  change_mode(GuardMode::Observe);
  TestConnection connection = open_connection();
  connection.exchange_messages("first");
  const ReplicaRun background_run = take_shared_run();
  change_mode(GuardMode::Enforce);
  connection.client.send_bytes("second");
  const ReplicaRun enforced_run = take_shared_run();
  ASSERT_EQ(get_status().screening_session_count, 1);
  background_run.send_result(make_run_result(screening_wire::CLEAN));
  enforced_run.send_result(make_run_result(screening_wire::CLEAN));
  EXPECT_EQ(connection.service.receive_bytes(6), "second");
}

TEST_F(ScreeningProofTest, serves_input_that_hits_only_because_of_a_gap) {
  replica_model_ = run_reservation_replica;
  TestConnection connection = open_long_session("RESERVE");
  add_filter();
  connection.exchange_messages("PUT");
  EXPECT_EQ(get_status().counters.unscreened_frame_count, 1);
}

TEST_F(ScreeningProofTest, refutes_and_proves_hits_after_a_gap_with_the_archive) {
  replica_model_ = run_reservation_replica;
  TestConnection benign = open_long_session("RESERVE", 20);
  TestConnection attacker = open_long_session("request", 20);
  add_filter(kUncovered);
  benign.exchange_messages("PUT");
  EXPECT_TRUE(is_stopped(attacker, "PUT"));
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningProofTest, blocks_with_the_archive_a_hit_that_the_head_and_tail_hide) {
  replica_model_ = [](const ReplicaRun& run) {
    return contains_text(run, "ARM") ? run_marker_replica(run)
                                     : make_run_result(screening_wire::CLEAN);
  };
  add_filter();
  for (std::uint64_t count = 1; count <= 3; ++count) {
    TestConnection connection = open_long_session("ARM", 20);
    EXPECT_TRUE(is_stopped(connection, "TRIGGER"));
    EXPECT_EQ(get_status().counters.blocked_count, count);
  }
}

TEST_F(ScreeningProofTest, holds_a_hit_after_a_gap_until_the_bug_is_covered) {
  replica_model_ = run_reservation_replica;
  TestConnection connection = open_long_session("RESERVE");
  add_filter(kUncovered);
  ASSERT_TRUE(is_withheld(connection, "PUT"));
  guard_->set_screening_policy(settings_.name, kCovered);
  EXPECT_EQ(connection.service.receive_bytes(3), "PUT");
}

TEST_F(ScreeningProofTest, blocks_in_a_long_session_that_the_shared_replica_has_followed) {
  replica_model_ = run_reservation_replica;
  add_filter();
  TestConnection connection = open_long_session("RESERVE");
  connection.exchange_messages("PUT");
  EXPECT_TRUE(is_stopped(connection, "TRIGGER"));
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningProofTest, serves_a_body_that_would_hit_as_the_start_of_a_session) {
  TestConnection connection = open_long_session("request");
  connection.exchange_messages("DATA");
  replica_model_ = [](const ReplicaRun& run) {
    return contains_text(run, "DATA") ? screening_wire::Result()
                                      : make_run_result(screening_wire::HIT);
  };
  add_filter();
  EXPECT_FALSE(is_stopped(connection, "body"));
}

TEST_F(ScreeningProofTest, serves_a_session_whose_history_ends_a_replica) {
  TestConnection connection = open_connection();
  connection.exchange_messages("RESERVE slowly");
  replica_model_ = [](const ReplicaRun& run) {
    if (!contains_text(run, "slowly")) return run_reservation_replica(run);
    screening_wire::Result result =
        make_run_result(run.is_shared ? screening_wire::TIMEOUT : screening_wire::CLEAN);
    result.set_has_skipped_history(!run.is_shared);
    return result;
  };
  add_filter();
  connection.exchange_messages("request");
  connection.exchange_messages("PUT");
}

TEST_F(ScreeningProofTest, serves_input_that_hits_on_a_reopened_connection) {
  replica_model_ = [](const ReplicaRun&) {
    screening_wire::Result result = make_run_result(screening_wire::HIT);
    result.set_is_reopened(true);
    return result;
  };
  TestConnection connection = open_connection();
  connection.exchange_messages("DATA");
  add_filter();
  connection.exchange_messages("body");
}

TEST_F(ScreeningProofTest, blocks_a_hit_that_a_guess_hides_in_the_shared_replica) {
  replica_model_ = [](const ReplicaRun& run) {
    screening_wire::Result result =
        run.is_shared ? make_run_result(screening_wire::CLEAN) : run_marker_replica(run);
    result.set_has_guesses(run.is_shared);
    return result;
  };
  add_filter();
  TestConnection connection = open_connection();
  connection.exchange_messages("USE 123456");
  EXPECT_TRUE(is_stopped(connection, "TRIGGER"));
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningProofTest, limits_the_literal_runs_of_a_long_session) {
  constexpr int kRequestCount = 300;
  int literal_run_count = 0;
  replica_model_ = [&](const ReplicaRun& run) {
    screening_wire::Result result = run_marker_replica(run);
    result.set_has_guesses(run.is_shared);
    literal_run_count += run.is_shared ? 0 : 1;
    return result;
  };
  settings_.skip_screening = ScreeningSkip::Never;
  require_value(configure_guard({settings_}));
  add_filter();
  TestConnection connection = open_connection();
  for (int count = 0; count < kRequestCount; ++count) connection.exchange_messages("USE 123");
  EXPECT_GT(literal_run_count, 32);
  EXPECT_LT(literal_run_count, kRequestCount / 2);
}

TEST_F(ScreeningProofTest, holds_a_partial_request_that_would_hit_until_its_rest_arrives) {
  replica_model_ = run_line_replica;
  add_filter();
  TestConnection connection = open_connection();
  send_screened(connection, "TRIGGER");
  EXPECT_FALSE(connection.service.has_input());
  connection.client.send_bytes(" is harmless\n");
  EXPECT_EQ(connection.service.receive_bytes(20), "TRIGGER is harmless\n");
  EXPECT_EQ(get_status().counters.blocked_count, 0);
}

TEST_F(ScreeningProofTest, blocks_a_held_partial_request_when_the_stream_ends) {
  replica_model_ = run_line_replica;
  add_filter();
  TestConnection connection = open_connection();
  EXPECT_FALSE(is_stopped(connection, "TRIG"));
  send_screened(connection, "GER");
  connection.client.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "");
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningProofTest, answers_the_line_before_an_unterminated_exploit) {
  replica_model_ = run_line_replica;
  add_filter();
  TestConnection connection = open_connection();
  connection.client.send_bytes("benign\nTRIGGER");
  EXPECT_EQ(connection.service.receive_bytes(7), "benign\n");
  connection.client.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "");
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningProofTest, blocks_an_unterminated_exploit_of_more_segments_than_a_batch_has) {
  replica_model_ = run_semicolon_replica;
  add_filter();
  TestConnection connection = open_connection();
  send_screened(connection, "TRIGGER");
  for (std::size_t index = 0; index < kMaxScreeningBatchFrameCount + 10; ++index)
    send_screened(connection, ".");
  connection.client.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "");
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningProofTest, blocks_an_unterminated_exploit_that_follows_an_answered_request) {
  replica_model_ = run_semicolon_replica;
  add_filter();
  std::uint64_t blocked_count = 0;
  for (const ByteView input : {"benign;TRIGGER\n.", "benign;\nTRIGGER\n...\n...\n...\n."}) {
    TestConnection connection = open_connection();
    connection.client.send_bytes(input);
    ASSERT_EQ(connection.service.receive_bytes(7), "benign;");
    run_until([&] { return get_status().screening_session_count == 0; });
    connection.client.end_output();
    EXPECT_THAT(connection.service.receive_until_end(), testing::Not(HasSubstr("TRIGGER")));
    EXPECT_EQ(get_status().counters.blocked_count, ++blocked_count);
  }
}

TEST_F(ScreeningProofTest, blocks_an_unterminated_exploit_in_the_segment_of_an_answered_body) {
  replica_model_ = run_semicolon_replica;
  add_filter();
  TestConnection connection = open_connection();
  send_unanswered(connection, "STORE 5\r\n");
  connection.client.send_bytes("body;TRIGGER");
  ASSERT_EQ(connection.service.receive_bytes(5), "body;");
  run_until([&] { return get_status().screening_session_count == 0; });
  connection.client.end_output();
  EXPECT_THAT(connection.service.receive_until_end(), testing::Not(HasSubstr("TRIGGER")));
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningProofTest, serves_a_request_whose_start_follows_an_answered_one_and_would_hit) {
  replica_model_ = run_semicolon_replica;
  add_filter();
  TestConnection connection = open_connection();
  connection.client.send_bytes("first;TRIGGER\n.");
  EXPECT_EQ(connection.service.receive_bytes(6), "first;");
  connection.client.send_bytes(";");
  EXPECT_EQ(connection.service.receive_bytes(10), "TRIGGER\n.;");
  EXPECT_EQ(get_status().counters.blocked_count, 0);
}

TEST_F(ScreeningProofTest, releases_waiting_sessions_whose_clients_have_gone) {
  is_screening_automatic_ = false;
  are_isolated_replicas_stalled_ = true;
  settings_.hold_timeout = std::chrono::seconds(1);
  require_value(configure_guard({settings_}));
  add_filter(kUncovered);
  std::vector<TestSocket> services;
  while (services.size() < 400) {
    auto [client, service] = open_connection();
    client.send_bytes("input");
    services.push_back(std::move(service));
  }
  for (TestSocket& service : services) ASSERT_EQ(service.receive_until_end(), "<reset>");
  EXPECT_EQ(get_status().open_session_count, 0);
  EXPECT_EQ(get_status().screening_session_count, 0);
}

TEST_F(ScreeningProofTest, awaits_the_rest_of_a_request_that_the_verifier_proves_at_its_end) {
  replica_model_ = [](const ReplicaRun&) { return screening_wire::Result(); };
  classifier_ = [](const ObservedSession& session) -> ScreeningVerdict {
    if (concatenate_messages(session.messages).ends_with('\n')) return {ScreeningOutcome::Pass};
    return {ScreeningOutcome::BlockAtEndOfInput, kTestBugId};
  };
  add_filter({});
  TestConnection connection = open_connection();
  send_screened(connection, "head");
  connection.client.send_bytes("er\n");
  EXPECT_EQ(connection.service.receive_bytes(7), "header\n");
  EXPECT_EQ(deliver_input("head"), "");
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningProofTest, lets_the_service_answer_an_unscreened_request_before_a_blocked_one) {
  TestConnection connection = open_connection();
  send_unanswered(connection, "slow request\n");
  add_filter();
  connection.client.send_bytes("TRIGGER\n");
  EXPECT_EQ(connection.service.receive_until_end(), "");
  connection.service.send_bytes("reply\n");
  EXPECT_EQ(connection.client.receive_bytes(6), "reply\n");
}

TEST_F(ScreeningProofTest, keeps_a_backlog_of_half_closed_clients_and_warns_of_it) {
  is_screening_automatic_ = false;
  add_filter(kUncovered);
  std::vector<TestConnection> connections;
  while (connections.size() < 200) {
    TestSocket& client = connections.emplace_back(open_connection()).client;
    client.send_bytes("input");
    client.end_output();
  }
  run_until([&] {
    return std::ranges::any_of(get_status().screening_warnings, [](const std::string& warning) {
      return std::ranges::any_of(ByteView("456789"), [&](char digit) {
        return warning.find(std::string("backlog of ") + digit) != std::string::npos;
      });
    });
  });
  is_screening_automatic_ = true;
  for (const ReplicaRun& run : shared_runs_) run.send_result(run_marker_replica(run));
  for (TestConnection& connection : connections)
    ASSERT_EQ(connection.service.receive_until_end(), "input");
}

TEST_F(ScreeningProofTest, warns_of_shed_input_and_names_the_cause) {
  replica_model_ = [](const ReplicaRun&) { return make_run_result(screening_wire::TIMEOUT); };
  settings_.hold_timeout = std::chrono::seconds(2);
  require_value(configure_guard({settings_}));
  add_filter(kUncovered);
  EXPECT_EQ(deliver_input("slow"), "<reset>");
  EXPECT_THAT(get_status().screening_warnings,
              Contains(HasSubstr("input_count=1: they waited for hold_timeout")));
}

TEST_F(ScreeningProofTest, screens_a_backlog_that_the_gate_has_released) {
  is_screening_automatic_ = false;
  are_isolated_replicas_stalled_ = true;
  add_filter();
  close_gate();
  std::vector<TestSocket> clients;
  while (clients.size() < 100) clients.emplace_back(connect_client()).send_bytes("TRIGGER");
  run_until([&] { return get_status().waiting_session_count == clients.size(); });
  open_gate();
  // Other input would have exceeded the budget long before this time.
  const TimePoint end_time = get_current_time() + std::chrono::seconds(3);
  run_until([&] {
    if (!shared_runs_.empty()) take_shared_run().send_result(make_run_result(screening_wire::LOST));
    return get_current_time() > end_time;
  });
  EXPECT_EQ(get_status().counters.frame_count, 0);
}

}  // namespace
}  // namespace tocsin

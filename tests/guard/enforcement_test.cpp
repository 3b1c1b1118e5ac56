#include "guard/inspection/block_statistics.h"
#include "guard/screening/screening_dispatcher.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

class EnforcementTest : public GuardFixture {
 protected:
  EnforcementTest() { settings_.framing = Framing::Line; }

  // Every frame is screened, whatever the filters know, and the test gives each verdict.
  void start_manual_screening() {
    is_screening_automatic_ = false;
    settings_.gate_policy = GatePolicy::Screen;
    start_guard();
    close_gate();
  }
};

TEST_F(EnforcementTest, stops_a_trigger_on_a_connection_that_predates_the_filter) {
  start_guard();
  TestConnection attacker = open_connection("127.0.0.66");
  TestConnection benign = open_connection();
  attacker.exchange_messages("login\n");
  benign.exchange_messages("login\n");
  add_exact_filter({"login\n", "TRIGGER\n"});

  attacker.client.send_bytes("TRIGGER\n");
  EXPECT_EQ(attacker.service.receive_until_end(), "");
  benign.exchange_messages();
  run_until([&] { return !block_events_.empty(); });
  EXPECT_EQ(block_events_[0].bug_id, kTestBugId);
  EXPECT_EQ(block_events_[0].client.address, "127.0.0.66");
  EXPECT_EQ(block_events_[0].sample, "TRIGGER\n");
  EXPECT_FALSE(block_events_[0].is_screened);
}

TEST_F(EnforcementTest, stops_the_last_segment_of_a_trigger_that_began_before_the_filter) {
  settings_.framing = Framing::Stream;
  start_guard();
  auto [client, service] = open_connection();
  client.send_bytes("..TRIG");
  EXPECT_EQ(service.receive_bytes(6), "..TRIG");
  add_exact_filter({"TRIGGER"});
  client.send_bytes("GER");
  EXPECT_EQ(service.receive_until_end(), "");
}

TEST_F(EnforcementTest, stops_a_trigger_that_begins_in_the_last_of_many_segments_before_a_reply) {
  settings_.framing = Framing::Stream;
  start_guard();
  add_exact_filter({"TRIGGER"});
  TestConnection connection = open_connection();
  const auto send_segment = [&](ByteView segment) {
    connection.client.send_bytes(segment);
    connection.service.receive_bytes(segment.size());
  };
  for (std::size_t count = 1; count < settings_.max_session_frame_count; ++count) {
    send_segment(Bytes(16, '.'));
  }
  connection.exchange_messages("\nTRIG");
  send_segment("G");
  connection.client.send_bytes("ER");
  connection.client.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "");
}

TEST_F(EnforcementTest, answers_the_requests_pipelined_before_a_trigger) {
  start_guard();
  add_exact_filter({"TRIGGER\n"});
  auto [client, service] = open_connection();
  client.send_bytes("one\ntwo\nthree\nvariant TRIGGER\nfour\n");
  EXPECT_EQ(service.receive_until_end(), "one\ntwo\nthree\n");
  client.send_bytes("unread input would reset the connection\n");
  service.send_bytes("1\n2\n3\n");
  service.close();
  EXPECT_EQ(client.receive_until_end(), "1\n2\n3\n");
  EXPECT_EQ(get_status().counters.blocked_count, 1U);
}

TEST_F(EnforcementTest, stops_an_unterminated_trigger_at_the_end_of_the_stream) {
  start_guard();
  add_exact_filter({"TRIGGER\n"});
  auto [client, service] = open_connection();
  client.send_bytes("one\nTRIGGER");
  client.end_output();
  EXPECT_EQ(service.receive_until_end(), "one\n");
}

TEST_F(EnforcementTest, serves_a_trigger_after_its_filter_is_removed) {
  start_guard();
  add_exact_filter({"TRIGGER\n"});
  guard_->remove_filter(settings_.name, kTestBugId);
  get_status();
  open_connection().exchange_messages("TRIGGER\n");
}

TEST_F(EnforcementTest, screens_pipelined_frames_as_one_batch) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\nb\nc\n");
  const ScreeningCall call = take_screening_call();
  EXPECT_EQ(call.session.messages, (Session{"a\n", "b\n", "c\n"}));
  EXPECT_FALSE(service.has_input());
  call.send_verdict({ScreeningOutcome::Pass});
  EXPECT_EQ(service.receive_bytes(6), "a\nb\nc\n");
  EXPECT_EQ(get_status().counters.screening_count, 1U);
  EXPECT_EQ(get_status().counters.screened_frame_count, 3U);
}

TEST_F(EnforcementTest, does_not_apply_a_verdict_to_input_that_arrived_after_the_request) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\n");
  const ScreeningCall call = take_screening_call();
  client.send_bytes("b\n");
  call.send_verdict({ScreeningOutcome::Pass});
  EXPECT_EQ(take_screening_call().session.messages, (Session{"a\n", "b\n"}));
  EXPECT_EQ(service.receive_bytes(2), "a\n");
  EXPECT_FALSE(service.has_input());
}

TEST_F(EnforcementTest, judges_a_passed_frame_by_a_filter_that_arrives_while_the_gate_holds_it) {
  is_screening_automatic_ = false;
  start_guard();
  add_exact_filter({"other\n"});
  auto [client, service] = open_connection();
  client.send_bytes("TRIGGER\n");
  client.end_output();
  const ScreeningCall call = take_screening_call();
  close_gate();
  call.send_verdict({ScreeningOutcome::Pass});
  add_exact_filter({"TRIGGER\n"});
  open_gate();
  EXPECT_EQ(service.receive_until_end(), "");
}

TEST_F(EnforcementTest, screens_a_frame_again_that_passed_on_the_previous_build) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("TRIGGER\n");
  client.end_output();
  const ScreeningCall call = take_screening_call();
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  service.close();
  run_until([&] { return get_status().counters.connect_failure_count == 1; });
  call.send_verdict({ScreeningOutcome::Pass});

  is_screening_automatic_ = true;
  guard_->discard_verdicts(settings_.name);
  guard_->set_backend(settings_.name, backend_);
  EXPECT_EQ(accept_from_guard().receive_until_end(), "");
}

TEST_F(EnforcementTest, forwards_a_frame_whose_proof_arrives_after_a_change_to_observe_mode) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\n");
  const ScreeningCall call = take_screening_call();
  settings_.mode = GuardMode::Observe;
  require_value(configure_guard({settings_}));
  call.send_verdict({ScreeningOutcome::Block, kTestBugId});
  EXPECT_EQ(service.receive_bytes(2), "a\n");
}

TEST_F(EnforcementTest, keeps_the_delay_after_an_inconclusive_screening_despite_other_traffic) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\n");
  const ScreeningCall call = take_screening_call();
  const TimePoint verdict_time = get_current_time();
  call.send_verdict({ScreeningOutcome::Inconclusive});
  get_status();
  service.send_bytes("output");
  take_screening_call();
  EXPECT_GE(to_milliseconds(get_current_time() - verdict_time), 100);
}

TEST_F(EnforcementTest, returns_to_large_batches_after_a_series_of_halvings) {
  start_manual_screening();
  TestConnection connection = open_connection();
  connection.client.send_bytes(Bytes(1000, '\n'));
  for (std::size_t count = kMaxScreeningBatchFrameCount; count > 1; count /= 2) {
    take_screening_call().send_verdict({ScreeningOutcome::EndedEarly});
  }
  is_screening_automatic_ = true;
  EXPECT_EQ(connection.service.receive_bytes(1000), Bytes(1000, '\n'));
  EXPECT_LE(get_status().counters.screening_count, 24U);
}

TEST_F(EnforcementTest, serves_input_after_many_inconclusive_screenings) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\n");
  for (int attempt = 0; attempt < 4; ++attempt) {
    take_screening_call();  // Discarding the call reports Inconclusive.
  }
  const ScreeningCall call = take_screening_call();
  EXPECT_FALSE(service.has_input());
  call.send_verdict({ScreeningOutcome::Pass});
  EXPECT_EQ(service.receive_bytes(2), "a\n");
}

TEST_F(EnforcementTest, never_forwards_input_whose_screening_is_inconclusive) {
  settings_.hold_timeout = std::chrono::seconds(1);
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\n");
  run_until([&] {
    screening_calls_.clear();
    return get_status().counters.hold_timeout_count == 1;
  });
  EXPECT_EQ(service.receive_until_end(), "<reset>");
  EXPECT_EQ(get_status().counters.blocked_count, 0U);
}

TEST_F(EnforcementTest, screens_a_request_at_once_during_a_flood_of_exploits_from_its_address) {
  start_manual_screening();
  std::vector<TestConnection> connections;
  const auto send_request = [&](ByteView request) {
    connections.push_back(open_connection());
    connections.back().client.send_bytes(request);
  };
  send_request("a long TRIGGER\n");
  take_screening_call().send_verdict({ScreeningOutcome::Block, kTestBugId});
  run_until([&] { return get_status().counters.blocked_count == 1; });
  for (int index = 0; index < 10; ++index) send_request("a long TRIGGER\n");
  run_until([&] { return get_status().screening_session_count == 10; });
  send_request("a\n");
  run_until([&] { return screening_calls_.size() == 2; });
  EXPECT_EQ(screening_calls_.back().session.messages, Session{"a\n"});
}

TEST_F(EnforcementTest, screens_only_other_requests_during_the_backoff_after_an_exploit) {
  start_manual_screening();
  std::array connections{open_connection(), open_connection(), open_connection()};
  connections[0].client.send_bytes("a long TRIGGER\n");
  take_screening_call().send_verdict({ScreeningOutcome::Block, kTestBugId, std::chrono::hours(1)});
  run_until([&] { return get_status().counters.blocked_count == 1; });
  connections[1].client.send_bytes("a long TRIGGER\n");
  run_until([&] { return get_status().screening_session_count == 1; });
  connections[2].client.send_bytes("a\n");
  EXPECT_EQ(take_screening_call().session.messages, Session{"a\n"});
}

TEST_F(EnforcementTest, proof_about_a_batch_does_not_delay_frames_like_its_first) {
  start_manual_screening();
  TestConnection connection = open_connection();
  connection.client.send_bytes("a\na long TRIGGER\n");
  take_screening_call().send_verdict({ScreeningOutcome::Block, kTestBugId, std::chrono::hours(1)});
  EXPECT_EQ(take_screening_call().session.messages, Session{"a\n"});
}

TEST_F(EnforcementTest, screens_again_without_a_history_that_ends_the_replay_early) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\nb\n");
  const std::vector<std::pair<Session, ScreeningOutcome>> expected_calls = {
      {{"a\n", "b\n"}, ScreeningOutcome::EndedEarly},
      {{"a\n"}, ScreeningOutcome::Pass},
      {{"a\n", "b\n"}, ScreeningOutcome::EndedEarly},
      {{"b\n"}, ScreeningOutcome::Block}};
  for (const auto& [expected_messages, outcome] : expected_calls) {
    const ScreeningCall call = take_screening_call();
    EXPECT_EQ(call.session.messages, expected_messages);
    call.send_verdict({outcome});
  }
  EXPECT_EQ(service.receive_until_end(), "a\n");
}

TEST_F(EnforcementTest, bounds_outstanding_screening_and_serves_a_proven_attacker_last) {
  start_manual_screening();
  std::vector<TestConnection> connections;
  for (int index = 0; index < 11; ++index) {
    connections.push_back(open_connection(index < 10 ? "127.0.0.66" : "127.0.0.2"));
    connections.back().client.send_bytes("input\n");
    run_until([&] { return get_status().screening_session_count == connections.size(); });
  }
  ASSERT_EQ(screening_calls_.size(), ScreeningDispatcher::kMaxOutstandingCount);
  take_screening_call().send_verdict({ScreeningOutcome::Block, kTestBugId});
  run_until([&] { return screening_calls_.size() == ScreeningDispatcher::kMaxOutstandingCount; });
  EXPECT_EQ(screening_calls_.back().session.client.address, "127.0.0.2");
}

TEST_F(EnforcementTest, screens_the_head_and_tail_of_a_session_that_outgrew_the_log) {
  start_manual_screening();
  open_gate();
  TestConnection connection = open_connection();
  connection.exchange_messages("login\n");
  Bytes requests;
  for (int index = 0; index < 5000; ++index) requests += fmt::format("get {}\n", index);
  connection.exchange_messages(requests);
  close_gate();

  connection.client.send_bytes("last\n");
  const ScreeningCall call = take_screening_call();
  const Session& messages = call.session.messages;
  EXPECT_TRUE(call.session.is_truncated);
  EXPECT_LT(messages.size(), 400U);
  EXPECT_EQ(messages.front(), "login\n");
  EXPECT_EQ(Session(messages.end() - 2, messages.end()), (Session{"get 4999\n", "last\n"}));
  call.send_verdict({ScreeningOutcome::Pass});
  EXPECT_EQ(connection.service.receive_bytes(5), "last\n");
}

TEST_F(EnforcementTest, serves_a_session_whose_joined_head_and_tail_form_a_trigger) {
  settings_.framing = Framing::Stream;
  settings_.max_session_bytes = 4096;
  settings_.max_frame_bytes = 1024;
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages(Bytes(500, '.') + "TRIG");
  connection.exchange_messages(Bytes(500, '.'));
  for (int index = 0; index < 20; ++index) connection.exchange_messages("GER" + Bytes(500, '.'));
  ASSERT_EQ(judge_by_marker(get_recent_sessions().at(0)).outcome, ScreeningOutcome::Block);

  add_exact_filter({"TRIGGER"});
  connection.exchange_messages();
  connection.client.send_bytes("TRIGGER");
  EXPECT_EQ(connection.service.receive_until_end(), "");
}

TEST_F(EnforcementTest, counts_every_hit_and_bounds_events_clients_and_samples) {
  start_guard();
  add_exact_filter({"TRIGGER\n"});
  const TimePoint start_time = get_current_time();
  for (int index = 1; index <= 200; ++index) {
    connect_client(fmt::format("127.0.1.{}", index)).send_bytes("TRIGGER\n");
  }
  run_until([&] { return get_status().counters.blocked_count == 200; });
  const auto window_count = (get_current_time() - start_time) / std::chrono::seconds(1) + 1;
  EXPECT_LE(block_events_.size(), window_count * BlockStatistics::kMaxEventsPerSecond);

  std::vector<FilterHits> hits;
  guard_->get_filter_hits(settings_.name,
                          [&](const auto& result) { hits = require_value(result); });
  run_until([&] { return !hits.empty(); });
  EXPECT_EQ(hits[0].hit_count, 200U);
  EXPECT_EQ(hits[0].clients.size(), BlockStatistics::kMaxClientCount);
  EXPECT_EQ(hits[0].samples.size(), BlockStatistics::kMaxSampleCount);
}

TEST_F(EnforcementTest, forwards_and_counts_in_observe_mode) {
  settings_.mode = GuardMode::Observe;
  start_guard();
  add_exact_filter({"TRIGGER\n"});
  close_gate();
  open_connection().exchange_messages("TRIGGER\n");
  open_connection().exchange_messages("variant TRIGGER\n");
  run_until([&] { return block_events_.size() == 2; });
  EXPECT_TRUE(block_events_[1].is_forwarded);
  const GuardCounters counters = get_status().counters;
  EXPECT_EQ(counters.would_block_count, 2U);
  EXPECT_EQ(counters.would_screen_count, 1U);
  EXPECT_EQ(counters.would_hold_count, 2U);
  EXPECT_EQ(counters.blocked_count, 0U);
}

TEST_F(EnforcementTest, counts_proofs_from_a_bounded_backlog_in_observe_mode) {
  settings_.mode = GuardMode::Observe;
  is_screening_automatic_ = false;
  start_guard();
  add_exact_filter({"TRIGGER\n"});
  constexpr std::size_t kCapacity =
      ScreeningDispatcher::kMaxOutstandingCount + ScreeningDispatcher::kMaxBackgroundCount;
  for (std::size_t count = 0; count < kCapacity + 5; ++count) {
    open_connection().exchange_messages("variant TRIGGER\n");
  }
  EXPECT_EQ(get_status().screening_session_count, kCapacity);
  for (std::size_t count = 0; count < kCapacity; ++count) {
    take_screening_call().send_verdict({ScreeningOutcome::Block, kTestBugId});
  }
  EXPECT_EQ(get_status().counters.would_block_count, kCapacity);
}

}  // namespace
}  // namespace tocsin

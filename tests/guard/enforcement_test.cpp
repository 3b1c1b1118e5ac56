#include "guard/inspection/block_statistics.h"
#include "guard/screening/screening_pipeline.h"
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
  // Like the service below, the replica does not answer the first segment.
  replica_model_ = [](const ReplicaRun& run) {
    screening_wire::Result result = run_marker_replica(run);
    result.set_has_reply(run.completes_text("TRIGGER"));
    return result;
  };
  start_guard();
  auto [client, service] = open_connection();
  client.send_bytes("..TRIG");
  EXPECT_EQ(service.receive_bytes(6), "..TRIG");
  add_exact_filter({"TRIGGER"});
  client.send_bytes("GER");
  EXPECT_EQ(service.receive_until_end(), "<reset>");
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
  const ReplicaRun call = take_shared_run();
  EXPECT_EQ(call.messages, Session{"a\nb\nc\n"});
  EXPECT_FALSE(service.has_input());
  call.send_result(make_run_result(screening_wire::CLEAN));
  EXPECT_EQ(service.receive_bytes(6), "a\nb\nc\n");
  EXPECT_EQ(get_status().counters.screening_count, 1U);
  EXPECT_EQ(get_status().counters.screened_frame_count, 3U);
}

TEST_F(EnforcementTest, does_not_apply_a_verdict_to_input_that_arrived_after_the_request) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\n");
  const ReplicaRun call = take_shared_run();
  client.send_bytes("b\n");
  call.send_result(make_run_result(screening_wire::CLEAN));
  EXPECT_EQ(take_shared_run().messages, (Session{"a\n", "b\n"}));
  EXPECT_EQ(service.receive_bytes(2), "a\n");
  EXPECT_FALSE(service.has_input());
}

TEST_F(EnforcementTest,
       classifies_a_passed_frame_by_a_filter_that_arrives_while_the_gate_holds_it) {
  is_screening_automatic_ = false;
  start_guard();
  add_exact_filter({"other\n"});
  auto [client, service] = open_connection();
  client.send_bytes("TRIGGER\n");
  client.end_output();
  const ReplicaRun call = take_shared_run();
  close_gate();
  call.send_result(make_run_result(screening_wire::CLEAN));
  add_exact_filter({"TRIGGER\n"});
  open_gate();
  EXPECT_EQ(service.receive_until_end(), "");
}

TEST_F(EnforcementTest, screens_a_frame_again_that_passed_on_the_previous_build) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("TRIGGER\n");
  client.end_output();
  const ReplicaRun call = take_shared_run();
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  service.close();
  run_until([&] { return get_status().counters.connect_failure_count == 1; });
  call.send_result(make_run_result(screening_wire::CLEAN));

  is_screening_automatic_ = true;
  guard_->discard_verdicts(settings_.name);
  guard_->set_backend(settings_.name, backend_);
  EXPECT_EQ(accept_from_guard().receive_until_end(), "");
}

TEST_F(EnforcementTest, forwards_a_frame_whose_proof_arrives_after_a_change_to_observe_mode) {
  start_manual_screening();
  auto [client, service] = open_connection();
  client.send_bytes("a\n");
  const ReplicaRun call = take_shared_run();
  settings_.mode = GuardMode::Observe;
  require_value(configure_guard({settings_}));
  call.send_result(make_run_result(screening_wire::HIT));
  EXPECT_EQ(service.receive_bytes(2), "a\n");
}

TEST_F(EnforcementTest, returns_to_large_batches_after_a_series_of_halvings) {
  start_manual_screening();
  is_screening_automatic_ = true;
  replica_model_ = [](const ReplicaRun& run) {
    return make_run_result(run.history_bytes == 0 ? screening_wire::CRASH : screening_wire::CLEAN);
  };
  TestConnection connection = open_connection();
  connection.client.send_bytes(Bytes(1000, '\n'));
  EXPECT_EQ(connection.service.receive_bytes(1000), Bytes(1000, '\n'));
  EXPECT_LE(get_status().counters.screening_count, 24U);
}

TEST_F(EnforcementTest, serves_input_after_inconclusive_classifications_with_delays_between_them) {
  start_manual_screening();
  is_screening_automatic_ = true;
  replica_model_ = [](const ReplicaRun&) { return make_run_result(screening_wire::CRASH); };
  std::vector<TimePoint> call_times;
  classifier_ = [&](const ObservedSession&) {
    call_times.push_back(get_current_time());
    return call_times.size() < 4 ? ScreeningVerdict() : ScreeningVerdict{ScreeningOutcome::Pass};
  };
  TestConnection connection = open_connection();
  connection.exchange_messages();
  ASSERT_EQ(call_times.size(), 4);
  EXPECT_GE(to_milliseconds(call_times[1] - call_times[0]), 100);
}

TEST_F(EnforcementTest, never_forwards_a_crashing_input_whose_classification_is_inconclusive) {
  settings_.hold_timeout = std::chrono::seconds(1);
  start_manual_screening();
  is_screening_automatic_ = true;
  replica_model_ = [](const ReplicaRun&) { return make_run_result(screening_wire::CRASH); };
  classifier_ = [](const ObservedSession&) { return ScreeningVerdict(); };
  auto [client, service] = open_connection();
  client.send_bytes("a\n");
  EXPECT_EQ(service.receive_until_end(), "<reset>");
  EXPECT_EQ(get_status().counters.hold_timeout_count, 1U);
  EXPECT_EQ(get_status().counters.blocked_count, 0U);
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
  const ReplicaRun call = take_shared_run();
  const Bytes input = concatenate_messages(call.messages);
  EXPECT_LT(input.size(), 4000U);
  EXPECT_TRUE(input.starts_with("login\n"));
  EXPECT_TRUE(input.ends_with("get 4999\nlast\n"));
  call.send_result(make_run_result(screening_wire::CLEAN));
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
  ASSERT_EQ(classify_by_marker(get_recent_sessions().at(0)).outcome, ScreeningOutcome::Block);

  add_exact_filter({"TRIGGER"});
  connection.exchange_messages();
  // The history is erased now, so the hit is no proof. The bug is uncovered, so it may not pass.
  connection.client.send_bytes("TRIGGER");
  run_until([&] { return get_status().counters.inconclusive_count == 1; });
  EXPECT_FALSE(connection.service.has_input());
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

TEST_F(EnforcementTest, credits_suppressed_events_to_their_own_client) {
  start_guard();
  add_exact_filter({"TRIGGER\n"});
  for (int index = 0; index <= 60; ++index)
    connect_client(index < 60 ? "127.0.1.1" : "127.0.1.2").send_bytes("TRIGGER\n");
  run_until([&] {
    std::map<std::string, std::uint64_t> counts;
    for (const BlockEvent& event : block_events_)
      counts[event.client.address] += 1 + event.suppressed_count;
    return counts["127.0.1.1"] == 60 && counts["127.0.1.2"] == 1;
  });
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
  constexpr std::size_t kCapacity = ScreeningPipeline::kMaxBackgroundJobCount;
  for (std::size_t count = 0; count < kCapacity + 5; ++count) {
    open_connection().exchange_messages("variant TRIGGER\n");
  }
  EXPECT_EQ(get_status().screening_session_count, kCapacity);
  for (std::size_t count = 0; count < kCapacity; ++count) {
    take_shared_run().send_result(make_run_result(screening_wire::HIT));
  }
  run_until([&] { return get_status().counters.would_block_count == kCapacity; });
}

}  // namespace
}  // namespace tocsin

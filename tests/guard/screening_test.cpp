#include "guard/screening/screening_pipeline.h"
#include "tests/guard/screening_fixture.h"

namespace tocsin {
namespace {

constexpr std::size_t kUploadBytes = 600'000;

TEST_F(ScreeningTest, keeps_its_screeners_for_a_new_filter_until_the_agent_restarts_them) {
  add_filter();
  open_connection().exchange_messages();
  const std::size_t screener_count = screeners_.size();
  guard_->add_filter(settings_.name, BugId{{2}}, encoded_filter_, {});
  get_status();
  // These replicas lack the new bug's checks.
  replica_model_ = [](const ReplicaRun& /*run*/) { return make_run_result(screening_wire::CLEAN); };
  EXPECT_THAT(deliver_input("TRIGGER\n"), testing::Not(testing::HasSubstr("TRIGGER")));
  EXPECT_EQ(screeners_.size(), screener_count);
  guard_->discard_verdicts(settings_.name);
  get_status();
  open_connection().exchange_messages();
  EXPECT_GT(screeners_.size(), screener_count);
}

TEST_F(ScreeningTest, starts_no_screener_until_input_needs_one) {
  open_connection().exchange_messages();
  get_status();
  add_filter();
  EXPECT_EQ(screeners_.size(), 0);
  open_connection().exchange_messages();
  EXPECT_EQ(screeners_.size(), 1);
}

TEST_F(ScreeningTest, runs_each_frame_of_a_long_session_once) {
  std::size_t run_count = 0;
  replica_model_ = [&](const ReplicaRun& run) {
    EXPECT_EQ(run.messages.size(), ++run_count);
    return make_run_result(screening_wire::CLEAN);
  };
  add_filter();
  TestConnection connection = open_connection();
  for (int index = 0; index < 1000; ++index) connection.exchange_messages();
  EXPECT_EQ(run_count, 1000);
}

TEST_F(ScreeningTest, passes_input_that_hits_only_in_reused_replicas) {
  replica_model_ = [](const ReplicaRun& run) {
    return make_run_result(run.is_fresh ? screening_wire::CLEAN : screening_wire::HIT);
  };
  add_filter();
  // More than the budget for confirmations.
  for (int index = 0; index < 100; ++index) ASSERT_EQ(deliver_input("benign"), "benign");
  EXPECT_EQ(get_status().counters.blocked_count, 0);
}

TEST_F(ScreeningTest, blocks_an_exploit_that_spans_two_connections_of_one_client) {
  replica_model_ = [](const ReplicaRun& run) {
    const bool is_armed = run.is_shared || run.other_input == "arm";
    return make_run_result(is_armed && run.completes_text("fire") ? screening_wire::HIT
                                                                  : screening_wire::CLEAN);
  };
  add_filter();
  EXPECT_EQ(deliver_input("arm", "127.0.0.66"), "arm");
  EXPECT_EQ(deliver_input("fire", "127.0.0.66"), "");
  EXPECT_EQ(deliver_input("fire", "127.0.0.2"), "fire");
}

TEST_F(ScreeningTest, passes_a_timeout_only_if_covered_and_for_an_attacker_until_a_live_hit) {
  replica_model_ = [](const ReplicaRun& run) {
    return run.completes_text("slow") ? make_run_result(screening_wire::TIMEOUT)
                                      : run_marker_replica(run);
  };
  add_filter(kUncovered);
  TestConnection connection = open_connection();
  EXPECT_TRUE(is_withheld(connection, "slow"));
  add_filter(kCovered);
  EXPECT_EQ(connection.service.receive_bytes(4), "slow");
  EXPECT_EQ(deliver_input("TRIGGER"), "");
  EXPECT_EQ(deliver_input("slow"), "slow");
  add_filter({.is_covered = true, .is_checked = true, .has_live_hit = true});
  TestConnection attacker = open_connection();
  EXPECT_TRUE(is_withheld(attacker, "slow"));
  replica_model_ = run_marker_replica;
  EXPECT_EQ(attacker.service.receive_bytes(4), "slow");
  const GuardCounters counters = get_status().counters;
  EXPECT_EQ(counters.shed_count, 0);
  EXPECT_EQ(counters.unscreened_frame_count, 2);
  EXPECT_EQ(counters.blocked_count, 1);
}

screening_wire::Result make_discarded_result() {
  screening_wire::Result result = make_run_result(screening_wire::CLEAN);
  result.set_is_refused(true);
  result.set_has_discarded_input(true);
  return result;
}

TEST_F(ScreeningTest, treats_input_that_every_replica_discards_as_unscreened) {
  replica_model_ = [](const ReplicaRun&) { return make_discarded_result(); };
  add_filter(kUncovered);
  TestConnection connection = open_connection();
  EXPECT_TRUE(is_withheld(connection, "unread"));
  add_filter(kCovered);
  EXPECT_EQ(connection.service.receive_bytes(6), "unread");
  const GuardCounters counters = get_status().counters;
  EXPECT_EQ(counters.shed_count, 0);
  EXPECT_EQ(counters.unscreened_frame_count, 1);
  EXPECT_EQ(counters.blocked_count, 0);
}

TEST_F(ScreeningTest, repeats_each_run_whose_input_was_discarded) {
  std::size_t run_count = 0;
  replica_model_ = [&](const ReplicaRun& run) {
    return ++run_count % 3 == 0 ? run_marker_replica(run) : make_discarded_result();
  };
  add_filter();
  EXPECT_EQ(deliver_input("TRIGGER"), "");
  EXPECT_EQ(deliver_input("benign"), "benign");
  EXPECT_EQ(get_status().counters.blocked_count, 1);
}

TEST_F(ScreeningTest, holds_a_hit_whose_input_fresh_replicas_discard) {
  replica_model_ = [](const ReplicaRun& run) {
    return run.is_fresh ? make_discarded_result() : run_marker_replica(run);
  };
  add_filter();
  TestConnection connection = open_connection();
  EXPECT_TRUE(is_withheld(connection, "TRIGGER"));
}

TEST_F(ScreeningTest, blocks_only_after_a_hit_in_a_fresh_replica_and_needs_no_other_run) {
  std::size_t fresh_run_count = 0;
  std::size_t run_count = 0;
  replica_model_ = [&](const ReplicaRun& run) {
    fresh_run_count += run.is_fresh ? 1 : 0;
    ++run_count;
    return run_marker_replica(run);
  };
  add_filter();
  for (int index = 0; index < 220; ++index)
    ASSERT_EQ(deliver_input("TRIGGER " + std::to_string(index)), "");
  EXPECT_EQ(get_status().counters.blocked_count, fresh_run_count);
  EXPECT_EQ(run_count, 2 * fresh_run_count);
}

TEST_F(ScreeningTest, serves_benign_input_after_a_flood_has_corrupted_every_reused_replica) {
  bool is_corrupted = false;
  replica_model_ = [&](const ReplicaRun& run) {
    return is_corrupted && !run.is_fresh ? make_run_result(screening_wire::HIT)
                                         : run_marker_replica(run);
  };
  add_filter();
  for (int index = 0; index < 200; ++index) ASSERT_EQ(deliver_input("PUT TRIGGER"), "");
  is_corrupted = true;
  for (int index = 0; index < 50; ++index) {
    ASSERT_EQ(deliver_input("PUT TRIGGEX"), "PUT TRIGGEX");
    ASSERT_EQ(deliver_input("PUT TRIGGER"), "");
  }
}

TEST_F(ScreeningTest, serves_an_attacking_address_while_its_variants_await_their_proof) {
  add_filter();
  TestConnection benign = open_connection();
  std::vector<TestConnection> variants;
  while (variants.size() < 300) variants.push_back(open_connection());
  ASSERT_EQ(deliver_input("TRIGGER"), "");
  are_isolated_replicas_stalled_ = true;
  for (TestConnection& variant : variants) variant.client.send_bytes("TRIGGER");
  run_until([&] { return !get_status().screening_warnings.empty(); });
  benign.exchange_messages();
  const GuardCounters counters = get_status().counters;
  EXPECT_EQ(counters.blocked_count, 1);
  EXPECT_EQ(counters.shed_count, 0);
  EXPECT_EQ(counters.frame_count, 1);
}

TEST_F(ScreeningTest, passes_a_backlog_unscreened_except_for_an_attacker) {
  add_filter();
  TestConnection attacker = open_connection("127.0.66.1");
  ASSERT_EQ(deliver_input("TRIGGER", "127.0.66.1"), "");
  TestConnection known = open_connection();
  for (std::size_t count = 0; count < AddressTable::kMinKnownInputCount; ++count)
    known.exchange_messages();
  is_screening_automatic_ = false;
  are_isolated_replicas_stalled_ = true;
  attacker.client.send_bytes("input");
  std::vector<TestConnection> connections;
  while (connections.size() < 32)
    connections.emplace_back(open_connection()).client.send_bytes("input");
  for (TestConnection& connection : connections)
    ASSERT_EQ(connection.service.receive_bytes(5), "input");
  EXPECT_EQ(get_status().counters.unscreened_frame_count, connections.size());
  EXPECT_FALSE(attacker.service.has_input());
}

TEST_F(ScreeningTest, delays_the_connections_of_an_attacker_whose_variants_occupy_the_service) {
  add_filter();
  TestConnection benign = open_connection();
  benign.exchange_messages();
  ASSERT_EQ(deliver_input("TRIGGER", "127.0.66.1"), "");
  are_isolated_replicas_stalled_ = true;
  std::vector<TestSocket> variants;
  run_until([&] {
    benign.exchange_messages();
    if (variants.size() < 200)
      variants.emplace_back(connect_client("127.0.66.1")).send_bytes("TRIGGER");
    return variants.size() == 200 && !get_status().screening_warnings.empty();
  });
  EXPECT_LT(get_status().open_session_count, 100);
}

TEST_F(ScreeningTest, has_the_agent_classify_all_input_while_a_bug_has_no_check) {
  replica_model_ = [](const ReplicaRun&) { return make_run_result(screening_wire::CLEAN); };
  add_filter({});
  for (int index = 0; index < 300; ++index) ASSERT_EQ(deliver_input("benign"), "benign");
  EXPECT_EQ(deliver_input("TRIGGER"), "");
}

TEST_F(ScreeningTest, blocks_a_crash_only_if_the_agent_proves_a_violation) {
  replica_model_ = [](const ReplicaRun&) { return make_run_result(screening_wire::CRASH); };
  add_filter();
  EXPECT_EQ(deliver_input("plain crash"), "plain crash");
  EXPECT_EQ(deliver_input("TRIGGER"), "");
}

TEST_F(ScreeningTest, resets_instead_of_ending_a_stream_whose_earlier_input_is_an_exploit) {
  replica_model_ = [](const ReplicaRun&) { return make_run_result(screening_wire::HIT); };
  TestConnection connection = open_connection();
  send_unanswered(connection, "unterminated");
  add_filter();
  connection.client.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
}

TEST_F(ScreeningTest, forwards_a_batch_only_after_the_service_has_read_the_previous_one) {
  TOCSIN_SKIP_ON_WINDOWS("the guard cannot see the service's receive queue");
  add_filter();
  auto [client, service] = open_connection();
  client.send_bytes("first");
  run_until([&] { return get_status().counters.frame_count == 1; });
  client.send_bytes("second");
  run_until([&] { return get_status().waiting_session_count == 1; });
  EXPECT_EQ(service.receive_datagram(), "first");
  EXPECT_EQ(service.receive_datagram(), "second");
}

TEST_F(ScreeningTest, blocks_a_trigger_that_spans_replies_after_long_unanswered_input) {
  std::vector<TestConnection> connections;
  for (const std::size_t answered_bytes : {1, 150'000, 262'144}) {
    for (const std::size_t total_bytes : {524'283, 524'284, 524'285, 524'286, 600'000, 3'000'000}) {
      TestConnection& connection = connections.emplace_back(open_connection());
      send_unanswered(connection, Bytes(answered_bytes - 1, '.'));
      connection.exchange_messages(".");
      send_unanswered(connection, Bytes(total_bytes - answered_bytes, '.') + "TR");
      connection.exchange_messages("I");
    }
  }
  add_filter();
  for (TestConnection& connection : connections) {
    for (const ByteView fragment : {"G", "G", "E"}) connection.exchange_messages(fragment);
    EXPECT_TRUE(is_stopped(connection, "R"));
  }
  EXPECT_EQ(get_status().counters.blocked_count, connections.size());
}

TEST_F(ScreeningTest, blocks_a_trigger_whose_fragments_cross_max_session_bytes) {
  const Bytes padding(6000, '-');
  replica_model_ = [&](const ReplicaRun& run) {
    return make_run_result(run.completes_text('<' + padding + '>') ? screening_wire::HIT
                                                                   : screening_wire::CLEAN);
  };
  std::vector<TestConnection> connections;
  for (const ByteView reply : {"", "reply"}) {
    for (std::size_t free_bytes = 0; free_bytes < padding.size(); free_bytes += 1000) {
      TestConnection& connection = connections.emplace_back(open_connection());
      send_unanswered(connection, Bytes(524'287 - free_bytes, '.'));
      reply.empty() ? send_unanswered(connection, "<") : connection.exchange_messages("<", reply);
      send_unanswered(connection, padding, 20);
    }
  }
  add_filter();
  for (TestConnection& connection : connections) EXPECT_TRUE(is_stopped(connection, ">"));
}

// A service that ignores the kUploadBytes after "PUT", and is silent until it has them.
screening_wire::Result run_upload_replica(const ReplicaRun& run) {
  Bytes input = concatenate_messages(run.messages);
  if (input.starts_with("PUT") && input.size() < 3 + kUploadBytes) return {};
  if (input.starts_with("PUT")) input.erase(0, 3 + kUploadBytes);
  return run_marker_replica({.messages = {input}});
}

TEST_F(ScreeningTest, classifies_the_request_after_an_upload_that_predates_the_filter) {
  replica_model_ = run_upload_replica;
  std::array connections{open_connection(), open_connection()};
  for (TestConnection& connection : connections) {
    send_unanswered(connection, "PUT" + Bytes(kUploadBytes - 4, '.'));
    connection.exchange_messages("TRIG");
  }
  add_filter();
  EXPECT_FALSE(is_stopped(connections[0], "GER"));
  EXPECT_TRUE(is_stopped(connections[1], "TRIGGER"));
}

TEST_F(ScreeningTest, stops_a_trigger_in_a_request_that_exceeds_max_session_bytes) {
  replica_model_ = run_upload_replica;
  add_filter();
  TestConnection connection = open_connection();
  send_unanswered(connection, "PUT" + Bytes(kUploadBytes, '.'));
  EXPECT_TRUE(is_stopped(connection, "TRIGGER"));
}

TEST_F(ScreeningTest, continues_a_session_after_its_screener_has_died) {
  add_filter();
  TestConnection connection = open_connection();
  connection.exchange_messages("TR");
  screeners_.clear();
  connection.exchange_messages("IG");
  EXPECT_TRUE(is_stopped(connection, "GER"));
}

TEST_F(ScreeningTest, repeats_a_run_that_was_built_for_a_replica_that_has_since_ended) {
  is_screening_automatic_ = false;
  add_filter();
  std::array connections{open_connection(), open_connection()};
  connections[0].client.send_bytes("crash");
  const ReplicaRun first_run = take_shared_run();
  connections[1].client.send_bytes("TRIGGER");
  const ReplicaRun stale_run = take_shared_run();
  first_run.send_result(make_run_result(screening_wire::CRASH));
  stale_run.send_result(make_run_result(screening_wire::CLEAN));
  EXPECT_EQ(connections[1].service.receive_until_end(), "");
}

TEST_F(ScreeningTest, screens_in_isolation_while_the_shared_replica_is_stalled) {
  is_screening_automatic_ = false;
  add_filter();
  EXPECT_EQ(deliver_input("benign"), "benign");
  EXPECT_EQ(deliver_input("TRIGGER"), "");
  EXPECT_EQ(get_status().counters.unscreened_frame_count, 0);
}

TEST_F(ScreeningTest, accepts_the_late_result_of_a_shared_replica_until_another_has_started) {
  is_screening_automatic_ = false;
  should_start_screener_ = [this] { return screeners_.empty(); };
  add_filter();
  TestConnection connection = open_connection();
  connection.client.send_bytes("benign");
  const ReplicaRun run = take_shared_run();
  run_until([&] { return !unready_screener_sockets_.empty(); });
  run.send_result(make_run_result(screening_wire::CLEAN));
  EXPECT_EQ(connection.service.receive_bytes(6), "benign");
  EXPECT_EQ(get_status().counters.screened_frame_count, 1);
}

TEST_F(ScreeningTest, skips_no_input_that_awaits_the_start_of_an_isolated_replica) {
  replica_model_ = [](const ReplicaRun&) { return make_run_result(screening_wire::CRASH); };
  should_start_screener_ = [this] { return screeners_.empty(); };
  add_filter();
  // Without the start of a screener, these would spend their budget within 0.6 s.
  std::vector<TestConnection> connections;
  while (connections.size() < 64)
    connections.emplace_back(open_connection("127.0.66." + std::to_string(connections.size() + 1)));
  for (TestConnection& connection : connections) connection.client.send_bytes("input");
  run_until([&] {
    const GuardServiceStatus status = get_status();
    return !status.screening_warnings.empty() || status.counters.unscreened_frame_count > 0;
  });
  EXPECT_EQ(get_status().counters.unscreened_frame_count, 0);
}

TEST_F(ScreeningTest, keeps_a_screener_that_the_agent_starts_after_a_change_of_checks) {
  should_start_screener_ = [this] {
    if (screeners_.empty()) guard_->discard_verdicts(settings_.name);
    return true;
  };
  add_filter();
  open_connection().exchange_messages();
  EXPECT_EQ(screeners_.size(), 1);
}

TEST_F(ScreeningTest, skips_no_input_whose_round_has_run_a_new_program) {
  Filter filter = make_exact_match_filter(ViolationType::FunctionArgument, "toy+0x1", {"alert"});
  filter.execution.checks.push_back({CheckKind::CriticalCall});
  encoded_filter_ = encode_filter(filter);
  guard_->add_filter(settings_.name, kTestBugId, encoded_filter_, [](const Result<>&) {});
  guard_->set_screening_policy(settings_.name, kCovered);
  get_status();
  ASSERT_EQ(deliver_input("TRIGGER", "127.0.66.1"), "");
  is_screening_automatic_ = false;
  are_isolated_replicas_stalled_ = true;
  TestConnection injection = open_connection();
  injection.client.send_bytes("input");
  screening_wire::Result result = make_run_result(screening_wire::CLEAN);
  result.add_exec_signatures("tool");
  result.set_has_guesses(true);  // So only an isolated run shows whose program it is.
  take_shared_run().send_result(result);
  std::vector<TestConnection> connections;
  while (connections.size() < 400) connections.emplace_back(open_connection());
  for (TestConnection& connection : connections) connection.client.send_bytes("input");
  for (TestConnection& connection : connections)
    ASSERT_EQ(connection.service.receive_bytes(5), "input");
  EXPECT_FALSE(injection.service.has_input());
}

TEST_F(ScreeningTest, repeats_a_login_that_the_shared_replica_has_not_answered) {
  is_screening_automatic_ = false;
  add_filter();
  TestConnection login = open_connection();
  login.client.send_bytes("LOGIN\n");
  screening_wire::Result refusal;
  refusal.set_is_refused(true);
  take_shared_run().send_result(refusal);
  ASSERT_EQ(login.service.receive_bytes(6), "LOGIN\n");
  const Bytes reply = "TOKEN q7Zk2mXw9RtB4vLc\n";
  login.service.send_bytes(reply);
  ASSERT_EQ(login.client.receive_bytes(reply.size()), reply);
  TestConnection connection = open_connection();
  connection.client.send_bytes("USE q7Zk2mXw9RtB4vLc\n");
  EXPECT_EQ(take_shared_run().other_input, "LOGIN\n");
}

TEST_F(GuardFixture, screens_the_datagram_that_a_replica_has_named_without_halving_its_batch) {
  settings_.protocol = Protocol::Udp;
  settings_.framing = Framing::Datagram;
  replica_model_ = [](const ReplicaRun& run) {
    screening_wire::Result result = run_marker_replica(run);
    if (result.outcome() == screening_wire::HIT)
      result.set_later_operation_count(run.messages.end() -
                                       std::ranges::find(run.messages, "TRIGGER") - 1);
    return result;
  };
  start_guard();
  add_exact_filter({"alert"});
  guard_->set_screening_policy(settings_.name, kCovered);
  close_gate();
  TestSocket client = connect_client();
  for (int index = 0; index < 64; ++index) {
    client.send_bytes(index == 43 ? "TRIGGER" : "benign");
    get_status();
  }
  get_status();
  open_gate();
  for (int index = 0; index < 63; ++index) ASSERT_EQ(echo_datagram(), "benign");
  const GuardCounters counters = get_status().counters;
  EXPECT_EQ(counters.blocked_count, 1);
  // The batch, the datagrams before the variant, the variant, and those after it.
  EXPECT_EQ(counters.screening_count, 4);
}

}  // namespace
}  // namespace tocsin

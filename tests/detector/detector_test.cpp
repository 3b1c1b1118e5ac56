#include "detector/detector.h"

#include <gtest/gtest.h>

#include <thread>

#include "guard/inspection/session_log.h"
#include "tests/verifier/pool_fixture.h"

namespace tocsin {
namespace {

using freight::encode_field;
using freight::encode_request;
using testing::HasSubstr;
using testing::Not;

// A detector whose session log is filled by the test.
struct DetectorFixture : PoolFixture {
  explicit DetectorFixture(const std::string& program = "freightd", DetectorSettings settings = {})
      : DetectorFixture(make_pool_options("toys/" + program), settings) {}

  DetectorFixture(WorkerPoolOptions options, DetectorSettings settings)
      : PoolFixture(std::move(options)),
        detector(
            io_context, pool, settings,
            {[this](const Detector::SessionsHandler& handler) {
               ++log_copy_count;
               handler(log.get_recent_sessions(get_current_time()));
             },
             [this](Detection detection) { detections.push_back(std::move(detection)); },
             [this](const Bug&, const ObservedSession& session) {
               known_bug_session_ids.push_back(session.session_id);
             },
             [this] { detection_counts_at_finish.push_back(detections.size()); },
             {},
             {},
             {},
             {},
             [this](const std::vector<Bytes>& hints, const Detector::SessionsHandler& handler) {
               handler(log.get_suspect_sessions(hints, get_current_time()));
             }}) {}

  // One search can take dozens of replays, and its successor waits four times as long.
  void run_until(const std::function<bool()>& predicate) {
    if (!wait_until(io_context, predicate, 8 * kTestTimeout))
      throw std::runtime_error("wait_until timed out");
  }

  // The client's port is the session's index.
  ObservedSession log_session(const Session& messages) {
    const std::uint16_t index = logged_count++;
    last_session =
        log.open_session(index, {asio::ip::address_v4::loopback(), index}, get_current_time());
    for (const Bytes& message : messages) last_session->record.append_frame(message, true, true);
    return to_observed_session(*last_session);
  }

  void analyse_crash() {
    detector.report_crash(std::nullopt);
    run_until([&] { return !detector.is_analysing(); });
  }

  void log_benign_sessions(int session_count) {
    for (int count = 0; count < session_count; ++count) log_session({encode_request('P')});
  }

  void wait_for_detections(std::size_t expected_count) {
    run_until([&] { return detections.size() == expected_count; });
  }

  void wait_for_jobs(JobKind kind, std::uint64_t expected_count) {
    run_until([&] { return get_counters(kind).job_count >= expected_count; });
    io_context.restart();
    io_context.poll();
  }

  void report_shell_command(const std::string& script) {
    detector.report_exec("/bin/sh", {"sh", "-c", script});
  }

  SessionLog log;
  SessionLog::Handle last_session;
  std::uint16_t logged_count = 0;
  std::size_t log_copy_count = 0;
  std::vector<Detection> detections;
  std::vector<std::uint64_t> known_bug_session_ids;
  std::vector<std::size_t> detection_counts_at_finish;
  Detector detector;
};

TEST(CrashMonitor, replays_session_with_faulting_address_first) {
  DetectorFixture fixture;
  fixture.log_benign_sessions(200);
  fixture.log_session(freight::build_label_trigger());
  fixture.log_benign_sessions(200);
  fixture.detector.report_crash(freight::kUnmappedAddress);
  fixture.wait_for_detections(1);
  EXPECT_EQ(fixture.detections[0].client.port, 200);
  EXPECT_EQ(fixture.detections[0].source, DetectionSource::CrashMonitor);
  // Three runs prove the first candidate, and one tries it with its values overwritten.
  EXPECT_LE(fixture.count_runs(JobKind::Analysis), 4);
}

TEST(CrashMonitor, raises_alert_for_a_suspect_without_a_copy_of_the_log) {
  DetectorFixture fixture;
  fixture.log_benign_sessions(500);
  fixture.log_session(freight::build_label_trigger());
  fixture.log_benign_sessions(500);
  fixture.detector.report_crash(freight::kUnmappedAddress);
  // The copy for a slow analysis is requested from the event loop.
  EXPECT_EQ(fixture.log_copy_count, 0);
  fixture.wait_for_detections(1);
  EXPECT_EQ(fixture.detections[0].client.port, 500);
  EXPECT_EQ(fixture.get_counters(JobKind::Analysis).job_count, 1);
}

TEST(CrashMonitor, finds_session_behind_a_full_listen_queue) {
  DetectorFixture fixture;
  fixture.log_session(freight::build_label_trigger());
  fixture.log_benign_sessions(1500);
  fixture.detector.report_crash(freight::kUnmappedAddress);
  fixture.run_until([&] { return !fixture.detector.is_analysing(); });
  EXPECT_EQ(fixture.detections.size(), 1);
}

TEST(CrashMonitor, finds_answered_session_behind_many_later_ones) {
  DetectorFixture fixture;
  fixture.log_session(freight::build_label_trigger());
  for (int count = 0; count < 150; ++count) {
    fixture.last_session->is_answered = true;
    fixture.log_benign_sessions(1);
  }
  fixture.analyse_crash();
  EXPECT_EQ(fixture.detections.size(), 1);
}

TEST(CrashMonitor, searches_the_whole_log_although_the_agent_stalls) {
  DetectorFixture fixture;
  fixture.log_session(freight::build_label_trigger());
  for (int count = 0; count < 500; ++count) {
    fixture.last_session->is_answered = true;
    fixture.log_benign_sessions(1);
  }
  fixture.detector.report_crash(std::nullopt);
  std::this_thread::sleep_for(std::chrono::milliseconds(3100));  // The stall.
  fixture.run_until([&] { return !fixture.detector.is_analysing(); });
  EXPECT_EQ(fixture.detections.size(), 1);
}

TEST(CrashMonitor, finds_session_that_leaves_the_log_while_another_search_runs) {
  DetectorFixture fixture;
  fixture.log_benign_sessions(1);
  fixture.detector.report_crash(std::nullopt);
  fixture.log_session(freight::build_label_trigger());
  fixture.detector.report_crash(std::nullopt);
  fixture.log = {};
  fixture.wait_for_detections(1);
}

TEST(CrashMonitor, reports_end_of_each_analysis_after_its_detection) {
  DetectorFixture fixture;
  fixture.detector.report_crash(std::nullopt);
  fixture.run_until([&] { return fixture.detection_counts_at_finish.size() == 1; });
  fixture.log_session(freight::build_label_trigger());
  fixture.detector.report_crash(std::nullopt);
  fixture.run_until([&] { return fixture.detection_counts_at_finish.size() == 2; });
  EXPECT_THAT(fixture.detection_counts_at_finish, testing::ElementsAre(0, 1));
}

TEST(CrashMonitor, finds_session_behind_hang_and_plain_crash_without_address) {
  DetectorFixture fixture;
  fixture.log_session(freight::build_manifest_trigger());
  fixture.log_session({freight::build_hang_request()});
  fixture.log_session({freight::build_crash_request()});
  fixture.log_benign_sessions(16);
  fixture.detector.report_crash(std::nullopt);
  fixture.wait_for_detections(1);
  EXPECT_EQ(fixture.detections[0].client.port, 0);
}

TEST(CrashMonitor, removes_data_that_proof_does_not_need) {
  DetectorFixture fixture;
  const Bytes comment = encode_field('C', "secret");
  const Bytes name = "secret" + Bytes(66, 'x') + freight::encode_address(freight::kUnmappedAddress);
  fixture.log_session({encode_request('N', comment), encode_request('N', comment),
                       encode_request('L', comment + encode_field('N', name)),
                       encode_request('N', comment)});
  fixture.detector.report_crash(std::nullopt);
  fixture.wait_for_detections(1);
  const Alert& alert = fixture.detections[0].finding.alert;
  EXPECT_THAT(alert.messages, testing::ElementsAre(Not(HasSubstr("secret"))));
  EXPECT_TRUE(has_verdict(fixture.check_alert(alert), Verdict::Verified));
}

TEST(CrashMonitor, removes_binary_and_utf8_values_of_pipelined_requests) {
  DetectorFixture fixture;
  const Bytes name = "\xd0\x98\xd1\x80\xd0\xb8\xd0\xbd\xd0\xb0";
  const Bytes key = "\x9e\x01\xf8\x23\x80\x07\x16\xbf\xfe\x2d\x93\xc1";
  fixture.log_session({encode_request('N', encode_field('C', name)) +
                       encode_request('N', encode_field('C', key)) +
                       freight::build_label_trigger().front()});
  fixture.detector.report_crash(freight::kUnmappedAddress);
  fixture.wait_for_detections(1);
  const Alert& alert = fixture.detections[0].finding.alert;
  for (const Bytes& secret : {name, key})
    EXPECT_THAT(concatenate_messages(alert.messages), Not(HasSubstr(secret.substr(2, 3))));
  EXPECT_TRUE(has_verdict(fixture.check_alert(alert), Verdict::Verified));
}

TEST(CrashMonitor, overwrites_values_without_a_trial_of_their_own) {
  DetectorFixture fixture;
  const Bytes name = "secret" + Bytes(66, 'x') + freight::encode_address(freight::kUnmappedAddress);
  fixture.log_session({encode_request('L', encode_field('C', "hidden") + encode_field('N', name))});
  fixture.detector.report_crash(freight::kUnmappedAddress);
  fixture.wait_for_detections(1);
  // The recorded input, its challenge with filler, and the watch that names the recorded one's bug.
  EXPECT_EQ(fixture.count_runs(JobKind::Analysis), 3);
  const Alert& alert = fixture.detections[0].finding.alert;
  EXPECT_THAT(alert.messages,
              testing::ElementsAre(Not(testing::AnyOf(HasSubstr("secret"), HasSubstr("hidden")))));
  EXPECT_TRUE(has_verdict(fixture.check_alert(alert), Verdict::Verified));
}

TEST(CrashMonitor, raises_nothing_for_plain_crash_and_replays_each_session_once) {
  DetectorFixture fixture;
  fixture.log_benign_sessions(3);
  for (int count = 0; count < 2; ++count) {
    fixture.log_session({freight::build_crash_request()});
    fixture.analyse_crash();
  }
  EXPECT_TRUE(fixture.detections.empty());
  EXPECT_EQ(fixture.count_runs(JobKind::Analysis), 5);
}

TEST(CrashMonitor, raises_one_alert_for_each_bug_in_burst_of_crashes) {
  DetectorFixture fixture;
  for (std::uint64_t index = 0; index < 20; ++index) {
    const std::uint64_t target = freight::kUnmappedAddress + index;
    fixture.log_session(index == 1 ? freight::build_manifest_trigger(target)
                                   : freight::build_label_trigger(target));
    fixture.detector.report_crash(target);
  }
  fixture.wait_for_detections(2);
  EXPECT_NE(fixture.detections[0].finding.bug, fixture.detections[1].finding.bug);
  EXPECT_EQ(fixture.detector.get_counters().search_count, 2);
  EXPECT_EQ(fixture.get_counters(JobKind::Analysis).traced_run_count, 0);
}

TEST(CrashMonitor, finds_answered_session_among_many_unanswered_ones) {
  DetectorFixture fixture;
  fixture.log_benign_sessions(200);
  fixture.log_session(freight::build_label_trigger());
  fixture.last_session->is_answered = true;
  fixture.analyse_crash();
  EXPECT_EQ(fixture.detections.size(), 1);
}

TEST(CrashMonitor, finds_new_bug_although_earlier_session_reaches_known_bug) {
  DetectorFixture fixture;
  ASSERT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Verified));
  fixture.log_session(freight::build_label_trigger());
  fixture.log_session(freight::build_manifest_trigger());
  fixture.last_session->is_answered = true;
  fixture.analyse_crash();
  EXPECT_EQ(fixture.detections.size(), 1);
}

TEST(CrashMonitor, earlier_exploit_from_same_address_does_not_explain_later_crash) {
  DetectorFixture fixture;
  fixture.log_session(freight::build_label_trigger());
  fixture.analyse_crash();
  ASSERT_EQ(fixture.detections.size(), 1);
  fixture.log_benign_sessions(1);
  fixture.analyse_crash();
  EXPECT_TRUE(fixture.known_bug_session_ids.empty());
}

TEST(CrashMonitor, finds_second_bug_although_many_sessions_start_after_its_crash) {
  DetectorFixture fixture;
  fixture.log_session(freight::build_label_trigger());
  fixture.detector.report_crash(std::nullopt);
  fixture.log_session(freight::build_manifest_trigger());
  fixture.detector.report_crash(std::nullopt);
  fixture.log_benign_sessions(200);
  fixture.run_until([&] { return !fixture.detector.is_analysing(); });
  EXPECT_EQ(fixture.detections.size(), 2);
}

TEST(CrashMonitor, retries_inconclusive_analysis_after_session_leaves_log) {
  const TemporaryDirectory directory;
  WorkerPoolOptions options = make_pool_options("toys/freightd");
  options.worker_command = {directory.get_path() / "worker"};
  DetectorFixture fixture(options, {});
  fixture.log_session(freight::build_label_trigger());
  fixture.detector.report_crash(std::nullopt);
  fixture.wait_for_jobs(JobKind::Analysis, 1);
  EXPECT_TRUE(fixture.detector.is_analysing());
  fixture.log = {};
  std::filesystem::create_symlink(get_sibling_path("tocsin-worker"), options.worker_command[0]);
  fixture.wait_for_detections(1);
}

TEST(CrashMonitor, reports_crash_whose_verified_session_gives_no_alert) {
  DetectorFixture fixture("spoolerd");
  // The live service has refused the injection, which a replica commits.
  const Bytes request = "PRINT a';toy_marker '\n";
  fixture.log_session({request});
  fixture.last_session->replies.add_input(request.size());
  fixture.last_session->replies.add_output("DENIED by the access list\n");
  fixture.last_session->is_answered = true;
  fixture.analyse_crash();
  EXPECT_EQ(fixture.get_counters(JobKind::Analysis).job_count, 2);
  EXPECT_TRUE(fixture.detections.empty());
  EXPECT_EQ(fixture.detector.get_counters().unexplained_crash_count, 1);
}

TEST(CrashMonitor, does_not_report_crash_whose_trace_gives_an_alert) {
  DetectorFixture fixture;
  fixture.log_benign_sessions(2);
  fixture.log_session(freight::build_label_trigger(freight::kMarkerAddress));
  fixture.analyse_crash();
  EXPECT_EQ(fixture.detections.size(), 1);
  EXPECT_EQ(fixture.detector.get_counters().unexplained_crash_count, 0);
}

TEST(KnownBug, is_reported_for_forwarded_sessions_only) {
  DetectorFixture fixture;
  ASSERT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Verified));
  const Session trigger = freight::build_label_trigger();
  fixture.wait_for_result<SessionResult>([&](const auto& handler) {
    fixture.detector.screen_session(fixture.log_session(trigger), handler);
  });
  fixture.detector.submit_shadow_sample(fixture.log_session(trigger));
  fixture.wait_for_jobs(JobKind::Shadow, 1);
  fixture.log_session(trigger);
  fixture.detector.report_crash(std::nullopt);
  fixture.wait_for_jobs(JobKind::Analysis, 1);
  EXPECT_THAT(fixture.known_bug_session_ids, testing::ElementsAre(1, 2));
  EXPECT_TRUE(fixture.detections.empty());
}

TEST(ExecMonitor, analyses_designed_command_once_and_still_catches_injection) {
  DetectorFixture fixture("spoolerd");
  for (int index = 0; index < 100; ++index) {
    fixture.log_session({fmt::format("PRINT job{}\n", index)});
    fixture.report_shell_command(fmt::format("echo PRINT 'job{}'", index));
    fixture.wait_for_jobs(JobKind::Analysis, 1);
  }
  EXPECT_EQ(fixture.get_counters(JobKind::Analysis).job_count, 1);

  fixture.log_session({"PRINT a';toy_marker '\n"});
  fixture.report_shell_command("echo PRINT 'a';toy_marker ''");
  fixture.wait_for_detections(1);
  EXPECT_EQ(fixture.detections[0].source, DetectionSource::ExecMonitor);
  EXPECT_EQ(fixture.detections[0].finding.alert.type, ViolationType::FunctionArgument);
}

TEST(ExecMonitor, catches_injection_behind_many_sessions_that_mention_the_program) {
  DetectorFixture fixture("spoolerd");
  fixture.log_session({"PRINT a';echo 'b\n"});
  for (int count = 0; count < 300; ++count) fixture.log_session({"NOTE echo echo echo\n"});
  fixture.report_shell_command("echo PRINT 'a';echo 'b'");
  fixture.wait_for_detections(1);
  EXPECT_EQ(fixture.get_counters(JobKind::Analysis).job_count, 1);
}

TEST(ExecMonitor, catches_injection_whose_call_equals_a_designed_one) {
  DetectorFixture fixture(make_pool_options("fixtures/decoding-service"), {});
  for (const Bytes request : {"rAuptime", "rPuptime"}) {
    EXPECT_TRUE(fixture.detections.empty());
    fixture.log_session({request});
    for (int count = 0; count < 40; ++count) fixture.log_session({"rAuptime"});
    fixture.detector.report_exec("/usr/bin/uptime", {"uptime"});
    fixture.run_until([&] { return !fixture.detector.is_analysing(); });
  }
  EXPECT_EQ(fixture.detections.size(), 1);
}

TEST(ShadowReplay, catches_hijack_that_does_not_crash) {
  DetectorFixture fixture;
  fixture.detector.submit_shadow_sample(
      fixture.log_session(freight::build_label_trigger(freight::kMarkerAddress)));
  fixture.wait_for_detections(1);
  EXPECT_EQ(fixture.detections[0].source, DetectionSource::ShadowReplay);
}

TEST(ShadowReplay, skips_samples_when_budget_is_spent) {
  DetectorFixture fixture("freightd", {.shadow_cpu_share = 1e-6});
  fixture.detector.submit_shadow_sample(fixture.log_session({encode_request('P')}));
  fixture.wait_for_jobs(JobKind::Shadow, 1);
  fixture.detector.submit_shadow_sample(fixture.log_session({encode_request('P')}));
  EXPECT_EQ(fixture.detector.get_counters().shadow_skipped_count, 1);
}

TEST(Screening, blocks_each_variant_of_new_bug_and_raises_one_alert) {
  DetectorFixture fixture;
  std::size_t blocked_count = 0;
  for (std::uint64_t index = 0; index < 10; ++index) {
    fixture.detector.screen_session(
        fixture.log_session(freight::build_label_trigger(freight::kUnmappedAddress + index)),
        [&](const SessionResult& result) {
          if (result.check.verdict == Verdict::Verified) ++blocked_count;
        });
  }
  fixture.run_until([&] { return blocked_count == 10; });
  fixture.wait_for_detections(1);
  EXPECT_EQ(fixture.detections[0].source, DetectionSource::Screening);
  EXPECT_EQ(fixture.get_counters(JobKind::Analysis).job_count, 1);
}

}  // namespace
}  // namespace tocsin

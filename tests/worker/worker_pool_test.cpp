#include <gtest/gtest.h>

#include "tests/verifier/pool_fixture.h"
#include "worker/job_queue.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Duration kShortJobTimeout = 500ms;

WorkerPoolOptions make_faulty_options(const std::string& fault) {
  WorkerPoolOptions options = make_pool_options("toys/freightd");
  options.worker_command = {get_sibling_path("faulty-worker"), fault};
  if (fault == "hang" || fault == "none") options.job_timeout = kShortJobTimeout;
  return options;
}

Alert make_slow_alert() {
  return {"toy", ViolationType::ExecutionControl, {"rL" + Bytes(24, 'B')}, {0, 18, 8}};
}

SelfTestResult run_self_test(const WorkerPoolOptions& options) {
  PoolFixture fixture(options);
  return fixture.wait_for_result<SelfTestResult>(
      [&](const auto& handler) { fixture.pool.run_self_test(handler); });
}

TEST(WorkerPool, verifies_an_alert_for_a_program_whose_name_is_not_ascii) {
  const TemporaryDirectory directory;
  const Path program = directory.get_path() / "fr\u00e4chter";
  std::filesystem::copy_file(get_sibling_path("toys/freightd"), program);
  PoolFixture fixture(make_pool_options(program));
  const CheckResult result = fixture.check_alert(make_label_alert());
  ASSERT_TRUE(has_verdict(result, Verdict::Verified));
  EXPECT_THAT(result.bug.code_location, HasSubstr("fr\\xc3\\xa4chter+0x"));
}

TEST(WorkerPool, screens_a_service_whose_main_thread_has_exited) {
  const std::string program = get_sibling_path("sandbox-fixtures/fixture_service");
  PoolFixture fixture({.service = "fixture",
                       .replica_spec = require_value(
                           make_replica_spec({program, "leaderless", "{port}"}, Protocol::Tcp))});
  EXPECT_TRUE(has_verdict(fixture.classify_session({"echo a"}).check, Verdict::Refuted));
  EXPECT_TRUE(has_verdict(
      fixture.classify_session({fmt::format("call {}", freight::kUnmappedAddress)}).check,
      Verdict::Verified));
}

TEST(WorkerPool, reports_the_index_of_the_verified_script) {
  PoolFixture fixture(make_pool_options("toys/freightd"));
  const auto result = fixture.wait_for_result<SessionResult>([&](const auto& handler) {
    fixture.pool.classify_session(JobKind::Test,
                                  {{.messages = {freight::encode_request('P')}},
                                   {.messages = freight::build_label_trigger()}},
                                  handler);
  });
  ASSERT_TRUE(has_verdict(result.check, Verdict::Verified));
  EXPECT_EQ(result.script_index, 1);
}

TEST(WorkerPool, proves_a_decimal_target_with_every_challenge_without_tracing) {
  const std::string program = get_sibling_path("sandbox-fixtures/fixture_service");
  PoolFixture fixture({.service = "fixture",
                       .replica_spec = require_value(
                           make_replica_spec({program, "single", "{port}"}, Protocol::Tcp)),
                       .use_tracing = false});
  const Session session = {fmt::format("call {}", freight::kUnmappedAddress)};
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(has_verdict(fixture.classify_session(session).check, Verdict::Verified));
  }
}

TEST(WorkerPool, replaces_failed_worker_and_stops_after_three_attempts) {
  for (const std::string fault : {"exit", "hang", "garble"}) {
    PoolFixture fixture(make_faulty_options(fault));
    EXPECT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Inconclusive));
    // On a loaded host a worker can also exceed kShortJobTimeout while it starts.
    const std::uint64_t failure_count = fixture.pool.get_status().worker_failure_count;
    EXPECT_TRUE(failure_count == 3 || (fault == "hang" && failure_count > 3)) << fault;
    EXPECT_EQ(fixture.get_counters(JobKind::Check).inconclusive_count, 1) << fault;
  }
}

TEST(WorkerPool, falls_back_to_exact_match_when_tracing_or_derivation_kills_worker) {
  for (const char* fault : {"exit-before-filter", "exit-while-tracing"}) {
    PoolFixture fixture(make_faulty_options(fault));
    const Alert alert = make_label_alert();
    ASSERT_TRUE(has_verdict(fixture.check_alert(alert), Verdict::Verified)) << fault;
    EXPECT_THAT(std::exchange(fixture.filter->substitute, {}), HasSubstr("the audit has failed"));
    EXPECT_EQ(encode_filter(*fixture.filter),
              encode_filter(make_exact_match_filter(alert.type, "toy+0x1", alert.messages)));
  }
}

TEST(WorkerPool, reports_missing_worker_and_recovers_when_it_appears) {
  const TemporaryDirectory directory;
  WorkerPoolOptions options = make_pool_options("toys/freightd");
  options.worker_command = {directory.get_path() / "missing-worker"};
  PoolFixture fixture(options);
  EXPECT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Inconclusive));
  EXPECT_THAT(fixture.pool.get_status().error, HasSubstr("missing-worker"));

  std::filesystem::create_symlink(get_sibling_path("tocsin-worker"), options.worker_command[0]);
  fixture.run_until([&] { return fixture.pool.get_status().is_ready; });
  EXPECT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Verified));
}

TEST(WorkerPool, reports_an_error_while_replicas_fail_after_a_good_start) {
  PoolFixture fixture(make_faulty_options("no-replica"));
  EXPECT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Inconclusive));
  EXPECT_EQ(fixture.pool.get_status().error, "no replica");
}

TEST(WorkerPool, clears_the_error_of_a_replica_without_a_further_job) {
  WorkerPoolOptions options = make_faulty_options("no-replica");
  options.idle_timeout = 100ms;
  PoolFixture fixture(options);
  EXPECT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Inconclusive));
  EXPECT_TRUE(
      wait_until(fixture.io_context, [&] { return fixture.pool.get_status().error.empty(); }));
}

TEST(WorkerPool, verifies_alert_before_earlier_hanging_checks_finish) {
  WorkerPoolOptions options = make_pool_options("toys/freightd");
  options.replica_spec.settings.limits.replay_cpu_limit = 1min;
  options.replica_spec.settings.limits.replay_timeout = 1min;
  PoolFixture fixture(options);
  for (int count = 0; count < 10; ++count) {
    fixture.pool.check_alert(make_forged_alert(freight::build_hang_request()), ClaimMatching::Exact,
                             {[](const CheckResult& result) { FAIL() << result.description; }});
  }
  EXPECT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Verified));
}

TEST(WorkerPool, keeps_idle_worker_past_job_timeout) {
  PoolFixture fixture(make_faulty_options("none"));
  const auto is_ready = [&] { return fixture.pool.get_status().is_ready; };
  for (const bool has_run_job : {false, true}) {
    if (has_run_job) fixture.check_alert(make_label_alert());
    fixture.run_until(is_ready);
    EXPECT_FALSE(wait_until(fixture.io_context, std::not_fn(is_ready), 2 * kShortJobTimeout))
        << "has_run_job=" << has_run_job;
  }
}

TEST(WorkerPool, leaves_retries_to_caller_that_passes_attempt_index) {
  PoolFixture fixture(make_pool_options("fixtures/decoding-service"));
  for (const std::uint32_t attempt_index : {0, 1}) {
    const auto result = fixture.wait_for_result<CheckResult>([&](const auto& handler) {
      fixture.pool.check_alert(make_slow_alert(), ClaimMatching::Exact, {handler},
                               CheckAttempt{attempt_index});
    });
    EXPECT_TRUE(
        has_verdict(result, attempt_index == 0 ? Verdict::Inconclusive : Verdict::Verified));
  }
}

TEST(WorkerPool, verifies_alert_that_exceeds_first_budget) {
  PoolFixture fixture(make_pool_options("fixtures/decoding-service"));
  EXPECT_TRUE(has_verdict(fixture.check_alert(make_slow_alert()), Verdict::Verified));
  EXPECT_GE(fixture.get_counters(JobKind::Check).native_run_count, 3);
  EXPECT_EQ(fixture.get_counters(JobKind::Check).job_count, 1);
}

TEST(WorkerPool, bounds_screening_scales_up_and_retires_idle_workers) {
  WorkerPoolOptions options = make_pool_options("toys/freightd");
  options.max_worker_count = 4;
  options.scale_up_delay = 1ms;
  options.idle_timeout = 50ms;
  PoolFixture fixture(options);
  std::map<Verdict, std::size_t> verdict_counts;
  std::size_t peak_worker_count = 0;
  for (std::size_t count = 0; count < JobQueue::kMaxJobsPerClass + 10; ++count) {
    fixture.pool.classify_session(
        JobKind::Screening, {{.messages = {freight::encode_request('P')}}},
        [&](const SessionResult& result) {
          ++verdict_counts[result.check.verdict];
          peak_worker_count = std::max(peak_worker_count, fixture.pool.get_status().worker_count);
        });
  }
  EXPECT_TRUE(has_verdict(fixture.check_alert(make_label_alert()), Verdict::Verified));
  EXPECT_LT(verdict_counts[Verdict::Refuted], JobQueue::kMaxJobsPerClass);
  fixture.run_until([&] { return verdict_counts[Verdict::Refuted] == JobQueue::kMaxJobsPerClass; });
  EXPECT_EQ(verdict_counts[Verdict::Inconclusive], 10);
  EXPECT_GT(peak_worker_count, 1);
  fixture.run_until([&] { return fixture.pool.get_status().worker_count == 1; });
}

TEST(WorkerPool, calls_no_handler_after_handler_destroys_pool) {
  asio::io_context io_context;
  auto pool = std::make_unique<WorkerPool>(io_context, make_pool_options("toys/freightd"));
  pool->check_alert(make_label_alert(), ClaimMatching::Exact,
                    {[&](const CheckResult&) { pool.reset(); }, [](const Filter&) { FAIL(); }});
  io_context.run();
  EXPECT_EQ(pool, nullptr);
}

TEST(SelfTest, passes_only_when_probe_gets_expected_reply) {
  WorkerPoolOptions options = make_pool_options("toys/freightd");
  EXPECT_THAT(run_self_test(options).error, HasSubstr("no request to replay"));
  options.replica_spec.settings.probe_request = freight::encode_request('P');
  options.replica_spec.settings.probe_reply = "PONG";
  const SelfTestResult result = run_self_test(options);
  EXPECT_TRUE(result.has_started && result.reach == ReplayReach::End && result.is_traceable)
      << result.error;
  options.replica_spec.settings.probe_reply = "OTHER";
  EXPECT_THAT(run_self_test(options).error, HasSubstr("probe_reply=\"OTHER\""));
}

TEST(SelfTest, fails_when_replica_does_not_start) {
  const SelfTestResult result = run_self_test(make_pool_options("toys/freightd", "unknown-model"));
  EXPECT_FALSE(result.has_started);
  EXPECT_NE(result.error, "");
}

}  // namespace
}  // namespace tocsin

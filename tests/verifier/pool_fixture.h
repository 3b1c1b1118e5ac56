#pragma once

#include <asio/io_context.hpp>
#include <optional>
#include <stdexcept>

#include "platform/child_process.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "tests/support/result_matchers.h"
#include "tests/support/wait_until.h"
#include "toys/freight/messages.h"
#include "verifier/replay_budget.h"
#include "worker/worker_pool.h"

namespace tocsin {

// `program` is relative to the directory of the built executables.
inline WorkerPoolOptions make_pool_options(const std::string& program,
                                           const std::string& server_model = "",
                                           Protocol protocol = Protocol::Tcp) {
  std::vector<std::string> command = {get_sibling_path(program), "{port}"};
  if (!server_model.empty()) command.push_back(server_model);
  return {.service = "toy",
          .replica_spec = require_value(make_replica_spec(command, protocol)),
          .scale_up_delay = std::chrono::milliseconds(20),
          .minimisation_timeout = std::chrono::minutes(1)};
}

inline Alert make_label_alert(std::uint64_t target = freight::kUnmappedAddress) {
  return {"toy", ViolationType::ExecutionControl, freight::build_label_trigger(target), {0, 80, 8}};
}

inline Alert make_forged_alert(const Bytes& request) {
  return {"toy",
          ViolationType::ExecutionControl,
          {request},
          {0, 0, static_cast<std::uint32_t>(request.size())}};
}

// A pool of real workers with a blocking interface. A timeout throws.
struct PoolFixture {
  explicit PoolFixture(WorkerPoolOptions options) : pool(io_context, std::move(options)) {}

  void run_until(const std::function<bool()>& predicate) {
    if (!wait_until(io_context, predicate)) throw std::runtime_error("wait_until timed out");
  }

  // `submit` receives the handler to pass to the pool.
  template <typename Value, typename Submit>
  Value wait_for_result(const Submit& submit) {
    std::optional<Value> result;
    submit([&](Value value) { result = std::move(value); });
    run_until([&] { return result.has_value(); });
    return std::move(*result);
  }

  // Sets `filter` if the alert is verified.
  CheckResult check_alert(const Alert& alert, ClaimMatching matching = ClaimMatching::Exact) {
    filter.reset();
    auto result = wait_for_result<CheckResult>([&](const auto& handler) {
      pool.check_alert(alert, matching,
                       {handler, [&](Filter value) { filter = std::move(value); }});
    });
    run_until([&] { return filter || result.verdict != Verdict::Verified; });
    return result;
  }

  // Checks an alert as one from a peer, which is not traced if native runs show nothing.
  CheckResult check_peer_alert(const Alert& alert) {
    CheckResult result;
    for (std::uint32_t index = 0;
         index < kReplayBudgets.size() && result.verdict == Verdict::Inconclusive; ++index) {
      result = wait_for_result<CheckResult>([&](const auto& handler) {
        pool.check_alert(alert, ClaimMatching::AnyViolation, {handler}, CheckAttempt{index, true});
      });
    }
    return result;
  }

  SessionResult classify_session(const Session& session) {
    return wait_for_result<SessionResult>([&](const auto& handler) {
      pool.classify_session(JobKind::Test, {{.messages = session}}, handler);
    });
  }

  AnalysisResult analyse_session(const Session& session) {
    const AnalysisRequest request{.candidates = {{.messages = session}},
                                  .traces_harmless_runs = true};
    filter.reset();
    auto result = wait_for_result<AnalysisResult>([&](const auto& handler) {
      pool.analyse_sessions(request, handler, [&](Filter value) { filter = std::move(value); });
    });
    run_until([&] { return filter || !result.finding; });
    return result;
  }

  [[nodiscard]] JobCounters get_counters(JobKind kind) const {
    return pool.get_status().counters.at(static_cast<std::size_t>(kind));
  }

  // Counts each job's last attempt, because a stall of the CPU makes the pool repeat a job.
  [[nodiscard]] std::uint64_t count_runs(JobKind kind) const {
    const JobCounters counters = get_counters(kind);
    return counters.native_run_count + counters.traced_run_count - counters.repeated_run_count;
  }

  asio::io_context io_context;
  WorkerPool pool;
  std::optional<Filter> filter;
};

inline testing::AssertionResult has_verdict(const CheckResult& result, Verdict expected) {
  return testing::AssertionResult(result.verdict == expected)
         << "the verdict is " << to_string(result.verdict) << ": " << result.description;
}

}  // namespace tocsin

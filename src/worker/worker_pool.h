#pragma once

#include <array>
#include <chrono>
#include <functional>
#include <memory>

#include "call_policy/call_policy_settings.h"
#include "common/check_attempt.h"
#include "platform/files.h"
#include "sandbox/opaque_replica_spec.h"
#include "worker/analysis_request.h"
#include "worker/job_results.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio's name.
}

namespace tocsin {

class JobScheduler;

struct WorkerPoolOptions {
  std::string service;
  OpaqueReplicaSpec replica_spec;
  CallPolicySettings call_policy;
  // The worker's command line. Empty selects tocsin-worker beside the running executable.
  std::vector<std::string> worker_command;
  // At least 2. Zero selects the number of cores, clamped to 4..16.
  std::size_t max_worker_count = 0;
  // A job that has waited this long behind busy workers starts another worker. On a host with no
  // free core it waits 100 times as long.
  Duration scale_up_delay = std::chrono::milliseconds(100);
  // All workers but one exit after this time without a job.
  Duration idle_timeout = std::chrono::seconds(5);
  // A worker that needs longer to start or to finish one job is replaced. Zero selects the sum of
  // the replicas' startup_timeout and 6 times their replay_timeout.
  Duration job_timeout{};
  // Without tracing, filters are exact matches and shadow replay sees only hijacks that crash.
  bool use_tracing = true;
  // Otherwise the waiting jobs fail with the first start of a replica.
  bool retries_start = true;
  // Minimisation delays the alert for the whole fleet. Its optional trials stop after this time.
  Duration minimisation_timeout = std::chrono::milliseconds(10);
  // Optional. It receives the paths at which a replay may have lacked a library, and returns true
  // if a later pool will have one of them. A result without a proof is then inconclusive.
  std::function<bool(const std::vector<std::string>&)> request_libraries;
  // Optional. While it returns true, screening and searches for the cause of a call abandon a long
  // trace. Tracing one request of an interpreter takes seconds, for which its client would wait.
  std::function<bool()> limits_traces;
};

struct JobCounters {
  std::uint64_t job_count = 0;           // Completed jobs; a retry is not a new job.
  std::uint64_t inconclusive_count = 0;  // Jobs that ended without a verdict.
  std::uint64_t native_run_count = 0;
  std::uint64_t traced_run_count = 0;
  std::uint64_t repeated_run_count = 0;  // Of both kinds, in attempts that had to be repeated.
};

struct WorkerPoolStatus {
  bool is_ready = false;       // The primary worker has started a replica.
  bool has_start_gap = false;  // See WorkerPool::review_start.
  std::string error;           // Why the service cannot be verified; empty if it can.
  // Why the last trace failed; empty if it did not.
  std::string tracing_error;
  std::size_t worker_count = 0;
  std::size_t queued_job_count = 0;
  std::uint64_t worker_failure_count = 0;
  std::array<JobCounters, kJobKindCount> counters{};  // Indexed by JobKind.
};

struct CheckHandlers {
  // Called exactly once, as soon as the verdict is known.
  std::function<void(const CheckResult&)> on_verdict;
  // Called exactly once after a Verified verdict; with the exact-match filter if derivation or the
  // worker fails. If it is empty, no filter is derived.
  std::function<void(Filter)> on_filter;
  // Optional. Called instead of on_verdict if a refutation does not count; see request_libraries.
  std::function<void()> on_missing_library;
};

// Runs the sandbox jobs of one build of one service in tocsin-worker processes.
// Not thread-safe. Handlers run from the event loop, never inside the call that submitted the job
// and never after destruction; a handler may destroy the pool. Invariants:
// - Every job completes: an inconclusive attempt, or the loss of its worker, is retried twice.
// - Jobs start as JobQueue specifies. A job that finds its queue full completes as Inconclusive.
// - Each worker has a share of the host's ReplicaBudget. While the budget denies the service a
// replica,
//   jobs complete as Inconclusive and the status has an error.
// - Worker output is untrusted: a worker that sends an invalid message is replaced.
class WorkerPool {
 public:
  using SessionHandler = std::function<void(SessionResult)>;

  WorkerPool(asio::io_context& io_context, WorkerPoolOptions options);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  // A caller that schedules its own retries passes `attempt`. Its index selects the
  // replay budget, and an attempt that exceeds the budget or times out completes as Inconclusive.
  // Without `attempt` the alert is not from a peer, and is also traced if native runs show nothing.
  void check_alert(const Alert& alert, ClaimMatching matching, CheckHandlers handlers,
                   std::optional<CheckAttempt> attempt = std::nullopt);

  // Finds the first candidate that commits a violation other than a known bug. After a finding,
  // on_filter is called once, as for a check.
  void analyse_sessions(const AnalysisRequest& request, std::function<void(AnalysisResult)> handler,
                        std::function<void(Filter)> on_filter);

  // Replays each form of one session and half-closes. kind is Screening, Test (for `filter test`)
  // or Shadow. The last two also trace a session whose native run shows nothing. With
  // follows_crash, it also looks behind every timer, and on the other sockets of the session's
  // port.
  void classify_session(JobKind kind, const std::vector<ReplayScript>& scripts,
                        SessionHandler handler, bool follows_crash = false);

  // Replays a session that may have caused a paused call of the live service. Of the result, only
  // call_evidence counts, and the bug if the verdict is Verified.
  void review_call(const ReplayScript& script, const ExecCall& call, CallRisk risk,
                   SessionHandler handler);

  // Traces a proven input at the lowest priority. The handler receives no filter if that fails.
  void derive_input_filter(const ReplayScript& script, bool needs_execution_filter,
                           std::function<void(std::optional<Filter>)> handler);

  // Calls the handler with the substitute of the replica's start that a proven script needs, if
  // there is evidence of one; see verifier/start_dependency.h. It has the lowest priority.
  void review_start(const ReplayScript& script, const Bug& bug,
                    const std::vector<ReplayScript>& samples,
                    std::function<void(std::optional<ReplicaGap>)> handler);

  // `samples` are sessions that the live service has answered. They stand in for a probe request.
  // kind is Test, or Shadow for a test that nobody waits for, which traces nothing.
  void run_self_test(std::function<void(SelfTestResult)> handler,
                     const std::vector<ReplayScript>& samples = {}, JobKind kind = JobKind::Test);

  // A known bug has a filter on this build. The pool adds those for which it derives a filter; the
  // caller adds those that it loads from the store.
  void add_known_bug(const Bug& bug);
  [[nodiscard]] bool is_known_bug(const Bug& bug) const;

  [[nodiscard]] WorkerPoolStatus get_status() const;

 private:
  std::shared_ptr<JobScheduler> scheduler_;
};

}  // namespace tocsin

#include "worker/worker_pool.h"

#include <algorithm>
#include <thread>

#include "verifier/replay_budget.h"
#include "verifier/session_input.h"
#include "worker/job_scheduler.h"

namespace tocsin {
namespace {

WorkerPoolOptions apply_defaults(WorkerPoolOptions options) {
  if (options.max_worker_count == 0) {
    options.max_worker_count = std::clamp(std::thread::hardware_concurrency(), 4U, 16U);
  }
  options.max_worker_count = std::max<std::size_t>(options.max_worker_count, 2);
  if (options.job_timeout == Duration::zero()) {
    const ReplicaLimits& limits = options.replica_spec.settings.limits;
    options.job_timeout = 2 * limits.startup_timeout + 6 * limits.replay_timeout;
  }
  return options;
}

std::optional<ReplicaGap> find_proof_gap(const WorkerReport& report) {
  return report.result.check.gap ? report.result.check.gap : find_host_file(report.unknown_paths);
}

void contain_dependent_proof(WorkerReport& report) {
  CheckResult& result = report.result.check;
  if (result.verdict != Verdict::Verified || result.gap) return;
  result.gap = find_host_file(report.unknown_paths);
  if (result.gap) result.description += ", contained: " + describe_gap(*result.gap);
}

// A proof whose filter is the job's second report.
struct PendingFilter {
  Bug bug;
  ReplayScript script;

  [[nodiscard]] Filter take_filter(WorkerReport& report) const {
    const bool is_usable = report.filter && report.filter->type == bug.type &&
                           report.filter->code_location == bug.code_location;
    Filter filter = is_usable ? std::move(*report.filter) : make_script_filter(bug, script);
    std::optional<ReplicaGap> gap = find_proof_gap(report);
    // The report that carries the filter also carries the audit.
    if (!gap && report.result.check.verdict == Verdict::Inconclusive)
      gap = {ResourceKind::Limit, "the audit has failed: " + report.result.check.description};
    filter.substitute = gap ? describe_gap(*gap) : "";
    return filter;
  }
};

}  // namespace

WorkerPool::WorkerPool(asio::io_context& io_context, WorkerPoolOptions options)
    : scheduler_(std::make_shared<JobScheduler>(io_context, apply_defaults(std::move(options)))) {
  scheduler_->run_schedule();
}

WorkerPool::~WorkerPool() = default;

void WorkerPool::check_alert(const Alert& alert, ClaimMatching matching, CheckHandlers handlers,
                             std::optional<CheckAttempt> attempt) {
  Job job{.kind = JobKind::Check, .is_retried_by_caller = attempt.has_value()};
  job.request.set_traces_harmless_runs(!attempt);
  if (attempt) {
    const std::size_t index = attempt->index;
    job.has_many_senders = attempt->has_many_senders;
    job.request.set_budget_level(std::min(index, kReplayBudgets.size() - 1));
    job.has_failed_before = index >= kReplayBudgets.size();
  }
  worker_protocol::CheckRequest& request = *job.request.mutable_check();
  request.set_alert(encode_alert(alert));
  request.set_accepts_any_violation(matching == ClaimMatching::AnyViolation);
  request.set_needs_filter(handlers.on_filter != nullptr);
  job.on_report =
      [script = to_script(alert), handlers = std::move(handlers), scheduler = scheduler_.get(),
       pending = std::make_shared<std::optional<PendingFilter>>()](WorkerReport report) {
        const bool lacks_library = scheduler->request_libraries(report);
        if (*pending) return handlers.on_filter((*pending)->take_filter(report));
        if (report.is_filter_pending) {
          *pending = {report.result.check.bug, script};
          scheduler->add_known_bug(report.result.check.bug);
        }
        CheckResult& result = report.result.check;
        if (lacks_library && result.verdict != Verdict::Verified && handlers.on_missing_library)
          return handlers.on_missing_library();
        if (result.verdict == Verdict::Refuted) {
          if (auto gap = find_host_file(report.unknown_paths))
            result = make_unverifiable_result(std::move(*gap));
        }
        contain_dependent_proof(report);
        handlers.on_verdict(result);
      };
  scheduler_->submit_job(std::move(job));
}

void WorkerPool::analyse_sessions(const AnalysisRequest& request,
                                  std::function<void(AnalysisResult)> handler,
                                  std::function<void(Filter)> on_filter) {
  Job job{.kind = JobKind::Analysis};
  worker_protocol::AnalysisRequest& analysis = *job.request.mutable_analysis();
  job.request.set_traces_harmless_runs(request.traces_harmless_runs);
  encode_scripts(request.candidates, *analysis.mutable_candidates());
  analysis.set_event_count(request.event_count);
  analysis.set_follows_crash(request.follows_crash);
  if (const auto& names = request.executed_programs) {
    analysis.set_knows_executed_programs(true);
    analysis.mutable_executed_programs()->Assign(names->begin(), names->end());
  }
  analysis.mutable_exec_signatures()->Assign(request.exec_signatures.begin(),
                                             request.exec_signatures.end());
  job.on_report = [handler = std::move(handler), on_filter = std::move(on_filter),
                   pending = std::make_shared<std::optional<PendingFilter>>(),
                   scheduler = scheduler_.get()](WorkerReport report) {
    const bool lacks_library = scheduler->request_libraries(report);
    if (*pending) return on_filter((*pending)->take_filter(report));
    if (lacks_library && !report.analysis.finding)
      report.analysis = {.error = "the replica lacks a library that the service can load"};
    const std::optional<Finding>& finding = report.analysis.finding;
    const std::optional<ReplicaGap>& gap = report.result.check.gap;
    if (!finding) report.analysis.audit.gap = gap ? gap : find_host_file(report.unknown_paths);
    if (finding) {
      *pending = {finding->bug, to_script(finding->alert)};
      scheduler->add_known_bug(finding->bug);
    }
    handler(std::move(report.analysis));
  };
  scheduler_->submit_job(std::move(job));
}

void WorkerPool::classify_session(JobKind kind, const std::vector<ReplayScript>& scripts,
                                  SessionHandler handler, bool follows_crash) {
  Job job{.kind = kind};
  job.request.mutable_classification()->set_follows_crash(follows_crash);
  job.request.mutable_classification()->set_trusts_known_bugs(kind == JobKind::Screening);
  job.request.set_traces_harmless_runs(true);
  encode_scripts(scripts, *job.request.mutable_classification()->mutable_scripts());
  job.on_report = [handler = std::move(handler)](WorkerReport report) {
    contain_dependent_proof(report);
    handler(std::move(report.result));
  };
  scheduler_->submit_job(std::move(job));
}

void WorkerPool::review_call(const ReplayScript& script, const ExecCall& call, CallRisk risk,
                             SessionHandler handler) {
  Job job{.kind = JobKind::Screening};
  worker_protocol::CallReviewRequest& request = *job.request.mutable_call_review();
  request.set_script(encode_script(script));
  request.set_path(call.path);
  request.mutable_arguments()->Assign(call.arguments.begin(), call.arguments.end());
  request.set_risk(static_cast<std::uint32_t>(risk));
  request.set_type(static_cast<std::uint32_t>(call.type));
  job.on_report = [handler = std::move(handler)](WorkerReport report) {
    handler(std::move(report.result));
  };
  scheduler_->submit_job(std::move(job));
}

void WorkerPool::derive_input_filter(const ReplayScript& script, bool needs_execution_filter,
                                     std::function<void(std::optional<Filter>)> handler) {
  Job job{.kind = JobKind::Derivation};
  job.request.mutable_derivation()->set_script(encode_script(script));
  job.request.mutable_derivation()->set_needs_execution_filter(needs_execution_filter);
  job.on_report = [handler = std::move(handler)](WorkerReport report) {
    const bool is_proven = report.filter && report.result.check.verdict == Verdict::Verified &&
                           report.filter->code_location == report.result.check.bug.code_location;
    handler(is_proven ? std::move(report.filter) : std::nullopt);
  };
  scheduler_->submit_job(std::move(job));
}

void WorkerPool::review_start(const ReplayScript& script, const Bug& bug,
                              const std::vector<ReplayScript>& samples,
                              std::function<void(std::optional<ReplicaGap>)> handler) {
  Job job{.kind = JobKind::Derivation};
  // A start can take until its timeout, so the primary worker must not run this.
  job.request.set_budget_level(kReplayBudgets.size() - 1);
  worker_protocol::StartReviewRequest& request = *job.request.mutable_start_review();
  request.set_script(encode_script(script));
  *request.mutable_bug() = encode_bug(bug);
  encode_scripts(samples, *request.mutable_samples());
  job.on_report = [handler = std::move(handler)](WorkerReport report) {
    handler(std::move(report.result.check.gap));
  };
  scheduler_->submit_job(std::move(job));
}

void WorkerPool::run_self_test(std::function<void(SelfTestResult)> handler,
                               const std::vector<ReplayScript>& samples, JobKind kind) {
  Job job{.kind = kind};
  job.request.mutable_self_test()->set_is_automatic(kind != JobKind::Test);
  encode_scripts(samples, *job.request.mutable_self_test()->mutable_samples());
  if (kind == JobKind::Test) job.request.set_budget_level(kReplayBudgets.size() - 1);
  job.on_report = [handler = std::move(handler),
                   scheduler = scheduler_.get()](WorkerReport report) {
    if (scheduler->request_libraries(report))
      report.self_test.error +=
          "; replicas now get installed files that it lacked, so repeat the test";
    report.self_test.duration = report.result.duration;
    handler(std::move(report.self_test));
  };
  scheduler_->submit_job(std::move(job));
}

void WorkerPool::add_known_bug(const Bug& bug) { scheduler_->add_known_bug(bug); }

bool WorkerPool::is_known_bug(const Bug& bug) const { return scheduler_->is_known_bug(bug); }

WorkerPoolStatus WorkerPool::get_status() const { return scheduler_->get_status(); }

}  // namespace tocsin

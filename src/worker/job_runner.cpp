#include "worker/job_runner.h"

#include "platform/clock.h"
#include "verifier/verifier.h"
#include "worker/analysis.h"
#include "worker/protocol.h"

namespace tocsin {
namespace {

void set_verdict(worker_protocol::Report& report, const CheckResult& result) {
  if (result.verdict == Verdict::Verified) *report.mutable_bug() = encode_bug(result.bug);
  report.set_description(result.description);
}

CallPolicy make_call_policy(const worker_protocol::Setup& setup, const ReplicaSpec& spec) {
  constexpr std::string_view kPathPrefix = "PATH=";
  CallPolicy policy{{setup.allowed_programs().begin(), setup.allowed_programs().end()}};
  for (const std::string& variable : spec.environment) {
    if (variable.starts_with(kPathPrefix)) policy.search_path = variable.substr(kPathPrefix.size());
  }
  return policy;
}

}  // namespace

JobRunner::JobRunner(ReplicaPool& replicas, const worker_protocol::Setup& setup,
                     ReportSender send_report)
    : replica_settings_(replicas.get_spec().settings),
      replayer_(replicas, make_call_policy(setup, replicas.get_spec())),
      service_(setup.service()),
      send_report_(std::move(send_report)) {}

void JobRunner::prepare_worker(bool is_primary, WarmUpScope scope) {
  if (const Result<> status = is_primary ? replayer_.warm_up(scope) : Result<>()) {
    send_with_statistics({});
  } else {
    send_error(status.error());
  }
}

void JobRunner::run_job(const worker_protocol::Job& job) {
  if (job.budget_level() >= kReplayBudgets.size())
    return send_error({fmt::format("budget_level={} is unknown", job.budget_level())});
  replayer_.begin_job(
      {job.budget_level(), job.use_tracing(), job.use_low_priority(), job.has_check()});
  if (const Result<> status = dispatch_job(job); !status) send_error(status.error());
}

Result<> JobRunner::dispatch_job(const worker_protocol::Job& job) {
  for (const worker_protocol::Bug& message : job.new_known_bugs()) {
    TOCSIN_ASSIGN_OR_RETURN(bug, decode_bug(message));
    known_bugs_.push_back(std::move(bug));
  }
  if (job.has_check()) return run_check(job.check());
  if (job.has_judge()) return run_judgement(job.judge());
  if (job.has_analysis()) {
    run_analysis(job.analysis());
    return {};
  }
  Report report;
  if (const Result<> status = test_service(*report.mutable_self_test()); !status) {
    report.set_description(status.error().message);
  }
  send_with_statistics(std::move(report));
  return {};
}

Result<> JobRunner::run_check(const worker_protocol::CheckRequest& request) {
  TOCSIN_ASSIGN_OR_RETURN(alert, decode_alert(request.alert()));
  const ClaimMatching matching =
      request.accepts_any_violation() ? ClaimMatching::AnyViolation : ClaimMatching::Exact;
  TOCSIN_ASSIGN_OR_RETURN(verification, verify_alert(replayer_, alert, matching));
  const bool needs_filter =
      request.needs_filter() && verification.result.verdict == Verdict::Verified;
  Report verdict_report;
  set_verdict(verdict_report, verification.result);
  verdict_report.set_is_filter_pending(needs_filter);
  send_with_statistics(std::move(verdict_report));
  if (needs_filter) {
    Report filter_report;
    filter_report.set_filter(
        encode_filter(derive_observed_filter(verification.observation, verification.result.bug)));
    send_report_(filter_report);
  }
  return {};
}

void JobRunner::run_analysis(const worker_protocol::AnalysisRequest& request) {
  const AnalysisResult result =
      analyse_candidates(replayer_, service_,
                         {decode_sessions(request.candidates()),
                          request.event_count(),
                          {request.exec_signatures().begin(), request.exec_signatures().end()}},
                         known_bugs_);
  Report report;
  report.set_error(result.error);
  worker_protocol::AnalysisReport& analysis = *report.mutable_analysis();
  analysis.set_examined_count(result.examined_count);
  analysis.set_explained_event_count(result.explained_event_count);
  analysis.mutable_permitted_exec_signatures()->Assign(result.permitted_exec_signatures.begin(),
                                                       result.permitted_exec_signatures.end());
  for (const auto& [bug, candidate_index] : result.known_bug_matches) {
    (*analysis.mutable_known_bugs_by_candidate())[candidate_index] = encode_bug(bug);
  }
  if (result.finding) {
    analysis.set_alert(encode_alert(result.finding->alert));
    analysis.set_candidate_index(result.finding->candidate_index);
    *report.mutable_bug() = encode_bug(result.finding->bug);
    report.set_filter(encode_filter(result.finding->filter));
  }
  send_with_statistics(std::move(report));
}

Result<> JobRunner::run_judgement(const worker_protocol::JudgeRequest& request) {
  Report report;
  const std::vector<Session> segmentations = decode_sessions(request.segmentations());
  if (segmentations.empty()) return make_error("the job has segmentation_count=0");
  for (const Session& session : segmentations) {
    TOCSIN_ASSIGN_OR_RETURN(
        judgement, judge_session(replayer_, session, known_bugs_, request.history_bytes()));
    set_verdict(report, judgement.result);
    report.set_has_challenge_proof(judgement.has_challenge_proof);
    if (report.has_bug()) break;
    if (judgement.has_ended_early) report.set_has_ended_early(true);
  }
  send_with_statistics(std::move(report));
  return {};
}

Result<> JobRunner::test_service(worker_protocol::SelfTestReport& report) {
  const Bytes& probe = replica_settings_.probe_request;
  const Session session = probe.empty() ? Session() : Session{probe};
  TimePoint start_time = get_current_time();
  TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_session(session));
  report.set_replay_nanoseconds((get_current_time() - start_time).count());
  report.set_has_started(true);
  report.set_reply(concatenate_messages(outcome.replies));
  if (outcome.end != ReplayEnd::Completed) {
    return make_error("the replay of the probe ended with {} {}", to_string(outcome.end),
                      outcome.detail);
  }
  if (!probe.empty() && (report.reply().empty() ||
                         report.reply().find(replica_settings_.probe_reply) == Bytes::npos)) {
    return make_error("the reply of length={} does not contain probe_reply=\"{}\"",
                      report.reply().size(), replica_settings_.probe_reply);
  }
  report.set_has_answered(!probe.empty());

  start_time = get_current_time();
  TOCSIN_ASSIGN_OR_RETURN(trace, replayer_.trace_session(session));
  report.set_trace_nanoseconds((get_current_time() - start_time).count());
  report.set_instruction_count(trace.statistics.instruction_count);
  if (trace.end != TraceEnd::Completed) {
    return make_error("the service cannot be traced: {}", trace.end_description);
  }
  report.set_is_traceable(true);
  return {};
}

void JobRunner::send_with_statistics(Report report) const {
  const ReplayStatistics& statistics = replayer_.get_statistics();
  report.set_native_run_count(statistics.native_run_count);
  report.set_traced_run_count(statistics.traced_run_count);
  report.set_has_exceeded_budget(statistics.has_exceeded_budget);
  report.set_tracing_error(statistics.tracing_error);
  send_report_(report);
}

void JobRunner::send_error(const Error& error) const {
  Report report;
  report.set_error(error.message);
  send_with_statistics(std::move(report));
}

}  // namespace tocsin

#include "worker/job_runner.h"

#include "alert/listener_assignments.h"
#include "verifier/call_review.h"
#include "verifier/fidelity.h"
#include "verifier/input_filter.h"
#include "verifier/redaction.h"
#include "verifier/start_dependency.h"
#include "verifier/substitute_dependency.h"
#include "verifier/verifier.h"
#include "worker/analysis.h"
#include "worker/protocol.h"
#include "worker/self_test.h"

namespace tocsin {
namespace {

// Of an analysis that leaves a crash unexplained: the candidates that may have lacked a library.
constexpr std::size_t kMaxObservedCandidateCount = 2;

void set_verdict(worker_protocol::Report& report, const CheckResult& result) {
  if (result.verdict == Verdict::Verified) *report.mutable_bug() = encode_bug(result.bug);
  report.set_description(result.description);
  if (result.gap) *report.mutable_gap() = encode_gap(*result.gap);
  report.set_is_hardening_abort(result.is_hardening_abort);
  report.set_listener_indices(
      Bytes(result.listener_indices.begin(), result.listener_indices.end()));
}

void set_audit(worker_protocol::Report& report, const ReplayAudit& audit) {
  if (audit.gap) *report.mutable_gap() = encode_gap(*audit.gap);
  report.mutable_unknown_paths()->Add(audit.unknown_paths.begin(), audit.unknown_paths.end());
}

// The audit costs a replay, so a check that needs a filter makes it after the verdict.
void audit_proof(ReplayBackend& backend, const ReplayScript& script, const Proof& proof,
                 worker_protocol::Report& report) {
  // The filter of an effect blocks no input, so a substitute cannot make it refuse a harmless one.
  if (proof.gap || proof.is_confirmed_live || proof.canary) return;
  // The unmodified input commits the violation too, so its own audit suffices if that is clean.
  if (backend.has_clean_audit(script)) return;
  // The challenge or the watch ends the replay at the violation, after which nothing counts.
  ReplayAudit audit =
      backend.audit_proof(proof.challenge.messages.empty() ? script : proof.challenge, proof.watch);
  // Status and the event log show a gap, and a forger could make a password its name.
  if (audit.gap && proof.has_placeholders) audit.gap->name = kWithheldGapName;
  if (audit.gap && report.has_bug())
    *report.mutable_description() += ", contained: " + describe_gap(*audit.gap);
  set_audit(report, audit);
}

// Returns the script of a stored alert with this host's passwords, once for each choice of ports.
std::vector<ReplayScript> list_local_scripts(const ReplayBackend& backend, ReplayScript script) {
  fill_script(backend, script);
  std::vector<ReplayScript> scripts;
  for (const ListenerIndices& indices :
       list_listener_assignments(script.layout, backend.get_settings().count_listeners()).entries)
    scripts.push_back(assign_listeners(script, indices));
  return scripts;
}

TracingPolicy get_tracing_policy(const worker_protocol::Job& job) {
  return job.traces_harmless_runs() ? TracingPolicy::WhenUnproven : TracingPolicy::WhenUndecided;
}

}  // namespace

JobRunner::JobRunner(ReplayBackend& backend, worker_protocol::Setup setup, std::string search_path,
                     ReportSender send_report)
    : setup_(std::move(setup)),
      replayer_(backend, {{setup_.allowed_programs().begin(), setup_.allowed_programs().end()},
                          std::move(search_path)}),
      send_report_(std::move(send_report)) {}

void JobRunner::run_job(const worker_protocol::Job& job) {
  Result<Report> report = dispatch_job(job);
  if (report) return send_with_statistics(std::move(*report));
  Report failure;
  failure.set_error(report.error().message);
  send_with_statistics(std::move(failure));
}

Result<JobRunner::Report> JobRunner::dispatch_job(const worker_protocol::Job& job) {
  if (job.budget_level() >= kReplayBudgets.size())
    return make_error("budget_level={} is unknown", job.budget_level());
  replayer_.begin_job(
      {job.budget_level(), job.use_tracing(), job.has_check(), job.limits_traces()});
  for (const worker_protocol::Bug& message : job.new_known_bugs()) {
    TOCSIN_ASSIGN_OR_RETURN(bug, decode_bug(message));
    known_bugs_.insert(std::move(bug));
  }
  if (job.has_check()) return run_check(job);
  if (job.has_analysis()) return run_analysis(job);
  if (job.has_classification()) return run_classification(job);
  if (job.has_call_review()) return run_call_review(job.call_review());
  if (job.has_start_review()) return run_start_review(job.start_review());
  if (job.has_derivation()) return run_derivation(job.derivation());
  Report report;
  const Result<> status = test_service(replayer_, job.self_test(), *report.mutable_self_test());
  // The scheduler repeats a job that fails, with a higher budget.
  if (job.self_test().is_automatic()) TOCSIN_RETURN_IF_ERROR(status);
  if (!status) report.set_description(status.error().message);
  if (status && report.self_test().reach() == static_cast<std::uint32_t>(ReplayReach::Divergence)) {
    TOCSIN_ASSIGN_OR_RETURN(samples, decode_scripts(job.self_test().samples()));
    for (const ReplayScript& sample : samples) std::ignore = add_absent_paths(sample, report);
  }
  return report;
}

Result<JobRunner::Report> JobRunner::run_check(const worker_protocol::Job& job) {
  const worker_protocol::CheckRequest& request = job.check();
  TOCSIN_ASSIGN_OR_RETURN(alert, decode_alert(request.alert()));
  const ClaimMatching matching =
      request.accepts_any_violation() ? ClaimMatching::AnyViolation : ClaimMatching::Exact;
  replayer_.get_backend().audit_next_replay();
  TOCSIN_ASSIGN_OR_RETURN(
      verification, verify_alert(replayer_, alert, matching, get_tracing_policy(job), known_bugs_));
  Report verdict_report;
  set_verdict(verdict_report, verification.result);
  const ReplayAudit& audit = verification.audit;
  verdict_report.mutable_absent_paths()->Add(audit.library_paths.begin(),
                                             audit.library_paths.end());
  verdict_report.mutable_unknown_paths()->Add(audit.unknown_paths.begin(),
                                              audit.unknown_paths.end());
  if (!verification.proof) return verdict_report;
  if (!request.needs_filter()) {
    audit_proof(replayer_.get_backend(), verification.observation.script, *verification.proof,
                verdict_report);
    return verdict_report;
  }
  return send_verdict_and_make_filter(std::move(verdict_report), verification.observation.script,
                                      *verification.proof);
}

JobRunner::Report JobRunner::send_verdict_and_make_filter(Report verdict_report,
                                                          const ReplayScript& script,
                                                          const Proof& proof) {
  verdict_report.set_is_filter_pending(true);
  send_with_statistics(std::move(verdict_report));
  Report filter_report;
  audit_proof(replayer_.get_backend(), script, proof, filter_report);
  const Filter filter = make_proof_filter(replayer_, script, proof);
  filter_report.set_filter(encode_filter(filter));
  // Only the files of the build can get checks.
  if (!filter.execution.covers_bug)
    std::ignore = add_absent_paths(script, filter_report, /*includes_mapped_files=*/true);
  return filter_report;
}

Result<> JobRunner::add_absent_paths(const ReplayScript& script, Report& report,
                                     bool includes_mapped_files) {
  TOCSIN_ASSIGN_OR_RETURN(paths,
                          replayer_.get_backend().list_absent_paths(script, includes_mapped_files));
  report.mutable_absent_paths()->Add(paths.begin(), paths.end());
  return {};
}

Result<JobRunner::Report> JobRunner::run_analysis(const worker_protocol::Job& job) {
  const worker_protocol::AnalysisRequest& request = job.analysis();
  TOCSIN_ASSIGN_OR_RETURN(candidates, decode_scripts(request.candidates()));
  std::optional<std::set<Bytes>> executed_programs;
  if (request.knows_executed_programs())
    executed_programs.emplace(request.executed_programs().begin(),
                              request.executed_programs().end());
  auto [result, proof, script] =
      analyse_candidates(replayer_,
                         {std::move(candidates),
                          request.event_count(),
                          {request.exec_signatures().begin(), request.exec_signatures().end()},
                          job.traces_harmless_runs(),
                          std::move(executed_programs),
                          request.follows_crash()},
                         known_bugs_, Duration(setup_.minimisation_nanoseconds()));
  Report report;
  report.set_error(result.error);
  worker_protocol::AnalysisReport& analysis = *report.mutable_analysis();
  analysis.set_examined_count(result.examined_count);
  for (const std::size_t index : result.unconfirmed_indices)
    analysis.add_unconfirmed_indices(index);
  analysis.set_explained_event_count(result.explained_event_count);
  analysis.set_has_reproduced_crash(result.has_reproduced_crash);
  analysis.mutable_permitted_exec_signatures()->Assign(result.permitted_exec_signatures.begin(),
                                                       result.permitted_exec_signatures.end());
  for (const auto& [bug, candidate_index] : result.known_bug_matches) {
    (*analysis.mutable_known_bugs_by_candidate())[candidate_index] = encode_bug(bug);
  }
  if (result.finding) {
    result.finding->alert.service = setup_.service();
    analysis.set_alert(encode_alert(result.finding->alert));
    analysis.set_candidate_index(result.finding->candidate_index);
    *report.mutable_bug() = encode_bug(result.finding->bug);
    analysis.set_may_hold_credential(result.finding->may_hold_credential);
    if (result.finding->gap) *report.mutable_gap() = encode_gap(*result.finding->gap);
    return send_verdict_and_make_filter(std::move(report), script, *proof);
  }
  set_audit(report, result.audit);
  if (request.exec_signatures().empty() && request.event_count() > result.explained_event_count &&
      result.error.empty() && !result.has_reproduced_crash) {
    TOCSIN_ASSIGN_OR_RETURN(scripts, decode_scripts(request.candidates()));
    scripts.resize(std::min(scripts.size(), kMaxObservedCandidateCount));
    replayer_.reset_assumptions();
    for (const ReplayScript& candidate : scripts) std::ignore = add_absent_paths(candidate, report);
  }
  return report;
}

Result<JobRunner::Report> JobRunner::run_classification(const worker_protocol::Job& job) {
  TOCSIN_ASSIGN_OR_RETURN(scripts, decode_scripts(job.classification().scripts()));
  if (scripts.empty()) return make_error("the job has script_count=0");
  Report report;
  for (const ReplayScript& script : scripts) {
    const bool follows_crash = job.classification().follows_crash();
    const ProofRequest request{.tracing = get_tracing_policy(job),
                               .trusts_known_bugs = job.classification().trusts_known_bugs(),
                               .follows_any_timer = follows_crash,
                               .needs_only_verdict = job.classification().trusts_known_bugs()};
    TOCSIN_ASSIGN_OR_RETURN(
        verification, classify_script(replayer_, script, request, known_bugs_, follows_crash));
    const ReplayOutcome& outcome = verification.observation.outcome;
    set_verdict(report, verification.result);
    report.set_depends_on_end_of_input(verification.proof &&
                                       verification.proof->depends_on_end_of_input);
    report.set_script_index(static_cast<std::uint32_t>(&script - scripts.data()));
    if (verification.proof && !(job.classification().trusts_known_bugs() &&
                                known_bugs_.contains(verification.proof->bug)))
      audit_proof(replayer_.get_backend(), verification.observation.script, *verification.proof,
                  report);
    if (report.has_bug()) break;
    if (outcome.sent_message_count < script.messages.size()) report.set_has_ended_early(true);
    // Screening does not need to know.
    if (job.classification().trusts_known_bugs() || report.is_faithful()) continue;
    follow_real_helpers(replayer_, script, verification.observation);
    TOCSIN_ASSIGN_OR_RETURN(fidelity,
                            measure_fidelity(replayer_, script, verification.observation));
    report.set_is_faithful(fidelity.reach != ReplayReach::Divergence);
  }
  return report;
}

Result<JobRunner::Report> JobRunner::run_call_review(
    const worker_protocol::CallReviewRequest& request) {
  TOCSIN_ASSIGN_OR_RETURN(script, decode_script(request.script()));
  const ExecCall call{request.path(),
                      {request.arguments().begin(), request.arguments().end()},
                      static_cast<ViolationType>(request.type())};
  TOCSIN_ASSIGN_OR_RETURN(review, review_call(replayer_, script, call,
                                              static_cast<CallRisk>(request.risk()), known_bugs_));
  Report report;
  set_verdict(report,
              {review.bug ? Verdict::Verified : Verdict::Refuted, review.bug.value_or(Bug())});
  report.set_call_evidence(static_cast<std::uint32_t>(review.evidence));
  return report;
}

Result<JobRunner::Report> JobRunner::run_start_review(
    const worker_protocol::StartReviewRequest& request) {
  TOCSIN_ASSIGN_OR_RETURN(script, decode_script(request.script()));
  TOCSIN_ASSIGN_OR_RETURN(bug, decode_bug(request.bug()));
  TOCSIN_ASSIGN_OR_RETURN(samples, decode_scripts(request.samples()));
  const auto scripts = list_local_scripts(replayer_.get_backend(), std::move(script));
  TOCSIN_ASSIGN_OR_RETURN(gap,
                          find_start_dependency(replayer_, scripts, bug, samples, known_bugs_));
  Report report;
  if (gap) *report.mutable_gap() = encode_gap(*gap);
  return report;
}

Result<JobRunner::Report> JobRunner::run_derivation(
    const worker_protocol::DerivationRequest& request) {
  TOCSIN_ASSIGN_OR_RETURN(script, decode_script(request.script()));
  const ProofRequest proof_request{
      .tracing = TracingPolicy::WhenUnproven, .trusts_known_bugs = true, .follows_any_timer = true};
  Result<Verification> classified = Verification();
  for (const ReplayScript& local : list_local_scripts(replayer_.get_backend(), std::move(script))) {
    replayer_.reset_assumptions();
    Result<Verification> other = classify_script(replayer_, local, proof_request, known_bugs_);
    if (classified || (other && other->proof)) classified = std::move(other);
    if (classified && classified->proof) break;
  }
  TOCSIN_ASSIGN_OR_RETURN(verification, std::move(classified));
  Report report;
  set_verdict(report, verification.result);
  if (!verification.proof) return report;
  std::optional<Filter> proof_filter;
  if (request.needs_execution_filter())
    proof_filter =
        make_proof_filter(replayer_, verification.observation.script, *verification.proof);
  TOCSIN_ASSIGN_OR_RETURN(
      filter,
      derive_input_filter(replayer_, std::move(verification.observation), *verification.proof));
  if (filter && proof_filter) filter->execution = proof_filter->execution;
  if (!filter) filter = std::move(proof_filter);
  if (filter) report.set_filter(encode_filter(*filter));
  return report;
}

void JobRunner::send_with_statistics(Report report) {
  const ReplayStatistics statistics = replayer_.take_statistics();
  report.set_native_run_count(statistics.native_run_count);
  report.set_traced_run_count(statistics.traced_run_count);
  report.set_has_exceeded_budget(statistics.has_exceeded_budget);
  report.set_tracing_error(statistics.tracing_error);
  send_report_(std::move(report));
}

}  // namespace tocsin

#include "worker/protocol.h"

#include <algorithm>
#include <array>

#include "sandbox/opaque_replica_spec.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxTextBytes = 2048;

// Text that quotes a service's output is already escaped.
std::string decode_text(ByteView text) {
  return text.size() <= kMaxTextBytes && is_printable_ascii(text)
             ? std::string(text)
             : escape_bytes(text, kMaxTextBytes);
}

std::vector<std::string> decode_paths(
    const google::protobuf::RepeatedPtrField<std::string>& encodings) {
  std::vector<std::string> paths;
  for (const std::string& path : encodings) {
    if (paths.size() < kMaxReportedPathCount && path.size() <= kMaxTextBytes &&
        path.find('\0') == std::string::npos)
      paths.push_back(path);
  }
  return paths;
}

Result<Finding> decode_finding(const worker_protocol::AnalysisReport& message,
                               const WorkerReport& report, std::string_view service) {
  TOCSIN_ASSIGN_OR_RETURN(alert, decode_alert(message.alert()));
  const Bug& bug = report.result.check.bug;
  if (alert.service != service || alert.type != bug.type) {
    return make_error("alert has service={} and type={}, expected service={} and type={}",
                      alert.service, to_string(alert.type), service, to_string(bug.type));
  }
  return Finding{std::move(alert), bug, message.candidate_index(), message.may_hold_credential(),
                 report.result.check.gap};
}

Result<AnalysisResult> decode_analysis(const worker_protocol::AnalysisReport& message,
                                       const worker_protocol::AnalysisRequest& request,
                                       const WorkerReport& report, std::string_view service) {
  const auto candidate_count = static_cast<std::uint32_t>(request.candidates_size());
  const bool has_finding = report.result.check.verdict == Verdict::Verified;
  if (message.examined_count() > candidate_count ||
      (has_finding && message.candidate_index() >= candidate_count)) {
    return make_error("examined_count={} or candidate_index={} exceeds candidate_count={}",
                      message.examined_count(), message.candidate_index(), candidate_count);
  }
  AnalysisResult result{.examined_count = message.examined_count(),
                        .explained_event_count = message.explained_event_count(),
                        .has_reproduced_crash = message.has_reproduced_crash(),
                        .error = report.analysis.error};
  for (const Bytes& signature : request.exec_signatures()) {
    const auto& permitted = message.permitted_exec_signatures();
    if (std::find(permitted.begin(), permitted.end(), signature) != permitted.end()) {
      result.permitted_exec_signatures.push_back(signature);
    }
  }
  for (const std::uint32_t index : message.unconfirmed_indices()) {
    if (index < candidate_count) result.unconfirmed_indices.push_back(index);
  }
  for (const auto& [candidate_index, bug_message] : message.known_bugs_by_candidate()) {
    TOCSIN_ASSIGN_OR_RETURN(bug, decode_bug(bug_message));
    if (candidate_index < candidate_count)
      result.known_bug_matches.push_back({std::move(bug), candidate_index});
  }
  if (has_finding) {
    TOCSIN_ASSIGN_OR_RETURN(finding, decode_finding(message, report, service));
    result.finding = std::move(finding);
  }
  return result;
}

SelfTestResult decode_self_test(const worker_protocol::SelfTestReport& message, std::string error) {
  SelfTestResult result{.has_started = message.has_started(),
                        .is_traceable = message.is_traceable(),
                        .reply = message.reply().substr(0, kMaxSessionBytes),
                        .replay_duration = Duration(message.replay_nanoseconds()),
                        .trace_duration = Duration(message.trace_nanoseconds()),
                        .instruction_count = message.instruction_count(),
                        .error = std::move(error)};
  if (!message.has_reach() || message.reach() >= kReplayReachCount) return result;
  result.reach = static_cast<ReplayReach>(message.reach());
  (result.reach == ReplayReach::Divergence ? result.error : result.login_detail) =
      decode_text(message.detail());
  return result;
}

Result<SessionResult> decode_verdict(const worker_protocol::Report& message) {
  SessionResult result{
      .check = {.verdict = Verdict::Refuted, .description = decode_text(message.description())}};
  if (message.has_gap()) {
    if (message.gap().kind() >= kResourceKindCount)
      return make_error("resource kind={} is unknown", message.gap().kind());
    result.check.gap = {static_cast<ResourceKind>(message.gap().kind()),
                        decode_text(message.gap().name())};
  }
  if (message.has_bug()) {
    TOCSIN_ASSIGN_OR_RETURN(bug, decode_bug(message.bug()));
    result.check.verdict = Verdict::Verified;
    result.check.bug = std::move(bug);
    result.script_index = message.script_index();
    result.depends_on_end_of_input = message.depends_on_end_of_input();
  } else {
    if (result.check.gap) result.check = make_unverifiable_result(*result.check.gap);
    result.has_ended_early = message.has_ended_early();
    result.is_faithful = message.is_faithful();
  }
  if (message.call_evidence() > static_cast<std::uint32_t>(CallEvidence::SimilarDesign))
    return make_error("call_evidence={} is unknown", message.call_evidence());
  result.call_evidence = static_cast<CallEvidence>(message.call_evidence());
  result.check.is_hardening_abort = message.is_hardening_abort();
  const ByteView indices =
      ByteView(message.listener_indices()).substr(0, kMaxScriptConnectionCount);
  result.check.listener_indices = {indices.begin(), indices.end()};
  return result;
}

}  // namespace

std::string_view to_string(JobKind kind) {
  constexpr std::array<std::string_view, kJobKindCount> kNames = {
      "check", "analysis", "screening", "test", "shadow", "derivation"};
  return kNames.at(static_cast<std::size_t>(kind));
}

void encode_scripts(const std::vector<ReplayScript>& scripts, EncodedScripts& output) {
  for (const ReplayScript& script : scripts) output.Add(encode_script(script));
}

Result<std::vector<ReplayScript>> decode_scripts(const EncodedScripts& encodings) {
  std::vector<ReplayScript> scripts;
  for (const Bytes& encoding : encodings) {
    TOCSIN_ASSIGN_OR_RETURN(script, decode_script(encoding));
    scripts.push_back(std::move(script));
  }
  return scripts;
}

worker_protocol::Bug encode_bug(const Bug& bug) {
  worker_protocol::Bug message;
  message.set_type(static_cast<std::uint32_t>(bug.type));
  message.set_code_location(bug.code_location);
  return message;
}

worker_protocol::ReplicaGap encode_gap(const ReplicaGap& gap) {
  worker_protocol::ReplicaGap message;
  message.set_kind(static_cast<std::uint32_t>(gap.kind));
  message.set_name(gap.name);
  return message;
}

Result<Bug> decode_bug(const worker_protocol::Bug& message) {
  if (!is_known_violation_type(message.type())) {
    return make_error("violation type={} is unknown", message.type());
  }
  const std::string& code_location = message.code_location();
  if (code_location.empty() || code_location.size() > kMaxFilterTextBytes ||
      !is_printable_ascii(code_location)) {
    return make_error("code_location=\"{}\" is not 1 to {} printable characters",
                      escape_bytes(code_location), kMaxFilterTextBytes);
  }
  return Bug{static_cast<ViolationType>(message.type()), code_location};
}

Result<WorkerReport> decode_worker_report(ByteView payload, const worker_protocol::Job& job,
                                          std::string_view service) {
  worker_protocol::Report message;
  if (payload.size() > kMaxWorkerReportBytes ||
      !message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error("report of length={} cannot be parsed", payload.size());
  }
  WorkerReport report;
  if (message.error().empty()) {
    TOCSIN_ASSIGN_OR_RETURN(result, decode_verdict(message));
    report.self_test = decode_self_test(message.self_test(), result.check.description);
    report.result = std::move(result);
  } else {
    report = make_inconclusive_report(decode_text(message.error()));
    report.has_exceeded_budget = message.has_exceeded_budget();
  }
  report.is_filter_pending = message.is_filter_pending();
  report.tracing_error = decode_text(message.tracing_error());
  report.self_test.tracing_error = report.tracing_error;
  report.replica_error = decode_text(message.replica_error());
  report.absent_paths = decode_paths(message.absent_paths());
  report.unknown_paths = decode_paths(message.unknown_paths());
  report.native_run_count = message.native_run_count();
  report.traced_run_count = message.traced_run_count();
  report.replica_bytes = message.replica_bytes();
  report.run_allowance = Duration(message.run_allowance_nanoseconds());
  report.has_start_gap = message.has_start_gap();
  if (report.is_filter_pending != ((job.check().needs_filter() || job.has_analysis()) &&
                                   report.result.check.verdict == Verdict::Verified)) {
    return make_error("is_filter_pending={} contradicts the verdict", report.is_filter_pending);
  }
  if (!message.filter().empty()) {
    TOCSIN_ASSIGN_OR_RETURN(filter, decode_filter(message.filter()));
    report.filter = std::move(filter);
  }
  if (job.has_analysis()) {
    TOCSIN_ASSIGN_OR_RETURN(analysis,
                            decode_analysis(message.analysis(), job.analysis(), report, service));
    report.analysis = std::move(analysis);
  }
  return report;
}

WorkerReport make_inconclusive_report(const std::string& reason) {
  return {.result = {.check = {.description = reason}},
          .analysis = {.error = reason},
          .self_test = {.error = reason}};
}

}  // namespace tocsin

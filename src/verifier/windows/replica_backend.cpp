#include "verifier/windows/replica_backend.h"

#include <atomic>

#include "execution_filter/windows/check_selection.h"
#include "execution_filter/windows/enforcer.h"
#include "sandbox/opaque_replica_spec.h"
#include "sandbox/windows/replay/replay.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

using Subject = LookupObserver::Subject;

// A proof has been repeated with the failure of its stubs, so for it they are no gap.
ReplayAudit complete_audit(Replica& replica, const LookupObserver& observer, Subject subject) {
  const auto lock = replica.lock_state();
  ReplayAudit audit = observer.get_audit();
  std::string endpoint = replica.get_stubs().get_unreachable_endpoint();
  if (endpoint.empty() && subject != Subject::Proof)
    endpoint = replica.get_stubs().restart_recording(/*is_failing=*/false);
  if (!audit.gap && !endpoint.empty()) audit.gap = {ResourceKind::BackEnd, endpoint};
  return audit;
}

}  // namespace

Result<ReplayOutcome> ReplicaBackend::replay_script(const ReplayScript& script,
                                                    const RunProbes& probes,
                                                    const RunLimits& limits) {
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(script, probes.conditions));
  if (probes.watch) replica->watch_slots(*probes.watch);
  Result<ReplayOutcome> outcome =
      run_replay(*replica, script, limits.cpu_limit, probes.conditions.is_client_remote);
  if (outcome) outcome->used_stub = replica->get_stubs().restart_recording(/*is_failing=*/false);
  images_.merge(replica->get_images());
  return outcome;
}

Result<ReplayAudit> ReplicaBackend::run_audit(const ReplayScript& script, Subject subject) {
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(script));
  std::shared_ptr<LookupObserver> observer;
  replica->add_extension([&, &observed = *replica](Debugger& debugger) {
    return observer = std::make_shared<LookupObserver>(debugger, observed, subject);
  });
  const std::size_t periodic_thread_count = replica->get_scanner().count_periodic_threads();
  TOCSIN_ASSIGN_OR_RETURN(outcome,
                          run_replay(*replica, script, get_settings().limits.replay_cpu_limit));
  ReplayAudit audit = complete_audit(*replica, *observer, subject);
  if (!audit.gap && (outcome.end == ReplayEnd::Timeout || outcome.end == ReplayEnd::LimitExceeded))
    audit.gap = {ResourceKind::Limit, outcome.detail};
  if (!audit.gap && subject == Subject::Refutation &&
      replica->get_scanner().count_periodic_threads() > periodic_thread_count)
    audit.gap = {ResourceKind::Limit, "the time for which a replay awaits a sleep"};
  return audit;
}

// A library that a replica loads from outside its slot always counts as absent.
Result<std::vector<std::string>> ReplicaBackend::list_absent_paths(const ReplayScript& script,
                                                                   bool /*includes_mapped_files*/) {
  TOCSIN_ASSIGN_OR_RETURN(audit, run_audit(script, Subject::Refutation));
  return std::move(audit.library_paths);
}

Result<ReplayAudit> ReplicaBackend::audit_start() {
  if (start_audit_) return *start_audit_;
  std::shared_ptr<LookupObserver> observer;
  const auto make_observer = [&](Debugger& debugger, const Replica& observed) {
    return observer = std::make_shared<LookupObserver>(debugger, observed, Subject::Start);
  };
  TOCSIN_ASSIGN_OR_RETURN(replica, replicas_.acquire_observed(make_observer));
  return start_audit_.emplace(complete_audit(*replica, *observer, Subject::Start));
}

Result<ReplayAudit> ReplicaBackend::audit_replay(const ReplayScript& script) {
  TOCSIN_ASSIGN_OR_RETURN(audit, run_audit(script, Subject::Refutation));
  TOCSIN_ASSIGN_OR_RETURN(start, audit_start());
  if (!audit.gap) audit.gap = start.gap;
  std::ranges::copy(start.unknown_paths, std::back_inserter(audit.unknown_paths));
  if (!audit.gap && audit.unknown_paths.size() > kMaxReportedPathCount)
    audit.gap = {ResourceKind::File, audit.unknown_paths.back()};
  return audit;
}

ReplayAudit ReplicaBackend::audit_proof(const ReplayScript& script,
                                        const std::optional<SlotWatch>& /*watch*/) {
  // An overloaded host can fail one attempt.
  Result<ReplayAudit> audit = run_audit(script, Subject::Proof);
  if (!audit || (audit->gap && audit->gap->kind == ResourceKind::Limit))
    audit = run_audit(script, Subject::Proof);
  return audit ? std::move(*audit)
               : ReplayAudit{ReplicaGap{ResourceKind::Limit, audit.error().message}};
}

std::optional<ReplicaGap> ReplicaBackend::get_start_gap() const {
  return start_audit_.value_or(ReplayAudit())
      .gap.value_or(ReplicaGap{ResourceKind::File, "one that its start looks up"});
}

Result<Trace> ReplicaBackend::trace_session(const Session& /*session*/,
                                            const TraceOptions& /*options*/) {
  Trace trace;
  trace.end = TraceEnd::Unsupported;
  trace.end_description = "Windows has no tracer";
  return trace;
}

Result<ExecutionFilter> ReplicaBackend::derive_execution_filter(const Violation& violation,
                                                                const ReplayScript& script) {
  ExecutionFilter filter;
  std::atomic<bool> has_hit = false;
  // The proof may have met a polling thread's turn by chance. A hit ends the wait for it.
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(script, {.advances_clocks = true}));
  replica->add_extension([&](Debugger& debugger) {
    auto enforcer = std::make_shared<ExecutionFilterEnforcer>(
        debugger, EnforcementMode::Live,
        [&](const ExecutionFilterHit& /*hit*/) { has_hit = true; });
    if (const auto checks = select_checks(violation, images_)) {
      filter.checks = *checks;
    } else {
      filter.limitation = checks.error().message;
    }
    enforcer->set_filters({{{BugId(), filter}}});
    for (const auto& [bug_id, reason] : enforcer->get_failures()) filter.limitation = reason;
    return enforcer;
  });
  if (filter.limitation.empty()) {
    // Such a check changes no code, and replays rather than constants decide its calls.
    filter.covers_bug = has_call_check(filter);
    if (filter.covers_bug) return filter;
    TOCSIN_ASSIGN_OR_RETURN(outcome,
                            run_replay(*replica, script, get_settings().limits.replay_cpu_limit));
    if (outcome.end == ReplayEnd::Timeout)
      return make_error("the trial of the execution filter reached {}", outcome.detail);
    filter.covers_bug = has_hit || outcome.end == ReplayEnd::HardeningAbort;
    if (filter.covers_bug) return filter;
    filter.limitation = "its checks did not stop the exploit in a replica";
  }
  return ExecutionFilter{
      .limitation = escape_bytes(filter.limitation).substr(0, kMaxExecutionFilterTextBytes)};
}

std::vector<binding::ConfigurationText> ReplicaBackend::list_configuration_texts() const {
  const ReplicaSpec& spec = replicas_.get_spec();
  auto texts = binding::describe_command_texts(spec.arguments, spec.environment);
  for (const auto& [path, file] : spec.configuration_files) {
    if (!binding::is_code_file(path, *file.content))
      texts.push_back({Path(path).filename().string(), *file.content});
  }
  return texts;
}

bool ReplicaBackend::is_code_word(ByteView word, bool /*includes_c_library*/) const {
  const auto has_word = [&](const auto& entry) {
    const auto& [path, file] = entry;
    return binding::is_code_file(path, *file.content) &&
           binding::has_code_word(*file.content, word, path.ends_with(".dll"));
  };
  const ReplicaSpec& spec = replicas_.get_spec();
  return std::ranges::any_of(spec.code_files, has_word) ||
         std::ranges::any_of(spec.configuration_files, has_word);
}

bool ReplicaBackend::is_program_constant(ByteView word) const {
  const auto has_constant = [&](const auto& entry) {
    const auto& [path, file] = entry;
    return !path.ends_with(".dll") &&
           binding::has_compiled_word(*file.content, *file.content, word);
  };
  return is_program_word(word) ||
         std::ranges::any_of(replicas_.get_spec().code_files, has_constant);
}

Result<std::unique_ptr<Replica>> ReplicaBackend::acquire_replica(const ReplayScript& script,
                                                                 ReplayConditions conditions) {
  Result<std::unique_ptr<Replica>> replica = replicas_.acquire();
  replica_error_ = replica ? "" : replica.error().message;
  conditions.advances_clocks |= advances_clocks_;
  if (replica) (*replica)->set_conditions(conditions, concatenate_messages(script.messages));
  return replica;
}

}  // namespace tocsin

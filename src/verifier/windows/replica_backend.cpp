#include "verifier/windows/replica_backend.h"

#include <atomic>

#include "execution_filter/windows/check_selection.h"
#include "execution_filter/windows/enforcer.h"
#include "sandbox/windows/replay/lookup_observer.h"
#include "sandbox/windows/replay/replay.h"
#include "verifier/session_input.h"

namespace tocsin {

Result<ReplayOutcome> ReplicaBackend::replay_script(const ReplayScript& script,
                                                    const RunProbes& probes,
                                                    const RunLimits& limits) {
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica());
  replica->set_conditions(probes.conditions, concatenate_messages(script.messages));
  if (probes.watch) replica->watch_slots(*probes.watch);
  Result<ReplayOutcome> outcome =
      run_replay(*replica, script, limits.cpu_limit, probes.conditions.is_client_remote);
  if (outcome) outcome->used_stub = replica->get_stubs().restart_recording(/*is_failing=*/false);
  images_.merge(replica->get_images());
  return outcome;
}

// A library that a replica loads from outside its slot always counts as absent.
Result<std::vector<std::string>> ReplicaBackend::list_absent_paths(const ReplayScript& script,
                                                                   bool /*includes_mapped_files*/) {
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica());
  std::shared_ptr<LookupObserver> observer;
  replica->add_extension([&, &observed = *replica](Debugger& debugger) {
    return observer = std::make_shared<LookupObserver>(debugger, observed);
  });
  TOCSIN_RETURN_IF_ERROR(run_replay(*replica, script, get_settings().limits.replay_cpu_limit));
  const auto lock = replica->lock_state();
  return observer->list_absent_paths();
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
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica());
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

bool ReplicaBackend::is_code_word(ByteView word) const {
  const auto has_word = [&](const auto& entry) {
    const auto& [path, file] = entry;
    return binding::is_code_file(path, *file.content) &&
           binding::has_code_word(*file.content, word, path.ends_with(".dll"));
  };
  const ReplicaSpec& spec = replicas_.get_spec();
  return std::ranges::any_of(spec.code_files, has_word) ||
         std::ranges::any_of(spec.configuration_files, has_word);
}

Result<std::unique_ptr<Replica>> ReplicaBackend::acquire_replica() {
  Result<std::unique_ptr<Replica>> replica = replicas_.acquire();
  replica_error_ = replica ? "" : replica.error().message;
  return replica;
}

}  // namespace tocsin

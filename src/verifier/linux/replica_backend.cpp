#include "verifier/linux/replica_backend.h"

#include <algorithm>

#include "effects/linux/effect_hooks.h"
#include "execution_filter/linux/derivation.h"
#include "execution_filter/linux/filter_plans.h"
#include "platform/heap.h"
#include "sandbox/linux/confinement/failure_log.h"
#include "sandbox/linux/confinement/stub_router.h"
#include "sandbox/linux/replay/gap_observer.h"
#include "sandbox/linux/spec/absent_paths.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/opaque_replica_spec.h"
#include "verifier/encoding_models.h"
#include "verifier/replay_budget.h"

namespace tocsin {
namespace {

Result<ReplayOutcome> replay_probe(Replica& replica) {
  constexpr Duration kWorkLimit = std::chrono::milliseconds(100);
  // Without a probe, an empty line takes the service through accepting, reading and rejecting.
  const Bytes& probe = replica.get_spec().settings.probe_request;
  return replica.replay({probe.empty() ? Bytes("\r\n") : probe},
                        {.work_limit = kWorkLimit, .skips_long_sleeps = true});
}

// Bounds what an audit adds to a run that has a budget: a stop costs about 10 us.
class BoundedAuditor final : public StopHandler {
 public:
  explicit BoundedAuditor(GapObserver& observer) : observer_(observer) {}

  StopAction handle_event(const TaskEvent& event) override {
    return ++stop_count_ > kMaxStopCount ? StopAction::Finish : observer_.handle_event(event);
  }
  [[nodiscard]] bool is_complete() const { return stop_count_ <= kMaxStopCount; }

 private:
  static constexpr std::size_t kMaxStopCount = 512;

  GapObserver& observer_;
  std::size_t stop_count_ = 0;
};

// Adds the gaps that only the outcome shows.
ReplayAudit complete_audit(ReplayAudit audit, const ReplicaSpec& spec, const ReplayOutcome& outcome,
                           bool is_proof) {
  if (!audit.gap && outcome.end == ReplayEnd::LimitExceeded && !outcome.write)
    audit.gap = {ResourceKind::Limit, outcome.detail};
  // A proof has been repeated with the failure of a configured stub, whose success is typical.
  const std::string& stub = outcome.used_stub;
  if (!audit.gap && !stub.empty() &&
      !(is_proof && (is_configured_stub(spec, stub) || is_system_server(stub))))
    audit.gap = {ResourceKind::BackEnd, stub};
  if (!is_proof && !audit.gap && outcome.has_certificate_request)
    audit.gap = {ResourceKind::Login, "a TLS client certificate"};
  return audit;
}

}  // namespace

ReplayOptions ReplicaBackend::complete_options(ReplayOptions options) const {
  options.conditions.helper_selector = helper_selector_;
  options.conditions.advances_clocks = advances_clocks_;
  options.program_assumption = program_assumption_;
  options.contains_name = contains_encoded_name;
  options.skips_long_sleeps = true;
  options.uses_virtual_clock = true;
  return options;
}

Result<ReplayOutcome> ReplicaBackend::replay_script(const ReplayScript& script,
                                                    const RunProbes& probes,
                                                    const RunLimits& limits) {
  ReplayOptions options = complete_options({.cpu_limit = limits.cpu_limit,
                                            .work_limit = limits.work_limit,
                                            .stall_limit = limits.stall_limit,
                                            .watch = probes.watch,
                                            .inspects_heap = probes.inspects_heap,
                                            .conditions = probes.conditions,
                                            .limits_sleep = limits.limits_sleep,
                                            .extends_timeout = limits.extends_timeout,
                                            .min_skipped_sleep = limits.min_skipped_sleep});
  // This takes a restore out of most proofs. Only a run that finds the write counts, because the
  // watched addresses come from the other replica.
  if (probes.watch && probes.watch->region == SlotWatch::Region::Stack && !probes.watch->is_guess) {
    if (std::optional<Replica> spare = replicas_.acquire_spare()) {
      copied_modules_.observe_replica(spare->select_task_per_process());
      Result<ReplayOutcome> outcome = spare->replay_script(script, options);
      if (outcome && outcome->write) return outcome;
    }
  }
  options.probes = make_effect_probes(replicas_.get_spec(), script, probes.conditions.canary);
  if (std::exchange(audits_next_replay_, false) && !probes.watch && !probes.conditions.canary &&
      !has_assumptions() &&
      std::ranges::none_of(options.probes, &EffectProbe::needs_system_call_stops))
    return replay_with_audit(script, options);
  const ReplicaUse use = probes.conditions.defers_timers ? ReplicaUse::New : ReplicaUse::Restorable;
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(use));
  return replica.replay_script(script, options);
}

Result<Trace> ReplicaBackend::trace_session(const Session& session, const TraceOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Restorable));
  if (!tracer_) tracer_.emplace();
  return tracer_->trace_session(replica, session, options);
}

Result<ExecutionFilter> ReplicaBackend::derive_execution_filter(const Violation& violation,
                                                                const ReplayScript& script) {
  const auto run_trial = [&](const ReplayScript& input,
                             StopHandler* handler) -> Result<ReplayOutcome> {
    TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Final));
    return replica.replay_script(input, complete_options({.stop_handler = handler}));
  };
  return copied_modules_.derive_filter(violation,
                                       {script, get_settings().probe_request, run_trial});
}

std::string ReplicaBackend::explain_replay(const ReplayScript& script) {
  struct Observer final : StopHandler {
    explicit Observer(const ReplicaSpec& spec) : log(spec.absent_paths) {}
    StopAction handle_event(const TaskEvent& event) override {
      if (event.kind == TaskEventKind::Syscall) log.observe_syscall_stop(event.task_id);
      return StopAction::Default;
    }
    FailureLog log;
  } observer(replicas_.get_spec());
  const auto outcome = acquire_replica(ReplicaUse::Any).and_then([&](Replica replica) {
    return replica.replay_script(script, {.stop_handler = &observer, .skips_long_sleeps = true});
  });
  std::string explanation = observer.log.describe_failures();
  if (!outcome) return explanation;
  const auto unlisted_call = std::find_if(
      outcome->exec_calls.rbegin(), outcome->exec_calls.rend(), [&](const ObservedExec& call) {
        return !is_listed_program(replicas_.get_spec(), call.path);
      });
  if (unlisted_call != outcome->exec_calls.rend()) {
    explanation += fmt::format("; it executed {}, which runs only if replica.files lists it",
                               escape_bytes(unlisted_call->path));
  }
  return explanation;
}

Result<std::vector<std::string>> ReplicaBackend::list_absent_paths(const ReplayScript& script,
                                                                   bool includes_mapped_files) {
  if (!can_load_libraries_) can_load_libraries_ = can_load_libraries(replicas_.get_spec());
  if (!*can_load_libraries_) return std::vector<std::string>();
  AbsentPathObserver observer(replicas_.get_spec(), includes_mapped_files);
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Restorable));
  TOCSIN_RETURN_IF_ERROR(
      replica.replay_script(script, complete_options({.stop_handler = &observer})));
  return observer.take_paths();
}

Result<ReplayAudit> ReplicaBackend::run_audit(const ReplayScript& script, bool is_proof,
                                              const std::optional<SlotWatch>& watch) {
  using Subject = GapObserver::Subject;
  const ReplicaSpec& spec = replicas_.get_spec();
  GapObserver observer(spec, is_proof ? Subject::Proof : Subject::Refutation);
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Restorable));
  const ReplayOptions options =
      complete_options({.stop_handler = &observer,
                        .watch = watch,
                        .inspects_heap = watch && watch->region == SlotWatch::Region::Heap,
                        .extends_timeout = is_proof});
  TOCSIN_ASSIGN_OR_RETURN(outcome, replica.replay_script(script, options));
  // Nothing after a proof's write counts.
  if (outcome.end == ReplayEnd::Timeout && !outcome.write)
    return make_error("the audit of the replay reached {}", outcome.detail);
  return complete_audit(observer.take_audit(), spec, outcome, is_proof);
}

bool ReplicaBackend::has_assumptions() const {
  return helper_selector_ || advances_clocks_ || program_assumption_ != ProgramAssumption::None;
}

Result<ReplayOutcome> ReplicaBackend::replay_with_audit(const ReplayScript& script,
                                                        ReplayOptions options) {
  audited_run_.reset();
  GapObserver observer(replicas_.get_spec(), GapObserver::Subject::Refutation);
  BoundedAuditor auditor(observer);
  options.syscall_observer = &auditor;
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Restorable));
  TOCSIN_ASSIGN_OR_RETURN(outcome, replica.replay_script(script, options));
  // A separate audit has higher limits, and so would get further.
  if (auditor.is_complete() && outcome.end != ReplayEnd::Timeout &&
      outcome.end != ReplayEnd::LimitExceeded && !outcome.has_skipped_sleep) {
    audited_run_ = {script, outcome.sent_script,
                    complete_audit(observer.take_audit(), replicas_.get_spec(), outcome, false)};
  }
  return outcome;
}

bool ReplicaBackend::has_clean_audit(const ReplayScript& script) const {
  return audited_run_ && !has_assumptions() && audited_run_->sent_script == script &&
         !audited_run_->audit.gap && audited_run_->audit.unknown_paths.empty();
}

Result<ReplayAudit> ReplicaBackend::audit_replay(const ReplayScript& script) {
  const bool is_audited = audited_run_ && !has_assumptions() && audited_run_->script == script;
  TOCSIN_ASSIGN_OR_RETURN(audit, is_audited ? audited_run_->audit
                                            : run_audit(script, /*is_proof=*/false, std::nullopt));
  const ReplayAudit& start = replicas_.get_start_audit();
  if (!audit.gap) audit.gap = start.gap;
  audit.unknown_paths.insert(audit.unknown_paths.end(), start.unknown_paths.begin(),
                             start.unknown_paths.end());
  if (audit.unknown_paths.size() > kMaxReportedPathCount && !audit.gap)
    audit.gap = {ResourceKind::File, audit.unknown_paths.back()};
  if (audit.library_paths.empty()) return audit;
  if (!can_load_libraries_) can_load_libraries_ = can_load_libraries(replicas_.get_spec());
  if (!*can_load_libraries_) audit.library_paths.clear();
  return audit;
}

ReplayAudit ReplicaBackend::audit_proof(const ReplayScript& script,
                                        const std::optional<SlotWatch>& watch) {
  // An overloaded host or a lost replica can fail one attempt.
  const auto attempt_audit = [&] { return run_audit(script, /*is_proof=*/true, watch); };
  Result<ReplayAudit> audit = attempt_audit();
  if (!audit) audit = attempt_audit();
  return audit ? std::move(*audit)
               : ReplayAudit{ReplicaGap{ResourceKind::Limit, audit.error().message}};
}

std::optional<ReplicaGap> ReplicaBackend::get_start_gap() const {
  const ReplayAudit& start = replicas_.get_start_audit();
  return start.gap.value_or(ReplicaGap{ResourceKind::File, "one that its start looks up"});
}

std::optional<ReplayOutcome> ReplicaBackend::replay_without_start_substitutes(
    const ReplayScript& script) {
  Result<Replica> replica = replicas_.acquire_without_substitutes();
  if (!replica) return std::nullopt;
  Result<ReplayOutcome> outcome =
      replica->replay_script(script, complete_options({.inspects_heap = true}));
  return outcome ? std::optional(std::move(*outcome)) : std::nullopt;
}

bool ReplicaBackend::is_only_caller(const CallFrame& caller, const CallFrame& callee) {
  constexpr std::uint64_t kShortJumpBytes = 130;
  constexpr ByteView kCallOpcode = "\xe8";
  const ModuleImage* const image = images_->find_module(callee.address.module);
  const std::uint64_t entry = callee.function_begin;
  if (image == nullptr || caller.address.module != callee.address.module ||
      image->is_address_taken(entry) || !image->list_export_names(entry).empty())
    return false;
  // A short jump can be a tail call from a neighbouring function.
  for (std::uint64_t offset = entry - std::min(entry, kShortJumpBytes);
       offset < entry + kShortJumpBytes; ++offset) {
    const ByteView code = image->get_code(offset, 2);
    if (code.size() == 2 && (code[0] == '\xeb' || (code[0] & 0xf0) == 0x70) &&
        offset + 2 + static_cast<std::int8_t>(code[1]) == entry)
      return false;
  }
  std::vector<std::uint64_t> fields = image->list_displacements({entry, entry + 1});
  std::erase(fields,
             entry - sizeof(std::int32_t));  // The zeros of the padding before the function.
  return !fields.empty() && std::ranges::all_of(fields, [&](std::uint64_t field) {
    return field > caller.function_begin && field < caller.function_end &&
           image->get_code(field - 1, 1) == kCallOpcode;
  });
}

Result<> ReplicaBackend::warm_up(const std::function<void()>& sample_memory) {
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Restorable));
  replica.load_frame_tables();
  for (const MemoryMapping& mapping : read_memory_mappings(replica.get_task_ids().back())) {
    if (mapping.is_executable) profile_.code_ranges.emplace_back(mapping.start, mapping.end);
    profile_.has_generated_code |= mapping.is_executable && mapping.path.empty();
  }
  Duration start_cpu_time{};
  for (const int task_id : replica.select_task_per_process())
    start_cpu_time += read_process_cpu_time(replica.get_process_id(task_id));
  sample_memory();
  const auto outcome = replay_probe(replica);
  sample_memory();
  if (outcome) profile_.probe_cpu_time = outcome->cpu_time;
  profile_.run_allowance =
      get_run_allowance(profile_.probe_cpu_time, start_cpu_time, profile_.has_generated_code);
  return {};
}

void ReplicaBackend::prepare_first_check() {
  warm_up_planning(images_, replicas_.get_spec().program);
  if (!replicas_.has_restored_replica()) return;
  if (Result<Replica> replica = replicas_.acquire(ReplicaUse::Restorable)) {
    std::ignore = replay_probe(*replica);
    if (std::optional<Replica> spare = replicas_.acquire_spare())
      std::ignore = replay_probe(*spare);
  }
}

Result<Replica> ReplicaBackend::acquire_replica(ReplicaUse use) {
  Result<Replica> replica = replicas_.acquire(use);
  replica_error_ = replica ? "" : replica.error().message;
  if (replica) copied_modules_.observe_replica(replica->select_task_per_process());
  return replica;
}

void ReplicaBackend::release_tracer() {
  if (!tracer_) return;
  tracer_.reset();
  release_free_heap();
}

}  // namespace tocsin

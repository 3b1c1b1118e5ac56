#include "verifier/linux/replica_backend.h"

#include <algorithm>

#include "execution_filter/linux/derivation.h"
#include "execution_filter/linux/filter_plans.h"
#include "platform/heap.h"
#include "platform/linux/io/open_file.h"
#include "sandbox/linux/confinement/failure_log.h"
#include "sandbox/linux/replay/gap_observer.h"
#include "sandbox/linux/spec/absent_paths.h"
#include "sandbox/linux/spec/host_paths.h"
#include "verifier/encoding_models.h"

namespace tocsin {
namespace {

Result<ReplayOutcome> replay_probe(Replica& replica) {
  constexpr Duration kWorkLimit = std::chrono::milliseconds(100);
  // Without a probe, an empty line takes the service through accepting, reading and rejecting.
  const Bytes& probe = replica.get_spec().settings.probe_request;
  return replica.replay({probe.empty() ? Bytes("\r\n") : probe},
                        {.work_limit = kWorkLimit, .skips_long_sleeps = true});
}

}  // namespace

Result<ReplayOutcome> ReplicaBackend::replay_script(const ReplayScript& script,
                                                    const RunProbes& probes,
                                                    const RunLimits& limits) {
  ReplayOptions options;
  options.cpu_limit = limits.cpu_limit;
  options.work_limit = limits.work_limit;
  options.stall_limit = limits.stall_limit;
  options.watch = probes.watch;
  options.inspects_heap = probes.inspects_heap;
  options.conditions = probes.conditions;
  options.conditions.helper_selector = helper_selector_;
  options.limits_sleep = limits.limits_sleep;
  options.extends_timeout = limits.extends_timeout;
  options.skips_long_sleeps = true;
  options.min_skipped_sleep = limits.min_skipped_sleep;
  options.program_assumption = program_assumption_;
  options.contains_name = contains_encoded_name;
  options.skips_final_timers = skips_final_timers_;
  // This takes a restore out of most proofs. Only a run that finds the write counts, because the
  // watched addresses come from the other replica.
  if (probes.watch && probes.watch->region == SlotWatch::Region::Stack && !probes.watch->is_guess) {
    if (std::optional<Replica> spare = replicas_.acquire_spare()) {
      copied_modules_.observe_replica(spare->select_task_per_process());
      Result<ReplayOutcome> outcome = spare->replay_script(script, options);
      if (outcome && outcome->write) return outcome;
    }
  }
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Restorable));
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
    ReplayOptions options{.stop_handler = handler,
                          .contains_name = contains_encoded_name,
                          .program_assumption = program_assumption_,
                          .skips_long_sleeps = true};
    options.conditions.helper_selector = helper_selector_;
    return replica.replay_script(input, options);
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
      replica.replay_script(script, {.stop_handler = &observer,
                                     .skips_long_sleeps = true,
                                     .skips_final_timers = skips_final_timers_}));
  return observer.take_paths();
}

Result<ReplayAudit> ReplicaBackend::audit_replay(const ReplayScript& script) {
  GapObserver observer(replicas_.get_spec(), GapObserver::Subject::Refutation);
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Restorable));
  TOCSIN_ASSIGN_OR_RETURN(
      outcome, replica.replay_script(script, {.stop_handler = &observer,
                                              .conditions = {.helper_selector = helper_selector_},
                                              .skips_long_sleeps = true}));
  if (outcome.end == ReplayEnd::Timeout)
    return make_error("the audit of the replay reached {}", outcome.detail);
  ReplayAudit audit = observer.take_audit();
  if (!audit.gap && outcome.end == ReplayEnd::LimitExceeded)
    audit.gap = {ResourceKind::Limit, outcome.detail};
  if (audit.library_paths.empty()) return audit;
  if (!can_load_libraries_) can_load_libraries_ = can_load_libraries(replicas_.get_spec());
  if (!*can_load_libraries_) audit.library_paths.clear();
  return audit;
}

ReplayAudit ReplicaBackend::audit_proof(const ReplayScript& script,
                                        const std::optional<SlotWatch>& watch) {
  GapObserver observer(replicas_.get_spec(), GapObserver::Subject::Proof);
  if (Result<Replica> replica = acquire_replica(ReplicaUse::Restorable)) {
    ReplayOptions options{.stop_handler = &observer,
                          .contains_name = contains_encoded_name,
                          .program_assumption = program_assumption_,
                          .skips_long_sleeps = true};
    options.conditions.helper_selector = helper_selector_;
    options.watch = watch;
    options.inspects_heap = watch && watch->region == SlotWatch::Region::Heap;
    std::ignore = replica->replay_script(script, options);
  }
  return observer.take_audit();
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

std::vector<binding::ConfigurationText> ReplicaBackend::list_configuration_texts() const {
  const ReplicaSpec& spec = replicas_.get_spec();
  auto texts = binding::describe_command_texts(spec.arguments, spec.environment);
  for (const auto& [path, file] : spec.files) {
    const bool is_service_file =
        file.role != FileRole::Code && (file.role != FileRole::Support || file.is_private);
    if (is_service_file && !file.descriptor && !binding::is_code_file(path, file.content))
      texts.push_back({Path(path).filename(), file.content, file.is_private});
  }
  return texts;
}

bool ReplicaBackend::is_code_word(ByteView word) const {
  // The constants of a larger file, such as a runtime, would take longer than a replay to search.
  constexpr std::size_t kMaxSearchedBytes = std::size_t{16} << 20;
  // The service's own files come first, because they hold most of its words.
  for (const bool is_library : {false, true}) {
    for (const auto& [path, file] : replicas_.get_spec().files) {
      if (file.is_private || has_library_name(path) != is_library ||
          (file.role != FileRole::Code && file.role != FileRole::Configuration))
        continue;
      const Bytes code =
          file.descriptor
              ? read_open_file(file.descriptor->get(), 0, kMaxSearchedBytes).value_or("")
              : file.content;
      if (binding::is_code_file(path, code) && binding::has_code_word(code, word, is_library))
        return true;
    }
  }
  return false;
}

Result<> ReplicaBackend::warm_up() {
  TOCSIN_ASSIGN_OR_RETURN(replica, acquire_replica(ReplicaUse::Restorable));
  replica.load_frame_tables();
  for (const MemoryMapping& mapping : read_memory_mappings(replica.get_task_ids().back())) {
    if (mapping.is_executable) profile_.code_ranges.emplace_back(mapping.start, mapping.end);
  }
  const auto outcome = replay_probe(replica);
  if (outcome) profile_.probe_cpu_time = outcome->cpu_time;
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

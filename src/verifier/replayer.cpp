#include "verifier/replayer.h"

#include <algorithm>

#include "alert/listener_assignments.h"
#include "binding/replica_login.h"
#include "binding/reply_comparison.h"
#include "call_policy/call_policy.h"
#include "verifier/divergence.h"
#include "verifier/effect_proof.h"
#include "verifier/minimiser.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxAmbiguousMatchCount = 3;

bool shows_nothing(const ReplayOutcome& outcome) {
  return outcome.signal_number == 0 && outcome.damaged_slots.empty();
}

// Of the first connection. The first listener stands in for an absent one, as in a native run.
std::uint8_t get_listener_index(const ReplayScript& script, const ReplicaSettings& settings) {
  const std::uint8_t index = script.layout.get_route(0).listener_index;
  return index < settings.count_listeners() ? index : 0;
}

}  // namespace

Result<ReplayOutcome> Replayer::replay_script(const ReplayScript& script, const RunProbes& probes) {
  const ReplayBudget& budget = kReplayBudgets.at(settings_.budget_level);
  const Duration max_cpu_limit = backend_.get_settings().limits.replay_cpu_limit;
  // A watch follows a run that showed damage, and each of its hits costs a stop. So does each
  // syscall of a helper, and of a day on the virtual clock.
  const Duration allowance =
      backend_.get_profile().run_allowance +
      (probes.watch || runs_helpers_ || advances_clocks_ ? kWatchAllowance : Duration());
  const auto extend_limit = [&](Duration limit) {
    return limit + std::min(allowance, Duration::max() - limit);
  };
  RunLimits limits{std::min(extend_limit(budget.native_cpu_limit), max_cpu_limit),
                   extend_limit(budget.work_limit)};
  limits.limits_sleep = settings_.is_check;
  limits.extends_timeout =
      settings_.is_check && settings_.budget_level + 1 == kReplayBudgets.size();
  if (is_first_check()) limits.min_skipped_sleep = limits.work_limit;
  if (is_first_check() && !probes.watch && !runs_helpers_ && !advances_clocks_) {
    limits.stall_limit = get_stall_limit(backend_.get_profile().probe_cpu_time,
                                         count_session_bytes(script.messages));
  }
  ++statistics_.native_run_count;
  TOCSIN_ASSIGN_OR_RETURN(outcome, backend_.replay_script(script, probes, limits));
  const bool has_exceeded_limit =
      outcome.end == ReplayEnd::Timeout || outcome.end == ReplayEnd::LimitExceeded;
  outcome.has_unknown_helper_result |= runs_helpers_ && has_exceeded_limit;
  // The callers of these runs have a verdict without them, which an expensive one must not prevent.
  if ((runs_helpers_ && outcome.end == ReplayEnd::LimitExceeded) ||
      ((runs_helpers_ || advances_clocks_) && has_exceeded_limit &&
       settings_.budget_level + 1 == kReplayBudgets.size()))
    return outcome;
  if (outcome.end == ReplayEnd::Timeout ||
      (outcome.end == ReplayEnd::LimitExceeded && limits.cpu_limit < max_cpu_limit)) {
    return report_exceeded_budget(outcome.detail);
  }
  if (is_outcome_expected_ && !is_outcome_expected_(outcome))
    return make_error("the replay has the unexpected end={}", to_string(outcome.end));
  statistics_.has_reached_replica_limit |= outcome.end == ReplayEnd::LimitExceeded;
  statistics_.has_skipped_sleep |= outcome.has_skipped_sleep;
  return outcome;
}

Result<> Replayer::check_sleep_budget() {
  if (is_first_check() && statistics_.has_skipped_sleep)
    return report_exceeded_budget("a sleep beyond work_limit");
  return {};
}

Result<Observation> Replayer::observe_script(const ReplayScript& script, bool inspects_heap) {
  TOCSIN_ASSIGN_OR_RETURN(observation, observe_with_bindings(script, inspects_heap));
  if (!observation.candidates.empty()) return observation;
  // What the replica login replaced may have been the exploit. Try a few alone, and then all.
  const std::size_t count =
      binding::count_unusual_credentials(script, backend_.get_settings().login);
  const std::size_t single_count = count > 1 ? std::min(count, kMaxAmbiguousMatchCount) : 0;
  const auto shows_more = [&](const Observation& other) {
    return !other.candidates.empty() ||
           (shows_nothing(observation.outcome) && !shows_nothing(other.outcome));
  };
  std::vector<std::pair<ReplayScript, Bytes>> blanked_trials;
  for (std::size_t index = 0; count > 0 && index <= single_count; ++index) {
    ReplayScript alternative = script;
    alternative.blanked_credential_mask = index < single_count ? 1U << index : UINT8_MAX;
    TOCSIN_ASSIGN_OR_RETURN(other, observe_with_bindings(alternative, inspects_heap));
    if (shows_more(other)) return other;
    blanked_trials.emplace_back(std::move(alternative), std::move(other.input));
  }
  // The exploit may also need some of the letters, such as the name of a hash scheme.
  for (auto& [alternative, blanked_input] : blanked_trials) {
    alternative.keeps_credential_letters = true;
    TOCSIN_ASSIGN_OR_RETURN(other, observe_with_bindings(alternative, inspects_heap));
    if (!shows_more(other)) continue;
    if (auto blanked = blank_unneeded_credential_bytes(*this, other, blanked_input))
      return std::move(*blanked);
  }
  return observation;
}

Result<Observation> Replayer::observe_with_bindings(const ReplayScript& script,
                                                    bool inspects_heap) {
  TOCSIN_ASSIGN_OR_RETURN(outcome, replay_script(script, {.inspects_heap = inspects_heap}));
  // If the live service did not survive the last message, or answered any otherwise, a harmless run
  // may have bound a wrong number.
  std::optional<std::string> divergence = describe_divergence(script, outcome);
  const bool is_unanswered =
      !script.recorded_replies.empty() && script.recorded_replies.back().empty();
  const std::size_t match_count = std::min(outcome.ambiguous_match_count, kMaxAmbiguousMatchCount);
  for (std::size_t index = 0; match_count > 0 && index <= match_count &&
                              (divergence || is_unanswered) && shows_nothing(outcome);
       ++index) {
    ReplayScript alternative = script;
    alternative.ambiguous_match_mask = (1U << index) >> 1;
    TOCSIN_ASSIGN_OR_RETURN(other_outcome,
                            replay_script(alternative, {.inspects_heap = inspects_heap}));
    std::optional<std::string> other_divergence = describe_divergence(script, other_outcome);
    if (!shows_nothing(other_outcome) || (divergence && !other_divergence)) {
      outcome = std::move(other_outcome);
      divergence = std::move(other_divergence);
    }
  }
  Observation observation{.script = std::move(outcome.sent_script)};
  observation.divergence = std::move(divergence);
  observation.input = concatenate_messages(observation.script.messages);
  observation.candidates = find_native_candidates(outcome, observation.input, call_policy_);
  observation.outcome = std::move(outcome);
  add_effect_candidates(backend_, observation);
  return observation;
}

Result<bool> Replayer::add_trace(Observation& observation) {
  const ReplicaSettings& settings = backend_.get_settings();
  const std::size_t listener_index = get_listener_index(observation.script, settings);
  const bool uses_tls = listener_index == 0 ? settings.uses_tls()
                                            : settings.extra_listeners[listener_index - 1].uses_tls;
  // The tracer must know the bytes of one connection in advance.
  if (uses_tls || !settings_.use_tracing || advances_clocks_ ||
      observation.script.layout.count_connections() > 1 ||
      !assign_listeners(remove_socket_indices(observation.script), {0}).layout.empty() ||
      observation.outcome.end == ReplayEnd::LimitExceeded) {
    return false;
  }
  // A JVM hands its command to this launcher through a pipe, where a slow trace would lose the
  // input.
  if (std::ranges::any_of(observation.outcome.exec_calls, [](const ObservedExec& call) {
        return call.path.ends_with("/jspawnhelper");
      }))
    return false;
  Result<Trace> trace = trace_input(observation, /*tracks_input=*/true);
  if (trace && settings_.limits_traces &&
      (trace->end == TraceEnd::LimitExceeded || trace->end == TraceEnd::Timeout))
    return false;
  if (trace && trace->end == TraceEnd::LimitExceeded)
    trace = trace_input(observation, /*tracks_input=*/false);
  TOCSIN_RETURN_IF_ERROR(trace);
  if (trace->end == TraceEnd::Unsupported) {
    statistics_.tracing_error = trace->end_description;
    return false;
  }
  observation.candidates = find_traced_candidates(*trace, observation.input, call_policy_);
  observation.trace = std::move(*trace);
  return true;
}

Result<Trace> Replayer::trace_input(const Observation& observation, bool tracks_input) {
  const ReplayBudget& budget =
      kReplayBudgets.at(settings_.limits_traces ? 0 : settings_.budget_level);
  const Bytes& input = observation.input;
  TraceOptions options;
  options.listener_index = get_listener_index(observation.script, backend_.get_settings());
  options.socket_index = observation.script.layout.get_route(0).socket_index;
  options.tracks_input = tracks_input;
  options.max_instruction_count = budget.max_traced_instruction_count;
  options.max_native_step_count = budget.max_native_step_count;
  options.max_expression_count = get_max_expression_count(is_first_check(), input.size());
  options.work_limit = budget.work_limit;
  options.needs_partial_trace = false;
  options.is_exec_violation = [&](const Trace& partial_trace, const TracedExec& call) {
    return find_chosen_program(partial_trace, call, input, call_policy_).has_value();
  };
  options.is_transfer_violation = [&](const Trace& partial_trace, const TracedViolation& transfer) {
    return !is_computed_dispatch(partial_trace, transfer, input);
  };
  ++statistics_.traced_run_count;
  TOCSIN_ASSIGN_OR_RETURN(trace, backend_.trace_session(observation.script.messages, options));
  if (settings_.limits_traces) return trace;
  // At the last level the native result stands, however the trace ends.
  if ((trace.end == TraceEnd::Timeout && settings_.budget_level + 1 < kReplayBudgets.size()) ||
      (trace.end == TraceEnd::LimitExceeded && settings_.budget_level == 0)) {
    return report_exceeded_budget(trace.end_description);
  }
  return trace;
}

tl::unexpected<Error> Replayer::report_exceeded_budget(const std::string& detail) {
  statistics_.has_exceeded_budget = true;
  return make_error("the replay exceeded budget_level={}: {}", settings_.budget_level, detail);
}

}  // namespace tocsin

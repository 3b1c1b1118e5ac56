#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "call_policy/call_policy.h"
#include "verifier/candidate_violation.h"
#include "verifier/replay_backend.h"
#include "verifier/replay_budget.h"

namespace tocsin {

struct ReplaySettings {
  std::size_t budget_level = 0;  // Index into kReplayBudgets.
  bool use_tracing = true;
  bool is_check = false;
  bool limits_traces = false;  // A trace that exceeds the first budget is abandoned.
};

struct ReplayStatistics {
  std::uint32_t native_run_count = 0;
  std::uint32_t traced_run_count = 0;
  bool has_exceeded_budget = false;  // A run needs a higher budget_level.
  bool has_reached_replica_limit = false;
  bool has_skipped_sleep = false;
  std::string tracing_error;  // Why the service cannot be traced.
};

// What unmodified input does in a native run.
struct Observation {
  ReplayScript script;  // As sent, but with filler in its bindings.
  Bytes input;          // The concatenated messages.
  ReplayOutcome outcome;
  std::optional<Trace> trace;
  std::vector<CandidateViolation> candidates;  // Those of `trace` if it is set, else of `outcome`.
  std::optional<std::string> divergence;       // See describe_divergence.
  // These two tell why a violation gave no proof; see substitute_dependency.h.
  std::optional<ReplicaGap> gap;
  bool is_refused_by_helper = false;
  bool has_restored_secrets = false;  // See redaction.h.
};

// Runs the replays of one job within its budget. An error means that a run was inconclusive.
class Replayer {
 public:
  Replayer(ReplayBackend& backend, CallPolicy call_policy)
      : backend_(backend), call_policy_(std::move(call_policy)) {}

  void begin_job(const ReplaySettings& settings) {
    settings_ = settings;
    reset_assumptions();
  }
  void reset_assumptions() {
    has_untried_values_ = false;
    backend_.set_program_assumption(ProgramAssumption::None);
    advance_clocks(false);
    select_helpers({});
  }
  // See ReplayBackend::select_helpers. While a selector is set, a run that exceeds a limit of the
  // replica has an unknown helper result.
  bool select_helpers(const HelperSelector& selector) {
    runs_helpers_ = backend_.select_helpers(selector) && selector;
    return runs_helpers_;
  }
  // See ReplayBackend::advance_clocks.
  bool advance_clocks(bool is_enabled) {
    advances_clocks_ = backend_.advance_clocks(is_enabled) && is_enabled;
    return advances_clocks_;
  }
  // While it is set, a native run whose outcome it rejects is inconclusive. That ends a proof of an
  // unconfirmed guess at its first run.
  void require_outcomes(std::function<bool(const ReplayOutcome&)> is_expected) {
    is_outcome_expected_ = std::move(is_expected);
  }
  // Whether the last minimisation has left a value without showing that the proof needs it.
  void set_has_untried_values(bool has_values) { has_untried_values_ = has_values; }
  [[nodiscard]] bool has_untried_values() const { return has_untried_values_; }
  [[nodiscard]] const ReplayStatistics& get_statistics() const { return statistics_; }
  [[nodiscard]] ReplayStatistics take_statistics() { return std::exchange(statistics_, {}); }

  [[nodiscard]] Result<ReplayOutcome> replay_script(const ReplayScript& script,
                                                    const RunProbes& probes = {});
  [[nodiscard]] Result<Observation> observe_script(const ReplayScript& script, bool inspects_heap);

  // Traces the observed input. Returns false, and changes nothing, if it cannot be traced. Input
  // whose data flow exceeds the limits of a trace is traced without data flow.
  [[nodiscard]] Result<bool> add_trace(Observation& observation);

  // Fails if a first check has skipped a sleep for which a higher budget would wait.
  [[nodiscard]] Result<> check_sleep_budget();

  [[nodiscard]] bool is_check() const { return settings_.is_check; }
  [[nodiscard]] bool is_advancing_clocks() const { return advances_clocks_; }
  [[nodiscard]] ReplayBackend& get_backend() const { return backend_; }
  [[nodiscard]] const CallPolicy& get_call_policy() const { return call_policy_; }

 private:
  [[nodiscard]] bool is_first_check() const {
    return settings_.is_check && settings_.budget_level == 0;
  }
  [[nodiscard]] Result<Observation> observe_with_bindings(const ReplayScript& script,
                                                          bool inspects_heap);
  [[nodiscard]] Result<Trace> trace_input(const Observation& observation, bool tracks_input);
  [[nodiscard]] tl::unexpected<Error> report_exceeded_budget(const std::string& detail);

  ReplayBackend& backend_;
  CallPolicy call_policy_;
  ReplaySettings settings_;
  ReplayStatistics statistics_;
  std::function<bool(const ReplayOutcome&)> is_outcome_expected_;
  bool has_untried_values_ = false;
  bool runs_helpers_ = false;
  bool advances_clocks_ = false;
};

}  // namespace tocsin

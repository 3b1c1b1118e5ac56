#include "verifier/substitute_dependency.h"

#include <algorithm>

#include "verifier/challenger.h"

namespace tocsin {
namespace {

using OptionalGap = Result<std::optional<ReplicaGap>>;

// Each combination of exit statuses costs a run, so a proof behind more helpers counts as
// dependent.
constexpr std::size_t kMaxCombinedHelperCount = 3;

// The first of several names is a shell or a wrapper.
ReplicaGap describe_helper(const ObservedExec& call) {
  const std::vector<SourceText> names = find_program_names(call.path, call.arguments);
  return {ResourceKind::Helper, names.size() > 1 ? names[1].text : call.path};
}

class SubstituteTest {
 public:
  enum class HelperResult : std::uint8_t { Violation, Refusal, Unknown };

  SubstituteTest(Replayer& replayer, const Observation& observation, Proof& proof)
      : replayer_(replayer),
        settings_(replayer.get_backend().get_settings()),
        observation_(observation),
        proof_(proof) {}

  [[nodiscard]] bool has_substitute() const {
    return !proof_.skipped_calls.empty() || !observation_.outcome.used_stub.empty() ||
           skips_logins() || has_replica_privilege();
  }

  // Whether the call hands the client a command word without any shell operator of the client's.
  // That can be a feature for trusted clients, whereas an injection is a bug whoever reaches it.
  Result<bool> is_command_interface() {
    if (!proof_.program || !proof_.program->is_injected) return proof_.program.has_value();
    return is_client_named([&](const CandidateViolation& candidate) {
      return !candidate.is_injected &&
             candidate.bug.code_location == proof_.program->call.code_location;
    });
  }

  // Returns the helper that the proof depends on, if any. Sets is_refused if a real one prevents
  // the violation.
  OptionalGap test_helpers(bool& is_refused) {
    TOCSIN_ASSIGN_OR_RETURN(helper_result, run_real_helpers());
    is_refused = helper_result == HelperResult::Refusal;
    return helper_result == HelperResult::Unknown ? test_skipped_helpers() : std::nullopt;
  }

  // A periodic job's helper can precede the violation by chance. Returns true if the violation
  // follows fewer helpers while no such job is due. The proof and later replays then omit the
  // others.
  Result<bool> exclude_periodic_helpers() {
    if (!observation_.outcome.has_skipped_timer) return false;
    TOCSIN_ASSIGN_OR_RETURN(outcome, repeat_proof({.defers_timers = true}));
    std::vector<ObservedExec> calls;
    std::copy_if(outcome.exec_calls.cbegin(), find_chosen_call(outcome), std::back_inserter(calls),
                 std::mem_fn(&ObservedExec::is_skipped));
    defers_timers_ = has_violation(outcome) && calls.size() < proof_.skipped_calls.size();
    if (defers_timers_) proof_.skipped_calls = std::move(calls);
    return defers_timers_;
  }

  // After HelperResult::Violation, the helpers also run in later replays.
  Result<HelperResult> run_real_helpers() {
    if (proof_.skipped_calls.empty()) return HelperResult::Unknown;
    if (!proof_.program && !proof_.canary) {
      TOCSIN_ASSIGN_OR_RETURN(is_named, is_client_named([](const auto&) { return true; }));
      if (is_named) return HelperResult::Unknown;
    }
    if (!replayer_.select_helpers(
            [this](const ObservedExec& call, const Bytes&) { return !has_challenged_name(call); }))
      return HelperResult::Unknown;
    TOCSIN_ASSIGN_OR_RETURN(outcome, repeat_proof({}));
    if (has_violation(outcome)) return HelperResult::Violation;
    replayer_.select_helpers({});
    // A helper's real output can move the damage, so only a harmless run shows a refusal.
    return outcome.has_unknown_helper_result || outcome.has_skipped_sleep ||
                   outcome.signal_number != 0 || !outcome.damaged_slots.empty()
               ? HelperResult::Unknown
               : HelperResult::Refusal;
  }

  OptionalGap test_skipped_helpers() {
    const std::vector<ObservedExec>& calls = proof_.skipped_calls;
    if (calls.empty()) return std::nullopt;
    // No number of runs covers every output.
    if (const auto call = std::ranges::find(calls, true, &ObservedExec::has_captured_output);
        call != calls.end())
      return describe_helper(*call);
    const ReplicaGap gap = describe_helper(calls.back());
    if (calls.size() > kMaxCombinedHelperCount) return gap;
    std::vector<ReplayConditions> failures = {{.helper_failure_mask = UINT8_MAX},
                                              {.lacks_helpers = true}};
    for (unsigned mask = 1; mask + 1 < 1U << calls.size(); ++mask)
      failures.push_back({.helper_failure_mask = static_cast<std::uint8_t>(mask)});
    for (ReplayConditions& conditions : failures) {
      if (OptionalGap result = test_failure(std::move(conditions), gap); !result || *result)
        return result;
    }
    return std::nullopt;
  }

  OptionalGap test_privileges() {
    if (skips_logins())
      return ReplicaGap{ResourceKind::Login, "an account that it opens without authentication"};
    if (!has_replica_privilege()) return std::nullopt;
    return test_failure(
        {.is_client_remote = settings_.remote_preamble.has_value(),
         .enforces_private_files = proof_.program->call.has_emulated_user},
        {ResourceKind::Login, "a client without the loopback address and its files"});
  }

  OptionalGap test_stubs() {
    if (observation_.outcome.used_stub.empty()) return std::nullopt;
    return test_failure({.fails_stubs = true},
                        {ResourceKind::BackEnd, observation_.outcome.used_stub});
  }

 private:
  [[nodiscard]] bool skips_logins() const {
    return proof_.program &&
           (!settings_.authentication_prefix.empty() || observation_.has_restored_secrets);
  }

  [[nodiscard]] bool has_replica_privilege() const {
    return proof_.program && (settings_.remote_preamble || proof_.program->call.has_emulated_user);
  }

  // Whether a challenge shows that the client names the program of a selected exec call.
  Result<bool> is_client_named(const std::function<bool(const CandidateViolation&)>& is_selected) {
    Observation calls{observation_.script, observation_.input};
    calls.candidates = find_native_candidates({.exec_calls = observation_.outcome.exec_calls},
                                              observation_.input, replayer_.get_call_policy());
    std::erase_if(calls.candidates, std::not_fn(is_selected));
    TOCSIN_ASSIGN_OR_RETURN(challenge,
                            challenge_candidates(replayer_, calls, {}, kMaxChallengeRunCount));
    return challenge.has_value();
  }

  [[nodiscard]] bool has_challenged_name(const ObservedExec& call) const {
    return proof_.program &&
           std::ranges::count(find_program_names(call.path, call.arguments),
                              proof_.program->challenged_name, &SourceText::text) > 0;
  }

  Result<ReplayOutcome> repeat_proof(ReplayConditions conditions) {
    conditions.canary = proof_.canary;
    conditions.defers_timers |= defers_timers_;
    const bool inspects_heap = proof_.watch && proof_.watch->region == SlotWatch::Region::Heap;
    return replayer_.replay_script(
        proof_.challenge.messages.empty() ? observation_.script : proof_.challenge,
        {inspects_heap, proof_.watch, std::move(conditions)});
  }

  // Returns `gap` unless the violation repeats under `conditions`.
  OptionalGap test_failure(ReplayConditions conditions, const ReplicaGap& gap) {
    TOCSIN_ASSIGN_OR_RETURN(outcome, repeat_proof(std::move(conditions)));
    return has_violation(outcome) ? std::nullopt : std::optional(gap);
  }

  [[nodiscard]] std::vector<ObservedExec>::const_iterator find_chosen_call(
      const ReplayOutcome& outcome) const {
    return std::ranges::find_if(outcome.exec_calls, [&](const ObservedExec& call) {
      return has_challenged_name(call) && call.code_location == proof_.program->call.code_location;
    });
  }

  [[nodiscard]] bool has_violation(const ReplayOutcome& outcome) const {
    if (proof_.program) return find_chosen_call(outcome) != outcome.exec_calls.end();
    if (proof_.canary) return outcome.canary_effect.has_value();
    if (proof_.watch) return outcome.write.has_value();
    if (proof_.challenge.messages.empty()) return outcome.end == ReplayEnd::HardeningAbort;
    return outcome.end == ReplayEnd::BadControlTransfer || outcome.end == ReplayEnd::Trap;
  }

  Replayer& replayer_;
  const ReplicaSettings& settings_;
  const Observation& observation_;
  Proof& proof_;
  bool defers_timers_ = false;
};

// A hijack that only the tracer sees has no native run to repeat.
bool is_repeatable(const Proof& proof, const ReplayOutcome& outcome) {
  return !proof.challenge.messages.empty() || proof.watch ||
         outcome.end == ReplayEnd::HardeningAbort;
}

}  // namespace

HelperSelector make_service_call_selector(const CallPolicy& policy) {
  return [&policy](const ObservedExec& call, const Bytes& input) {
    return find_native_candidates({.exec_calls = {call}}, input, policy).empty();
  };
}

void follow_real_helpers(Replayer& replayer, const ReplayScript& script, Observation& observation) {
  if (!observation.divergence ||
      std::ranges::none_of(observation.outcome.exec_calls, &ObservedExec::is_skipped) ||
      !replayer.select_helpers(make_service_call_selector(replayer.get_call_policy())))
    return;
  Result<Observation> other = replayer.observe_script(script, /*inspects_heap=*/false);
  replayer.select_helpers({});
  if (other && !other->divergence) observation = std::move(*other);
}

std::optional<ReplicaGap> find_used_substitute(const ReplayOutcome& outcome) {
  const auto call = std::ranges::find(outcome.exec_calls, true, &ObservedExec::is_skipped);
  if (call != outcome.exec_calls.end()) return describe_helper(*call);
  if (!outcome.used_stub.empty()) return ReplicaGap{ResourceKind::BackEnd, outcome.used_stub};
  return std::nullopt;
}

Result<std::optional<Proof>> test_substitutes(Replayer& replayer, Observation& observation,
                                              Proof proof, bool is_confirmed_live) {
  if (!is_repeatable(proof, observation.outcome)) {
    if (!is_confirmed_live) proof.gap = find_used_substitute(observation.outcome);
    return proof;
  }
  SubstituteTest test(replayer, observation, proof);
  if (!test.has_substitute()) return proof;
  TOCSIN_ASSIGN_OR_RETURN(is_interface, test.is_command_interface());
  if (is_confirmed_live && !is_interface) return proof;

  const auto find_gap = [&]() -> OptionalGap {
    OptionalGap gap = test.test_helpers(observation.is_refused_by_helper);
    if (gap && *gap) {
      TOCSIN_ASSIGN_OR_RETURN(has_fewer_helpers, test.exclude_periodic_helpers());
      if (has_fewer_helpers) gap = test.test_helpers(observation.is_refused_by_helper);
    }
    if (observation.is_refused_by_helper) return std::nullopt;
    if (gap && !*gap && is_interface) gap = test.test_privileges();
    return gap && !*gap ? test.test_stubs() : gap;
  };
  OptionalGap gap = find_gap();
  if (!proof.skipped_calls.empty()) replayer.select_helpers({});
  TOCSIN_RETURN_IF_ERROR(gap);
  if (is_interface) observation.gap = *gap;
  if (observation.is_refused_by_helper || observation.gap) return std::nullopt;
  proof.gap = std::move(*gap);
  return proof;
}

}  // namespace tocsin

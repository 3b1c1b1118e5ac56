#include "verifier/minimal_proof.h"

#include <algorithm>
#include <tuple>

#include "platform/clock.h"
#include "verifier/challenge_plan.h"
#include "verifier/effect_input.h"
#include "verifier/masked_bytes.h"
#include "verifier/minimiser.h"
#include "verifier/substitute_dependency.h"

namespace tocsin {
namespace {

bool has_visible_damage(const ReplayOutcome& outcome) {
  return !outcome.damaged_slots.empty() && !outcome.damaged_slots.front().is_guess;
}

// Returns the input bytes that repeat the target or the name of the observed violation.
std::vector<InputRange> guess_controlling_ranges(const Observation& observation) {
  if (observation.candidates.empty() || observation.candidates.front().challenged_indices.empty())
    return {};
  constexpr std::size_t kMinAddressBytes = 4;  // Fewer occur by chance.
  const CandidateViolation& candidate = observation.candidates.front();
  std::vector<EncodingMatch> matches = find_sink_encodings(observation.input, candidate);
  for (const Encoding family : {Encoding::Added, Encoding::Xored}) {
    if (matches.empty() && observation.outcome.signal_number != 0)
      matches = find_masked_bytes(observation.input, get_values(candidate.sink), family);
  }
  std::vector<InputRange> ranges;
  for (const EncodingMatch& match : matches) {
    if (match.sink_length == matches.front().sink_length &&
        (match.sink_length >= kMinAddressBytes || !observation.outcome.transfer))
      ranges.push_back({match.input_begin, match.input_end});
  }
  return ranges;
}

// The proof of a fault that needs no substitute consists of runs that all end in that fault.
bool can_prove_without_trial(const Observation& observation) {
  const ReplayOutcome& outcome = observation.outcome;
  return !observation.trace && outcome.signal_number != 0 &&
         outcome.end != ReplayEnd::HardeningAbort && !find_used_substitute(outcome) &&
         std::ranges::none_of(observation.candidates, [](const CandidateViolation& candidate) {
           return candidate.bug.type == ViolationType::FunctionArgument;
         });
}

class MinimalProver {
 public:
  MinimalProver(Replayer& replayer, const Observation& observation, std::optional<Proof> proof,
                const KnownBugs& known_bugs)
      : replayer_(replayer),
        original_(observation),
        expected_(std::move(proof)),
        known_bugs_(known_bugs) {}

  MinimalProof prove_minimal_input(TimePoint deadline) {
    MinimalProof result = remove_unneeded_input(deadline);
    if (!expected_ || !is_effect_type(expected_->violation.type)) return result;
    if (auto reduced = remove_embedded_data(result.reduced ? *result.reduced
                                                           : ProvenInput{original_, *expected_}))
      result = {std::move(reduced)};
    return result;
  }

 private:
  MinimalProof remove_unneeded_input(TimePoint deadline) {
    replayer_.set_has_untried_values(false);
    Observation shortened = drop_unneeded_messages(
        replayer_, original_, deadline, std::bind_front(&MinimalProver::proves_same_bug, this));
    const bool is_shortened = shortened.script != original_.script;
    const bool has_exact_range = expected_ && !is_shortened && expected_->range.end > 0;
    // Only its proof knows where a traced input has its controlling bytes.
    const std::optional<ProvenInput> traced =
        is_shortened && shortened.trace ? prove_input(shortened) : std::nullopt;
    const std::vector<InputRange> ranges = traced            ? std::vector{traced->proof.range}
                                           : has_exact_range ? std::vector{expected_->range}
                                                             : guess_controlling_ranges(shortened);
    // Filler resembles the target of many overflows, and each such match would cost a challenge.
    if (ranges.size() == 1) claim_.range = ranges.front();
    if (!expected_ && ranges.empty() && has_visible_damage(shortened.outcome))
      claim_.type = ViolationType::BufferOverflow;
    std::optional<ProvenInput> reduced;
    std::function<bool(const Observation&)> try_shortcut;
    if (can_prove_without_trial(shortened)) {
      try_shortcut = [&](const Observation& assumed) {
        return (reduced = prove_assumed_run(assumed)).has_value();
      };
    }
    std::optional<Observation> blanked =
        blank_unneeded_words(replayer_, shortened, ranges, deadline, try_shortcut);
    if (!blanked && !is_shortened) return {.is_input_minimal = true};
    if (blanked && !reduced) reduced = prove_input(*blanked);
    // An input can cause the same effect and yet fail its challenge, so each trial needs a proof.
    if (blanked && !reduced && expected_ && is_effect_type(expected_->violation.type)) {
      std::ignore = blank_unneeded_words(
          replayer_, shortened, ranges, deadline, {}, [&](const Observation& trial) {
            std::optional<ProvenInput> proven =
                prove_changed_input(replayer_, trial, claim_, expected_, known_bugs_)
                    .value_or(std::nullopt);
            if (!proven) return false;
            reduced = std::move(proven);
            return true;
          });
    }
    if (blanked && !reduced) replayer_.set_has_untried_values(true);
    if (is_shortened && !reduced) reduced = traced ? traced : prove_input(shortened);
    return {reduced ? std::move(reduced) : std::move(without_connection_)};
  }

  // For an effect type; see effect_input.h.
  std::optional<ProvenInput> remove_embedded_data(const ProvenInput& input) {
    const ReplayScript& script = input.observation.script;
    const auto candidate =
        std::ranges::find_if(input.observation.candidates, [&](const CandidateViolation& entry) {
          return entry.effect && entry.bug == input.proof.bug &&
                 to_input_range(script.messages, entry.effect->location).begin ==
                     input.proof.range.begin;
        });
    if (candidate == input.observation.candidates.end()) return std::nullopt;
    claim_ = {};  // Another library can have another encoded length.
    if (candidate->bug.type == ViolationType::LibraryLoad) {
      const auto replaced = replace_uploaded_library(script, *candidate->effect);
      for (int attempt = 0; replaced && attempt < kMaxRemovalAttemptCount; ++attempt) {
        if (const auto trial = replayer_.observe_script(*replaced, /*inspects_heap=*/false))
          return prove_input(*trial);
      }
      return std::nullopt;
    }
    const BlankableParts parts = list_embedded_values(
        script, *candidate->effect,
        std::bind_front(&ReplayBackend::is_program_word, &replayer_.get_backend()));
    std::optional<ProvenInput> reduced;
    std::ignore =
        blank_unneeded_values(replayer_, input.observation, parts, [&](const Observation& trial) {
          std::optional<ProvenInput> proven = prove_input(trial);
          if (!proven) return false;
          reduced = std::move(proven);
          return true;
        });
    return reduced;
  }

  std::optional<ProvenInput> prove_input(const Observation& observation) {
    for (int attempt = 0; attempt < kMaxRemovalAttemptCount; ++attempt) {
      if (auto proven = prove_changed_input(replayer_, observation, claim_, expected_, known_bugs_))
        return std::move(*proven);
    }
    return std::nullopt;
  }

  // For a run without some connection, which ends otherwise than the original.
  bool proves_same_bug(const Observation& trial) {
    if (trial.candidates.empty() && trial.outcome.damaged_slots.empty()) return false;
    if (!expected_) {
      std::optional<ProvenInput> original = prove_input(original_);
      if (!original) return false;
      expected_ = std::move(original->proof);
    }
    std::optional<ProvenInput> proven = prove_input(trial);
    if (!proven) return false;
    without_connection_ = std::move(proven);
    return true;
  }

  // `assumed` has not run. The result's input has: a watch runs it unchanged, and a challenge
  // replaces it. So the alert has a random target.
  std::optional<ProvenInput> prove_assumed_run(const Observation& assumed) {
    replayer_.require_outcomes([&](const ReplayOutcome& outcome) {
      return outcome.end == assumed.outcome.end &&
             has_visible_damage(outcome) == has_visible_damage(assumed.outcome);
    });
    std::optional<ProvenInput> proven =
        prove_changed_input(replayer_, assumed, claim_, expected_, known_bugs_)
            .value_or(std::nullopt);
    replayer_.require_outcomes({});
    if (proven && !proven->proof.challenge.messages.empty()) {
      proven->observation.script = proven->proof.challenge;
      proven->observation.input = concatenate_messages(proven->proof.challenge.messages);
    }
    return proven;
  }

  Replayer& replayer_;
  const Observation& original_;
  std::optional<Proof> expected_;
  Claim claim_;
  const KnownBugs& known_bugs_;
  std::optional<ProvenInput> without_connection_;  // The last success of proves_same_bug.
};

}  // namespace

MinimalProof prove_minimal_input(Replayer& replayer, const Observation& observation,
                                 const std::optional<Proof>& proof, const KnownBugs& known_bugs,
                                 Duration timeout) {
  return MinimalProver(replayer, observation, proof, known_bugs)
      .prove_minimal_input(get_current_time() + timeout);
}

bool has_evident_violation(const Observation& observation) {
  const ReplayOutcome& outcome = observation.outcome;
  if (outcome.end == ReplayEnd::HardeningAbort || has_visible_damage(outcome)) return true;
  const std::size_t range_count = guess_controlling_ranges(observation).size();
  return range_count == 1 || (range_count > 1 && outcome.signal_number != 0);
}

Result<std::optional<ProvenInput>> prove_changed_input(Replayer& replayer, Observation observation,
                                                       Claim claim,
                                                       const std::optional<Proof>& expected,
                                                       const KnownBugs& known_bugs) {
  if (expected) claim.type = expected->violation.type;
  const bool is_traced = expected && expected->is_traced && observation.trace;
  const TracingPolicy tracing = is_traced ? TracingPolicy::WhenUnproven : TracingPolicy::Never;
  TOCSIN_ASSIGN_OR_RETURN(proof,
                          prove_violation(replayer, observation, {claim, tracing}, known_bugs));
  if (proof) proof->is_traced = is_traced;
  if (!proof || (expected && proof->bug != expected->bug)) return std::nullopt;
  return ProvenInput{std::move(observation), std::move(*proof)};
}

}  // namespace tocsin

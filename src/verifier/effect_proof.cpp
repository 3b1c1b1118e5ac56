#include "verifier/effect_proof.h"

#include <algorithm>

#include "common/text.h"
#include "effects/effect_class.h"
#include "effects/file_write/file_write.h"

namespace tocsin {
namespace {

// A forger can send input with any number of candidates, and each costs replays.
constexpr std::size_t kMaxCandidateCount = 4;

// Two types can have the same site, and KnownBugs compares only code locations.
Bug make_bug(const ReplayBackend& backend, const Effect& effect) {
  const std::string site = backend.normalize_code_location(effect.site);
  return {effect.type, fmt::format("{}/{}", escape_bytes(site.empty() ? "anonymous" : site, 100),
                                   to_string(effect.type))};
}

}  // namespace

void add_effect_candidates(const ReplayBackend& backend, Observation& observation) {
  const EffectPolicy* const policy = backend.get_effect_policy();
  if (policy == nullptr || observation.outcome.effects.empty()) return;
  for (const EffectClass* const effect_class : list_effect_classes()) {
    if (std::ranges::count(policy->allowed_types, effect_class->get_type()) > 0) continue;
    std::vector<EffectCandidate> candidates =
        effect_class->find_candidates(observation.script, observation.outcome, *policy);
    candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
    for (EffectCandidate& candidate : candidates) {
      auto bug = make_bug(backend, candidate.effect);
      observation.candidates.push_back({.bug = std::move(bug), .effect = std::move(candidate)});
    }
  }
}

Result<std::optional<Proof>> prove_effect(Replayer& replayer, const Observation& observation,
                                          const Claim& claim) {
  for (const CandidateViolation& candidate : observation.candidates) {
    if (!candidate.effect || !claim.accepts_type(candidate.bug.type)) continue;
    const InputRange range =
        to_input_range(observation.script.messages, candidate.effect->location);
    if (!claim.accepts_range(range)) continue;
    const ProofContext context{
        observation.script, observation.outcome, *replayer.get_backend().get_effect_policy(),
        [&](const ReplayScript& script, const std::optional<Canary>& canary) {
          return replayer.replay_script(script, {.conditions = {.canary = canary}});
        }};
    TOCSIN_ASSIGN_OR_RETURN(
        proof, find_effect_class(candidate.bug.type)->prove_candidate(*candidate.effect, context));
    if (!proof) continue;
    Proof result{.bug = candidate.bug,
                 .violation = {.type = candidate.bug.type, .effect = std::move(proof->profile)},
                 .range = range,
                 .challenge = std::move(proof->challenge.script),
                 .canary = std::move(proof->challenge.canary)};
    std::ranges::copy_if(observation.outcome.exec_calls, std::back_inserter(result.skipped_calls),
                         &ObservedExec::is_skipped);
    return result;
  }
  return std::nullopt;
}

Result<CallReview> review_effect(Replayer& replayer, const ReplayScript& script,
                                 const Effect& effect) {
  TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_script(script, /*inspects_heap=*/false));
  std::erase_if(observation.candidates, [&](const CandidateViolation& candidate) {
    return candidate.bug.type != effect.type;
  });
  const auto is_same_effect = [&](const Effect& other) {
    return other.type == effect.type && (other.subject == effect.subject ||
                                         (!other.detail.empty() && other.detail == effect.detail));
  };
  const bool is_repeated = std::ranges::any_of(observation.outcome.effects, is_same_effect);
  // The script may join another client's upload, which says nothing about this library.
  std::erase_if(observation.candidates, [&](const CandidateViolation& candidate) {
    return effect.type == ViolationType::LibraryLoad && !is_same_effect(candidate.effect->effect);
  });
  // An exploit must not fail a write whose name only resembles its own.
  const auto is_related = [&](const Effect& other) {
    return other.type == effect.type && may_be_same_write(other, effect);
  };
  if (effect.type == ViolationType::FileWrite && !observation.candidates.empty() &&
      observation.candidates.size() < kMaxCandidateCount &&
      std::ranges::none_of(observation.outcome.effects, is_related))
    return CallReview{CallEvidence::SimilarDesign};
  // Decoys could otherwise displace the bytes that choose the effect.
  if (observation.candidates.size() == kMaxCandidateCount)
    return CallReview{CallEvidence::Exploit, observation.candidates.front().bug};
  TOCSIN_ASSIGN_OR_RETURN(proof, prove_effect(replayer, observation, {}));
  if (proof) return CallReview{CallEvidence::Exploit, proof->bug};
  return CallReview{is_repeated ? CallEvidence::Design : CallEvidence::None};
}

std::optional<ReplicaGap> find_unobserved_effect(const ReplayBackend& backend, ViolationType type) {
  if (!is_effect_type(type) ||
      (backend.get_effect_policy() != nullptr && find_effect_class(type) != nullptr))
    return std::nullopt;
  return ReplicaGap{ResourceKind::SystemCall, fmt::format("a probe for {}", to_string(type))};
}

}  // namespace tocsin

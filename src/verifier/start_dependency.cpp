#include "verifier/start_dependency.h"

namespace tocsin {
namespace {

bool shows_violation(const Replayer& replayer, const ReplayOutcome& outcome, const Bytes& input) {
  return outcome.signal_number != 0 || !outcome.damaged_slots.empty() ||
         !find_native_candidates(outcome, input, replayer.get_call_policy()).empty();
}

}  // namespace

Result<std::optional<ReplicaGap>> find_start_dependency(Replayer& replayer,
                                                        std::span<const ReplayScript> scripts,
                                                        const Bug& bug,
                                                        std::span<const ReplayScript> samples,
                                                        const KnownBugs& known_bugs) {
  for (const ReplayScript& sample : samples) {
    TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_script(sample, /*inspects_heap=*/true));
    TOCSIN_ASSIGN_OR_RETURN(
        proof,
        prove_violation(replayer, observation,
                        {.tracing = TracingPolicy::Never, .trusts_known_bugs = true}, known_bugs));
    if (proof && proof->bug == bug) return replayer.get_backend().get_start_gap();
  }
  std::optional<ReplicaGap> gap;
  for (const ReplayScript& script : scripts) {
    TOCSIN_ASSIGN_OR_RETURN(usual, replayer.observe_script(script, /*inspects_heap=*/true));
    if (!shows_violation(replayer, usual.outcome, usual.input)) continue;
    const std::optional<ReplayOutcome> other =
        replayer.get_backend().replay_without_start_substitutes(usual.script);
    if (!other || other->end != ReplayEnd::Completed ||
        shows_violation(replayer, *other, usual.input))
      return std::nullopt;
    gap = replayer.get_backend().get_start_gap();
  }
  return gap;
}

}  // namespace tocsin

#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "call_policy/exec_call.h"
#include "common/effect.h"
#include "common/replay_script.h"
#include "sandbox/replay_outcome.h"
#include "sandbox/replica_settings.h"

// The interface of the alert types whose violation is an effect that a client has chosen. A class
// is one directory. It has an EffectClass, which decides, and an EffectHooks
// (linux/effect_hooks.h), which observes and enforces. See docs/effects.md.
namespace tocsin {

// An effect of the unmodified input that is a violation if a challenge reaches its canary.
struct EffectCandidate {
  Effect effect;           // Its `site` identifies the bug.
  InputLocation location;  // The bytes that a challenge replaces. Not empty.
};

struct EffectChallenge {
  ReplayScript script;
  Canary canary;
};

struct EffectProof {
  EffectChallenge challenge;  // Its replay sets ReplayOutcome::canary_effect.
  EffectProfile profile;
};

// One job's view of the replicas.
struct ProofContext {
  const ReplayScript& script;  // The unmodified input.
  const ReplayOutcome& outcome;
  const EffectPolicy& policy;  // With the defaults from the service's unit.
  // Each call costs a replay, and for an interpreter the start of a replica. An error is
  // inconclusive, and must be passed on.
  std::function<Result<ReplayOutcome>(const ReplayScript&, const std::optional<Canary>&)> replay;
};

// How a session's input relates to an effect of the live service. A guess, which a replay tests.
enum class InputRole : std::uint8_t {
  None,
  Cause,
  Supplier,  // It holds content that a later connection may use, so both are replayed together.
};

// Stateless. No I/O. All input is untrusted, and the time of each function is linear in it.
class EffectClass {
 public:
  virtual ~EffectClass() = default;

  [[nodiscard]] virtual ViolationType get_type() const = 0;

  // Selects the sessions that the effect monitor and the review of a paused call replay. `effect`
  // may have any type, because one effect can betray another. It runs in the agent, for each
  // logged session, so it must be cheap. `input` is the concatenated messages.
  [[nodiscard]] virtual InputRole find_input_role(ByteView input, const Effect& effect) const = 0;

  // Returns at most a few, most likely first. It runs after every replay, and replays nothing.
  [[nodiscard]] virtual std::vector<EffectCandidate> find_candidates(
      const ReplayScript& script, const ReplayOutcome& outcome,
      const EffectPolicy& policy) const = 0;

  // Substitutes canaries with at least kCanaryBitCount fresh random bits in total. Each must be
  // reached at the candidate's site. Returns std::nullopt if the candidate is no violation.
  [[nodiscard]] virtual Result<std::optional<EffectProof>> prove_candidate(
      const EffectCandidate& candidate, const ProofContext& context) const = 0;

  // For the review of a paused call. Once a replay has proven one input, the review refuses each
  // other that has one of its keys without a replay, so that a flood of variants is cheap.
  [[nodiscard]] virtual std::vector<Bytes> list_exploit_keys(ByteView /*input*/,
                                                             const Effect& /*effect*/) const {
    return {};
  }
  // Whether a paused call fails unless a replay shows that the service makes it by design.
  [[nodiscard]] virtual bool needs_explanation(const Effect& /*effect*/, CallRisk risk) const {
    return risk == CallRisk::High;
  }

  // For `filter show`: what the live check refuses, and the variants that it lets pass.
  [[nodiscard]] virtual std::string describe_check(const EffectProfile& profile) const = 0;
};

inline constexpr double kCanaryBitCount = 40;

[[nodiscard]] std::span<const EffectClass* const> list_effect_classes();
// Returns null if this program has no such class.
[[nodiscard]] const EffectClass* find_effect_class(ViolationType type);

}  // namespace tocsin

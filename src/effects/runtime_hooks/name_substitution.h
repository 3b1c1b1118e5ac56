#pragma once

#include "effects/effect_class.h"
#include "effects/input_text.h"

// The proof that both runtime classes share: the input names a class, host or function, and a
// canary's name in its place reaches the canary.
namespace tocsin {

inline constexpr std::size_t kMaxRuntimeCandidateCount = 3;

// Finds `name` in the decodings of a script. Not thread-safe. The script must outlive it.
class NameFinder {
 public:
  explicit NameFinder(const ReplayScript& script) : script_(script) {}

  // Returns at most two fields that hold the name as a whole word. Those before one of
  // `preferred_suffixes` come first, and then those of later messages.
  [[nodiscard]] std::vector<InputField> find_fields(ByteView name,
                                                    std::span<const ByteView> preferred_suffixes);

 private:
  const ReplayScript& script_;
  std::vector<std::vector<InputText>> texts_;  // By message, from the first search on.
};

struct NameSubstitution {
  InputField field;
  std::vector<Bytes> canary_parameters{};
  // Returns the field's new value for a token. By default that is the token.
  std::function<Bytes(const Bytes& token)> encode_token{};
};

using SubstitutionFinder = std::function<std::vector<NameSubstitution>(NameFinder&, const Effect&)>;

// These two implement the functions of EffectClass with the same names.
[[nodiscard]] std::vector<EffectCandidate> find_name_candidates(
    ViolationType type, const ReplayScript& script, const ReplayOutcome& outcome,
    const EffectPolicy& policy, const SubstitutionFinder& find_substitutions);
// A token has the field's length, so that any framing stays valid. If that gives it too few bits,
// a longer one is tried, and then as many short ones as the bits need.
[[nodiscard]] Result<std::optional<EffectProof>> prove_name_candidate(
    const EffectCandidate& candidate, const ProofContext& context,
    const SubstitutionFinder& find_substitutions);

}  // namespace tocsin

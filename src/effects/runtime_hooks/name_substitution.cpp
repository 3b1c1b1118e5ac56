#include "effects/runtime_hooks/name_substitution.h"

#include <algorithm>
#include <cctype>
#include <cmath>

namespace tocsin {
namespace {

constexpr std::size_t kMaxFieldCount = 2;
constexpr std::size_t kMaxExaminedEffectCount = 32;
constexpr std::size_t kMaxExaminedMatchCount = 256;
// A host name's label has at most 63 bytes.
constexpr std::size_t kMaxTokenBytes = 63;

bool is_word_byte(char byte) { return std::isalpha(static_cast<unsigned char>(byte)) != 0; }

// The byte before a name can be the low byte of its length, with any value.
bool is_whole_word(ByteView text, std::size_t begin, std::size_t end) {
  const bool has_length_prefix =
      begin > 0 && static_cast<std::uint8_t>(text[begin - 1]) == end - begin;
  return begin == 0 || has_length_prefix || !is_word_byte(text[begin - 1]);
}

// No keyword of Java, Python or JavaScript starts with this letter.
Bytes generate_name(std::size_t length) { return 'q' + generate_token(length - 1); }

std::size_t count_rounds(std::size_t name_length) {
  return std::ceil(kCanaryBitCount / (kBitsPerLetter * static_cast<double>(name_length - 1)));
}

// Returns the last challenge if each one has reached its canary at the candidate's site.
Result<std::optional<EffectChallenge>> run_challenges(const Effect& effect,
                                                      const NameSubstitution& substitution,
                                                      std::size_t name_length,
                                                      const ProofContext& context) {
  EffectChallenge challenge;
  for (std::size_t count = count_rounds(name_length); count > 0; --count) {
    const Bytes token = generate_name(name_length);
    const Bytes value = substitution.encode_token ? substitution.encode_token(token) : token;
    challenge = {replace_field(context.script, substitution.field, value),
                 {effect.type, token, substitution.canary_parameters}};
    TOCSIN_ASSIGN_OR_RETURN(outcome, context.replay(challenge.script, challenge.canary));
    if (!outcome.canary_effect || outcome.canary_effect->site != effect.site) return std::nullopt;
  }
  return challenge;
}

}  // namespace

std::vector<InputField> NameFinder::find_fields(ByteView name,
                                                std::span<const ByteView> preferred_suffixes) {
  while (texts_.size() < script_.messages.size())
    texts_.push_back(InputText::list_decodings(script_.messages[texts_.size()]));
  struct Match {
    std::size_t message_index;
    const InputText* text;
    std::size_t begin;
  };
  std::vector<Match> matches;
  for (std::size_t index = texts_.size(); index-- > 0 && !name.empty();) {
    for (const InputText& text : texts_[index]) {
      for (std::size_t begin = text.get_text().find(name);
           begin != ByteView::npos && matches.size() < kMaxExaminedMatchCount;
           begin = text.get_text().find(name, begin + name.size())) {
        if (is_whole_word(text.get_text(), begin, begin + name.size()))
          matches.push_back({index, &text, begin});
      }
    }
  }
  std::stable_partition(matches.begin(), matches.end(), [&](const Match& match) {
    const ByteView rest = match.text->get_text().substr(match.begin + name.size());
    return std::ranges::any_of(preferred_suffixes,
                               [&](ByteView end) { return rest.starts_with(end); });
  });
  std::vector<InputField> fields;
  for (const auto& [message_index, text, begin] : matches) {
    if (fields.size() == kMaxFieldCount) break;
    InputField field{message_index, *text, {begin, begin + name.size()}};
    // Several decodings hold a name that needs none.
    if (std::ranges::count(fields, field.get_location(), &InputField::get_location) == 0)
      fields.push_back(std::move(field));
  }
  return fields;
}

std::vector<EffectCandidate> find_name_candidates(ViolationType type, const ReplayScript& script,
                                                  const ReplayOutcome& outcome,
                                                  const EffectPolicy& policy,
                                                  const SubstitutionFinder& find_substitutions) {
  std::vector<EffectCandidate> candidates;
  if (std::ranges::count(policy.allowed_types, type) > 0) return candidates;
  NameFinder finder(script);
  std::size_t effect_count = 0;
  for (const Effect& effect : outcome.effects) {
    if (effect.type != type || ++effect_count > kMaxExaminedEffectCount) continue;
    for (const NameSubstitution& substitution : find_substitutions(finder, effect)) {
      if (candidates.size() == kMaxRuntimeCandidateCount) return candidates;
      candidates.push_back({effect, substitution.field.get_location()});
    }
  }
  return candidates;
}

Result<std::optional<EffectProof>> prove_name_candidate(
    const EffectCandidate& candidate, const ProofContext& context,
    const SubstitutionFinder& find_substitutions) {
  NameFinder finder(context.script);
  for (const NameSubstitution& substitution : find_substitutions(finder, candidate.effect)) {
    if (substitution.field.get_location() != candidate.location) continue;
    const std::size_t length = substitution.field.get_value().size();
    const bool fits_token = length > 1 && length <= kMaxTokenBytes && !substitution.encode_token;
    std::vector<std::size_t> lengths;
    if (!fits_token || count_rounds(length) > 1) lengths.push_back(kTokenBytes);
    if (fits_token) lengths.push_back(length);
    for (const std::size_t name_length : lengths) {
      TOCSIN_ASSIGN_OR_RETURN(challenge,
                              run_challenges(candidate.effect, substitution, name_length, context));
      if (challenge)
        return EffectProof{std::move(*challenge), {candidate.effect.type, candidate.effect.site}};
    }
  }
  return std::nullopt;
}

}  // namespace tocsin

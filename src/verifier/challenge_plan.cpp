#include "verifier/challenge_plan.h"

#include <map>

#include "verifier/traced_model.h"

namespace tocsin {
namespace {

constexpr std::uint8_t kTrapOpcode = 0xcc;  // int3
constexpr std::size_t kMinCodeMatchBytes = 2;

SinkAlphabet make_alphabet(unsigned first, unsigned last) {
  SinkAlphabet alphabet;
  for (unsigned value = first; value <= last; ++value) alphabet.set(value);
  return alphabet;
}

// Without path conditions, these are values that parsers are likely to pass unchanged, widest
// first. None has a NUL, a delimiter or both letter cases.
std::vector<SinkAlphabet> list_guessed_alphabets(ViolationType type) {
  const SinkAlphabet digits = make_alphabet('0', '9');
  const SinkAlphabet lowercase = make_alphabet('a', 'z');
  const SinkAlphabet uppercase = make_alphabet('A', 'Z');
  if (type == ViolationType::FunctionArgument) return {lowercase, uppercase};
  return {digits | make_alphabet(0x80, 0xfe), lowercase, uppercase, digits};
}

// A call may repeat the program name in an argument, as argv[0] usually does.
void share_alphabets_with_copies(const Suspect& suspect, std::vector<SinkAlphabet>& alphabets) {
  std::map<ExpressionId, SinkAlphabet> challenged;
  for (const std::size_t index : suspect.challenged_indices) {
    if (const auto& expression = suspect.sink[index].expression)
      challenged[*expression] = alphabets[index];
  }
  for (std::size_t index = 0; index < alphabets.size(); ++index) {
    const auto& expression = suspect.sink[index].expression;
    if (expression && challenged.contains(*expression)) alphabets[index] = challenged[*expression];
  }
}

// The marker that replaces injected code is a trap instruction followed by the random value.
// Sink bytes that are not challenged keep their values.
std::vector<SinkAlphabet> make_sink_alphabets(const Suspect& suspect, const SinkAlphabet& alphabet,
                                              bool allows_original) {
  std::vector<SinkAlphabet> alphabets;
  for (const TracedByte& byte : suspect.sink) alphabets.emplace_back().set(byte.value);
  for (const std::size_t index : suspect.challenged_indices) {
    // Replacing a slash could turn a path into a name that execvp searches for.
    if (suspect.bug.type == ViolationType::FunctionArgument && suspect.sink[index].value == '/') {
      continue;
    }
    alphabets[index] = allows_original ? alphabets[index] | alphabet : alphabet;
  }
  if (suspect.bug.type == ViolationType::CodeExecution) alphabets[0].reset().set(kTrapOpcode);
  if (suspect.bug.type == ViolationType::FunctionArgument)
    share_alphabets_with_copies(suspect, alphabets);
  return alphabets;
}

}  // namespace

std::vector<ChallengePlan> make_traced_plans(const Observation& observation,
                                             const Suspect& suspect) {
  if (!suspect.condition_count) return {};
  const SinkAlphabet alphabet =
      suspect.bug.type == ViolationType::FunctionArgument
          ? make_alphabet('0', '9') | make_alphabet('a', 'z') | make_alphabet('A', 'Z')
          : ~SinkAlphabet();
  std::vector<ChallengePlan> plans;
  for (const ChecksumHandling handling : {ChecksumHandling::Enforce, ChecksumHandling::Repair}) {
    const auto make_model = [&observation, &suspect, handling] {
      return make_traced_model(*observation.trace, *suspect.condition_count, suspect.sink,
                               observation.input, handling);
    };
    plans.push_back({make_model, make_sink_alphabets(suspect, alphabet, true), true});
  }
  return plans;
}

std::vector<EncodingMatch> find_sink_encodings(ByteView input, const Suspect& suspect) {
  const Bytes sink = get_values(suspect.sink);
  if (suspect.bug.type == ViolationType::ExecutionControl) return find_encoded_address(input, sink);
  const std::size_t begin = suspect.challenged_indices.front();
  std::size_t length = suspect.challenged_indices.back() + 1 - begin;
  std::vector<EncodingMatch> matches = find_encoded_bytes(input, sink, begin, length);
  // Injected code may be followed by bytes that are not input.
  while (suspect.bug.type == ViolationType::CodeExecution && matches.empty() &&
         length > kMinCodeMatchBytes) {
    matches = find_encoded_bytes(input, sink, begin, --length);
  }
  return matches;
}

std::vector<ChallengePlan> make_encoding_plans(const Observation& observation,
                                               const Suspect& suspect,
                                               const std::vector<EncodingMatch>& matches) {
  std::vector<ChallengePlan> plans;
  for (const SinkAlphabet& alphabet : list_guessed_alphabets(suspect.bug.type)) {
    const bool is_first_alphabet = plans.empty();
    for (const EncodingMatch& match : matches) {
      const auto make_model = [&observation, &suspect, match] {
        return make_encoding_model(observation.input, get_values(suspect.sink), match);
      };
      if (!is_number(match.encoding)) {
        plans.push_back({make_model, make_sink_alphabets(suspect, alphabet, false)});
      } else if (is_first_alphabet) {
        plans.push_back({make_model, make_sink_alphabets(suspect, ~SinkAlphabet(), true)});
      }
    }
  }
  return plans;
}

}  // namespace tocsin

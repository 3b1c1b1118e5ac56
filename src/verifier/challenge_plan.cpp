#include "verifier/challenge_plan.h"

#include <filesystem>
#include <map>
#include <span>

#include "binding/text_fields.h"
#include "verifier/masked_bytes.h"
#include "verifier/traced_model.h"

namespace tocsin {
namespace {

constexpr std::size_t kTopAddressByteIndex = 5;
constexpr std::size_t kMinCodeMatchBytes = 2;

SinkAlphabet make_alphabet(unsigned first, unsigned last) {
  SinkAlphabet alphabet;
  for (unsigned value = first; value <= last; ++value) alphabet.set(value);
  return alphabet;
}

// Without path conditions, these are values that parsers are likely to pass unchanged. None has a
// NUL or a delimiter. Six bytes reach 40 bits only with values above ASCII, which a parser of text
// may reject as invalid UTF-8.
std::vector<SinkAlphabet> list_guessed_alphabets(ViolationType type, bool prefers_text) {
  const SinkAlphabet digits = make_alphabet('0', '9');
  const SinkAlphabet lowercase = make_alphabet('a', 'z');
  const SinkAlphabet uppercase = make_alphabet('A', 'Z');
  if (type == ViolationType::FunctionArgument) return {lowercase, uppercase};
  std::vector alphabets = {digits | make_alphabet(0x80, 0xfe), digits | lowercase | uppercase,
                           digits | lowercase, digits | uppercase, digits};
  if (prefers_text) std::swap(alphabets[0], alphabets[1]);
  return alphabets;
}

// A call may repeat the program name in an argument, as argv[0] usually does.
void share_alphabets_with_copies(const CandidateViolation& candidate,
                                 std::vector<SinkAlphabet>& alphabets) {
  std::map<ExpressionId, SinkAlphabet> challenged;
  for (const std::size_t index : candidate.challenged_indices) {
    if (const auto& expression = candidate.sink[index].expression)
      challenged[*expression] = alphabets[index];
  }
  for (std::size_t index = 0; index < alphabets.size(); ++index) {
    const auto& expression = candidate.sink[index].expression;
    if (expression && challenged.contains(*expression)) alphabets[index] = challenged[*expression];
  }
}

// A Windows path that is already absolute keeps its root, since the service may refuse a slash.
void require_absolute_path(const CandidateViolation& candidate,
                           std::vector<SinkAlphabet>& alphabets) {
  Bytes name;
  for (const std::size_t index : candidate.challenged_indices)
    name.push_back(static_cast<char>(candidate.sink[index].value));
  const bool has_drive = name.find(":\\") == 1 || name.find(":/") == 1;
  if ((!has_drive && !name.starts_with('\\')) ||
      std::filesystem::path::preferred_separator == '/') {
    alphabets[0].reset().set('/');
    return;
  }
  for (const std::size_t index : std::span(candidate.challenged_indices).first(has_drive ? 3 : 1))
    alphabets[index].reset().set(candidate.sink[index].value);
}

// The marker that replaces injected code is a trap instruction followed by the random value.
// Sink bytes that are not challenged keep their values.
std::vector<SinkAlphabet> make_sink_alphabets(const CandidateViolation& candidate,
                                              const SinkAlphabet& alphabet, bool allows_original) {
  std::vector<SinkAlphabet> alphabets;
  for (const TracedByte& byte : candidate.sink) alphabets.emplace_back().set(byte.value);
  for (const std::size_t index : candidate.challenged_indices) {
    // Replacing a slash could turn a path into a name that execvp searches for.
    if (candidate.bug.type == ViolationType::FunctionArgument &&
        candidate.sink[index].value == '/') {
      continue;
    }
    alphabets[index] = allows_original ? alphabets[index] | alphabet : alphabet;
  }
  // A target with bit 47 set is not canonical, and so faults at the branch, which identifies it.
  if (candidate.bug.type == ViolationType::ExecutionControl && !allows_original) {
    SinkAlphabet& top_byte = alphabets.at(kTopAddressByteIndex);
    if (const SinkAlphabet high_values = top_byte & make_alphabet(0x80, 0xff); high_values.any())
      top_byte = high_values;
  }
  if (candidate.bug.type == ViolationType::CodeExecution)
    alphabets[0].reset().set(static_cast<std::uint8_t>(kTrapOpcode));
  if (candidate.needs_absolute_path) require_absolute_path(candidate, alphabets);
  if (candidate.bug.type == ViolationType::FunctionArgument)
    share_alphabets_with_copies(candidate, alphabets);
  return alphabets;
}

}  // namespace

std::vector<ChallengePlan> make_traced_plans(const Observation& observation,
                                             const CandidateViolation& candidate) {
  if (!candidate.condition_count) return {};
  const SinkAlphabet alphabet =
      candidate.bug.type == ViolationType::FunctionArgument
          ? make_alphabet('0', '9') | make_alphabet('a', 'z') | make_alphabet('A', 'Z')
          : ~SinkAlphabet();
  std::vector<ChallengePlan> plans;
  for (const ChecksumHandling handling : {ChecksumHandling::Enforce, ChecksumHandling::Repair}) {
    const auto make_model = [&observation, &candidate, handling] {
      return make_traced_model(*observation.trace, *candidate.condition_count, candidate.sink,
                               observation.input, handling);
    };
    plans.push_back({make_model, make_sink_alphabets(candidate, alphabet, true), true});
  }
  return plans;
}

std::vector<EncodingMatch> find_sink_encodings(ByteView input,
                                               const CandidateViolation& candidate) {
  const Bytes sink = get_values(candidate.sink);
  if (candidate.bug.type == ViolationType::ExecutionControl)
    return find_encoded_address(input, sink);
  const std::size_t begin = candidate.challenged_indices.front();
  std::size_t length = candidate.challenged_indices.back() + 1 - begin;
  std::vector<EncodingMatch> matches = find_encoded_bytes(input, sink, begin, length);
  // Injected code may be followed by bytes that are not input.
  while (candidate.bug.type == ViolationType::CodeExecution && matches.empty() &&
         length > kMinCodeMatchBytes) {
    matches = find_encoded_bytes(input, sink, begin, --length);
  }
  return matches;
}

std::vector<ChallengePlan> make_encoding_plans(const Observation& observation,
                                               const CandidateViolation& candidate,
                                               const std::vector<EncodingMatch>& matches,
                                               bool decodes_text) {
  std::vector<ChallengePlan> plans;
  const ByteView input = observation.input;
  const std::size_t quote_index =
      matches.empty() ? ByteView::npos : input.rfind('"', matches.front().input_begin);
  const bool prefers_text =
      is_printable_ascii(get_values(candidate.sink)) ||
      (decodes_text && std::ranges::all_of(input, binding::is_text_byte)) ||
      (quote_index != ByteView::npos &&
       is_printable_ascii(input.substr(quote_index, matches.front().input_end - quote_index)));
  for (const SinkAlphabet& alphabet : list_guessed_alphabets(candidate.bug.type, prefers_text)) {
    const bool is_first_alphabet = plans.empty();
    for (const EncodingMatch& match : matches) {
      const auto make_model = [&observation, &candidate, match] {
        const auto make =
            match.encoding >= Encoding::Added ? make_masked_model : make_encoding_model;
        return make(observation.input, get_values(candidate.sink), match);
      };
      if (!is_number(match.encoding)) {
        plans.push_back({make_model, make_sink_alphabets(candidate, alphabet, false)});
      } else if (is_first_alphabet) {
        plans.push_back({make_model, make_sink_alphabets(candidate, ~SinkAlphabet(), true)});
      }
    }
  }
  return plans;
}

}  // namespace tocsin

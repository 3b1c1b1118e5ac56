#include "verifier/challenger.h"

#include <algorithm>
#include <sstream>

#include "call_policy/call_policy.h"
#include "platform/random.h"
#include "verifier/challenge_plan.h"
#include "verifier/masked_bytes.h"

namespace tocsin {
namespace {

// A plan that yields fewer bits for each challenge would exceed kMaxChallengeRunCount.
constexpr double kMinRandomBitCount = 2.5;
// A traced plan misses only by bad luck, such as a random address that is mapped.
constexpr std::size_t kMaxTracedMissCount = 2;
// int3, and the one-byte opcodes that are invalid in 64-bit mode.
constexpr ByteView kTrappingOpcodes = "\xcc\x06\x07\x0e\x16\x17\x1e\x1f\x37\x3f\x60\x61";
constexpr std::uint64_t kPageOffsetMask = 0xfff;

// The input range that the plan's challenges may modify.
InputRange find_controlling_range(const SinkModel& model, const CandidateViolation& candidate) {
  InputRange range{.begin = SIZE_MAX};
  for (const std::size_t sink_index : candidate.challenged_indices) {
    const std::vector<std::size_t>& offsets = model.get_dependencies()[sink_index];
    if (offsets.empty()) continue;
    range = {std::min(range.begin, offsets.front()), std::max(range.end, offsets.back() + 1)};
  }
  return range.end == 0 ? InputRange() : range;
}

// A target whose high bytes are fixed may be mapped, and then only the tracer sees it reached.
bool has_fixed_high_bytes(const Challenge& challenge) {
  return std::all_of(challenge.varying_bits.begin() + 4, challenge.varying_bits.end(),
                     [](std::uint8_t bits) { return bits == 0; });
}

class Challenger {
 public:
  Challenger(Replayer& replayer, const Observation& observation,
             const CandidateViolation& candidate, const Claim& claim,
             std::size_t& remaining_run_count)
      : replayer_(replayer),
        observation_(observation),
        candidate_(candidate),
        claim_(claim),
        remaining_run_count_(remaining_run_count),
        proof_{.bug = candidate.bug} {}

  Result<bool> prove_candidate() {
    if (candidate_.bug.type == ViolationType::BufferOverflow || candidate_.effect ||
        !claim_.accepts_type(candidate_.bug.type))
      return false;
    for (const ChallengePlan& plan : make_traced_plans(observation_, candidate_)) {
      if (Result<bool> result = run_plan(plan); !result || *result) return result;
    }
    for (const Encoding family : {Encoding::Raw, Encoding::Added, Encoding::Xored}) {
      TOCSIN_ASSIGN_OR_RETURN(matches, guess_encodings(family));
      for (const ChallengePlan& plan :
           make_encoding_plans(observation_, candidate_, matches,
                               replayer_.get_backend().get_profile().has_generated_code)) {
        if (Result<bool> result = run_plan(plan); !result || *result) return result;
      }
    }
    return false;
  }

  [[nodiscard]] ChallengeProof take_proof() { return std::move(proof_); }

 private:
  Result<bool> run_plan(ChallengePlan plan) {
    // Code must first be shown to run natively, whether or not the marker has room for random bits.
    bool needs_marker = candidate_.bug.type == ViolationType::CodeExecution;
    // So must a one-byte name be shown to accept a slash, before that byte becomes random.
    bool needs_slash = candidate_.needs_absolute_path && candidate_.challenged_indices.size() == 1;
    std::size_t remaining_miss_count = plan.is_traced ? kMaxTracedMissCount : 0;
    for (double bit_count = 0; bit_count < kRequiredRandomBitCount;) {
      const std::optional<Challenge> challenge = make_challenge(plan);
      if (!challenge) return false;
      const bool may_be_constant = needs_slash || (needs_marker && plan.is_traced);
      if (challenge->random_bit_count < kMinRandomBitCount && !may_be_constant) return false;
      --remaining_run_count_;
      const bool use_tracer = plan.is_traced && !needs_marker && requires_tracer(*challenge);
      TOCSIN_ASSIGN_OR_RETURN(
          is_hit, use_tracer ? run_traced_challenge(*challenge) : run_native_challenge(*challenge));
      if (!is_hit) {
        if (remaining_miss_count-- == 0) return false;
        continue;
      }
      bit_count += challenge->random_bit_count;
      remaining_miss_count = kMaxTracedMissCount;
      if (plan.is_traced && std::exchange(needs_marker, false)) plan.alphabets[0].set();
      if (std::exchange(needs_slash, false)) randomize_inserted_slashes(plan);
    }
    return true;
  }

  void randomize_inserted_slashes(ChallengePlan& plan) const {
    for (std::size_t index = 0; index < plan.alphabets.size(); ++index) {
      SinkAlphabet& alphabet = plan.alphabets[index];
      if (!alphabet.test('/') || candidate_.sink[index].value == '/') continue;
      alphabet.reset();
      for (std::size_t letter = 'a'; letter <= 'z'; ++letter) alphabet.set(letter);
    }
  }

  std::optional<Challenge> make_challenge(const ChallengePlan& plan) {
    if (remaining_run_count_ == 0) return std::nullopt;
    const std::unique_ptr<SinkModel> model = plan.make_model();
    proof_.range = find_controlling_range(*model, candidate_);
    if (!claim_.accepts_range(proof_.range)) return std::nullopt;
    return solve_challenge(*model, plan.alphabets, generate_random_uint64);
  }

  // Random code is never run natively: the tracer stops before its first instruction.
  [[nodiscard]] bool requires_tracer(const Challenge& challenge) const {
    return candidate_.bug.type == ViolationType::CodeExecution ||
           (candidate_.bug.type == ViolationType::ExecutionControl &&
            has_fixed_high_bytes(challenge));
  }

  [[nodiscard]] bool has_expected_sink(ByteView sink, const Challenge& challenge) const {
    return std::ranges::all_of(candidate_.challenged_indices, [&](std::size_t index) {
      return index < sink.size() && sink[index] == challenge.expected_sink[index];
    });
  }

  Result<bool> run_traced_challenge(const Challenge& challenge) {
    Observation observation{replace_input(observation_.script, challenge.input), challenge.input};
    TOCSIN_ASSIGN_OR_RETURN(is_traced, replayer_.add_trace(observation));
    if (!is_traced) return false;
    const std::optional<TracedViolation>& violation = observation.trace->violation;
    return violation && violation->type == candidate_.bug.type &&
           violation->code_location == candidate_.bug.code_location &&
           has_expected_sink(get_values(violation->sink_bytes), challenge);
  }

  // The challenge takes the path of the unmodified input, so the same run can find the write.
  Result<bool> run_native_challenge(const Challenge& challenge) {
    const std::vector<SlotWatch>& slots = observation_.outcome.damaged_slots;
    const bool needs_write = !proof_.outcome && !slots.empty() && !slots.front().is_guess &&
                             candidate_.bug.type != ViolationType::FunctionArgument;
    ReplayScript script = replace_input(observation_.script, challenge.input);
    TOCSIN_ASSIGN_OR_RETURN(
        outcome, replayer_.replay_script(
                     script, {.watch = needs_write ? std::optional(slots.front()) : std::nullopt}));
    // Padding can make the watch too expensive, which must not cost the proof.
    if (needs_write && outcome.end == ReplayEnd::LimitExceeded) {
      TOCSIN_ASSIGN_OR_RETURN(unwatched_outcome, replayer_.replay_script(script));
      outcome = std::move(unwatched_outcome);
    }
    if (!is_challenge_observed(outcome, challenge)) return false;
    if (outcome.transfer && !outcome.transfer->code_location.empty())
      proof_.bug.code_location = outcome.transfer->code_location;
    if (!proof_.outcome) {
      proof_.program = find_challenged_program(outcome, challenge);
      proof_.script = std::move(script);
      proof_.outcome = std::move(outcome);
    }
    return true;
  }

  [[nodiscard]] bool is_challenge_observed(const ReplayOutcome& outcome,
                                           const Challenge& challenge) const {
    if (candidate_.bug.type == ViolationType::CodeExecution) {
      // A trace already shows that the unmodified input runs the bytes that the marker replaces.
      return outcome.end == ReplayEnd::Trap && has_expected_sink(outcome.trap_code, challenge) &&
             (candidate_.condition_count ||
              has_same_page_offset(outcome.trap_address, candidate_.context_address));
    }
    if (candidate_.bug.type == ViolationType::FunctionArgument)
      return find_challenged_program(outcome, challenge).has_value();
    return outcome.transfer && is_same_transfer(*outcome.transfer) &&
           has_expected_sink(encode_address(outcome.transfer->target), challenge);
  }

  [[nodiscard]] std::optional<ChosenProgram> find_challenged_program(
      const ReplayOutcome& outcome, const Challenge& challenge) const {
    if (candidate_.bug.type != ViolationType::FunctionArgument) return std::nullopt;
    for (std::size_t index = 0; index < outcome.exec_calls.size(); ++index) {
      const ObservedExec& call = outcome.exec_calls[index];
      if (call.code_location != candidate_.bug.code_location) continue;
      for (const SourceText& name : list_expected_names(call, challenge)) {
        if (std::ranges::count(name.offsets, candidate_.challenged_indices.back()) > 0)
          return ChosenProgram{call, index, name.text, candidate_.is_injected,
                               candidate_.original_file_name};
      }
    }
    return std::nullopt;
  }

  // Returns the call's names, at the offsets of the challenge, if they are the expected ones.
  // Earlier arguments may differ in length between runs, if they hold a time or a process ID.
  [[nodiscard]] std::vector<SourceText> list_expected_names(const ObservedExec& call,
                                                            const Challenge& challenge) const {
    if (has_expected_sink(flatten_exec_call(call.path, call.arguments), challenge))
      return find_program_names(call.path, call.arguments);
    std::istringstream expected_call(challenge.expected_sink);
    ObservedExec expected;
    std::getline(expected_call, expected.path, '\0');
    for (std::string argument; std::getline(expected_call, argument, '\0');) {
      expected.arguments.push_back(argument);
    }
    if (get_exec_signature(call.path, call.arguments) !=
        get_exec_signature(expected.path, expected.arguments))
      return {};
    return find_program_names(expected.path, expected.arguments);
  }

  // Another thread of a pool may serve the next replay, and thread stacks are page-aligned.
  static bool has_same_page_offset(std::uint64_t left, std::uint64_t right) {
    return ((left ^ right) & kPageOffsetMask) == 0;
  }

  [[nodiscard]] bool is_same_transfer(const BadControlTransfer& transfer) const {
    if (!transfer.code_location.empty() && candidate_.bug.code_location != kUnknownCodeLocation) {
      return transfer.code_location == candidate_.bug.code_location;
    }
    return has_same_page_offset(transfer.stack_pointer, candidate_.context_address);
  }

  // The family Raw stands for all encodings of encoding_models.h.
  [[nodiscard]] static std::vector<EncodingMatch> find_matches(ByteView input,
                                                               const CandidateViolation& candidate,
                                                               Encoding family) {
    if (family == Encoding::Raw) return find_sink_encodings(input, candidate);
    if (candidate.bug.type == ViolationType::FunctionArgument) return {};
    return find_masked_bytes(input, get_values(candidate.sink), family);
  }

  Result<std::vector<EncodingMatch>> guess_encodings(Encoding family) {
    std::vector<EncodingMatch> matches = find_matches(observation_.input, candidate_, family);
    InputRange likely_range = claim_.range;
    const bool has_claimed_match = std::ranges::any_of(matches, [&](const EncodingMatch& match) {
      return match.input_begin == claim_.range.begin && claim_.range.end > claim_.range.begin;
    });
    // A trace locates a program's name, but cannot advance a clock.
    const bool needs_location =
        replayer_.is_advancing_clocks() || (claim_.matching != ClaimMatching::Exact &&
                                            candidate_.bug.type != ViolationType::FunctionArgument);
    if (matches.size() > kMaxGuessCount && !has_claimed_match && needs_location &&
        remaining_run_count_ > 0) {
      TOCSIN_ASSIGN_OR_RETURN(located_range, locate_among_repeats(matches, family));
      likely_range = located_range.value_or(likely_range);
    }
    std::ranges::stable_sort(matches, std::greater(), [&](const EncodingMatch& match) {
      return count_overlapping_bytes({match.input_begin, match.input_end}, likely_range);
    });
    matches.resize(std::min(matches.size(), kMaxGuessCount));
    return matches;
  }

  // Filler makes the target occur at many offsets. One run with all of them randomised finds the
  // one that counts.
  Result<std::optional<InputRange>> locate_among_repeats(const std::vector<EncodingMatch>& matches,
                                                         Encoding family) {
    const bool is_code = candidate_.bug.type == ViolationType::CodeExecution;
    Bytes input = observation_.input;
    for (const EncodingMatch& match : matches) {
      if (is_code && match.encoding != family) continue;
      for (std::size_t offset = match.input_begin; offset < match.input_end;
           offset += match.stride) {
        if (input[offset] != observation_.input[offset]) continue;
        input[offset] =
            is_code
                ? encode_masked_byte(
                      match, kTrappingOpcodes[generate_random_uint64() % kTrappingOpcodes.size()])
                : generate_similar_character(input[offset]);
      }
    }
    if (input == observation_.input) return std::nullopt;
    --remaining_run_count_;
    TOCSIN_ASSIGN_OR_RETURN(
        located, replayer_.observe_script(replace_input(observation_.script, input), false));
    if (candidate_.bug.type == ViolationType::FunctionArgument) {
      std::erase_if(located.candidates, [this](const CandidateViolation& other) {
        return other.bug != candidate_.bug ||
               other.challenged_indices.size() != candidate_.challenged_indices.size() ||
               other.original_file_name == candidate_.original_file_name;
      });
    }
    if (located.candidates.empty() || located.candidates.front().bug.type != candidate_.bug.type)
      return std::nullopt;
    const auto new_matches = find_matches(input, located.candidates.front(), family);
    if (new_matches.empty()) return std::nullopt;
    return InputRange{new_matches.front().input_begin, new_matches.front().input_end};
  }

  Replayer& replayer_;
  const Observation& observation_;
  const CandidateViolation& candidate_;
  const Claim& claim_;
  std::size_t& remaining_run_count_;
  ChallengeProof proof_;
};

}  // namespace

char generate_similar_character(char character) {
  constexpr std::array<std::pair<unsigned, unsigned>, 7> kClasses = {
      {{'0', '9'}, {'a', 'f'}, {'A', 'F'}, {'g', 'z'}, {'G', 'Z'}, {0x80, 0xfe}, {0, 8}}};
  for (const auto& [first, last] : kClasses) {
    if (const unsigned index = static_cast<std::uint8_t>(character) - first;
        index <= last - first) {
      return static_cast<char>(first + (index + 1 + generate_random_uint64() % (last - first)) %
                                           (last - first + 1));
    }
  }
  return character;
}

Result<std::optional<ChallengeProof>> challenge_candidates(Replayer& replayer,
                                                           const Observation& observation,
                                                           const Claim& claim,
                                                           std::size_t max_run_count) {
  std::size_t remaining_run_count = max_run_count;
  for (const CandidateViolation& candidate : observation.candidates) {
    if (remaining_run_count == 0) break;
    Challenger challenger(replayer, observation, candidate, claim, remaining_run_count);
    TOCSIN_ASSIGN_OR_RETURN(is_proven, challenger.prove_candidate());
    if (is_proven) return challenger.take_proof();
  }
  return std::nullopt;
}

}  // namespace tocsin

#include "verifier/prover.h"

#include <algorithm>
#include <sstream>

#include "platform/random.h"
#include "verifier/call_policy.h"
#include "verifier/challenge_plan.h"

namespace tocsin {
namespace {

// A plan that yields fewer bits for each challenge would exceed kMaxChallengeRunCount.
constexpr double kMinRandomBitCount = 2.5;
// A traced plan misses only by bad luck, such as a random address that is mapped.
constexpr std::size_t kMaxTracedMissCount = 2;
constexpr std::size_t kMaxGuessCount = 4;
constexpr std::uint64_t kPageOffsetMask = 0xfff;

// The input range that the plan's challenges may modify.
InputRange find_controlling_range(const SinkModel& model, const Suspect& suspect) {
  InputRange range{.begin = SIZE_MAX};
  for (const std::size_t sink_index : suspect.challenged_indices) {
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

// Returns a random character that a parser is likely to treat like `character`.
char generate_similar_character(char character) {
  constexpr std::array<std::pair<unsigned, unsigned>, 6> kClasses = {
      {{'0', '9'}, {'a', 'f'}, {'A', 'F'}, {'g', 'z'}, {'G', 'Z'}, {0x80, 0xfe}}};
  for (const auto& [first, last] : kClasses) {
    if (static_cast<std::uint8_t>(character) - first <= last - first) {
      return static_cast<char>(first + generate_random_uint64() % (last - first + 1));
    }
  }
  return character;
}

class Prover {
 public:
  Prover(Replayer& replayer, const Observation& observation, const Suspect& suspect,
         const Claim& claim, std::size_t& remaining_run_count)
      : replayer_(replayer),
        observation_(observation),
        suspect_(suspect),
        claim_(claim),
        remaining_run_count_(remaining_run_count),
        proof_{.bug = suspect.bug} {}

  Result<bool> prove_suspect() {
    if (claim_.matching == ClaimMatching::Exact && claim_.type != suspect_.bug.type) return false;
    if (suspect_.bug.type == ViolationType::BufferOverflow) return confirm_hardening_abort();
    for (const ChallengePlan& plan : make_traced_plans(observation_, suspect_)) {
      if (Result<bool> result = run_plan(plan); !result || *result) return result;
    }
    TOCSIN_ASSIGN_OR_RETURN(matches, guess_encodings());
    for (const ChallengePlan& plan : make_encoding_plans(observation_, suspect_, matches)) {
      if (Result<bool> result = run_plan(plan); !result || *result) return result;
    }
    return false;
  }

  [[nodiscard]] const Proof& get_proof() const { return proof_; }

 private:
  Result<bool> confirm_hardening_abort() {
    if (observation_.native_outcome) {
      return observation_.native_outcome->end == ReplayEnd::HardeningAbort;
    }
    TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_session(observation_.session));
    return outcome.end == ReplayEnd::HardeningAbort;
  }

  Result<bool> run_plan(ChallengePlan plan) {
    // Code must first be shown to run natively, whether or not the marker has room for random bits.
    bool needs_marker = suspect_.bug.type == ViolationType::CodeExecution;
    std::size_t remaining_miss_count = plan.is_traced ? kMaxTracedMissCount : 0;
    for (double bit_count = 0; bit_count < kRequiredRandomBitCount;) {
      const std::optional<Challenge> challenge = make_challenge(plan);
      if (!challenge) return false;
      if (challenge->random_bit_count < kMinRandomBitCount && !(needs_marker && plan.is_traced)) {
        return false;
      }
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
    }
    return true;
  }

  std::optional<Challenge> make_challenge(const ChallengePlan& plan) {
    if (remaining_run_count_ == 0) return std::nullopt;
    const std::unique_ptr<SinkModel> model = plan.make_model();
    proof_.range = find_controlling_range(*model, suspect_);
    if (claim_.matching == ClaimMatching::Exact &&
        count_overlapping_bytes(proof_.range, claim_.range) == 0) {
      return std::nullopt;
    }
    return solve_challenge(*model, plan.alphabets, generate_random_uint64);
  }

  // Random code is never run natively: the tracer stops before its first instruction.
  [[nodiscard]] bool requires_tracer(const Challenge& challenge) const {
    return suspect_.bug.type == ViolationType::CodeExecution ||
           (suspect_.bug.type == ViolationType::ExecutionControl &&
            has_fixed_high_bytes(challenge));
  }

  [[nodiscard]] bool has_expected_sink(ByteView sink, const Challenge& challenge) const {
    return std::ranges::all_of(suspect_.challenged_indices, [&](std::size_t index) {
      return index < sink.size() && sink[index] == challenge.expected_sink[index];
    });
  }

  // Like a native challenge, it runs in a replica that has never seen input.
  Result<bool> run_traced_challenge(const Challenge& challenge) {
    TOCSIN_ASSIGN_OR_RETURN(
        trace, replayer_.trace_session(split_input(challenge.input, observation_.session),
                                       observation_.window, ReplicaUse::Any));
    return trace.violation && Bug{trace.violation->type, trace.violation->site} == suspect_.bug &&
           has_expected_sink(get_values(trace.violation->sink_bytes), challenge);
  }

  Result<bool> run_native_challenge(const Challenge& challenge) {
    TOCSIN_ASSIGN_OR_RETURN(
        outcome, replayer_.replay_session(split_input(challenge.input, observation_.session)));
    if (suspect_.bug.type == ViolationType::CodeExecution) {
      // A trace already shows that the unmodified input runs the bytes that the marker replaces.
      return outcome.end == ReplayEnd::Trap && has_expected_sink(outcome.trap_code, challenge) &&
             (suspect_.condition_count ||
              has_same_page_offset(outcome.trap_address, suspect_.context_address));
    }
    if (suspect_.bug.type == ViolationType::FunctionArgument) {
      return std::ranges::any_of(outcome.exec_calls, [&](const ObservedExec& call) {
        return call.site == suspect_.bug.site && has_expected_name(call, challenge);
      });
    }
    if (!outcome.transfer || !is_same_transfer(*outcome.transfer) ||
        !has_expected_sink(encode_address(outcome.transfer->target), challenge)) {
      return false;
    }
    if (!outcome.transfer->site.empty()) proof_.bug.site = outcome.transfer->site;
    return true;
  }

  // Earlier arguments may differ in length between runs, if they hold a time or a process ID.
  [[nodiscard]] bool has_expected_name(const ObservedExec& call, const Challenge& challenge) const {
    if (has_expected_sink(flatten_exec_call(call.path, call.arguments), challenge)) return true;
    std::istringstream expected_call(challenge.expected_sink);
    ObservedExec expected;
    std::getline(expected_call, expected.path, '\0');
    for (std::string argument; std::getline(expected_call, argument, '\0');) {
      expected.arguments.push_back(argument);
    }
    return get_exec_signature(call.path, call.arguments) ==
           get_exec_signature(expected.path, expected.arguments);
  }

  // Another thread of a pool may serve the next replay, and thread stacks are page-aligned.
  static bool has_same_page_offset(std::uint64_t left, std::uint64_t right) {
    return ((left ^ right) & kPageOffsetMask) == 0;
  }

  [[nodiscard]] bool is_same_transfer(const BadControlTransfer& transfer) const {
    if (!transfer.site.empty() && suspect_.bug.site != kUnknownSite) {
      return transfer.site == suspect_.bug.site;
    }
    return has_same_page_offset(transfer.stack_pointer, suspect_.context_address);
  }

  Result<std::vector<EncodingMatch>> guess_encodings() {
    std::vector<EncodingMatch> matches = find_sink_encodings(observation_.input, suspect_);
    InputRange likely_range = claim_.range;
    if (matches.size() > kMaxGuessCount && claim_.matching != ClaimMatching::Exact &&
        suspect_.bug.type == ViolationType::ExecutionControl && remaining_run_count_ > 0) {
      TOCSIN_ASSIGN_OR_RETURN(located_range, locate_among_repeats(matches));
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
  Result<std::optional<InputRange>> locate_among_repeats(
      const std::vector<EncodingMatch>& matches) {
    Bytes input = observation_.input;
    for (const EncodingMatch& match : matches) {
      for (std::size_t offset = match.input_begin; offset < match.input_end; ++offset) {
        if (input[offset] == observation_.input[offset]) {
          input[offset] = generate_similar_character(input[offset]);
        }
      }
    }
    --remaining_run_count_;
    TOCSIN_ASSIGN_OR_RETURN(outcome,
                            replayer_.replay_session(split_input(input, observation_.session)));
    if (!outcome.transfer) return std::nullopt;
    const auto new_matches = find_encoded_address(input, encode_address(outcome.transfer->target));
    if (new_matches.empty()) return std::nullopt;
    return InputRange{new_matches.front().input_begin, new_matches.front().input_end};
  }

  Replayer& replayer_;
  const Observation& observation_;
  const Suspect& suspect_;
  const Claim& claim_;
  std::size_t& remaining_run_count_;
  Proof proof_;
};

}  // namespace

Result<std::optional<Proof>> prove_violation(Replayer& replayer, const Observation& observation,
                                             const Claim& claim) {
  std::size_t remaining_run_count = kMaxChallengeRunCount;
  for (const Suspect& suspect : observation.suspects) {
    if (remaining_run_count == 0) break;
    Prover prover(replayer, observation, suspect, claim, remaining_run_count);
    TOCSIN_ASSIGN_OR_RETURN(is_proven, prover.prove_suspect());
    if (is_proven) return prover.get_proof();
  }
  return std::nullopt;
}

}  // namespace tocsin

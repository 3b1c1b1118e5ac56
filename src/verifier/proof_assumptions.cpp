#include "verifier/proof_assumptions.h"

#include <algorithm>
#include <cctype>
#include <span>

#include "verifier/challenger.h"
#include "verifier/encoding_models.h"

namespace tocsin {
namespace {

using Assumption = Result<std::optional<std::string>>;

// Up to this many helpers fail in every combination, and more only together or as the last.
constexpr std::size_t kMaxCombinedHelperCount = 3;
constexpr std::array<ByteView, 3> kHelperOutputs = {
    "1\n", "helper: 1.0\n",
    "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef  /helper\n"};
// A random choice of two values then seems to depend on the input once in 2^17 checks.
constexpr std::size_t kMaxRepetitionCount = 16;
constexpr std::size_t kMinStubWordBytes = 3;
// A shorter word is a key or a login, and not the value that overflows.
constexpr std::size_t kMinOverflowingWordBytes = 32;
constexpr std::size_t kMaxNamePrefixBytes = 64;
constexpr std::size_t kMaxStubWordBytes = 64;
constexpr std::size_t kMaxStubWordCount = 16;

Bytes get_file_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

// The first half of the word stays, because it may hold a header.
Bytes change_longest_word(Bytes input) {
  std::span<char> longest;
  for (std::size_t begin = 0, end = 0; begin < input.size(); begin = end + 1) {
    for (end = begin; end < input.size() && generate_similar_character(input[end]) != input[end];)
      ++end;
    if (end - begin > longest.size()) longest = std::span(input).subspan(begin, end - begin);
  }
  for (char& byte : longest.last(longest.size() / 2)) byte = generate_similar_character(byte);
  return input;
}

// Whether `text` holds a part of changed_input that differs from original_input, raw or encoded.
bool has_changed_bytes(ByteView text, ByteView changed_input, ByteView original_input) {
  constexpr std::size_t kPartBytes = 4;
  constexpr std::size_t kMaxEncodedPartCount = 32;
  std::size_t part_count = 0;
  for (std::size_t offset = 0;
       offset + kPartBytes <= std::min(changed_input.size(), original_input.size()); ++offset) {
    const ByteView part = changed_input.substr(offset, kPartBytes);
    if (part == original_input.substr(offset, kPartBytes)) continue;
    if (text.find(part) != ByteView::npos ||
        (part_count++ < kMaxEncodedPartCount &&
         !find_encoded_bytes(text, part, 0, kPartBytes).empty()))
      return true;
  }
  return false;
}

class AssumptionSearch {
 public:
  AssumptionSearch(Replayer& replayer, const Observation& observation, const Proof& proof,
                   bool accepts_stub_answers)
      : replayer_(replayer),
        accepts_stub_answers_(accepts_stub_answers),
        settings_(replayer.get_backend().get_settings()),
        observation_(observation),
        proof_(proof),
        script_(proof.challenge.messages.empty() ? observation.script : proof.challenge) {}

  Assumption find_assumption() {
    // A hijack that only the tracer sees has no native run to repeat.
    if (proof_.challenge.messages.empty() && !proof_.watch &&
        observation_.outcome.end != ReplayEnd::HardeningAbort) {
      return std::nullopt;
    }
    TOCSIN_ASSIGN_OR_RETURN(runs_helpers, select_service_helpers());
    if (runs_helpers) {
      Assumption assumption = run_tests(&AssumptionSearch::test_real_helpers);
      replayer_.select_helpers({});
      if (!assumption || !has_unknown_helper_result_) return assumption;
    }
    return run_tests(&AssumptionSearch::test_skipped_helpers);
  }

 private:
  Assumption run_tests(Assumption (AssumptionSearch::*test_helpers)()) {
    for (const auto step :
         {test_helpers, &AssumptionSearch::test_privileges, &AssumptionSearch::test_stubs}) {
      if (Assumption assumption = (this->*step)(); !assumption || *assumption) return assumption;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool has_challenged_name(const ObservedExec& call) const {
    return proof_.program &&
           std::ranges::count(find_program_names(call.path, call.arguments),
                              proof_.program->challenged_name, &SourceText::text) > 0;
  }

  // Lets the skipped programs run in later replays, unless the client names one of them.
  Result<bool> select_service_helpers() {
    if (proof_.skipped_programs.empty()) return false;
    if (!proof_.program) {
      Observation calls{observation_.script, observation_.input};
      calls.candidates = find_native_candidates({.exec_calls = observation_.outcome.exec_calls},
                                                observation_.input, replayer_.get_call_policy());
      TOCSIN_ASSIGN_OR_RETURN(challenge,
                              challenge_candidates(replayer_, calls, {}, kMaxChallengeRunCount));
      if (challenge) return false;
    }
    return replayer_.select_helpers(
        [this](const ObservedExec& call, const Bytes&) { return !has_challenged_name(call); });
  }

  Assumption test_real_helpers() {
    TOCSIN_ASSIGN_OR_RETURN(is_repeated, repeat_violation({}));
    if (is_repeated) return std::nullopt;
    return fmt::format("the result of program=\"{}\", which is another one when it runs",
                       escape_bytes(proof_.skipped_programs.back(), 80));
  }

  Result<bool> repeat_violation(ReplayConditions conditions) {
    const bool inspects_heap = proof_.watch && proof_.watch->region == SlotWatch::Region::Heap;
    TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_script(script_, {inspects_heap, proof_.watch,
                                                                       std::move(conditions)}));
    if (has_violation(outcome)) return true;
    // A helper's real output can move the damage, so only a harmless run shows a refusal.
    has_unknown_helper_result_ |= outcome.has_unknown_helper_result || outcome.signal_number != 0 ||
                                  !outcome.damaged_slots.empty();
    return false;
  }

  [[nodiscard]] bool has_violation(const ReplayOutcome& outcome) const {
    if (proof_.program) {
      return std::ranges::any_of(outcome.exec_calls, [&](const ObservedExec& call) {
        return call.code_location == proof_.program->call.code_location &&
               has_challenged_name(call);
      });
    }
    if (proof_.watch) return outcome.write.has_value();
    if (proof_.challenge.messages.empty()) return outcome.end == ReplayEnd::HardeningAbort;
    return outcome.end == ReplayEnd::BadControlTransfer || outcome.end == ReplayEnd::Trap;
  }

  // Whether the call hands the client a command word without any shell operator of the client's.
  // That can be a feature for trusted clients, whereas an injection is a bug whoever reaches it.
  Result<bool> is_command_interface() {
    if (!proof_.program || !proof_.program->is_injected) return proof_.program.has_value();
    Observation direct{observation_.script, observation_.input};
    direct.candidates = find_native_candidates(observation_.outcome, observation_.input,
                                               replayer_.get_call_policy());
    std::erase_if(direct.candidates, [&](const CandidateViolation& candidate) {
      return candidate.is_injected ||
             candidate.bug.code_location != proof_.program->call.code_location;
    });
    TOCSIN_ASSIGN_OR_RETURN(challenge,
                            challenge_candidates(replayer_, direct, {}, kMaxChallengeRunCount));
    return challenge.has_value();
  }

  Assumption test_privileges() {
    const bool skips_logins =
        !settings_.authentication_prefix.empty() || observation_.has_restored_secrets;
    const bool has_changed_user = proof_.program && proof_.program->call.has_emulated_user;
    if (!skips_logins && !settings_.remote_preamble && !has_changed_user) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(is_interface, is_command_interface());
    if (!is_interface) return std::nullopt;
    if (skips_logins) return "an account that replicas open without authentication";
    TOCSIN_ASSIGN_OR_RETURN(
        is_repeated, repeat_violation({.is_client_remote = settings_.remote_preamble.has_value(),
                                       .enforces_private_files = has_changed_user}));
    if (is_repeated) return std::nullopt;
    return "the loopback address or the file access that only replicas grant";
  }

  // Whether a skipped helper gets the bytes that cause the violation, and so may be what validates
  // them.
  Result<bool> reaches_helper() {
    const auto list_helper_inputs = [&](const ReplayOutcome& outcome) {
      std::vector<Bytes> inputs;
      std::size_t helper_count = 0;
      for (const ObservedExec& call : outcome.exec_calls) {
        if (!call.is_skipped || helper_count++ >= proof_.skipped_programs.size()) continue;
        inputs.push_back(flatten_exec_call(call.path, call.arguments));
        inputs.insert(inputs.end(), call.environment.begin(), call.environment.end());
      }
      return inputs;
    };
    std::size_t count = 0;
    for (const ObservedExec& call : observation_.outcome.exec_calls) {
      if (call.is_skipped && count++ < proof_.skipped_programs.size() && call.has_input_stream)
        return true;
    }
    const ReplayScript changed =
        proof_.challenge.messages.empty()
            ? replace_input(script_, change_longest_word(observation_.input))
            : script_;
    TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_script(changed));
    const auto inputs = list_helper_inputs(outcome);
    const auto original_inputs = list_helper_inputs(observation_.outcome);
    if (inputs == original_inputs) return false;
    if (inputs.size() != original_inputs.size()) return true;
    const Bytes changed_input = concatenate_messages(changed.messages);
    std::vector<std::size_t> changed_indices;
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      if (inputs[index] == original_inputs[index]) continue;
      if (has_changed_bytes(inputs[index], changed_input, observation_.input)) return true;
      changed_indices.push_back(index);
    }
    // A time, a port or a random choice also varies between runs of one script.
    for (std::size_t run_index = 0; run_index < kMaxRepetitionCount && !changed_indices.empty();
         ++run_index) {
      const bool is_original = run_index % 2 == 0;
      TOCSIN_ASSIGN_OR_RETURN(repetition,
                              replayer_.replay_script(is_original ? observation_.script : changed));
      const auto repeated_inputs = list_helper_inputs(repetition);
      if (repeated_inputs.size() != inputs.size()) return true;
      std::erase_if(changed_indices, [&](std::size_t index) {
        return repeated_inputs[index] != (is_original ? original_inputs : inputs)[index];
      });
    }
    return !changed_indices.empty();
  }

  // Returns the file name of a skipped program if the bytes that overflow are a part of it. No
  // installed program has such a name.
  Result<std::string> find_overflowing_program_name() {
    if (proof_.program) return "";
    TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_script(script_));
    const Bytes input = concatenate_messages(script_.messages);
    const std::size_t part_bytes = std::min(kMinOverflowingWordBytes, input.size() / 2 + 1);
    for (const ObservedExec& call : outcome.exec_calls) {
      const Bytes name = call.is_skipped ? get_file_name(call.path) : "";
      if (has_changed_bytes(name, input, observation_.input)) return name;
      for (std::size_t offset = 0;
           proof_.challenge.messages.empty() && offset + part_bytes <= name.size() &&
           offset < kMaxNamePrefixBytes;
           ++offset) {
        if (input.find(name.substr(offset, part_bytes)) != Bytes::npos) return name;
      }
    }
    return "";
  }

  Assumption test_skipped_helpers() {
    const std::size_t count = proof_.skipped_programs.size();
    if (count == 0) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(is_interface, is_command_interface());
    // Any other helper succeeds for the exploit if it does for a benign request.
    TOCSIN_ASSIGN_OR_RETURN(may_refuse, is_interface ? Result<bool>(true) : reaches_helper());
    std::vector<ReplayConditions> alternatives;
    if (may_refuse) {
      alternatives.push_back({.helper_failure_mask = UINT8_MAX});
      TOCSIN_ASSIGN_OR_RETURN(name, find_overflowing_program_name());
      if (!name.empty()) alternatives.push_back({.absent_program_name = std::move(name)});
    }
    // Without a challenge, the empty output and not the input may have caused the overflow.
    for (const ByteView output : kHelperOutputs) {
      if (may_refuse || proof_.challenge.messages.empty())
        alternatives.push_back({.helper_output = Bytes(output)});
    }
    for (unsigned mask = 1;
         may_refuse && count <= kMaxCombinedHelperCount && mask + 1 < 1U << count; ++mask)
      alternatives.push_back({.helper_failure_mask = static_cast<std::uint8_t>(mask)});
    for (ReplayConditions& conditions : alternatives) {
      TOCSIN_ASSIGN_OR_RETURN(is_repeated, repeat_violation(std::move(conditions)));
      if (!is_repeated) {
        return fmt::format("the result of program=\"{}\", which replica.files does not list",
                           escape_bytes(proof_.skipped_programs.back(), 80));
      }
    }
    return std::nullopt;
  }

  Result<Bytes> record_stub_requests(const ReplayScript& script) {
    TOCSIN_ASSIGN_OR_RETURN(
        outcome, replayer_.replay_script(script, {.conditions = {.records_stub_requests = true}}));
    return std::move(outcome.stub_requests);
  }

  // Returns the input's words that the service passes on to a stub. A word that merely equals a
  // part of the service's own query is not among them: the query stays when the word changes.
  Result<std::vector<Bytes>> list_forwarded_words(ByteView requests, std::size_t min_word_bytes) {
    const Bytes input = concatenate_messages(script_.messages);
    std::vector<Bytes> words;
    std::size_t trial_count = 0;
    for (std::size_t begin = 0, end = 0; begin < input.size(); begin = end + 1) {
      for (end = begin; end < input.size() && std::isalnum(std::uint8_t(input[end])) != 0;) ++end;
      const std::size_t length = std::min(end - begin, kMaxStubWordBytes);
      const Bytes word = input.substr(begin, length);
      if (length < min_word_bytes || !contains_ignoring_case(requests, word)) continue;
      if (++trial_count > kMaxStubWordCount) break;
      Bytes changed = input;
      std::ranges::transform(word, changed.data() + begin, generate_similar_character);
      TOCSIN_ASSIGN_OR_RETURN(others, record_stub_requests(replace_input(script_, changed)));
      if (contains_ignoring_case(others, ByteView(changed).substr(begin, length)))
        words.push_back(word);
    }
    return words;
  }

  Assumption test_stubs() {
    if (settings_.backend_stubs.empty()) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(is_interface, is_command_interface());
    if (accepts_stub_answers_ && !is_interface) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(requests, record_stub_requests(script_));
    if (requests.empty()) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(
        words, list_forwarded_words(requests,
                                    is_interface ? kMinStubWordBytes : kMinOverflowingWordBytes));
    if (const Bytes name = proof_.program ? get_file_name(proof_.program->challenged_name) : "";
        !name.empty() && contains_ignoring_case(requests, name)) {
      TOCSIN_ASSIGN_OR_RETURN(original_requests, record_stub_requests(observation_.script));
      if (!contains_ignoring_case(original_requests, name)) words.push_back(name);
    }
    if (words.empty()) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(
        is_repeated,
        repeat_violation({.records_stub_requests = true, .refused_stub_words = std::move(words)}));
    if (is_repeated) return std::nullopt;
    return "the answer of a back-end stub to client bytes";
  }

  Replayer& replayer_;
  bool accepts_stub_answers_;
  const ReplicaSettings& settings_;
  const Observation& observation_;
  const Proof& proof_;
  const ReplayScript& script_;  // It shows the violation natively.
  bool has_unknown_helper_result_ = false;
};

}  // namespace

Result<std::optional<std::string>> find_proof_assumption(Replayer& replayer,
                                                         const Observation& observation,
                                                         const Proof& proof,
                                                         bool accepts_stub_answers) {
  return AssumptionSearch(replayer, observation, proof, accepts_stub_answers).find_assumption();
}

}  // namespace tocsin

#include "verifier/call_review.h"

#include <algorithm>
#include <bitset>
#include <cctype>
#include <span>

#include "binding/text_fields.h"
#include "verifier/effect_proof.h"
#include "verifier/encoding_models.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

// Each occurrence of a name in the input may cost a replay.
constexpr std::size_t kMaxOccurrenceCount = 16;
constexpr std::size_t kMaxMutatedWordCount = 8;
constexpr int kMaxMutationAttemptCount = 8;

using Matches = std::span<const EncodingMatch>;

ExecCall to_exec_call(const ObservedExec& call) { return {call.path, call.arguments}; }

// Splits the arguments into alternating runs of word characters and other bytes.
std::vector<Bytes> split_into_runs(const ExecCall& call) {
  std::vector<Bytes> runs;
  for (const char byte : flatten_exec_call({}, call.arguments)) {
    if (runs.empty() || is_word_character(byte) != is_word_character(runs.back().back()))
      runs.emplace_back();
    runs.back().push_back(byte);
  }
  return runs;
}

// As a counter, a time or a process ID does, in decimal or hexadecimal.
bool differ_as_numbers(const Bytes& first, const Bytes& second) {
  const auto remove_digits = [](Bytes word) {
    std::erase_if(word, [](unsigned char byte) { return std::isxdigit(byte) != 0; });
    return word;
  };
  const auto has_digit = [](const Bytes& word) {
    return word.find_first_of("0123456789") != Bytes::npos;
  };
  return has_digit(first) && has_digit(second) && remove_digits(first) == remove_digits(second);
}

// Whether the calls differ only in words.
bool has_same_layout(const ExecCall& left, const ExecCall& right) {
  return std::ranges::equal(split_into_runs(left), split_into_runs(right),
                            [](const Bytes& first, const Bytes& second) {
                              return first == second || is_word_character(first.front());
                            });
}

// Returns the windows that have many different bytes, and some that are not text, or are the
// letters and digits of one encoded value.
std::vector<InputRange> list_opaque_ranges(ByteView input) {
  constexpr std::size_t kWindowBytes = 16;
  std::vector<InputRange> ranges;
  for (std::size_t offset = 0; offset + kWindowBytes <= input.size(); ++offset) {
    const ByteView window = input.substr(offset, kWindowBytes);
    std::bitset<256> bytes;
    for (const unsigned char byte : window) bytes.set(byte);
    if (2 * bytes.count() >= kWindowBytes && (!std::ranges::all_of(window, binding::is_text_byte) ||
                                              std::ranges::all_of(window, binding::is_word_byte)))
      ranges.push_back({offset, offset + kWindowBytes});
  }
  return ranges;
}

// Changes the input where it holds parts of one call, and observes what a replica then runs.
class CallMutator {
 public:
  CallMutator(Replayer& replayer, const ReplayScript& script, const ObservedExec& call)
      : replayer_(replayer),
        script_(script),
        input_(concatenate_messages(script.messages)),
        call_(to_exec_call(call)),
        flat_call_(flatten_exec_call(call.path, call.arguments)),
        names_(list_program_names(call_)) {}

  // Whether the program at name_index changes with the input. A name that is also a keyword of the
  // protocol makes the call disappear instead. Returns std::nullopt if replays cannot tell.
  // The first prefix_bytes of the name may be the service's.
  Result<std::optional<bool>> is_name_chosen(std::size_t name_index, std::size_t prefix_bytes = 0) {
    const SourceText& name = names_.at(name_index);
    if (is_shell_marker(name)) return is_redirection_chosen(name);
    if (prefix_bytes >= name.text.size()) return false;
    // With its quotes, as the client has sent it.
    const std::size_t offset = name.offsets[prefix_bytes];
    const std::size_t length = name.offsets.back() + 1 - offset;
    const std::vector<EncodingMatch> matches =
        find_encoded_bytes(input_, flat_call_, offset, length);
    // A protocol may escape quotes in a way that no search knows.
    if (matches.empty() && length != name.text.size() - prefix_bytes) return std::nullopt;
    if (matches.empty()) return false;
    if (matches.size() > kMaxOccurrenceCount * kMaxOccurrenceCount) return std::nullopt;
    const auto is_encoded = [&](const EncodingMatch& match) {
      return match.input_end - match.input_begin != match.sink_length;
    };
    if (length > 1 && std::ranges::none_of(name.text, is_word_character) &&
        std::ranges::any_of(matches, is_encoded))
      return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(effect, test_name(name_index, matches));
    if (effect != Effect::RemovesCall || matches.size() == 1) return effect == Effect::ChangesName;
    if (matches.size() > kMaxOccurrenceCount) return std::nullopt;
    for (const EncodingMatch& match : matches) {
      TOCSIN_ASSIGN_OR_RETURN(single_effect, test_name(name_index, {&match, 1}));
      if (single_effect == Effect::ChangesName) return true;
    }
    return false;
  }

  // Whether compressed, encrypted or checksummed input may hold the name. It may if the build has
  // the first program's name but not this one, and the call needs bytes that could hide it.
  Result<bool> may_hide_name(std::size_t name_index) {
    if (name_index < 2 || is_shell_marker(names_[name_index]) || !is_build_word(names_[1].text) ||
        is_build_word(names_[name_index].text))
      return false;
    Bytes input = input_;
    for (const InputRange& range : list_opaque_ranges(input_))
      input.replace(range.begin, range.end - range.begin, range.end - range.begin, 'x');
    if (input == input_) return false;
    TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_script(replace_input(script_, input)));
    return std::ranges::none_of(outcome.exec_calls, [&](const ObservedExec& other) {
      return std::ranges::count(list_program_names(to_exec_call(other)), names_[name_index].text,
                                &SourceText::text) > 0;
    });
  }

  // Whether the service runs the same programs with other arguments for other input.
  Result<bool> has_variable_arguments() {
    std::vector<EncodingMatch> matches;
    std::size_t word_count = 0;
    const std::size_t first_offset = names_.at(names_.size() > 1 ? 1 : 0).offsets.back() + 1;
    for (std::size_t end = flat_call_.size(), begin = end;
         begin-- > first_offset && word_count < kMaxMutatedWordCount;) {
      if (is_word_character(flat_call_[begin])) continue;
      const std::size_t length = std::exchange(end, begin) - begin - 1;
      const std::vector<EncodingMatch> found =
          length > 1 ? find_encoded_bytes(input_, flat_call_, begin + 1, length)
                     : std::vector<EncodingMatch>();
      if (found.size() != 1) continue;
      matches.push_back(found.front());
      ++word_count;
    }
    if (matches.empty()) return false;
    TOCSIN_ASSIGN_OR_RETURN(calls, replay_mutation(matches));
    const auto is_variant = [this](const ExecCall& other) {
      return other.path == call_.path && hash_exec_signature(other) == hash_exec_signature(call_) &&
             has_same_layout(other, call_);
    };
    return std::ranges::count(calls, call_) == 0 && std::ranges::any_of(calls, is_variant);
  }

  // Whether `other` differs only in numbers, and in words that change from one replay to the next.
  Result<bool> has_only_generated_differences(const ExecCall& other) {
    if (!has_same_layout(call_, other)) return false;
    const std::vector<Bytes> runs = split_into_runs(call_);
    const std::vector<Bytes> other_runs = split_into_runs(other);
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < runs.size(); ++index) {
      if (runs[index] != other_runs[index] && !differ_as_numbers(runs[index], other_runs[index]))
        indices.push_back(index);
    }
    if (indices.empty()) return true;
    TOCSIN_ASSIGN_OR_RETURN(calls, replay_mutation({}));
    return std::ranges::count(calls, call_) == 0 &&
           std::ranges::any_of(calls, [&](const ExecCall& repeated) {
             const std::vector<Bytes> repeated_runs = split_into_runs(repeated);
             return has_same_layout(call_, repeated) &&
                    std::ranges::all_of(indices, [&](std::size_t index) {
                      return repeated_runs[index] != runs[index];
                    });
           });
  }

 private:
  enum class Effect : std::uint8_t { KeepsName, ChangesName, RemovesCall };

  [[nodiscard]] bool is_build_word(const std::string& name) const {
    const ReplayBackend& backend = replayer_.get_backend();
    const std::string_view word = get_program_file_name(name);
    return backend.is_code_word(word, /*includes_c_library=*/false) ||
           std::ranges::any_of(backend.list_configuration_texts(), [&](const auto& text) {
             return text.content.find(word) != Bytes::npos;
           });
  }

  // Whether the call loses a redirection once the input no longer has its operator.
  Result<std::optional<bool>> is_redirection_chosen(const SourceText& marker) {
    constexpr std::size_t kContextBytes = 3;
    if (marker.text != kRedirectionMarker) return false;
    const std::size_t offset = marker.offsets.front();
    const std::size_t length = std::min(kContextBytes, flat_call_.find('\0', offset) - offset);
    const std::vector<EncodingMatch> matches =
        find_encoded_bytes(input_, flat_call_, offset, length);
    if (matches.size() > kMaxOccurrenceCount) return std::nullopt;
    for (const EncodingMatch& match : matches) {
      Bytes input = input_;
      const std::size_t match_bytes = match.input_end - match.input_begin;
      input.replace(match.input_begin, match_bytes, match_bytes, 'x');
      TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_script(replace_input(script_, input)));
      const auto has_elements = [this](const ObservedExec& other) {
        return hash_exec_signature(to_exec_call(other)) == hash_exec_signature(call_);
      };
      const auto has_start = [&](const ObservedExec& other) {
        const std::vector<SourceText> names = list_program_names(to_exec_call(other));
        return names.size() > 1 && names[0].text == names_[0].text &&
               names[1].text == names_[1].text;
      };
      if (std::ranges::none_of(outcome.exec_calls, has_elements) &&
          std::ranges::any_of(outcome.exec_calls, has_start))
        return true;
    }
    return false;
  }

  Result<Effect> test_name(std::size_t name_index, Matches matches) {
    TOCSIN_ASSIGN_OR_RETURN(calls, replay_mutation(matches));
    const std::string& original = names_[name_index].text;
    Effect effect = Effect::RemovesCall;
    for (const ExecCall& other : calls) {
      const std::vector<SourceText> names = list_program_names(other);
      if (names.size() != names_.size() || names[name_index].text.size() != original.size())
        continue;
      // The session can make the call a second time, with the service's own name.
      if (names[name_index].text != original &&
          (has_same_layout(other, call_) || std::ranges::none_of(original, is_word_character)))
        return Effect::ChangesName;
      if (names[name_index].text == original) effect = Effect::KeepsName;
    }
    return effect;
  }

  // Replaces each letter and digit of the call that the matches hold.
  Result<std::vector<ExecCall>> replay_mutation(Matches matches) {
    Bytes input = input_;
    for (const EncodingMatch& match : matches) {
      const std::unique_ptr<SinkModel> model = make_encoding_model(input_, flat_call_, match);
      for (std::size_t index = match.sink_begin; index < match.sink_begin + match.sink_length;
           ++index) {
        if (is_word_character(flat_call_[index])) mutate_sink_byte(*model, index);
      }
      const std::size_t length = match.input_end - match.input_begin;
      input.replace(match.input_begin, length, model->get_input(), match.input_begin, length);
      // A name such as /???/?? has no letter to change.
      if (model->get_input() == input_) input.replace(match.input_begin, length, length, 'x');
    }
    TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_script(replace_input(script_, input)));
    std::vector<ExecCall> calls;
    std::ranges::transform(outcome.exec_calls, std::back_inserter(calls), to_exec_call);
    return calls;
  }

  static void mutate_sink_byte(SinkModel& model, std::size_t sink_index) {
    const std::uint8_t original = model.get_sink_byte(sink_index);
    for (const std::size_t offset : model.get_dependencies()[sink_index]) {
      const char byte = model.get_input()[offset];
      for (int attempt = 0; attempt < kMaxMutationAttemptCount; ++attempt) {
        if (model.set_input_byte(offset, generate_similar_character(byte)) &&
            model.get_sink_byte(sink_index) != original &&
            is_word_character(static_cast<char>(model.get_sink_byte(sink_index)))) {
          return;
        }
      }
      model.set_input_byte(offset, byte);
    }
  }

  Replayer& replayer_;
  const ReplayScript& script_;
  Bytes input_;
  ExecCall call_;
  Bytes flat_call_;
  std::vector<SourceText> names_;
};

// Whether the client has chosen a program of a call for which the verifier has no proof. A proof
// needs the exact name in the input, and a client can quote it or hide it among repeats.
Result<bool> has_chosen_program(CallMutator& mutator, const ObservedExec& call, CallRisk risk,
                                const CallPolicy& policy) {
  const std::vector<SourceText> names = list_program_names(to_exec_call(call));
  const Bytes flat_call = flatten_exec_call(call.path, call.arguments);
  const std::size_t first_index = names.size() > 1 && is_system_interpreter(call.path) ? 1 : 0;
  for (std::size_t index = first_index; index < names.size(); ++index) {
    if (std::ranges::count(policy.allowed_programs, names[index].text) > 0) continue;
    TOCSIN_ASSIGN_OR_RETURN(is_chosen, mutator.is_name_chosen(index));
    if (is_chosen == false && risk == CallRisk::High) {
      TOCSIN_ASSIGN_OR_RETURN(is_hidden, mutator.may_hide_name(index));
      is_chosen = is_hidden;
    }
    // Away from the proven bugs, a whole command can be a feature for trusted clients.
    const std::size_t offset = names[index].offsets.front();
    if (is_chosen.value_or(risk != CallRisk::Low))
      return risk != CallRisk::Low || (offset > 0 && flat_call[offset - 1] != '\0');
  }
  return false;
}

bool runs_proven_program(const ExecCall& call, const ChosenProgram& program) {
  const std::vector<std::string> file_names = list_program_file_names(call);
  // An injected program follows a shell and the service's own command.
  const std::size_t first_index =
      std::min<std::size_t>(program.is_injected ? 2 : 0, file_names.size());
  return std::ranges::count(std::span(file_names).subspan(first_index),
                            program.original_file_name) > 0;
}

// The first directory of PATH has every program in a replica.
bool is_same_call(const ObservedExec& observed, const ExecCall& call, const CallPolicy& policy) {
  return observed.arguments == call.arguments &&
         (observed.path == call.path ||
          remove_search_directory(to_exec_call(observed), policy.search_path) == call);
}

// An overflow replaces a command of the service. Returns the signature of the call that the input
// makes once it ends before the name, unless the exploit runs the same programs.
std::optional<std::uint64_t> find_replaced_signature(Replayer& replayer, ReplayScript script,
                                                     const Proof& proof) {
  constexpr std::size_t kFillerBytes = 8;
  const InputLocation location = to_input_location(script.messages, proof.range);
  if (!script.layout.bindings.empty() || location.offset < 2 * kFillerBytes) return std::nullopt;
  Bytes& message = script.messages.at(location.message_index);
  std::size_t end = std::min<std::size_t>(location.offset + location.length, message.size());
  while (end < message.size() && is_word_character(message[end])) ++end;
  message.erase(location.offset - kFillerBytes, end - location.offset + kFillerBytes);
  const Result<ReplayOutcome> outcome = replayer.replay_script(script);
  if (!outcome) return std::nullopt;
  for (const ObservedExec& call : outcome->exec_calls) {
    const std::vector<SourceText> names = find_program_names(call.path, call.arguments);
    const auto is_client_name = [&](const SourceText& name) {
      const std::string_view file_name = get_program_file_name(name.text);
      return file_name.empty() || file_name == proof.program->original_file_name ||
             contains_encoded_name(message, file_name);
    };
    if (call.code_location == proof.program->call.code_location && !names.empty() &&
        std::ranges::none_of(std::span(names).subspan(names.size() > 1 ? 1 : 0), is_client_name))
      return hash_exec_signature(to_exec_call(call));
  }
  return std::nullopt;
}

// No client has chosen a call that the service makes without input, such as a nightly job.
Result<CallReview> review_timer_call(Replayer& replayer, const ReplayScript& script,
                                     const ExecCall& call) {
  if (!replayer.advance_clocks(true)) return CallReview();
  const Result<ReplayOutcome> outcome = replayer.replay_script(script);
  replayer.advance_clocks(false);
  TOCSIN_RETURN_IF_ERROR(outcome);
  const bool is_made = std::ranges::any_of(outcome->exec_calls, [&](const ObservedExec& other) {
    return is_same_call(other, call, replayer.get_call_policy());
  });
  return CallReview{is_made ? CallEvidence::Design : CallEvidence::None};
}

}  // namespace

Result<CallReview> review_call(Replayer& replayer, const ReplayScript& script, const ExecCall& call,
                               CallRisk risk, const KnownBugs& known_bugs) {
  if (is_effect_type(call.type)) return review_effect(replayer, script, to_effect(call));
  if (concatenate_messages(script.messages).empty())
    return review_timer_call(replayer, script, call);
  const CallPolicy& policy = replayer.get_call_policy();
  TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_script(script, /*inspects_heap=*/false));
  const std::vector<ObservedExec> calls = observation.outcome.exec_calls;
  if (calls.empty()) return CallReview();
  auto match = std::ranges::find_if(
      calls, [&](const ObservedExec& other) { return is_same_call(other, call, policy); });
  const bool is_exact = match != calls.end();
  if (!is_exact) {
    match = std::ranges::find_if(calls, [&](const ObservedExec& other) {
      return hash_exec_signature(to_exec_call(other)) == hash_exec_signature(call);
    });
  }
  // Only a trace finds a name in an unknown encoding.
  const bool needs_trace = match != calls.end() && risk != CallRisk::Low;
  TOCSIN_ASSIGN_OR_RETURN(
      proof,
      prove_violation(replayer, observation,
                      {.tracing = needs_trace ? TracingPolicy::WhenUnproven : TracingPolicy::Never,
                       .is_confirmed_live = true,
                       .trusts_known_bugs = true},
                      known_bugs));
  const CallEvidence exploit = is_exact ? CallEvidence::Exploit : CallEvidence::SimilarExploit;
  if (proof && proof->program && runs_proven_program(call, *proof->program))
    return CallReview{exploit, proof->bug};
  if (match == calls.end()) return CallReview();
  CallMutator mutator(replayer, observation.script, *match);
  TOCSIN_ASSIGN_OR_RETURN(is_chosen, has_chosen_program(mutator, *match, risk, policy));
  if (is_chosen) return CallReview{exploit};
  if (risk == CallRisk::Low)
    return CallReview{is_exact ? CallEvidence::Design : CallEvidence::SimilarDesign};
  if (!is_exact) {
    if (!is_same_call(*match, {call.path, match->arguments}, policy) ||
        get_exec_signature(call.path, match->arguments) !=
            get_exec_signature(call.path, call.arguments))
      return CallReview();
    TOCSIN_ASSIGN_OR_RETURN(is_explained, mutator.has_only_generated_differences(call));
    return CallReview{is_explained ? CallEvidence::SimilarDesign : CallEvidence::None};
  }
  TOCSIN_ASSIGN_OR_RETURN(is_variable, mutator.has_variable_arguments());
  return CallReview{is_variable ? CallEvidence::VariableDesign : CallEvidence::Design};
}

Result<bool> may_have_chosen_program(Replayer& replayer, const ReplayScript& script,
                                     const ObservedExec& call) {
  CallMutator mutator(replayer, script, call);
  return has_chosen_program(mutator, call, CallRisk::High, replayer.get_call_policy());
}

CallProfile derive_call_profile(Replayer& replayer, const ReplayScript& challenge,
                                const Proof& proof) {
  const ChosenProgram& program = *proof.program;
  const std::vector<SourceText> names = list_program_names(to_exec_call(program.call));
  CallMutator mutator(replayer, challenge, program.call);
  CallProfile profile{.needs_trace = proof.is_traced};
  bool has_client_name = false;
  for (std::size_t index = 0; index < std::min(names.size(), kMaxProfileProgramCount); ++index) {
    const std::string_view file_name = get_program_file_name(names[index].text);
    // The alert's author can put further programs beside the proven one.
    const bool is_chosen =
        names[index].text == program.challenged_name || names[index].text == kCommentMarker ||
        ((index > 0 || !is_system_interpreter(program.call.path)) &&
         mutator.is_name_chosen(index, names[index].text.size() - file_name.size())
             .value_or(std::nullopt)
             .value_or(true));
    has_client_name |= is_chosen;
    if (is_chosen) continue;
    profile.service_programs.emplace_back(file_name.substr(0, kMaxProfileNameBytes));
    // A client's bytes can follow any argument, so only the first command is certain.
    if (!has_client_name && index < 2)
      profile.leading_programs.push_back(profile.service_programs.back());
  }
  if (profile.leading_programs.size() >= 2) return profile;
  profile.service_programs.clear();
  if (const auto signature = find_replaced_signature(replayer, challenge, proof))
    profile.earlier_signatures.push_back(*signature);
  // The script starts with the space that follows the missing name, which the client has not sent.
  const std::string& script =
      program.call.arguments.empty() ? program.call.path : program.call.arguments.back();
  if (profile.leading_programs.size() == 1 && names.size() > 1 && script.starts_with(' ')) {
    const Bytes start = script.substr(0, 1 + names[1].text.size());
    profile.lacks_first_program =
        find_encoded_bytes(concatenate_messages(challenge.messages), start, 0, start.size())
            .empty();
  }
  return profile;
}

}  // namespace tocsin

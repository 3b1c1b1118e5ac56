#include "verifier/minimiser.h"

#include <algorithm>
#include <cctype>
#include <deque>
#include <functional>
#include <numeric>
#include <set>
#include <span>

#include "binding/credential_values.h"
#include "common/digest.h"
#include "platform/clock.h"
#include "verifier/challenger.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxTrialCount = 256;
// Ends an optional search. With that many rejections in a row, nearly all that is left is needed.
constexpr std::size_t kMaxRejectionCount = 8;
// A slow host makes this many trials of values, however long they take.
constexpr std::size_t kMinValueTrialCount = 64;
// Both halves, all quarters and all eighths of a part.
constexpr std::size_t kMaxPieceRejectionCount = 14;
// A needed piece of this size is divided only if the run does not need the one beside it.
constexpr std::size_t kMaxAtomicPieceBytes = 4;
constexpr std::ptrdiff_t kMaxRetainedCredentialBytes = 5;
constexpr Duration kCredentialSearchTimeout = std::chrono::seconds(1);

using Indices = std::span<const std::size_t>;

bool has_same_effect(const Observation& trial, const Observation& original) {
  const auto describe_end = [](const Observation& observation) {
    const ReplayOutcome& outcome = observation.outcome;
    const bool is_diverted = observation.trace && !observation.trace->diverted_returns.empty();
    return std::tuple(outcome.end, outcome.code_location, is_diverted,
                      outcome.transfer ? outcome.transfer->target : 0,
                      outcome.damaged_slots.empty(), outcome.has_sent_end_of_input,
                      observation.candidates.empty() ? Bug() : observation.candidates.front().bug);
  };
  return describe_end(trial) == describe_end(original);
}

// If only a trace has shown the original's violation, only a trace can show the trial's.
Result<Observation> observe_trial(Replayer& replayer, const ReplayScript& script,
                                  const Observation& original) {
  TOCSIN_ASSIGN_OR_RETURN(
      trial, replayer.observe_script(script, original.outcome.end == ReplayEnd::Completed));
  if (original.trace && trial.outcome.end == original.outcome.end &&
      trial.outcome.exec_calls.empty() == original.outcome.exec_calls.empty())
    TOCSIN_RETURN_IF_ERROR(replayer.add_trace(trial));
  return trial;
}

std::optional<Observation> run_trial(Replayer& replayer, const ReplayScript& script,
                                     const Observation& original) {
  Result<Observation> trial = observe_trial(replayer, script, original);
  if (!trial || !has_same_effect(*trial, original)) return std::nullopt;
  return std::move(*trial);
}

// Heap damage can precede the connection that crashes, whereas a frame ends with its request.
bool needs_last_connection(const ReplayOutcome& outcome) {
  return outcome.end == ReplayEnd::HardeningAbort ||
         (outcome.end == ReplayEnd::BadControlTransfer && outcome.transfer &&
          outcome.transfer->kind == BranchKind::Return);
}

InputOffsets join_parts(std::span<const InputOffsets> parts) {
  InputOffsets offsets;
  for (const InputOffsets& part : parts) offsets.insert(offsets.end(), part.begin(), part.end());
  return offsets;
}

std::optional<Observation> run_connection_trial(
    Replayer& replayer, const ReplayScript& script, const Observation& original,
    const std::function<bool(Observation)>& proves_same_bug) {
  for (int attempt = 0; attempt < kMaxRemovalAttemptCount; ++attempt) {
    Result<Observation> trial = replayer.observe_script(script, /*inspects_heap=*/true);
    if (!trial) continue;
    if (!has_same_effect(*trial, original) && !(proves_same_bug && proves_same_bug(*trial))) break;
    return std::move(*trial);
  }
  return std::nullopt;
}

// A restored replica keeps the secrets that it drew at its start, so it would accept its own
// earlier token without the request that issued it. No other replica would.
ReplayScript scramble_orphaned_values(ReplayScript script, const std::vector<bool>& is_kept) {
  for (const Binding& binding : script.layout.bindings) {
    if (is_kept[binding.source_message_index]) continue;
    const auto [message_index, offset, length] = binding.target;
    for (char& byte : std::span(script.messages[message_index]).subspan(offset, length)) {
      byte = std::isprint(static_cast<unsigned char>(byte)) != 0 ? generate_similar_character(byte)
                                                                 : static_cast<char>(~byte);
    }
  }
  return script;
}

struct SearchLimits {
  TimePoint deadline;
  std::size_t max_rejection_count = kMaxTrialCount;  // In a row.
  std::size_t min_trial_count = 1;                   // These ignore the deadline.

  [[nodiscard]] bool allows_trial(std::size_t trial_count) const {
    return trial_count < kMaxTrialCount &&
           (trial_count < min_trial_count || get_current_time() < deadline);
  }
};

SearchLimits make_value_limits() {
  return {get_current_time() + kCredentialSearchTimeout, kMaxTrialCount, kMinValueTrialCount};
}

// Calls try_removal for all the indices, and then, breadth first, for the halves of each part that
// it rejects. Returns false if a limit has ended the search.
bool bisect_removals(Indices indices, SearchLimits limits,
                     const std::function<bool(Indices)>& try_removal) {
  std::deque<Indices> parts;
  if (!indices.empty()) parts.push_back(indices);
  for (std::size_t count = 0, rejection_count = 0;
       !parts.empty() && rejection_count < limits.max_rejection_count && limits.allows_trial(count);
       ++count) {
    const Indices part = parts.front();
    parts.pop_front();
    rejection_count = try_removal(part) ? 0 : rejection_count + 1;
    if (rejection_count == 0 || part.size() == 1) continue;
    parts.push_back(part.first(part.size() / 2));
    parts.push_back(part.subspan(part.size() / 2));
  }
  return parts.empty();
}

class Blanker {
 public:
  Blanker(Replayer& replayer, const Observation& observation, ByteView filler,
          std::function<bool(const Observation&)> accepts_trial)
      : replayer_(replayer),
        original_(observation),
        filler_(filler),
        input_(observation.input),
        accepts_trial_(std::move(accepts_trial)) {}

  bool try_blanking(Indices offsets) {
    Bytes input = overwrite_offsets(offsets);
    // Once one half of a rejected part is overwritten, the other half's trial is that of the part.
    if (input == input_ || rejected_digests_.contains(compute_sha256(input)))
      return input == input_;
    ++trial_count_;
    Result<Observation> trial =
        observe_trial(replayer_, replace_input(original_.script, input), original_);
    for (int attempt = 1; !trial && attempt < kMaxRemovalAttemptCount; ++attempt)
      trial = observe_trial(replayer_, replace_input(original_.script, input), original_);
    if (!trial) return false;
    if (!has_same_effect(*trial, original_) || (accepts_trial_ && !accepts_trial_(*trial))) {
      rejected_digests_.insert(compute_sha256(input));
      return false;
    }
    blanked_ = std::move(*trial);
    input_ = std::move(input);
    return true;
  }

  bool bisect_parts(const std::vector<InputOffsets>& parts, SearchLimits limits) {
    std::vector<std::size_t> part_indices(parts.size());
    std::iota(part_indices.begin(), part_indices.end(), 0);
    return bisect_removals(part_indices, limits, [&](Indices indices) {
      return try_blanking(join_parts(std::span(parts).subspan(indices.front(), indices.size())));
    });
  }

  // Syntax does not tell where a value ends, so a needed part can consist of a client's data and of
  // a needed length or tag. Returns false if `limits` have ended the search.
  bool divide_needed_parts(const std::vector<InputOffsets>& parts, SearchLimits limits) {
    const std::size_t first_trial_count = trial_count_;
    for (const InputOffsets& part : parts) {
      const InputOffsets offsets = list_remaining_offsets(part);
      std::deque<Indices> pieces;
      if (offsets.size() > kMaxAtomicPieceBytes) pieces.emplace_back(offsets);
      for (std::size_t rejection_count = 0;
           !pieces.empty() && rejection_count < kMaxPieceRejectionCount; pieces.pop_front()) {
        if (!limits.allows_trial(trial_count_ - first_trial_count)) return false;
        const std::size_t middle = pieces.front().size() / 2;
        std::vector<Indices> needed_halves;
        for (const Indices half : {pieces.front().first(middle), pieces.front().subspan(middle)}) {
          if (!try_blanking(half)) needed_halves.push_back(half);
        }
        const bool are_both_needed = needed_halves.size() == 2;
        rejection_count = are_both_needed ? rejection_count + 2 : 0;
        for (const Indices half : needed_halves) {
          if (half.size() > (are_both_needed ? kMaxAtomicPieceBytes : 1)) pieces.push_back(half);
        }
      }
    }
    return true;
  }

  void bisect_remaining_bytes(const InputOffsets& offsets, SearchLimits limits) {
    bisect_removals(list_remaining_offsets(offsets), limits,
                    std::bind_front(&Blanker::try_blanking, this));
  }

  // Returns the last accepted run, as if it had also had filler at `offsets`.
  [[nodiscard]] Observation assume_blanked(Indices offsets) const {
    Observation assumed = blanked_.value_or(original_);
    assumed.input = overwrite_offsets(offsets);
    assumed.script = replace_input(original_.script, assumed.input);
    return assumed;
  }

  [[nodiscard]] std::optional<Observation> take_result() { return std::move(blanked_); }

 private:
  [[nodiscard]] InputOffsets list_remaining_offsets(InputOffsets offsets) const {
    std::erase_if(offsets,
                  [&](std::size_t offset) { return input_[offset] != original_.input[offset]; });
    return offsets;
  }

  [[nodiscard]] Bytes overwrite_offsets(Indices offsets) const {
    Bytes input = input_;
    for (const std::size_t offset : offsets) input[offset] = filler_[offset];
    return input;
  }

  Replayer& replayer_;
  const Observation& original_;
  ByteView filler_;
  Bytes input_;  // That of blanked_, with the bindings of original_.
  std::function<bool(const Observation&)> accepts_trial_;
  std::optional<Observation> blanked_;
  std::set<Digest> rejected_digests_;
  std::size_t trial_count_ = 0;
};

// `offsets` are those of the credentials' letters and digits, in ascending order.
bool may_hold_credential(const ReplayBackend& backend, ByteView input, ByteView original_input,
                         Indices offsets) {
  const auto is_retained = [&](std::size_t offset) {
    return input[offset] == original_input[offset];
  };
  while (!offsets.empty()) {
    const binding::ByteRange first{offsets.front(), offsets.front() + 1};
    const auto select_until = [&](binding::ByteRange range) {
      return Indices(offsets.begin(), std::ranges::lower_bound(offsets, range.end));
    };
    const binding::ByteRange word_range = binding::widen_range(input, first, binding::is_word_byte);
    const Indices word = select_until(word_range);
    const Indices value = select_until(binding::widen_to_value(input, first));
    const auto is_enclosed = [&](char opener, char closer) {
      return input.substr(0, word_range.begin).ends_with(opener) &&
             input.substr(word_range.end).starts_with(closer);
    };
    const bool is_scheme = input.substr(word_range.end).starts_with(':') &&
                           backend.is_program_word(word_range.slice(original_input));
    const bool starts_with_tag = is_enclosed('{', '}') || is_enclosed('$', '$') || is_scheme;
    const Indices untagged = value.subspan(starts_with_tag ? word.size() : 0);
    if ((!starts_with_tag && std::ranges::all_of(word, is_retained)) ||
        std::ranges::count_if(untagged, is_retained) > kMaxRetainedCredentialBytes ||
        2 * std::ranges::count_if(value, is_retained) > std::ssize(value))
      return true;
    offsets = offsets.subspan(value.size());
  }
  return false;
}

}  // namespace

std::optional<Observation> blank_unneeded_credential_bytes(Replayer& replayer,
                                                           const Observation& observation,
                                                           ByteView blanked_input) {
  if (blanked_input.size() != observation.input.size()) return std::nullopt;
  std::vector<std::size_t> credential_offsets;
  for (std::size_t offset = 0; offset < blanked_input.size(); ++offset) {
    if (blanked_input[offset] != observation.input[offset]) credential_offsets.push_back(offset);
  }
  // The overwritten bytes may be a branch's target, so has_same_effect would be too strict.
  const auto describe_end = [](const Observation& run) {
    return std::tuple(run.outcome.end, run.outcome.damaged_slots.empty(), run.candidates.empty());
  };
  std::optional<Observation> blanked;
  Bytes input = observation.input;
  bisect_removals(credential_offsets, {get_current_time() + kCredentialSearchTimeout},
                  [&](Indices offsets) {
                    Bytes trial_input = input;
                    for (const std::size_t offset : offsets)
                      trial_input[offset] = blanked_input[offset];
                    Result<Observation> trial = replayer.observe_script(
                        replace_input(observation.script, trial_input), /*inspects_heap=*/true);
                    if (!trial || describe_end(*trial) != describe_end(observation)) return false;
                    blanked = std::move(*trial);
                    input = std::move(trial_input);
                    return true;
                  });
  if (!blanked ||
      may_hold_credential(replayer.get_backend(), input, observation.input, credential_offsets))
    return std::nullopt;
  return blanked;
}

Observation drop_unneeded_messages(Replayer& replayer, Observation observation, TimePoint deadline,
                                   const std::function<bool(Observation)>& proves_same_bug) {
  // Without them the alert is also valid on hosts that have other names, or read only version 2.
  for (const auto remove_extension : {remove_socket_indices, remove_tls_parameters}) {
    const ReplayScript plain = remove_extension(observation.script);
    if (plain == observation.script) continue;
    if (auto trial = run_connection_trial(replayer, plain, observation, proves_same_bug))
      observation = std::move(*trial);
  }
  const ReplayScript script = observation.script;
  std::vector<bool> is_kept(
      std::min(observation.outcome.sent_message_count, script.messages.size()), true);
  if (is_kept.empty()) return observation;
  const std::size_t last_index = is_kept.size() - 1;
  is_kept.resize(script.messages.size());
  observation.script = select_messages(script, is_kept);
  observation.input = concatenate_messages(observation.script.messages);

  const auto list_kept_messages = [&](const auto& is_selected) {
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index <= last_index; ++index) {
      if (is_kept[index] && is_selected(index)) indices.push_back(index);
    }
    return indices;
  };
  std::set<std::vector<bool>> tried_selections;
  const auto try_removal = [&](Indices indices) {
    if (indices.empty() || indices.size() == observation.script.messages.size()) return false;
    std::vector<bool> is_kept_in_trial = is_kept;
    for (const std::size_t index : indices) is_kept_in_trial[index] = false;
    if (!tried_selections.insert(is_kept_in_trial).second) return false;
    const ReplayScript trial_script =
        select_messages(scramble_orphaned_values(script, is_kept_in_trial), is_kept_in_trial);
    std::optional<Observation> trial =
        trial_script.layout.count_connections() < observation.script.layout.count_connections()
            ? run_connection_trial(replayer, trial_script, observation, proves_same_bug)
            : run_trial(replayer, trial_script, observation);
    if (!trial) return false;
    observation = std::move(*trial);
    is_kept = std::move(is_kept_in_trial);
    return true;
  };
  for (std::size_t connection = 0; connection < script.layout.count_connections(); ++connection) {
    if (connection == script.layout.get_route(last_index).connection_index &&
        needs_last_connection(observation.outcome))
      continue;
    try_removal(list_kept_messages([&](std::size_t index) {
      return script.layout.get_route(index).connection_index == connection;
    }));
  }
  // A crash needs the last message that was sent. An exec or a heap overflow may precede it.
  const bool has_crashed = observation.outcome.end != ReplayEnd::Completed;
  bisect_removals(list_kept_messages([&](std::size_t index) { return index < last_index; }),
                  {deadline}, try_removal);
  if (!has_crashed) try_removal(std::array{last_index});
  return observation;
}

std::optional<Observation> blank_unneeded_words(
    Replayer& replayer, const Observation& observation,
    const std::vector<InputRange>& protected_ranges, TimePoint deadline,
    const std::function<bool(const Observation&)>& try_shortcut,
    const std::function<bool(const Observation&)>& accepts_trial) {
  const BlankableParts parts = list_blankable_parts(
      observation.script, protected_ranges,
      std::bind_front(&ReplayBackend::is_program_word, &replayer.get_backend()));
  Blanker blanker(replayer, observation, parts.filler, accepts_trial);
  const SearchLimits value_limits = make_value_limits();
  // One trial each is the least for needed values, but many such values are hardly all needed.
  if (parts.likely_needed_values.size() > kMaxRejectionCount) {
    if (!blanker.bisect_parts(parts.likely_needed_values, value_limits))
      replayer.set_has_untried_values(true);
  } else {
    for (const InputOffsets& value : parts.likely_needed_values) blanker.try_blanking(value);
  }
  if (!blanker.divide_needed_parts(parts.divisible_values, value_limits))
    replayer.set_has_untried_values(true);
  for (const std::vector<InputOffsets>& words : parts.compressed_words) {
    for (auto word = words.rbegin(); word != words.rend() &&
                                     get_current_time() < value_limits.deadline &&
                                     blanker.try_blanking(*word);)
      ++word;
  }
  const InputOffsets value_offsets = join_parts(parts.values);
  const InputOffsets offsets = join_parts(
      std::array{value_offsets, join_parts(parts.binary_values), join_parts(parts.words)});
  if (offsets.empty()) return blanker.take_result();
  if (Observation assumed = blanker.assume_blanked(offsets); try_shortcut && try_shortcut(assumed))
    return assumed;
  if (!try_shortcut && blanker.try_blanking(offsets)) return blanker.take_result();

  if (!blanker.bisect_parts(parts.values, value_limits)) replayer.set_has_untried_values(true);
  blanker.bisect_parts(parts.binary_values,
                       {value_limits.deadline, kMaxRejectionCount, kMinValueTrialCount});
  if (!blanker.bisect_parts(parts.words, value_limits)) replayer.set_has_untried_values(true);
  for (const std::vector<InputOffsets>* group : {&parts.values, &parts.words}) {
    if (!blanker.divide_needed_parts(*group, value_limits)) replayer.set_has_untried_values(true);
  }
  if (get_current_time() < deadline)
    blanker.bisect_remaining_bytes(offsets, {deadline, kMaxRejectionCount});
  return blanker.take_result();
}

std::optional<Observation> blank_unneeded_values(
    Replayer& replayer, const Observation& observation, const BlankableParts& parts,
    const std::function<bool(const Observation&)>& accepts_trial) {
  Blanker blanker(replayer, observation, parts.filler, accepts_trial);
  if (!blanker.bisect_parts(parts.values, make_value_limits()))
    replayer.set_has_untried_values(true);
  return blanker.take_result();
}

}  // namespace tocsin

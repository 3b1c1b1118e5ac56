#include "verifier/minimiser.h"

#include <algorithm>
#include <cctype>
#include <deque>
#include <functional>
#include <map>
#include <numeric>
#include <span>

#include "binding/credential_values.h"
#include "binding/request_values.h"
#include "platform/clock.h"
#include "verifier/challenger.h"

namespace tocsin {
namespace {

constexpr std::size_t kMinBlankedWordBytes = 4;
constexpr std::size_t kMaxTrialCount = 256;
constexpr std::ptrdiff_t kMaxRetainedCredentialBytes = 5;
constexpr Duration kCredentialSearchTimeout = std::chrono::seconds(1);

using Indices = std::span<const std::size_t>;

bool has_same_effect(const Observation& trial, const Observation& original) {
  const auto describe_end = [](const Observation& observation) {
    const ReplayOutcome& outcome = observation.outcome;
    return std::tuple(outcome.end, outcome.code_location,
                      outcome.transfer ? outcome.transfer->target : 0,
                      outcome.damaged_slots.empty(), outcome.has_sent_end_of_input,
                      observation.candidates.empty() ? Bug() : observation.candidates.front().bug);
  };
  return describe_end(trial) == describe_end(original);
}

std::optional<Observation> run_trial(Replayer& replayer, const ReplayScript& script,
                                     const Observation& original) {
  Result<Observation> trial =
      replayer.observe_script(script, original.outcome.end == ReplayEnd::Completed);
  if (!trial || !has_same_effect(*trial, original)) return std::nullopt;
  return std::move(*trial);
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

// Calls try_removal for all the indices, and then, breadth first, for the halves of each part that
// it rejects. Only the first call ignores the deadline.
void bisect_removals(Indices indices, TimePoint deadline,
                     const std::function<bool(Indices)>& try_removal) {
  std::deque<Indices> parts;
  if (!indices.empty()) parts.push_back(indices);
  for (std::size_t count = 0;
       !parts.empty() && count < kMaxTrialCount && (count == 0 || get_current_time() < deadline);
       ++count) {
    const Indices part = parts.front();
    parts.pop_front();
    if (try_removal(part) || part.size() == 1) continue;
    parts.push_back(part.first(part.size() / 2));
    parts.push_back(part.subspan(part.size() / 2));
  }
}

std::vector<std::size_t> list_blankable_offsets(const Observation& observation,
                                                const InputRange& controlling_range) {
  const auto is_word_character = [](unsigned char character) {
    return std::isalnum(character) != 0;
  };
  std::vector<std::size_t> offsets;
  std::size_t message_start = 0;
  for (std::size_t index = 0; index < observation.script.messages.size(); ++index) {
    const Bytes& message = observation.script.messages[index];
    for (std::size_t begin = 0, end = 0; begin < message.size(); begin = end + 1) {
      for (end = begin; end < message.size() && is_word_character(message[end]);) ++end;
      for (std::size_t offset = begin; end - begin >= kMinBlankedWordBytes && offset < end;
           ++offset) {
        const InputRange byte{message_start + offset, message_start + offset + 1};
        if (message[offset] != binding::get_filler(message[offset]) &&
            count_overlapping_bytes(byte, controlling_range) == 0 &&
            !is_bound(observation.script.layout, index, offset, 1)) {
          offsets.push_back(byte.begin);
        }
      }
    }
    message_start += message.size();
  }
  return offsets;
}

// Returns the input offsets that would change, for each distinct value. A service may need two
// values to be equal, so they change together.
std::vector<std::vector<std::size_t>> list_value_offsets(const Observation& observation,
                                                         const InputRange& controlling_range) {
  const Session& messages = observation.script.messages;
  std::vector<std::size_t> message_starts{0};
  for (const Bytes& message : messages)
    message_starts.push_back(message_starts.back() + message.size());
  std::map<ByteView, std::size_t> indices_by_text;
  std::vector<std::vector<std::size_t>> groups;
  for (const binding::RequestValue& value : binding::list_request_values(observation.script)) {
    if (value.is_keyword) continue;
    const ByteView text = value.position.slice(messages);
    const auto [entry, is_new] = indices_by_text.try_emplace(text, groups.size());
    if (is_new) groups.emplace_back();
    const Bytes blanked = binding::blank_value(text);
    const std::size_t start =
        message_starts[value.position.message_index] + value.position.range.begin;
    for (std::size_t index = 0; index < text.size(); ++index) {
      if (blanked[index] != text[index] &&
          count_overlapping_bytes({start + index, start + index + 1}, controlling_range) == 0)
        groups[entry->second].push_back(start + index);
    }
  }
  std::erase_if(groups, [](const auto& offsets) { return offsets.empty(); });
  return groups;
}

// `offsets` are those of the credentials' letters and digits, in ascending order.
bool may_hold_credential(ByteView input, ByteView original_input, Indices offsets) {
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
    const bool starts_with_tag = is_enclosed('{', '}') || is_enclosed('$', '$');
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
  bisect_removals(credential_offsets, get_current_time() + kCredentialSearchTimeout,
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
  if (!blanked || may_hold_credential(input, observation.input, credential_offsets))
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
  const auto try_removal = [&](Indices indices) {
    if (indices.empty() || indices.size() == observation.script.messages.size()) return false;
    std::vector<bool> is_kept_in_trial = is_kept;
    for (const std::size_t index : indices) is_kept_in_trial[index] = false;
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
    try_removal(list_kept_messages([&](std::size_t index) {
      return script.layout.get_route(index).connection_index == connection;
    }));
  }
  // A crash needs the last message that was sent. An exec or a heap overflow may precede it.
  const bool has_crashed = observation.outcome.end != ReplayEnd::Completed;
  bisect_removals(list_kept_messages([&](std::size_t index) { return index < last_index; }),
                  deadline, try_removal);
  if (!has_crashed) try_removal(std::array{last_index});
  return observation;
}

std::optional<Observation> blank_unneeded_words(Replayer& replayer, const Observation& observation,
                                                const InputRange& controlling_range,
                                                TimePoint deadline) {
  std::optional<Observation> blanked;
  Bytes input = observation.input;
  const auto try_blanking = [&](Indices offsets) {
    Bytes trial_input = input;
    for (const std::size_t offset : offsets)
      trial_input[offset] = binding::get_filler(input[offset]);
    std::optional<Observation> trial =
        run_trial(replayer, replace_input(observation.script, trial_input), observation);
    if (!trial) return false;
    blanked = std::move(trial);
    input = std::move(trial_input);
    return true;
  };
  const auto groups = list_value_offsets(observation, controlling_range);
  std::vector<std::size_t> group_indices(groups.size());
  std::iota(group_indices.begin(), group_indices.end(), 0);
  bisect_removals(group_indices, get_current_time() + kCredentialSearchTimeout,
                  [&](Indices indices) {
                    std::vector<std::size_t> offsets;
                    for (const std::size_t index : indices)
                      offsets.insert(offsets.end(), groups[index].begin(), groups[index].end());
                    return try_blanking(offsets);
                  });
  if (get_current_time() >= deadline) return blanked;
  std::vector<std::size_t> offsets = list_blankable_offsets(observation, controlling_range);
  std::erase_if(offsets,
                [&](std::size_t offset) { return input[offset] != observation.input[offset]; });
  bisect_removals(offsets, deadline, try_blanking);
  return blanked;
}

}  // namespace tocsin

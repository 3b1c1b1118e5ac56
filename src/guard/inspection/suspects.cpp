#include "guard/inspection/suspects.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace tocsin {
namespace {

// These bound the search for hints to about 0.1 ms.
constexpr std::size_t kMaxSearchedBytes = std::size_t{512} << 10;  // Summed over the hints.
constexpr std::size_t kMinSessionCostBytes = 64;
constexpr std::size_t kMaxTailBytes = 4096;
constexpr std::ptrdiff_t kMaxAnsweredCount = 128;

std::ptrdiff_t count_hints(ByteView input, std::span<const Bytes> hints) {
  return std::ranges::count_if(hints,
                               [&](const Bytes& hint) { return input.find(hint) != Bytes::npos; });
}

}  // namespace

std::vector<std::size_t> select_suspects(std::span<const SuspectTraits> sessions,
                                         std::span<const Bytes> hints) {
  std::vector<std::size_t> indices(sessions.size());
  std::iota(indices.begin(), indices.end(), 0);
  const auto answered = std::partition(indices.begin(), indices.end(), [&](std::size_t index) {
    return sessions[index].awaits_answer;
  });
  std::ranges::sort(indices.begin(), answered, std::greater(), [&](std::size_t index) {
    return std::pair(sessions[index].last_input.size(), sessions[index].last_input_time);
  });
  const auto end = answered + std::min(indices.end() - answered, kMaxAnsweredCount);
  std::ranges::partial_sort(answered, end, indices.end(), std::greater(),
                            [&](std::size_t index) { return sessions[index].last_input_time; });

  std::vector<std::size_t> suspects;
  const auto add_suspect = [&](std::size_t index) {
    if (suspects.size() < kMaxSuspectCount && std::ranges::count(suspects, index) == 0)
      suspects.push_back(index);
  };
  std::ptrdiff_t max_hint_count = 0;
  std::size_t searched_bytes = 0;
  for (auto index = indices.begin(); index != end && searched_bytes < kMaxSearchedBytes; ++index) {
    ByteView tail = sessions[*index].last_input;
    tail.remove_prefix(tail.size() - std::min(tail.size(), kMaxTailBytes));
    searched_bytes += hints.size() * std::max(tail.size(), kMinSessionCostBytes);
    const std::ptrdiff_t hint_count = count_hints(tail, hints);
    if (hint_count > max_hint_count) suspects = {*index};
    max_hint_count = std::max(max_hint_count, hint_count);
  }
  const std::span unanswered(indices.begin(), answered);
  if (!unanswered.empty()) add_suspect(unanswered.front());
  if (answered != end) add_suspect(*answered);
  if (unanswered.size() > 1) add_suspect(unanswered[1]);
  return suspects;
}

}  // namespace tocsin

#include "worker/minimiser.h"

#include <algorithm>

#include "platform/clock.h"
#include "verifier/path_evaluator.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

// Minimisation delays the alert for the whole fleet, so further trials need time to spare.
constexpr std::size_t kMinTrialCount = 2;
constexpr std::size_t kMaxTrialCount = 6;
constexpr Duration kTrialTimeBudget = std::chrono::milliseconds(10);
constexpr std::size_t kMaxEvaluationCount = 2'000'000;
constexpr ByteView kFillerBytes = "Aa0";

// Each message before this one is unrelated to the sink and to the corrupting write.
std::size_t find_first_controlling_message(const Observation& observation) {
  std::size_t offset = observation.input.size() - 1;
  for (const TracedByte& byte : observation.suspects.front().sink) {
    if (!byte.expression) continue;
    offset = std::min<std::size_t>(
        offset, observation.trace->expressions.get_node(*byte.expression).input_begin);
  }
  if (observation.trace && observation.trace->corrupting_write) {
    const std::size_t copy_index = observation.trace->corrupting_write->copy_index;
    if (copy_index < observation.trace->copies.size()) {
      offset = std::min(offset, observation.trace->copies[copy_index].input_begin);
    }
  }
  return to_input_location(observation.session, {offset, offset + 1}).message_index;
}

// Bisects for the longest prefix that can be dropped, starting from the most likely answer.
std::optional<Observation> drop_leading_messages(Replayer& replayer, const Observation& original) {
  const TimePoint deadline = get_current_time() + kTrialTimeBudget;
  std::optional<Observation> shortest;
  std::size_t droppable_count = 0;
  std::size_t max_droppable_count = find_first_controlling_message(original);
  for (std::size_t trial_index = 0;
       droppable_count < max_droppable_count && trial_index < kMaxTrialCount &&
       (trial_index < kMinTrialCount || get_current_time() < deadline);
       ++trial_index) {
    const std::size_t count =
        trial_index == 0 ? max_droppable_count : (droppable_count + max_droppable_count + 1) / 2;
    Result<Observation> trial = replayer.observe_session(
        {original.session.begin() + static_cast<std::ptrdiff_t>(count), original.session.end()});
    if (trial && !trial->suspects.empty() &&
        trial->suspects.front().bug == original.suspects.front().bug) {
      shortest = std::move(*trial);
      droppable_count = count;
    } else {
      max_droppable_count = count - 1;
    }
  }
  return shortest;
}

// The whole sink keeps its value, because the syntax around a shell command word matters.
Bytes blank_unneeded_bytes(const Observation& observation, const Suspect& suspect) {
  if (!suspect.condition_count || !observation.is_traced_from_start()) return observation.input;
  PathEvaluator evaluator(*observation.trace, *suspect.condition_count, suspect.sink,
                          observation.input);
  std::vector<bool> is_controlling(observation.input.size());
  for (const TracedByte& byte : suspect.sink) {
    if (!byte.expression) continue;
    for (const auto offset : evaluator.list_source_offsets(*byte.expression)) {
      is_controlling[offset] = true;
    }
  }
  for (std::size_t offset = 0; offset < observation.input.size(); ++offset) {
    const char original = observation.input[offset];
    // Line ends may matter to the guard's framing even where the service ignores them.
    if (is_controlling[offset] || original == '\r' || original == '\n') continue;
    if (evaluator.get_evaluation_count() > kMaxEvaluationCount) break;
    const auto try_filler = [&](char filler) { return evaluator.set_input_byte(offset, filler); };
    if (std::ranges::none_of(kFillerBytes, try_filler)) evaluator.set_input_byte(offset, original);
  }
  return evaluator.get_input();
}

}  // namespace

Session minimise_session(Replayer& replayer, const Observation& observation) {
  if (observation.input.empty()) return observation.session;
  const std::optional<Observation> shortened = drop_leading_messages(replayer, observation);
  const Observation& shortest = shortened ? *shortened : observation;
  Session session =
      split_input(blank_unneeded_bytes(shortest, shortest.suspects.front()), shortest.session);
  session.resize(std::clamp<std::size_t>(shortest.count_consumed_messages(), 1, session.size()));
  return session;
}

}  // namespace tocsin

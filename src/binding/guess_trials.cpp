#include "binding/guess_trials.h"

#include <algorithm>
#include <utility>

namespace tocsin::binding {
namespace {

constexpr std::size_t kMaxLiteralRunCount = 8;

}  // namespace

Guesses GuessTrials::get_guesses() const {
  return {.literal = omitted_ | quantities_,
          .shifted = get_shifted_guess(),
          .keeps_alignment = keeps_alignment()};
}

GuessSet GuessTrials::get_shifted_guess() const {
  const GuessSet guesses = unprobed_ != 0 ? unprobed_ : unprobed_aligned_;
  return guesses & -guesses;
}

GuessTrials::Step GuessTrials::record_run(const Guesses& guesses, bool has_failed) {
  applied_ |= guesses.applied;
  if (is_probe()) return finish_probe(has_failed);
  if (!has_failed) return select_literal_reading();
  if (!probes_numbers_) return Step::ReportFailure;
  unprobed_ = guesses.applied & kNumberGuesses & ~probed_;
  unprobed_aligned_ = unprobed_ & guesses.aligned;
  probed_ |= unprobed_;
  return is_probe() ? Step::Repeat : Step::ReportFailure;
}

GuessTrials::Step GuessTrials::finish_probe(bool has_failed) {
  const GuessSet guess = get_shifted_guess();
  if (has_failed) quantities_ |= guess;
  has_new_quantity_ |= has_failed;
  if (has_failed || keeps_alignment()) unprobed_aligned_ &= ~guess;
  unprobed_ &= ~guess;
  return is_probe() || std::exchange(has_new_quantity_, false) ? Step::Repeat : Step::ReportFailure;
}

// The login comes first, then all the numbers, and then each alone: one may be a handle that the
// exploit in another needs.
GuessTrials::Step GuessTrials::select_literal_reading() {
  if (tried_literal_sets_.size() == kMaxLiteralRunCount) return Step::ReportClean;
  const GuessSet numbers = applied_ & ~quantities_ & kNumberGuesses;
  std::vector<GuessSet> sets = {applied_ & kLoginGuess, numbers};
  for (GuessSet rest = numbers; rest != 0; rest &= rest - 1) sets.push_back(rest & -rest);
  for (const GuessSet set : sets) {
    if (set == 0 || std::ranges::count(tried_literal_sets_, set) != 0) continue;
    omitted_ = tried_literal_sets_.emplace_back(set);
    return Step::Repeat;
  }
  return Step::ReportClean;
}

}  // namespace tocsin::binding

#include "guard/screening/guess_trials.h"

#include <algorithm>

namespace tocsin {
namespace {

using binding::GuessSet;

constexpr std::size_t kMaxLiteralRunCount = 8;

}  // namespace

// The login comes first, then all the numbers, and then each alone: one may be a handle that the
// exploit in another needs.
GuessSet GuessTrials::take_literal_guesses() {
  const GuessSet numbers = applied_ & ~quantities_ & binding::kNumberGuesses;
  if (applied_ == 0 || tried_literal_sets_.size() == kMaxLiteralRunCount) return 0;
  std::vector<GuessSet> sets = {applied_ & binding::kLoginGuess, numbers};
  for (GuessSet rest = numbers; rest != 0; rest &= rest - 1) sets.push_back(rest & -rest);
  for (const GuessSet set : sets) {
    if (set != 0 && std::ranges::count(tried_literal_sets_, set) == 0)
      return tried_literal_sets_.emplace_back(set);
  }
  return 0;
}

bool GuessTrials::reset_probes(GuessSet guesses) {
  guesses &= ~reset_guesses_;
  reset_guesses_ |= guesses;
  probed_ &= ~guesses;
  return guesses != 0;
}

bool GuessTrials::start_probes(GuessSet applied, GuessSet aligned) {
  unprobed_ = applied & binding::kNumberGuesses & ~probed_;
  unprobed_aligned_ = unprobed_ & aligned;
  probed_ |= unprobed_;
  return unprobed_ != 0;
}

GuessSet GuessTrials::get_shifted_guess() const {
  const GuessSet guesses = unprobed_ != 0 ? unprobed_ : unprobed_aligned_;
  return guesses & -guesses;
}

void GuessTrials::finish_probe(bool has_failed) {
  const GuessSet guess = get_shifted_guess();
  if (has_failed) quantities_ |= guess;
  if (has_failed || keeps_alignment()) unprobed_aligned_ &= ~guess;
  unprobed_ &= ~guess;
}

}  // namespace tocsin

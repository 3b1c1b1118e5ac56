#pragma once

#include <vector>

#include "binding/guesses.h"

namespace tocsin {

// Which further runs one input needs because a replica has changed it by guesses. No I/O.
// - A guess can hide an exploit, so after a clean run the input also runs without it.
// - A guess can make an exploit. A handle fails only with exactly the replica's value, so a number
//   that also fails when it is shifted is a quantity, and stays as the client sent it from then on.
class GuessTrials {
 public:
  void record_guesses(binding::GuessSet applied) { applied_ |= applied; }
  // Returns the guesses to omit in the next run, or 0 if no run is left.
  [[nodiscard]] binding::GuessSet take_literal_guesses();

  // Lets start_probes select each of `guesses` once more. Returns false if all have had that
  // repeat.
  [[nodiscard]] bool reset_probes(binding::GuessSet guesses);
  // Call it after a failed run. Returns whether that run must be repeated with a shifted number.
  [[nodiscard]] bool start_probes(binding::GuessSet applied, binding::GuessSet aligned);
  // Call it with the result of each such run. The original run is repeated after the last one.
  void finish_probe(bool has_failed);
  // 0 unless the next run is a probe.
  [[nodiscard]] binding::GuessSet get_shifted_guess() const;
  // An aligned number that has not failed gets a second probe, after all the first ones.
  [[nodiscard]] bool keeps_alignment() const { return unprobed_ == 0 && unprobed_aligned_ != 0; }
  [[nodiscard]] binding::GuessSet get_quantities() const { return quantities_; }

 private:
  binding::GuessSet applied_ = 0;
  binding::GuessSet quantities_ = 0;
  binding::GuessSet probed_ = 0;  // Includes unprobed_.
  binding::GuessSet reset_guesses_ = 0;
  binding::GuessSet unprobed_ = 0;
  binding::GuessSet unprobed_aligned_ = 0;
  std::vector<binding::GuessSet> tried_literal_sets_;
};

}  // namespace tocsin

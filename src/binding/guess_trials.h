#pragma once

#include <vector>

#include "binding/guesses.h"

namespace tocsin::binding {

// Selects the runs that one input needs if a replica changes it by guesses. No I/O.
// - A guess can hide an exploit, so after a clean run the input also runs without it.
// - A guess can make an exploit. A handle fails only with exactly the replica's value, so a number
//   that also fails when it is shifted is a quantity, and stays as the client sent it from then on.
// The input fails if one reading does whose translated numbers are all handles.
class GuessTrials {
 public:
  enum class Step : std::uint8_t {
    Repeat,         // Run the input with get_guesses.
    ReportClean,    // Every reading was clean.
    ReportFailure,  // The last run that was no probe stands.
  };

  // Without probes_numbers, the first failure is reported, and proves nothing.
  explicit GuessTrials(bool probes_numbers = false) : probes_numbers_(probes_numbers) {}

  // For the next run.
  [[nodiscard]] Guesses get_guesses() const;
  [[nodiscard]] bool is_probe() const { return get_shifted_guess() != 0; }
  // Whether the run omits only the guesses that are known to be quantities.
  [[nodiscard]] bool is_default_reading() const { return !is_probe() && omitted_ == 0; }
  // `guesses` has the outputs of the run.
  [[nodiscard]] Step record_run(const Guesses& guesses, bool has_failed);

 private:
  [[nodiscard]] GuessSet get_shifted_guess() const;
  // An aligned number that has not failed gets a second probe, after all the first ones.
  [[nodiscard]] bool keeps_alignment() const { return unprobed_ == 0 && unprobed_aligned_ != 0; }
  [[nodiscard]] Step finish_probe(bool has_failed);
  [[nodiscard]] Step select_literal_reading();

  bool probes_numbers_;
  GuessSet applied_ = 0;
  GuessSet omitted_ = 0;  // By the current reading.
  GuessSet quantities_ = 0;
  GuessSet probed_ = 0;  // Includes unprobed_.
  GuessSet unprobed_ = 0;
  GuessSet unprobed_aligned_ = 0;
  bool has_new_quantity_ = false;  // Since the last run that was no probe.
  std::vector<GuessSet> tried_literal_sets_;
};

}  // namespace tocsin::binding

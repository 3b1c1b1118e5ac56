#pragma once

#include <optional>

#include "alert/alert.h"
#include "verifier/prover.h"

// Verdicts on alerts and sessions. An error is the verdict Inconclusive.
namespace tocsin {

struct Verification {
  CheckResult result;
  std::optional<Proof> proof;  // Set if the verdict is Verified.
  Observation observation;     // Of the unmodified input.
};

// Takes one or two native runs to refute an alert whose input is harmless, and usually two to
// verify one.
[[nodiscard]] Result<Verification> verify_alert(Replayer& replayer, const Alert& alert,
                                                ClaimMatching matching, TracingPolicy tracing,
                                                const KnownBugs& known_bugs);

// Decides whether input that makes no claim commits any violation.
// accepts_stub_answers is as in find_proof_assumption.
[[nodiscard]] Result<Verification> classify_script(Replayer& replayer, const ReplayScript& script,
                                                   TracingPolicy tracing,
                                                   const KnownBugs& known_bugs,
                                                   bool accepts_stub_answers = false);

}  // namespace tocsin

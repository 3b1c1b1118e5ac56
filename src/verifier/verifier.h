#pragma once

#include <optional>

#include "alert/alert.h"
#include "verifier/prover.h"

// Verdicts on alerts and sessions. An error is the verdict Inconclusive.
namespace tocsin {

inline constexpr std::string_view kWithheldGapName = "(withheld, because it may hold a password)";

struct Verification {
  CheckResult result;
  std::optional<Proof> proof;  // Set if the verdict is Verified.
  Observation observation;     // Of the unmodified input.
  ReplayAudit audit{};         // For an alert without a proof.
};

// Takes two or three native runs to refute an alert whose input is harmless, and usually two to
// verify one. Refuted holds only if the host has none of Verification::audit.unknown_paths.
[[nodiscard]] Result<Verification> verify_alert(Replayer& replayer, const Alert& alert,
                                                ClaimMatching matching, TracingPolicy tracing,
                                                const KnownBugs& known_bugs);

// Decides whether input that makes no claim commits any violation.
// Refuted means only that the replay showed none.
[[nodiscard]] Result<Verification> classify_script(Replayer& replayer, const ReplayScript& script,
                                                   const ProofRequest& request,
                                                   const KnownBugs& known_bugs,
                                                   bool tries_other_sockets = false);

}  // namespace tocsin

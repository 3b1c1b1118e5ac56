#pragma once

#include <span>
#include <vector>

#include "alert/alert.h"
#include "filter/filter.h"
#include "verifier/replayer.h"
#include "verifier/verdict.h"

// Verdicts on alerts and sessions. An error is the verdict Inconclusive.
namespace tocsin {

struct Verification {
  CheckResult result;
  Observation observation;  // Of the unmodified input.
};

// Uses one replica to refute an alert whose input is harmless, and usually two to verify one.
[[nodiscard]] Result<Verification> verify_alert(Replayer& replayer, const Alert& alert,
                                                ClaimMatching matching);

struct Judgement {
  CheckResult result;
  // A challenge proved the violation, so an alert can be made from the session.
  bool has_challenge_proof = false;
  // The replica crashed or closed the connection before the last message, which is unexamined.
  bool has_ended_early = false;
};

// Decides whether a session commits any violation. Besides a challenge, it accepts a trace that
// reaches a known bug, and a crash after input bytes overwrote part of a control target.
// The first history_bytes have been judged before, and most of a long history runs natively.
[[nodiscard]] Result<Judgement> judge_session(Replayer& replayer, const Session& session,
                                              std::span<const Bug> known_bugs,
                                              std::size_t history_bytes = 0);

// Whether the trace alone shows that the observation commits the violation of a known bug.
[[nodiscard]] bool reaches_known_bug(const Observation& observation,
                                     std::span<const Bug> known_bugs);

[[nodiscard]] Filter derive_observed_filter(const Observation& observation, const Bug& bug);

}  // namespace tocsin

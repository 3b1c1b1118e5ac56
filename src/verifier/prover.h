#pragma once

#include <optional>

#include "verifier/bug_identity.h"
#include "verifier/challenger.h"
#include "verifier/claim.h"
#include "verifier/replayer.h"

namespace tocsin {

enum class TracingPolicy : std::uint8_t {
  Never,
  // Only if a native run shows a hijack or runs a program, and no native proof succeeds.
  WhenUndecided,
  // Also if native runs show nothing, because a hijack need not crash.
  WhenUnproven,
};

// An alert whose location is at most this long is traced if native runs show nothing: so few bytes
// can redirect a branch only to a nearby address, which need not fault.
inline constexpr std::size_t kMaxPartialTargetBytes = 2;

struct Proof {
  Bug bug;
  Violation violation;
  InputRange range;  // Holds the controlling bytes. Empty for a buffer overflow.
  bool depends_on_end_of_input = false;  // The violation follows the client's half-close.
  // The proof needed a trace. Then `challenge`, unless it is empty, shows the violation natively.
  bool is_traced = false;
  ReplayScript challenge;
  std::optional<SlotWatch> filter_slot;  // For complete_violation.
  // These tell test_substitutes how to repeat the violation.
  std::optional<SlotWatch> watch{};  // Set if only a watch shows it.
  std::optional<ChosenProgram> program{};
  std::vector<ObservedExec> skipped_calls{};  // Those that precede it.
  std::optional<ReplicaGap> gap{};            // The substitute that the proof depends on.
  std::vector<BugId> alias_ids{};             // As in BugIdentity.
  bool is_confirmed_live = false;             // As in ProofRequest.
  bool has_placeholders = false;              // Its script holds passwords of this host.
  std::optional<Canary> canary{};             // For an effect type: what `challenge` reaches.
};

struct ProofRequest {
  Claim claim;
  TracingPolicy tracing = TracingPolicy::WhenUndecided;
  // The live service has committed a violation on this input, so no substitute is needed for it.
  bool is_confirmed_live = false;
  // The caller knows whether clients can reach each known bug, so their proofs need no such test.
  bool trusts_known_bugs = false;
  bool follows_any_timer = false;  // See prove_behind_timers.
  // No filter is derived from the proof, so it need not be that of the first chosen program.
  bool needs_only_verdict = false;
};

// Proves that the observed input commits a violation. A trace only proposes what to challenge or
// watch; it never withdraws what a native run has shown. Adds the trace to `observation`. Returns
// std::nullopt if nothing is proven, and an error if a run was inconclusive.
[[nodiscard]] Result<std::optional<Proof>> prove_violation(Replayer& replayer,
                                                           Observation& observation,
                                                           const ProofRequest& request,
                                                           const KnownBugs& known_bugs);

// Whether these bytes of the input have reached an exec call, so that nothing has stopped them.
[[nodiscard]] bool has_claimed_argument(const Observation& observation, InputRange range);

// For input that has run no program in a replica: proves that it chooses one which the service
// looks up first. After a proof, `observation` is replaced and
// ReplayBackend::set_program_assumption stays set for the rest of the job.
[[nodiscard]] Result<std::optional<Proof>> prove_checked_program(Replayer& replayer,
                                                                 const ReplayScript& script,
                                                                 Observation& observation,
                                                                 const Claim& claim,
                                                                 const KnownBugs& known_bugs);

// For input that has no proof while its helpers are skipped: proves a violation that needs their
// real status or output. If they all have run as on the host, `observation` is replaced and
// Replayer::select_helpers stays set for the rest of the job.
[[nodiscard]] Result<std::optional<Proof>> prove_with_real_helpers(Replayer& replayer,
                                                                   const ReplayScript& script,
                                                                   Observation& observation,
                                                                   const ProofRequest& request,
                                                                   const KnownBugs& known_bugs);

// Adds the write that an execution filter needs, where the proof itself did without it.
void complete_violation(Replayer& replayer, const ReplayScript& script, Proof& proof);

}  // namespace tocsin

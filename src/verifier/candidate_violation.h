#pragma once

#include <optional>
#include <vector>

#include "call_policy/call_policy.h"
#include "effects/effect_class.h"
#include "sandbox/replay_outcome.h"
#include "trace/trace.h"
#include "verifier/verdict.h"

namespace tocsin {

// The code location of a control transfer whose instruction a native replay cannot identify.
inline constexpr std::string_view kUnknownCodeLocation = "unknown";

inline constexpr char kTrapOpcode = '\xcc';  // int3

// An event in a run of the unmodified input that is a violation if the input chose its sink.
struct CandidateViolation {
  Bug bug;
  // The target address, the code, or the flattened exec call. Empty for a buffer overflow.
  TracedBytes sink;
  // The indices of the sink bytes that a challenge replaces, in ascending order.
  std::vector<std::size_t> challenged_indices;
  // Set if the trace has expressions for the sink: the number of conditions before the event.
  std::optional<std::size_t> condition_count;
  BranchKind transfer_kind = BranchKind::Jump;
  // Identifies the event where a native run has no code location: the stack pointer after a control
  // transfer, or the address of injected code.
  std::uint64_t context_address = 0;
  // The client also supplies the shell operator that ends a command of the service's.
  bool is_injected = false;
  // The path is relative to a directory that confines it, so a challenge must make it absolute.
  bool needs_absolute_path = false;
  std::string original_file_name{};         // Of the program that the unmodified input names.
  std::optional<EffectCandidate> effect{};  // Set for an effect type, which needs only `bug` too.
};

[[nodiscard]] Bytes get_values(const TracedBytes& bytes);
[[nodiscard]] ObservedExec to_observed_exec(const TracedExec& call);

// Returns the first program name of the call that client bytes choose. Bytes that the path
// conditions fix, as an allow-list does, count as the service's own.
[[nodiscard]] std::optional<CandidateViolation> find_chosen_program(const Trace& trace,
                                                                    const TracedExec& call,
                                                                    const Bytes& input,
                                                                    const CallPolicy& policy);

// Whether a call or jump goes to base + stride * opcode: the service's own dispatch, in which the
// input selects among targets that are not adjacent and lie within 16 MiB.
[[nodiscard]] bool is_computed_dispatch(const Trace& trace, const TracedViolation& transfer,
                                        const Bytes& input);

[[nodiscard]] std::vector<CandidateViolation> find_traced_candidates(const Trace& trace,
                                                                     const Bytes& input,
                                                                     const CallPolicy& policy);
[[nodiscard]] std::vector<CandidateViolation> find_native_candidates(const ReplayOutcome& outcome,
                                                                     const Bytes& input,
                                                                     const CallPolicy& policy);

}  // namespace tocsin

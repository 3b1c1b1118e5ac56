#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/session.h"
#include "common/verdict.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

// The arguments of compute_bug_id. See bug_identity.h.
struct Bug {
  ViolationType type = ViolationType::ExecutionControl;  // That of the first proof.
  std::string code_location;  // A code location in printable ASCII, such as "server+0x1234".

  bool operator==(const Bug& other) const { return code_location == other.code_location; }
  bool operator<(const Bug& other) const { return code_location.compare(other.code_location) < 0; }
};

struct CheckResult {
  Verdict verdict = Verdict::Inconclusive;
  Bug bug;                  // Valid if verdict is Verified.
  std::string description;  // Printable ASCII: what was proven, or why nothing was.
  // Unverifiable: what the replica lacked. Verified: set if the proof depends on a substitute.
  std::optional<ReplicaGap> gap{};
  bool is_hardening_abort = false;  // A stack protector or fortify check gave the proof.
  // Verified alerts: this host's listener_index of each connection; see listener_assignments.h.
  std::vector<std::uint8_t> listener_indices{};

  // The bug is in the code, but only the live service can show that clients reach it.
  [[nodiscard]] bool is_contained() const { return verdict == Verdict::Verified && gap; }
};

// How far a check trusts an alert's type and location.
enum class ClaimMatching : std::uint8_t {
  // Both must be right.
  Exact,
  // The alert was made on another build, where the same input may give control through other
  // bytes or commit another type of violation. Any proven violation verifies it.
  AnyViolation,
};

// How far a replica follows a recorded session, from the worst to the best.
enum class ReplayReach : std::uint8_t {
  Divergence,
  Login,  // Up to a login whose account the replica lacks, or whose challenge no replay can answer.
  End,
};
inline constexpr std::size_t kReplayReachCount = 3;

[[nodiscard]] std::string_view to_string(Verdict verdict);
// The result of a service test: "failed", "passed_until_login" or "passed".
[[nodiscard]] std::string_view to_string(ReplayReach reach);
[[nodiscard]] CheckResult make_unverifiable_result(ReplicaGap gap);

}  // namespace tocsin

#pragma once

#include <optional>

#include "verifier/session_input.h"
#include "verifier/verdict.h"

namespace tocsin {

// An alert's account of its violation. It guides the search for a proof.
struct Claim {
  std::optional<ViolationType> type;  // Absent for a session that is not an alert.
  InputRange range;
  ClaimMatching matching = ClaimMatching::AnyViolation;

  [[nodiscard]] bool accepts_type(ViolationType proven_type) const {
    return matching == ClaimMatching::AnyViolation || type == proven_type;
  }
  [[nodiscard]] bool accepts_range(const InputRange& proven_range) const {
    return matching == ClaimMatching::AnyViolation ||
           count_overlapping_bytes(proven_range, range) > 0;
  }
};

}  // namespace tocsin

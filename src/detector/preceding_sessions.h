#pragma once

#include <span>

#include "detector/candidates.h"

namespace tocsin {

// A session can depend on another without a token that the guard recognises: through a small
// counter, stored data or a login by address. Returns at most 8 candidates, which join the session
// to a few earlier ones from its address. Those whose replies have a rare number that the session
// repeats come first, and then the latest.
[[nodiscard]] std::vector<Candidate> join_preceding_sessions(
    const std::shared_ptr<const ObservedSession>& session,
    std::span<const std::shared_ptr<const ObservedSession>> logged_sessions);

}  // namespace tocsin

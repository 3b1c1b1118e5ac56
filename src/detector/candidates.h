#pragma once

#include <vector>

#include "guard/observed_session.h"

namespace tocsin {

// Returns the distinct ways in which the live service can have read the session: as the guard
// received it, and for TCP with unanswered messages merged.
[[nodiscard]] std::vector<Session> list_segmentations(const ObservedSession& session,
                                                      Protocol protocol);

// Returns the segmentations, preceded by the last request alone if the session is long or has a
// gap.
[[nodiscard]] std::vector<Session> list_candidates(const ObservedSession& session,
                                                   Protocol protocol);

// Sorts the sessions by how likely each is to have caused an event: first by the number of `hints`
// (a faulting address, program names) that it contains, then unanswered ones, then recent ones.
void rank_sessions(std::vector<ObservedSession>& sessions, const std::vector<Bytes>& hints);

}  // namespace tocsin

#pragma once

#include <memory>
#include <vector>

#include "guard/inspection/observed_session.h"

namespace tocsin {

// One replayable form of an observed session.
struct Candidate {
  Session messages;
  std::shared_ptr<const ObservedSession> session;
  bool is_complete = true;  // It holds every byte that the client sent.
};

// Returns the distinct ways in which the live service can have read the session: as the guard
// received it, and for TCP with unanswered messages merged.
[[nodiscard]] std::vector<Session> list_segmentations(const ObservedSession& session,
                                                      Protocol protocol);

// Returns the segmentations, preceded by the last request alone if the session is long or has a
// gap.
[[nodiscard]] std::vector<Candidate> list_candidates(
    const std::shared_ptr<const ObservedSession>& session, Protocol protocol);

// Sorts the sessions by the number of `hints` (a faulting address, program names) that each
// contains, most first. Ties keep the order of SessionLog::get_recent_sessions.
void rank_sessions(std::vector<ObservedSession>& sessions, const std::vector<Bytes>& hints);

}  // namespace tocsin

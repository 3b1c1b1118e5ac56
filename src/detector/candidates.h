#pragma once

#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include "call_policy/shell_lexer.h"
#include "guard/inspection/observed_session.h"

namespace tocsin {

// One replayable form of an observed session.
struct Candidate {
  ReplayScript script;
  std::shared_ptr<const ObservedSession> session;
  bool is_complete = true;           // It holds every byte that the client sent.
  bool names_program = false;        // It is replayed even if other sessions explain every event.
  bool has_guessed_sources = false;  // It is replayed although the session has been examined.
  bool has_other_socket = false;     // It goes to the first socket, which the session did not use.
};

// Returns the forms of list_replay_scripts. If the session is long or has a gap, they are preceded
// by its last request alone, and by its first and last few requests. Their forms for the first
// socket come first, as in list_scripts_with_first_socket. An unanswered message that follows a
// greeting also has a form in which the client first reads that greeting. A gap within padding also
// has a form with padding in its place.
[[nodiscard]] std::vector<Candidate> list_candidates(
    const std::shared_ptr<const ObservedSession>& session);

using SessionList = std::vector<std::shared_ptr<const ObservedSession>>;
// Identifies a session with its current content and sources. Keys are ordered by the time of the
// last input.
using SessionKey = std::tuple<TimePoint, std::uint64_t, std::size_t, std::size_t>;
[[nodiscard]] SessionKey make_session_key(const ObservedSession& session);
// Takes from each list in turn, without duplicates.
[[nodiscard]] SessionList interleave_sessions(const std::vector<SessionList>& lists);

// Omits the sessions that have no input or have started after the event.
[[nodiscard]] SessionList list_possible_causes(std::vector<ObservedSession> sessions,
                                               TimePoint event_time);

// Returns the sessions that may have caused an event, the most likely first. Three orders
// alternate, so that traffic which misleads one of them only delays the search by a constant
// factor: by the number of `hints` contained (a faulting address, program names); that of
// SessionLog::get_recent_sessions, with longer unanswered messages first; oldest unanswered first.
[[nodiscard]] SessionList rank_sessions(std::vector<ObservedSession> logged_sessions,
                                        const std::vector<Bytes>& hints, TimePoint event_time);

// Returns a program's name with more and more of the text around it in the flattened call. Input
// that chose the program holds that text too, unlike input that merely mentions it.
[[nodiscard]] std::vector<Bytes> list_name_contexts(ByteView flat_call, const SourceText& name);

// Whether the input holds one of the names, in any encoding that a challenge can use.
[[nodiscard]] bool contains_program_name(const ObservedSession& session,
                                         const std::set<Bytes>& names);

}  // namespace tocsin

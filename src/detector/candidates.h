#pragma once

#include <memory>
#include <set>
#include <vector>

#include "guard/inspection/observed_session.h"
#include "verifier/shell_lexer.h"

namespace tocsin {

// One replayable form of an observed session.
struct Candidate {
  ReplayScript script;
  std::shared_ptr<const ObservedSession> session;
  bool is_complete = true;           // It holds every byte that the client sent.
  bool names_program = false;        // It is replayed even if other sessions explain every event.
  bool has_guessed_sources = false;  // It is replayed although the session has been examined.
};

// Returns the forms of list_replay_scripts. If the session is long or has a gap, they are preceded
// by its last request alone, and by its first and last few requests.
[[nodiscard]] std::vector<Candidate> list_candidates(
    const std::shared_ptr<const ObservedSession>& session);

// Sorts the sessions by how many `hints` each contains (a faulting address, program names), most
// first. Among the rest, unanswered sessions with a longer last message come first. Other ties keep
// the order of SessionLog::get_recent_sessions.
void rank_sessions(std::vector<ObservedSession>& sessions, const std::vector<Bytes>& hints);

// Returns a program's name with more and more of the text around it in the flattened call. Input
// that chose the program holds that text too, unlike input that merely mentions it.
[[nodiscard]] std::vector<Bytes> list_name_contexts(ByteView flat_call, const SourceText& name);

// Whether the input holds one of the names, in any encoding that a challenge can use.
[[nodiscard]] bool contains_program_name(const ObservedSession& session,
                                         const std::set<Bytes>& names);

}  // namespace tocsin

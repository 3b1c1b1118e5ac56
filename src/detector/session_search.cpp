#include "detector/session_search.h"

#include <algorithm>
#include <span>

#include "detector/preceding_sessions.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxExaminedSessionCount = 8192;
// Replaying this many messages takes about as long as preparing a replica.
constexpr std::size_t kMessagesPerCostUnit = 12;
// A replay does not wait longer than this for work that the service defers.
constexpr Duration kMaxExecDelay = std::chrono::seconds(2);

}  // namespace

void ExaminedSessions::add_session(const ObservedSession& session, bool commits_violation) {
  entries_[make_session_key(session)] |= commits_violation;
  if (entries_.size() > kMaxExaminedSessionCount) entries_.erase(entries_.begin());
}

bool ExaminedSessions::has_session(const ObservedSession& session) const {
  return entries_.contains(make_session_key(session));
}

bool ExaminedSessions::has_violation(const ObservedSession& session) const {
  const auto entry = entries_.find(make_session_key(session));
  return entry != entries_.end() && entry->second;
}

SessionSearch::SessionSearch(EventBatch events, ExaminedSessions& examined_sessions)
    : events_(std::move(events)),
      examined_sessions_(examined_sessions),
      unexplained_count_(events_.count_events()) {}

void SessionSearch::add_suspects(std::vector<ObservedSession> sessions) {
  const SessionList suspects = list_possible_causes(std::move(sessions), events_.last_report_time);
  add_sessions(suspects);
  for (const auto& session : suspects) suspect_keys_.insert(make_session_key(*session));
}

void SessionSearch::add_log(std::vector<ObservedSession> sessions, SessionList retained_sessions) {
  has_log_ = true;
  logged_sessions_ = interleave_sessions(
      {rank_sessions(std::move(sessions), events_.hints, events_.last_report_time),
       std::move(retained_sessions)});
  add_sessions(logged_sessions_);
  if (!leading_sessions_.empty() && !suspect_keys_.empty()) update_candidates();
}

void SessionSearch::add_sessions(const SessionList& sessions) {
  const std::size_t max_count = events_.crash_count > 0           ? kMaxCrashSessionCount
                                : events_.exec_signatures.empty() ? 0
                                                                  : kMaxExecSessionCount;
  SessionList selected;
  std::set<const ObservedSession*> named;
  for (const auto& session : sessions) {
    if (examined_sessions_.has_session(*session) ||
        suspect_keys_.contains(make_session_key(*session)))
      continue;
    const bool names_program =
        session->last_input_time >= events_.first_exec_time - kMaxExecDelay &&
        contains_program_name(*session, events_.program_names);
    if (names_program ? named.size() < kMaxCrashSessionCount : selected.size() < max_count) {
      selected.push_back(session);
      if (names_program) named.insert(session.get());
      if (leading_sessions_.size() < kLeadingSessionCount) leading_sessions_.push_back(session);
      continue;
    }
    has_skipped_sessions_ |= names_program;
    if (events_.crash_count > 0) remaining_sessions_.push_back(session);
  }
  add_candidates(selected, named);
}

// The expected time is shortest in the order of cost divided by likelihood, which is taken as the
// inverse of the rank. So the whole of a long-lived connection waits for many short sessions.
void SessionSearch::add_candidates(const SessionList& sessions,
                                   const std::set<const ObservedSession*>& named) {
  std::multimap<std::size_t, Candidate> ordered_candidates;
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    for (Candidate& candidate : list_candidates(sessions[index])) {
      candidate.names_program = named.contains(sessions[index].get());
      const bool is_last_form =
          candidate.is_complete && !candidate.has_other_socket && events_.count_events() == 0;
      const std::size_t cost = 1 + candidate.script.messages.size() / kMessagesPerCostUnit;
      ordered_candidates.emplace((index + 1) * cost, std::move(candidate));
      if (is_last_form) break;
    }
  }
  for (auto& [order, candidate] : ordered_candidates) candidates_.push_back(std::move(candidate));
}

SessionList SessionSearch::list_unexamined_sessions() const {
  SessionList sessions;
  for (const Candidate& candidate : candidates_) {
    if (!candidate.has_guessed_sources) sessions.push_back(candidate.session);
  }
  sessions.insert(sessions.end(), remaining_sessions_.begin(), remaining_sessions_.end());
  return interleave_sessions({sessions});
}

std::size_t SessionSearch::get_unexplained_count() const {
  return std::max<std::size_t>(unexplained_count_, is_finished() ? 0 : 1);
}

std::vector<Candidate> SessionSearch::take_candidates() {
  std::vector<Candidate> candidates;
  for (; !candidates_.empty() && candidates.size() < kMaxCandidatesPerJob;
       candidates_.pop_front()) {
    candidates.push_back(std::move(candidates_.front()));
  }
  return candidates;
}

void SessionSearch::apply_result(const std::vector<Candidate>& candidates,
                                 const AnalysisResult& result) {
  for (const std::size_t index : result.unconfirmed_indices)
    unconfirmed_sessions_.insert(make_session_key(*candidates[index].session));
  for (std::size_t index = 0; index < result.examined_count; ++index) {
    const auto& session = candidates[index].session;
    const bool has_other_form = std::ranges::count(std::span(candidates).subspan(index + 1),
                                                   session, &Candidate::session) > 0 ||
                                std::ranges::count(candidates_, session, &Candidate::session) > 0;
    if (!has_other_form && !unconfirmed_sessions_.contains(make_session_key(*session)))
      examined_sessions_.add_session(*session);
  }
  std::size_t explained_count = result.explained_event_count;
  std::set<const ObservedSession*> causes;
  const auto add_cause = [&](const ObservedSession& session) {
    examined_sessions_.add_session(session, /*commits_violation=*/true);
    // The worker counts an event for each form of a session.
    if (!causes.insert(&session).second && explained_count > 0) --explained_count;
  };
  if (result.finding) add_cause(*candidates[result.finding->candidate_index].session);
  for (const KnownBugMatch& match : result.known_bug_matches) {
    const ObservedSession& session = *candidates[match.candidate_index].session;
    add_cause(session);
    earliest_known_bug_time_ = std::min(earliest_known_bug_time_, session.last_input_time);
  }
  for (const Bytes& signature : result.permitted_exec_signatures) {
    std::erase(events_.exec_signatures, signature);
  }
  has_found_violation_ |= !causes.empty();
  has_reproduced_crash_ |= result.has_reproduced_crash;
  unexplained_count_ -= std::min(unexplained_count_, explained_count);

  // A conclusive job can stop early; the detector repeats any other. Each job removes a candidate.
  if (result.error.empty()) {
    const auto remaining =
        std::span(candidates)
            .subspan(std::max<std::size_t>(result.examined_count, causes.empty() ? 1 : 0));
    candidates_.insert(candidates_.begin(), remaining.begin(), remaining.end());
  }
  update_candidates();
}

void SessionSearch::update_candidates() {
  const auto is_unneeded = [&](const Candidate& candidate) {
    if (candidate.has_guessed_sources) return has_found_violation_;
    return examined_sessions_.has_session(*candidate.session) ||
           (unexplained_count_ == 0 && !candidate.names_program &&
            candidate.session->last_input_time <= earliest_known_bug_time_);
  };
  std::erase_if(candidates_, is_unneeded);
  if (has_log_ && (events_.crash_count > 0 || unexplained_count_ > 0) && !has_found_violation_)
    add_less_likely_candidates();
}

void SessionSearch::add_less_likely_candidates() {
  if (candidates_.empty() && !has_reproduced_crash_) add_joined_candidates();
  if (!candidates_.empty()) return;
  const auto end = remaining_sessions_.begin() +
                   std::min<std::ptrdiff_t>(std::ssize(remaining_sessions_), kMaxCrashSessionCount);
  add_candidates({remaining_sessions_.begin(), end});
  remaining_sessions_.erase(remaining_sessions_.begin(), end);
}

void SessionSearch::add_joined_candidates() {
  auto logged_sessions = std::exchange(logged_sessions_, {});
  // An earlier exploit would seem to explain every later crash from its address.
  std::erase_if(logged_sessions,
                [this](const auto& session) { return examined_sessions_.has_violation(*session); });
  for (const auto& session : leading_sessions_) {
    if (events_.crash_count == 0 && !contains_program_name(*session, events_.program_names))
      continue;
    for (Candidate& candidate : join_preceding_sessions(session, logged_sessions))
      candidates_.push_back(std::move(candidate));
  }
}

}  // namespace tocsin

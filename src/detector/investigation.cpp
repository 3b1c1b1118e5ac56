#include "detector/investigation.h"

#include <algorithm>

#include "detector/candidates.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxExaminedSessionCount = 8192;

}  // namespace

ExaminedSessions::Key ExaminedSessions::make_key(const ObservedSession& session) {
  return {session.last_input_time, session.session_id, count_session_bytes(session.messages)};
}

void ExaminedSessions::add_session(const ObservedSession& session) {
  keys_.insert(make_key(session));
  if (keys_.size() > kMaxExaminedSessionCount) keys_.erase(keys_.begin());
}

bool ExaminedSessions::has_session(const ObservedSession& session) const {
  return keys_.contains(make_key(session));
}

Investigation::Investigation(EventBatch events, std::vector<ObservedSession> sessions,
                             Protocol protocol, ExaminedSessions& examined_sessions)
    : events_(std::move(events)),
      sessions_(std::move(sessions)),
      examined_sessions_(examined_sessions),
      unexplained_count_(events_.count_events()) {
  std::erase_if(sessions_, [&](const ObservedSession& session) {
    return session.messages.empty() || examined_sessions_.has_session(session);
  });
  rank_sessions(sessions_, events_.hints);
  sessions_.resize(std::min(
      sessions_.size(), events_.crash_count > 0 ? kMaxCrashSessionCount : kMaxExecSessionCount));
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    for (Session& messages : list_candidates(sessions_[index], protocol)) {
      candidates_.push_back({std::move(messages), index});
    }
  }
}

bool Investigation::is_finished() const { return unexplained_count_ == 0 || candidates_.empty(); }

AnalysisRequest Investigation::make_request() const {
  AnalysisRequest request{.event_count = unexplained_count_,
                          .exec_signatures = events_.exec_signatures};
  for (std::size_t index = 0; index < std::min(candidates_.size(), kMaxCandidatesPerJob); ++index) {
    request.candidates.push_back(candidates_[index].messages);
  }
  return request;
}

Endpoint Investigation::apply_result(const AnalysisResult& result) {
  Endpoint client;
  std::size_t tried_count = std::min(candidates_.size(), kMaxCandidatesPerJob);
  if (result.finding) {
    const std::size_t session_index = candidates_[result.finding->candidate_index].session_index;
    client = sessions_[session_index].client;
    examined_sessions_.add_session(sessions_[session_index]);
    tried_count = std::ranges::count_if(candidates_, [&](const Candidate& candidate) {
      return candidate.session_index <= session_index;
    });
  }
  for (std::size_t index = 0; index < tried_count; ++index) {
    const std::size_t session_index = candidates_.front().session_index;
    candidates_.pop_front();
    const bool is_last_of_session =
        candidates_.empty() || candidates_.front().session_index != session_index;
    if (is_last_of_session && index < result.examined_count) {
      examined_sessions_.add_session(sessions_[session_index]);
    }
  }
  for (const Bytes& signature : result.permitted_exec_signatures) {
    std::erase(events_.exec_signatures, signature);
  }
  unexplained_count_ -= std::min(unexplained_count_, result.explained_event_count);
  return client;
}

}  // namespace tocsin

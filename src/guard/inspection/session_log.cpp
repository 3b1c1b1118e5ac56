#include "guard/inspection/session_log.h"

#include <algorithm>
#include <array>

namespace tocsin {
namespace {

// Older unanswered input more probably needs no answer.
constexpr Duration kMaxUnansweredAge = std::chrono::seconds(5);

}  // namespace

ObservedSession to_observed_session(const LoggedSession& session) {
  return to_observed_session(session, session.record);
}

ObservedSession to_observed_session(const LoggedSession& session, const SessionRecord& record) {
  ObservedSession result{.session_id = session.session_id,
                         .client = to_endpoint(session.client),
                         .start_time = session.start_time,
                         .last_input_time = session.last_input_time,
                         .is_answered = session.is_answered,
                         .is_truncated = record.is_truncated()};
  const SessionView view = record.get_view();
  std::size_t offset = 0;
  for (const FrameBoundary& frame : view.frames) {
    result.messages.emplace_back(view.bytes.substr(offset, frame.end_offset - offset));
    result.follows_reply.push_back(frame.is_separate);
    offset = frame.end_offset;
  }
  return result;
}

SessionLog::Handle SessionLog::open_session(std::uint64_t session_id, const SocketAddress& client,
                                            TimePoint current_time) {
  return open_sessions_.insert(open_sessions_.end(),
                               {session_id, client, current_time, current_time});
}

void SessionLog::enforce_limits(Handle session, RetentionLimits limits) {
  if (open_bytes_ > kOpenBudgetBytes) {
    limits.max_bytes = std::min(limits.max_bytes, kReducedSessionBytes);
  }
  session->record.enforce_limits(limits);
  open_bytes_ -= session->accounted_bytes;
  session->accounted_bytes = session->record.get_allocated_bytes();
  open_bytes_ += session->accounted_bytes;
}

void SessionLog::close_session(Handle session) {
  open_bytes_ -= session->accounted_bytes;
  if (session->record.empty()) {
    open_sessions_.erase(session);
    return;
  }
  session->record.discard_continuation();
  // A frame that was judged and not forwarded has enlarged the record without enforce_limits.
  if (session->record.get_allocated_bytes() != session->accounted_bytes) {
    session->record.shrink_to_fit();
    session->accounted_bytes = session->record.get_allocated_bytes();
  }
  closed_bytes_ += session->accounted_bytes;
  closed_sessions_.splice(closed_sessions_.end(), open_sessions_, session);
  while (closed_bytes_ > kMaxClosedBytes || closed_sessions_.size() > kMaxClosedSessionCount) {
    closed_bytes_ -= closed_sessions_.front().accounted_bytes;
    closed_sessions_.pop_front();
  }
}

// A service usually fails before it answers, but a smashed return address is often used only after
// the reply. So unanswered and answered sessions alternate, each kind with the latest input first.
std::vector<ObservedSession> SessionLog::get_recent_sessions(TimePoint current_time) const {
  std::array<std::vector<const LoggedSession*>, 2> groups;
  for (const auto* sessions : {&open_sessions_, &closed_sessions_}) {
    for (const LoggedSession& session : *sessions) {
      const bool awaits_answer =
          !session.is_answered && current_time - session.last_input_time < kMaxUnansweredAge;
      if (!session.record.get_view().frames.empty()) {
        groups[awaits_answer ? 0 : 1].push_back(&session);
      }
    }
  }
  for (auto& group : groups) {
    std::sort(group.begin(), group.end(), [](const auto* left, const auto* right) {
      return left->last_input_time > right->last_input_time;
    });
  }
  std::vector<ObservedSession> result;
  std::size_t byte_count = 0;
  for (std::size_t rank = 0; rank < std::max(groups[0].size(), groups[1].size()); ++rank) {
    for (const auto& group : groups) {
      if (rank >= group.size()) continue;
      const SessionView view = group[rank]->record.get_view();
      byte_count += view.bytes.size() + view.frames.size() * sizeof(Bytes);
      if (byte_count > kMaxReportedBytes || result.size() == kMaxReportedSessionCount)
        return result;
      result.push_back(to_observed_session(*group[rank]));
    }
  }
  return result;
}

}  // namespace tocsin

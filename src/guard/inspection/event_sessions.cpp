#include "guard/inspection/event_sessions.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxEventCount = 3;
constexpr std::size_t kMaxEventBytes = std::size_t{2} << 20;
constexpr Duration kMinEventInterval = std::chrono::milliseconds(250);
constexpr Duration kLifetimeAfterQuery = std::chrono::seconds(5);

std::vector<ObservedSession> limit_sessions(std::vector<ObservedSession> sessions) {
  std::size_t count = 0;
  for (std::size_t byte_count = 0; count < sessions.size() && byte_count < kMaxEventBytes; ++count)
    byte_count += count_session_bytes(sessions[count].messages) +
                  count_session_bytes(sessions[count].replies);
  sessions.resize(count);
  return sessions;
}

}  // namespace

void EventSessions::count_closed_session(const SessionLog& log, std::size_t byte_count,
                                         TimePoint event_time) {
  if (has_queried_event()) remove_expired_events(get_current_time());
  if (event_time <= handled_time_) return;
  const TimePoint current_time = get_current_time();
  closed_bytes_ += byte_count;
  if ((++closed_count_ < SessionLog::kMaxReportedAnsweredCount / 4 &&
       closed_bytes_ < SessionLog::kMaxClosedBytes / 4) ||
      current_time < next_event_time_)
    return;
  std::vector<ObservedSession> sessions = log.get_recent_sessions(event_time);
  std::erase_if(sessions, [&](const auto& session) { return session.start_time > event_time; });
  add_event([kept = limit_sessions(std::move(sessions))] { return kept; }, current_time);
  dismiss_events(event_time);
}

void EventSessions::add_event(SessionSource source, TimePoint current_time) {
  remove_expired_events(current_time);
  if (events_.size() == kMaxEventCount) events_.pop_back();
  events_.push_back({std::move(source), TimePoint::max()});
  next_event_time_ = current_time + kMinEventInterval;
}

void EventSessions::dismiss_events(TimePoint current_time) {
  handled_time_ = current_time;
  closed_count_ = closed_bytes_ = 0;
}

void EventSessions::record_query(TimePoint current_time) {
  dismiss_events(current_time);
  remove_expired_events(current_time);
  for (Event& event : events_)
    event.expiry_time = std::min(event.expiry_time, current_time + kLifetimeAfterQuery);
}

void EventSessions::remove_expired_events(TimePoint current_time) {
  std::erase_if(events_, [&](const Event& event) { return event.expiry_time <= current_time; });
}

bool EventSessions::has_queried_event() const {
  return !events_.empty() && events_.front().expiry_time != TimePoint::max();
}

void EventSessions::prepend_sessions(std::vector<ObservedSession>& sessions) const {
  if (events_.empty()) return;
  std::vector<ObservedSession> result;
  for (const Event& event : events_)
    std::ranges::move(limit_sessions(event.source()), std::back_inserter(result));
  std::ranges::move(sessions, std::back_inserter(result));
  sessions = std::move(result);
}

}  // namespace tocsin

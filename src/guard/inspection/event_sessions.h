#pragma once

#include <functional>
#include <vector>

#include "guard/inspection/session_log.h"

namespace tocsin {

// The sessions that precede an event of the service whose query is late, because the agent stalls.
// Later traffic must not displace them.
class EventSessions {
 public:
  // Returns the sessions of one event, the most likely cause first.
  using SessionSource = std::function<std::vector<ObservedSession>()>;

  // For the proxy. event_time is that of the latest unusual event. Once the log has turned over in
  // part since an event without a query, its sessions are copied.
  void count_closed_session(const SessionLog& log, std::size_t byte_count, TimePoint event_time);

  // The first events and the latest one remain.
  void add_event(SessionSource source, TimePoint current_time);
  // Limits the rate of copies.
  [[nodiscard]] TimePoint get_next_event_time() const { return next_event_time_; }

  // For a query of the suspects: the events so far need no copy.
  void dismiss_events(TimePoint current_time);
  // For a query of all sessions. The sessions remain for a few more seconds, because the detector
  // asks again after a crash handler has run, and when a search fails.
  void record_query(TimePoint current_time);
  void remove_expired_events(TimePoint current_time);
  [[nodiscard]] bool has_queried_event() const;
  // Inserts the kept sessions before the others.
  void prepend_sessions(std::vector<ObservedSession>& sessions) const;

 private:
  struct Event {
    SessionSource source;
    TimePoint expiry_time;
  };

  std::vector<Event> events_;
  TimePoint next_event_time_;
  TimePoint handled_time_;        // Events up to then have had a query or a copy.
  std::size_t closed_count_ = 0;  // These two count since the first event after handled_time_.
  std::size_t closed_bytes_ = 0;
};

}  // namespace tocsin

#pragma once

#include <cstddef>
#include <list>
#include <vector>

#include "guard/inspection/observed_session.h"
#include "guard/inspection/session_record.h"
#include "platform/linux/network/inet_socket.h"

namespace tocsin {

struct LoggedSession {
  std::uint64_t session_id = 0;
  SocketAddress client;
  TimePoint start_time;
  TimePoint last_input_time;  // Of a forwarded frame or end of stream.
  bool is_answered = false;   // The service has sent data since the last frame.
  SessionRecord record;
  std::size_t accounted_bytes = 0;
};

[[nodiscard]] ObservedSession to_observed_session(const LoggedSession& session);
// `record` is session.record or its continuation.
[[nodiscard]] ObservedSession to_observed_session(const LoggedSession& session,
                                                  const SessionRecord& record);

// The open and the recently closed sessions of one service. No I/O.
// Bounds: closed sessions use at most kMaxClosedBytes; the oldest go first. While open sessions
// use over kOpenBudgetBytes, each one that grows is limited to kReducedSessionBytes.
class SessionLog {
 public:
  using Handle = std::list<LoggedSession>::iterator;

  static constexpr std::size_t kMaxClosedBytes = std::size_t{4} << 20;
  static constexpr std::size_t kMaxClosedSessionCount = 2048;
  static constexpr std::size_t kOpenBudgetBytes = std::size_t{128} << 20;
  static constexpr std::size_t kReducedSessionBytes = std::size_t{32} << 10;
  static constexpr std::size_t kMaxReportedBytes = std::size_t{16} << 20;
  static constexpr std::size_t kMaxReportedSessionCount = 1024;

  [[nodiscard]] Handle open_session(std::uint64_t session_id, const SocketAddress& client,
                                    TimePoint current_time);
  // Call it after each frame that stays in the session's record.
  void enforce_limits(Handle session, RetentionLimits limits);
  void close_session(Handle session);

  // Orders sessions by how likely each is to have caused a crash or an exec at current_time.
  [[nodiscard]] std::vector<ObservedSession> get_recent_sessions(TimePoint current_time) const;
  [[nodiscard]] std::size_t get_allocated_bytes() const { return open_bytes_ + closed_bytes_; }

 private:
  std::list<LoggedSession> open_sessions_;
  std::list<LoggedSession> closed_sessions_;  // Oldest first.
  std::size_t open_bytes_ = 0;
  std::size_t closed_bytes_ = 0;
};

}  // namespace tocsin

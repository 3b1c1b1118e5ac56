#pragma once

#include <algorithm>
#include <deque>

#include "guard/kernel/linux/relay_client.h"

namespace tocsin {

// Keeps released connections within the AcceptLimits of a socket unit. systemd accepts each at
// once, so the listener's backlog shows nothing of them.
class AcceptLimiter {
 public:
  explicit AcceptLimiter(const AcceptLimits& limits) : limits_(limits) {}

  // If it returns true, the caller must accept the SYN at `location` as its next request.
  [[nodiscard]] bool reserve_capacity(const RelayClient& relay, const FlowLocation& location,
                                      TimePoint current_time) {
    if (limits_.max_connection_count == 0 && limits_.max_connections_per_minute == 0) return true;
    if (current_time < next_release_time_ ||
        (request_number_ && relay.has_channel() && !relay.has_handled_request(*request_number_)))
      return false;
    request_number_.reset();
    if (!has_free_instance(relay, location, current_time)) {
      next_release_time_ = current_time + kPollInterval;
      return false;
    }
    release_times_.push_back(current_time);
    request_number_ = relay.get_last_request_number() + 1;
    if (const std::uint32_t rate = limits_.max_connections_per_minute; rate > 0)
      next_release_time_ = current_time + kMinuteWithMargin / rate;
    return true;
  }

 private:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  static constexpr Duration kMinuteWithMargin = std::chrono::seconds(70);
  // systemd counts an instance until it has handled its exit, which can be this long after the end
  // of its connection.
  static constexpr Duration kExitDelay = std::chrono::milliseconds(500);

  [[nodiscard]] bool has_free_instance(const RelayClient& relay, const FlowLocation& location,
                                       TimePoint current_time) {
    while (!release_times_.empty() && release_times_.front() + kExitDelay < current_time)
      release_times_.pop_front();
    if (limits_.max_connection_count == 0) return true;
    const std::size_t open_count =
        std::ranges::count_if(list_receivers(relay.get_diagnostics_socket(location), Protocol::Tcp,
                                             location.flow.service_port, TcpScope::Connections),
                              [](const SocketStatus& socket) {
                                return socket.kind == SocketStatus::Kind::Handshake
                                           ? !socket.has_retransmitted
                                           : socket.kind == SocketStatus::Kind::Connection;
                              });
    const std::size_t exiting_count =
        std::min<std::size_t>(release_times_.size(), (limits_.max_connection_count + 3) / 4);
    return open_count + exiting_count < limits_.max_connection_count;
  }

  const AcceptLimits& limits_;
  std::deque<TimePoint> release_times_;
  TimePoint next_release_time_;
  std::optional<std::uint32_t>
      request_number_;  // Of the latest release, until it has taken effect.
};

}  // namespace tocsin

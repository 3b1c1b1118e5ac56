#pragma once

#include <vector>

#include "guard/kernel/linux/relay_client.h"

namespace tocsin {

// Keeps released connections within the AcceptLimits of a socket unit. systemd accepts each at
// once, so the listener's backlog shows nothing of them.
class AcceptLimiter {
 public:
  explicit AcceptLimiter(const AcceptLimits& limits) : limits_(limits) {}

  [[nodiscard]] bool has_limit() const {
    return limits_.max_connection_count > 0 || limits_.max_connections_per_minute > 0;
  }

  // Half of the connections stay free for older ones, and for instances that have yet to exit.
  [[nodiscard]] bool has_capacity(const RelayClient& relay, TimePoint current_time) {
    if (current_time < next_release_time_) return false;
    if (limits_.max_connection_count == 0) return true;
    std::erase_if(connections_, [&](const Connection& connection) {
      if (!relay.has_handled_request(connection.request_number)) return false;
      const std::optional<SocketStatus> socket = relay.query_socket(connection.location);
      return !socket || socket->kind == SocketStatus::Kind::Listener || socket->is_closed ||
             current_time > connection.release_time + kMaxCountedDuration;
    });
    return 2 * connections_.size() < limits_.max_connection_count;
  }

  void add_connection(const FlowLocation& location, std::uint32_t request_number,
                      TimePoint current_time) {
    if (limits_.max_connection_count > 0)
      connections_.push_back({location, request_number, current_time});
    if (const std::uint32_t rate = limits_.max_connections_per_minute; rate > 0)
      next_release_time_ = current_time + kMinuteWithMargin / rate;
  }

 private:
  struct Connection {
    FlowLocation location;
    std::uint32_t request_number;
    TimePoint release_time;
  };

  // Longer sessions would have overlapped without a closure too.
  static constexpr Duration kMaxCountedDuration = std::chrono::seconds(5);
  static constexpr Duration kMinuteWithMargin = std::chrono::seconds(75);

  const AcceptLimits& limits_;
  std::vector<Connection> connections_;
  TimePoint next_release_time_;
};

}  // namespace tocsin

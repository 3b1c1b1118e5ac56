#pragma once

#include <poll.h>

#include <deque>
#include <optional>

#include "supervisor/linux/protocol.h"

namespace tocsin {

// A supervisor's connection to its agent. It never waits for the agent, because the live service
// waits whenever the supervisor does.
// Invariant: a connected agent eventually gets the latest RunningService or ServiceStop. Up to
// kMaxQueuedEventCount events of each kind wait for a slow or absent agent; older ones are dropped.
class AgentLink {
 public:
  static constexpr std::size_t kMaxQueuedEventCount = 64;

  // An inherited connection, whose loss is final.
  explicit AgentLink(FileDescriptor socket) : socket_(std::move(socket)) {}
  // Connects, and reconnects whenever the connection is lost.
  explicit AgentLink(Path socket_path) : socket_path_(std::move(socket_path)) {}

  // Events wait until the agent on `socket` has sent its settings.
  void replace_connection(FileDescriptor socket) {
    close_connection();
    socket_ = std::move(socket);
  }

  void report_event(ServiceEvent event);
  void report_stop(std::string reason);
  // The proxy has ended. Later connections are autobound, so that the agent prefers a successor.
  void mark_released() { is_released_ = true; }
  // Afterwards is_lost is true.
  void close_permanently() {
    socket_path_.clear();
    close_connection();
  }
  // Reconnects, sends queued events and, if is_readable, returns the agent's request.
  [[nodiscard]] std::optional<AgentRequest> exchange_messages(bool is_readable);

  [[nodiscard]] pollfd get_poll_entry() const;
  [[nodiscard]] Duration get_poll_timeout() const;
  [[nodiscard]] bool is_lost() const { return !socket_.is_valid() && socket_path_.empty(); }
  [[nodiscard]] const Path& get_socket_path() const { return socket_path_; }
  [[nodiscard]] bool has_same_user_as_agent() const;

 private:
  void send_queued_events();
  void close_connection();

  FileDescriptor socket_;
  Path socket_path_;
  bool is_accepted_ = false;
  bool is_released_ = false;
  TimePoint next_connect_time_;
  std::deque<ServiceEvent> queued_events_;
  std::optional<ServiceEvent> latest_state_;
  std::optional<ServiceEvent> latest_start_;
};

}  // namespace tocsin

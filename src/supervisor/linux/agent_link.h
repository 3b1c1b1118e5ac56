#pragma once

#include <poll.h>

#include <deque>
#include <optional>

#include "supervisor/linux/protocol.h"

namespace tocsin {

// A supervisor's or an observer's connection to its agent. It never waits for the agent, because
// the live service waits whenever the supervisor does. Invariant: a connected agent eventually gets
// the latest RunningService or ServiceStop. Up to kMaxQueuedEventCount events of each kind wait for
// a slow or absent agent; older ones are dropped.
class AgentLink {
 public:
  static constexpr std::size_t kMaxQueuedEventCount = 64;

  explicit AgentLink(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Events wait until the agent on `socket` has sent its settings.
  void replace_connection(FileDescriptor socket) {
    close_connection();
    socket_ = std::move(socket);
  }

  void report_event(ServiceEvent event);
  void report_stop(std::string reason);

  // Sends queued events and, if is_readable, returns the agent's request.
  [[nodiscard]] std::optional<AgentRequest> exchange_messages(bool is_readable);

  [[nodiscard]] pollfd get_poll_entry() const;
  [[nodiscard]] bool is_accepted() const { return is_accepted_; }
  [[nodiscard]] bool is_lost() const { return !socket_.is_valid(); }

 private:
  void send_queued_events();
  void close_connection();

  FileDescriptor socket_;
  bool is_accepted_ = false;
  std::deque<ServiceEvent> queued_events_;
  std::optional<ServiceEvent> latest_state_;
};

}  // namespace tocsin

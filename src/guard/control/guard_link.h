#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "guard/control/guard_client.h"
#include "guard/guard.pb.h"
#include "platform/child_process.h"
#include "platform/message_channel.h"

namespace tocsin {

// Keeps a channel to the guard open: spawns or attaches, detects a dead or unresponsive guard, and
// retries with backoff. No handler runs after stop().
class GuardLink : public std::enable_shared_from_this<GuardLink> {
 public:
  struct Handlers {
    std::function<void()> on_open;
    std::function<void(const guard_wire::Report&)> on_report;
    std::function<void(const Error&)> on_close;  // Also after each failed attempt to open.
  };

  GuardLink(asio::io_context& io_context, GuardClientOptions options, Handlers handlers);

  void schedule_open();
  void stop();
  void restart(const Error& reason);

  // Does nothing while the channel is closed.
  void send_command(const guard_wire::Command& command,
                    std::shared_ptr<const FileDescriptor> descriptor = nullptr);

  [[nodiscard]] bool is_open() const { return channel_ != nullptr; }
  // The guard has been silent for so long that the next command should ask for a response.
  [[nodiscard]] bool needs_liveness_check() const;
  [[nodiscard]] std::optional<int> get_pid() const;

 private:
  [[nodiscard]] Result<FileDescriptor> open_socket();
  void open_channel();
  void handle_message(ByteView payload);
  void check_liveness();
  void start_timer(Duration delay, void (GuardLink::*handler)());

  asio::io_context& io_context_;
  GuardClientOptions options_;
  Handlers handlers_;
  asio::steady_timer timer_;  // The retry delay while closed; the liveness check while open.
  std::uint64_t timer_generation_ = 0;
  std::optional<ChildProcess> child_;
  std::unique_ptr<MessageChannel> channel_;
  Duration retry_delay_{};
  TimePoint open_time_;
  TimePoint last_report_time_;
  std::size_t outstanding_response_count_ = 0;
  int silent_interval_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace tocsin

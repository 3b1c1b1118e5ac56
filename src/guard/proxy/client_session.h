#pragma once

#include <optional>

#include "guard/service_context.h"

namespace tocsin {

// What a TCP connection and a UDP flow have in common: the inspector, the waits for the gate and
// for screening, and shadow sampling. Other objects wake a session only through its timers, so a
// session is never entered twice and can destroy itself at the end of a handler.
class ClientSession : private SessionInspector::Delegate {
 public:
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession() override;

  // For a listener that a reload has moved.
  virtual void set_listener_index(std::size_t listener_index);

 protected:
  enum class WaitReason : std::uint8_t { None, Gate, Backend, Screening };

  ClientSession(ServiceContext& service, std::size_t listener_index, const SocketAddress& client);

  // These two may destroy the session.
  virtual void resume_transfer() = 0;
  virtual void abort_session() = 0;
  virtual void send_to_backend(ByteView input) = 0;
  // At hold_timeout. Returns the time until the next input expires, or nothing to end the session.
  virtual std::optional<Duration> drop_expired_input() { return std::nullopt; }

  // Registers for the wake-up that `reason` needs. A wait without progress ends at hold_timeout.
  void set_wait_reason(WaitReason reason);
  // The next set_wait_reason starts a new hold_timeout.
  void record_progress() { hold_timer_.cancel(); }
  [[nodiscard]] WaitReason get_inspector_wait_reason() const;
  [[nodiscard]] ListenerSettings get_listener() const {
    return service_.settings.get_listener(inspector_.get_session().listener_index);
  }
  // If true, the inspector forwards no frame at current_time that screening has not passed.
  [[nodiscard]] bool must_screen_input(TimePoint current_time);
  // These three require service_.backend.
  [[nodiscard]] SocketAddress get_backend_address() const;
  [[nodiscard]] std::span<const ServiceRoute> get_routes() const;
  // Nothing if the service has no socket for clients of `destination`. Sets the socket_index of the
  // logged session.
  [[nodiscard]] std::optional<SocketAddress> select_backend_address(
      const asio::ip::address& destination);
  // Whether the service may have restarted since the previous call, or since the session began.
  [[nodiscard]] bool take_backend_change();

  ServiceContext& service_;
  SessionInspector inspector_;
  EventLoop::Timer resume_timer_;  // Calls resume_transfer.
  bool is_shed_ = false;           // Screening has discarded input without proof of an exploit.

 private:
  void forward_input(ByteView input) override;
  void report_block(const BugId& bug_id, ByteView frame, bool is_screened) override;
  bool should_skip_screening(Admission admission, TimePoint current_time) override;
  void report_unscreened_frame() override;
  void report_output(ByteView output) override;
  void end_history() final;

  void request_screening();
  void handle_hold_timeout();
  void send_shadow_sample();

  std::uint64_t wait_order_;  // The key in ServiceContext::waiting_sessions.
  std::uint64_t backend_generation_;
  WaitReason wait_reason_ = WaitReason::None;
  std::optional<Duration> shadow_delay_;  // Absent if the session is not sampled.
  EventLoop::Timer hold_timer_;
  EventLoop::Timer shadow_timer_;
};

}  // namespace tocsin

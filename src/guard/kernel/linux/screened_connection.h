#pragma once

#include "guard/kernel/linux/packet_session.h"
#include "guard/kernel/linux/reply_drain.h"
#include "guard/kernel/linux/screened_stream.h"
#include "guard/kernel/linux/session_assembly.h"

namespace tocsin {

// Screens the input of one TCP connection, from the position that its socket has reached.
class ScreenedConnection final : public PacketSession {
 public:
  enum class Outcome : std::uint8_t {
    EndAccepted,  // The session continues.
    Rejected,     // The connection must be reset.
    TimedOut,     // The client may send the dropped packets again.
  };

  // on_outcome may destroy the object, except for EndAccepted.
  ScreenedConnection(ServiceContext& service, RelayClient& relay, std::size_t listener_index,
                     const FlowLocation& location, const ConnectionState& socket,
                     std::function<void(Outcome)> on_outcome);

  // Takes the earlier input from the capture. What is missing there is a gap.
  void add_history(const CapturedSession* session);
  // An urgent segment requires a recent `socket`.
  void add_packet(QueuedPacket packet, const ConnectionState& socket);
  // Call it before destruction to have the held packets queued again, and not dropped.
  void repeat_packets();

  // If so, matches_socket is false, and a new object must take the connection from the capture.
  [[nodiscard]] bool may_have_started_tls() const {
    return has_server_hello_ && !has_held_packet();
  }
  // Removes a held packet that has a payload.
  [[nodiscard]] std::optional<QueuedPacket> take_held_segment();

  [[nodiscard]] bool matches_socket(const ConnectionState& socket) const;
  [[nodiscard]] ScreenedStream& get_stream() { return stream_; }
  [[nodiscard]] std::size_t count_used_bytes() const {
    return stream_.count_used_bytes() + (tls_ ? tls_->count_used_bytes() : 0);
  }
  [[nodiscard]] bool has_held_packet() const { return !held_packets_.empty(); }
  [[nodiscard]] bool awaits_reply() const {
    return !inspector_.get_session().is_answered && !inspector_.get_session().record.empty();
  }
  [[nodiscard]] ReplyDrain::Expectation get_reply_expectation() const;
  [[nodiscard]] const PendingReplies& get_pending_replies() const { return pending_replies_; }

 private:
  void resume_transfer() override;
  void abort_session() override { on_outcome_(Outcome::TimedOut); }
  void send_to_backend(ByteView input) override;

  // Returns false if the segment must be dropped.
  [[nodiscard]] bool check_urgent_pointer(QueuedPacket& packet, const ConnectionState& socket);
  void follow_tls_upgrade(std::vector<SessionEvent>& history, std::int64_t received_bytes);
  [[nodiscard]] WaitReason screen_input();
  [[nodiscard]] bool may_pass_unscreened() const;
  void advance_tls_input();
  [[nodiscard]] WaitReason handle_tls_obstacle();
  [[nodiscard]] WaitReason screen_end_of_input(TimePoint current_time);
  [[nodiscard]] bool must_await_service_read(TimePoint current_time);
  void accept_approved_packets();
  void accept_approved_prefix();

  ConnectionState adopted_socket_;
  ScreenedStream stream_;
  std::multimap<std::int64_t, QueuedPacket> held_packets_;  // By their release offset.
  std::function<void(Outcome)> on_outcome_;
  std::uint64_t forwarded_frame_count_ = 0;
  std::uint32_t read_poll_count_ = 0;
  std::optional<TimePoint> secret_wait_time_;  // Since when the next record lacks its secret.
  bool has_conflict_ = false;
  bool has_inspected_end_ = false;
};

}  // namespace tocsin

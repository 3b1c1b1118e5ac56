#pragma once

#include "guard/kernel/linux/packet_session.h"
#include "guard/kernel/linux/screened_stream.h"
#include "guard/kernel/linux/session_assembly.h"

namespace tocsin {

// Screens the input of one TCP connection, from the position that its socket has reached.
// A packet is accepted whole, so the frames that share one with a blocked frame are lost too.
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
  void add_packet(QueuedPacket packet, ByteView payload);
  // Call it before destruction to have the held packets queued again, and not dropped.
  void repeat_packets();

  [[nodiscard]] bool matches_socket(const ConnectionState& socket) const;
  [[nodiscard]] ScreenedStream& get_stream() { return stream_; }
  [[nodiscard]] bool has_held_packet() const { return !held_packets_.empty(); }
  [[nodiscard]] bool awaits_reply() const {
    return !inspector_.get_session().is_answered && !inspector_.get_session().record.empty();
  }

 private:
  void resume_transfer() override;
  void abort_session() override { on_outcome_(Outcome::TimedOut); }
  void send_to_backend(ByteView input) override { stream_.approve_input(input.size()); }

  [[nodiscard]] WaitReason screen_input();
  [[nodiscard]] WaitReason screen_end_of_input(TimePoint current_time);
  [[nodiscard]] bool must_await_service_read(TimePoint current_time);
  void accept_approved_packets();

  ConnectionState adopted_socket_;
  ScreenedStream stream_;
  std::multimap<std::int64_t, QueuedPacket> held_packets_;  // By their release offset.
  std::function<void(Outcome)> on_outcome_;
  std::uint32_t read_poll_count_ = 0;
  bool has_conflict_ = false;
  bool has_inspected_end_ = false;
};

}  // namespace tocsin

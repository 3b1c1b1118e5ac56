#pragma once

#include <deque>

#include "guard/kernel/linux/packet_holder.h"
#include "guard/kernel/linux/packet_session.h"

namespace tocsin {

// Screens the datagrams of one UDP client socket.
class ScreenedFlow final : public PacketSession {
 public:
  // on_end destroys the object.
  ScreenedFlow(ServiceContext& service, RelayClient& relay, PacketHolder& holder,
               std::size_t listener_index, const FlowLocation& location,
               std::function<void()> on_end);

  ~ScreenedFlow() override { service_.counters.dropped_datagram_count += packets_.size(); }

  void add_packet(QueuedPacket packet);
  // Call it before destruction to give the packets back to the holder, and not drop them.
  void return_packets();
  [[nodiscard]] bool has_held_input() const { return inspector_.get_held_frame_count() > 0; }

 private:
  void resume_transfer() override;
  void abort_session() override { on_end_(); }
  bool reserve_capacity(std::size_t datagram_bytes) override;
  void send_to_backend(ByteView input) override;

  void drop_rejected_packets();
  void check_idle_timeout();

  std::deque<QueuedPacket> packets_;  // One for each held frame, after drop_rejected_packets.
  PacketHolder& holder_;
  bool is_first_packet_offered_ = false;  // The inspector is classifying it, or has blocked it.
  std::function<void()> on_end_;
  TimePoint last_input_time_;
  EventLoop::Timer idle_timer_;
};

}  // namespace tocsin

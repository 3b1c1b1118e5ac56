#include "guard/kernel/linux/screened_flow.h"

namespace tocsin {

ScreenedFlow::ScreenedFlow(ServiceContext& service, RelayClient& relay, std::size_t listener_index,
                           const FlowLocation& location, std::function<void()> on_end)
    : PacketSession(service, relay, listener_index, location),
      on_end_(std::move(on_end)),
      idle_timer_(service.resources.loop, [this] { check_idle_timeout(); }) {
  idle_timer_.start(service.settings.udp_flow_timeout);
}

void ScreenedFlow::add_packet(QueuedPacket packet) {
  drop_rejected_packets();
  last_input_time_ = get_current_time();
  inspector_.hold_input(packets_.emplace_back(std::move(packet)).get_payload().value());
  resume_timer_.start_if_idle();
}

void ScreenedFlow::repeat_packets() {
  drop_rejected_packets();
  for (QueuedPacket& packet : std::exchange(packets_, {})) packet.repeat();
}

void ScreenedFlow::resume_transfer() {
  const TimePoint current_time = get_current_time();
  // A new instance of the service has not seen the earlier datagrams.
  if (take_backend_change()) inspector_.restart_history(current_time);
  drop_rejected_packets();
  inspector_.release_frames(current_time);
  pacer_.reset();
  drop_rejected_packets();
  const bool is_paced =
      !packets_.empty() && inspector_.get_state() == SessionInspector::State::Idle;
  if (is_paced) resume_timer_.start(DatagramPacer::kInterval);
  set_wait_reason(is_paced ? WaitReason::Backend : get_inspector_wait_reason());
}

bool ScreenedFlow::reserve_capacity(std::size_t datagram_bytes) {
  if (std::exchange(is_first_packet_offered_, true)) packets_.pop_front();
  if (!pacer_ && packets_.size() > 1) pacer_.emplace(relay_, packets_.front());
  return !pacer_ || pacer_->reserve_capacity(datagram_bytes);
}

void ScreenedFlow::send_to_backend(ByteView /*input*/) {
  is_first_packet_offered_ = false;
  packets_.front().accept();
  packets_.pop_front();
}

void ScreenedFlow::drop_rejected_packets() {
  is_first_packet_offered_ = false;
  while (packets_.size() > inspector_.get_held_frame_count()) packets_.pop_front();
}

void ScreenedFlow::check_idle_timeout() {
  const Duration timeout = service_.settings.udp_flow_timeout;
  const Duration idle_time = packets_.empty() ? get_current_time() - last_input_time_ : Duration();
  if (idle_time >= timeout) return on_end_();
  idle_timer_.start(timeout - idle_time);
}

}  // namespace tocsin

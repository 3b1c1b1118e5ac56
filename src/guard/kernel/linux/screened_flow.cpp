#include "guard/kernel/linux/screened_flow.h"

namespace tocsin {

ScreenedFlow::ScreenedFlow(ServiceContext& service, RelayClient& relay, PacketHolder& holder,
                           std::size_t listener_index, const FlowLocation& location,
                           std::function<void()> on_end)
    : PacketSession(service, relay, listener_index, location),
      holder_(holder),
      on_end_(std::move(on_end)),
      idle_timer_(service.resources.loop, [this] { check_idle_timeout(); }) {
  idle_timer_.start(service.settings.udp_flow_timeout);
}

void ScreenedFlow::add_packet(QueuedPacket packet) {
  drop_rejected_packets();
  record_packet(packet);
  last_input_time_ = get_current_time();
  inspector_.hold_input(packets_.emplace_back(std::move(packet)).get_payload().value());
  resume_timer_.start_if_idle();
}

void ScreenedFlow::return_packets() {
  drop_rejected_packets();
  for (QueuedPacket& packet : std::exchange(packets_, {})) holder_.return_input(std::move(packet));
}

void ScreenedFlow::resume_transfer() {
  const TimePoint current_time = get_current_time();
  // A new instance of the service has not seen the earlier datagrams.
  if (take_backend_change()) inspector_.restart_history(current_time);
  drop_rejected_packets();
  report_released_input(packets_.empty() ? nullptr : &packets_.front());
  inspector_.release_frames(current_time);
  drop_rejected_packets();
  if (inspector_.get_state() == SessionInspector::State::NeedsGate) {
    const std::size_t datagram_count = packets_.size();
    service_.counters.held_count += datagram_count;
    return_packets();
    inspector_.drop_held_datagrams(datagram_count);
  }
  report_released_input(packets_.empty() ? nullptr : &packets_.front());
  set_wait_reason(get_inspector_wait_reason());
}

bool ScreenedFlow::reserve_capacity(std::size_t /*datagram_bytes*/) {
  if (std::exchange(is_first_packet_offered_, true)) packets_.pop_front();
  return true;
}

void ScreenedFlow::send_to_backend(ByteView /*input*/) {
  is_first_packet_offered_ = false;
  holder_.get_delivery_queue().add_packet(std::move(packets_.front()));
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

#include "guard/proxy/udp_flow.h"

#include <algorithm>

#include "guard/proxy/flow_socket.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxRepliesPerEvent = 256;
constexpr std::size_t kMaxSidePortCount = 16;
// Replies are read between batches, so that they do not overflow the flow's own socket.
constexpr std::size_t kMaxReleaseBatchBytes = std::size_t{64} << 10;

}  // namespace

UdpFlow::UdpFlow(ServiceContext& service, std::size_t listener_index, UdpFlowGroup& group,
                 const DatagramAddresses& addresses)
    : ClientSession(service, listener_index, unmap_address(addresses.peer)),
      group_(group),
      addresses_(addresses),
      backend_(service.resources.loop, [this](EventLoop::Readiness) { relay_replies(); }),
      idle_timer_(service.resources.loop, [this] { check_idle_timeout(); }),
      release_entry_(group.release_queue, resume_timer_),
      capacity_handle_(service.capacity.add_flow([this] { abort_session(); })) {
  idle_timer_.start(service.settings.udp_flow_timeout);
}

UdpFlow::~UdpFlow() {
  service_.capacity.remove_flow(capacity_handle_);
  group_.held_bytes -= accounted_held_bytes_;
  service_.counters.dropped_datagram_count += inspector_.get_held_frame_count();
}

void UdpFlow::set_listener_index(std::size_t listener_index) {
  ClientSession::set_listener_index(listener_index);
  for (auto& [source, side_port] : side_ports_) side_port.set_listener_index(listener_index);
}

void UdpFlow::record_activity() {
  last_activity_time_ = get_current_time();
  service_.capacity.record_activity(capacity_handle_);
}

void UdpFlow::add_datagram(ByteView datagram) {
  record_activity();
  // Every flow may hold one datagram, so other clients cannot use up its share.
  const std::size_t held_count = inspector_.get_held_frame_count();
  if (held_count >= kMaxHeldDatagramCount || inspector_.get_held_bytes() >= kMaxHeldBytes ||
      (held_count > 0 && group_.held_bytes >= kMaxGroupHeldBytes)) {
    ++service_.counters.dropped_datagram_count;
    return;
  }
  arrival_times_.push_back(last_activity_time_);
  if (held_count > 0) {
    inspector_.hold_input(datagram);
    return release_entry_.is_queued() ? update_wait() : resume_transfer();
  }
  follow_service_restart();
  inspector_.add_input(datagram, last_activity_time_);
  update_wait();
}

void UdpFlow::resume_transfer() {
  record_activity();
  follow_service_restart();
  const ReleaseBatch& batch = batch_.emplace(ReleaseBatch{});
  inspector_.release_frames(last_activity_time_);
  const bool has_progressed = batch.reserved_bytes > 0;
  if (auto* entry = find_queue_entry()) entry->sent_bytes += batch.reserved_bytes;
  if (has_progressed || !batch.is_full) release_entry_.leave_queue();
  if (batch.is_full)
    release_entry_.wait_in_queue(has_progressed ? Duration() : kReleasePollInterval);
  batch_.reset();
  update_wait();
}

ReceiveQueueTable::Entry* UdpFlow::find_queue_entry() const {
  const auto& flag = service_.gate.build_flag;
  ReceiveQueueTable* table = flag ? flag->get_queue_table() : nullptr;
  return table != nullptr && backend_address_ ? table->find_entry(backend_address_->port())
                                              : nullptr;
}

bool UdpFlow::reserve_capacity(std::size_t datagram_bytes) {
  if (!batch_) return true;
  auto& [service_buffer, reserved_bytes, is_full] = *batch_;
  if (reserved_bytes == 0 && open_backend() && backend_address_) {
    const auto* entry = find_queue_entry();
    service_buffer = entry != nullptr ? entry->get_usage()
                                      : query_udp_receive_buffer(
                                            service_.diagnostics_socket.get(),
                                            get_local_address(backend_.get_descriptor()).data(),
                                            unmap_address(*backend_address_).data());
  }
  const std::size_t required_bytes = estimate_datagram_buffer_bytes(datagram_bytes);
  is_full = reserved_bytes >= kMaxReleaseBatchBytes;
  if (service_buffer) {
    const std::size_t used_bytes = service_buffer->used_bytes + reserved_bytes;
    // An empty buffer accepts a datagram of any length.
    is_full |= used_bytes > 0 &&
               used_bytes + std::max(used_bytes, required_bytes) > service_buffer->capacity_bytes;
  }
  if (!is_full) reserved_bytes += required_bytes;
  return !is_full;
}

void UdpFlow::abort_session() { group_.destroy_flow(addresses_); }

// A new instance of the service has not seen the earlier datagrams, one of which may have killed
// the old instance.
void UdpFlow::follow_service_restart() {
  if (take_backend_change()) {
    backend_.close();
    inspector_.restart_history(last_activity_time_);
  }
  update_backend_address();  // Screening needs the session's socket_index.
}

std::optional<Duration> UdpFlow::drop_expired_input() {
  if (inspector_.get_state() == SessionInspector::State::AwaitsVerdict) return std::nullopt;
  const TimePoint current_time = get_current_time();
  const Duration timeout = service_.settings.hold_timeout;
  forget_released_datagrams();
  std::size_t expired_count = 0;
  for (; !arrival_times_.empty() && arrival_times_.front() + timeout <= current_time;
       ++expired_count)
    arrival_times_.pop_front();
  inspector_.drop_held_datagrams(expired_count);
  service_.counters.dropped_datagram_count += expired_count;
  return arrival_times_.empty() ? timeout : arrival_times_.front() + timeout - current_time;
}

void UdpFlow::forget_released_datagrams() {
  while (arrival_times_.size() > inspector_.get_held_frame_count()) arrival_times_.pop_front();
}

void UdpFlow::update_wait() {
  forget_released_datagrams();
  group_.held_bytes -= std::exchange(accounted_held_bytes_, inspector_.get_held_bytes());
  group_.held_bytes += accounted_held_bytes_;
  set_wait_reason(release_entry_.is_queued() ? WaitReason::Backend : get_inspector_wait_reason());
}

void UdpFlow::update_backend_address() {
  if (service_.backend && (!backend_.is_open() || route_generation_ != service_.route_generation)) {
    route_generation_ = service_.route_generation;
    const bool has_group_socket =
        !addresses_.group.is_unspecified() && has_exact_route(get_routes(), addresses_.group);
    backend_address_ = select_backend_address(has_group_socket ? addresses_.group
                                                               : unmap_address(addresses_.local));
    if (backend_.is_open() && backend_address_ &&
        get_local_address(backend_.get_descriptor()).protocol() != backend_address_->protocol())
      backend_.close();
  }
}

Result<> UdpFlow::open_backend() {
  update_backend_address();
  if (backend_.is_open()) return {};
  default_address_ = get_backend_address();
  overflow_count_ = 0;
  return open_flow_socket(inspector_.get_session().client,
                          backend_address_.value_or(default_address_))
      .and_then([this](FileDescriptor descriptor) {
        return backend_.open(std::move(descriptor), EventLoop::Trigger::WhileReadable);
      });
}

void UdpFlow::send_to_backend(ByteView input) {
  if (!open_backend()) ++service_.counters.connect_failure_count;
  if (backend_address_) return send_to_service(input, *backend_address_);
  ++service_.counters.dropped_datagram_count;
}

void UdpFlow::send_to_service(ByteView input, const SocketAddress& destination) {
  if (!backend_.is_open() || !send_datagram(backend_.get_descriptor(), input, destination))
    ++service_.counters.dropped_datagram_count;
}

// A service can reply through any of its sockets of the listener's port.
bool UdpFlow::is_listener_socket(const SocketAddress& source) const {
  const auto is_source = [&](const ServiceRoute& route) { return route.backend == source; };
  return source == backend_address_ || source == default_address_ ||
         (service_.backend && std::ranges::any_of(get_routes(), is_source));
}

void UdpFlow::relay_replies() {
  record_activity();
  const std::span<char> buffer = service_.resources.transfer_buffer;
  std::size_t reply_count = 0;
  for (; reply_count < kMaxRepliesPerEvent; ++reply_count) {
    SocketAddress source;
    const SocketResult<std::size_t> length =
        receive_datagram(backend_.get_descriptor(), buffer, source);
    if (!length) break;
    inspector_.get_session().is_answered = true;
    if (is_listener_socket(source)) {
      inspector_.add_output({buffer.data(), *length});
      group_.send_reply({{buffer.data(), *length}, addresses_});
    } else {
      relay_side_reply({buffer.data(), *length}, source);
    }
  }
  if (reply_count > 1) service_.count_overflows(backend_.get_descriptor(), overflow_count_);
}

void UdpFlow::relay_side_reply(ByteView reply, const SocketAddress& source) {
  const bool is_new = !side_ports_.contains(source);
  if (!source.address().is_loopback() || (is_new && !service_.capacity.make_room_for_side_port())) {
    ++service_.counters.dropped_datagram_count;
    return;
  }
  if (is_new && side_ports_.size() == kMaxSidePortCount) {
    side_ports_.erase(std::min_element(
        side_ports_.begin(), side_ports_.end(), [](const auto& left, const auto& right) {
          return left.second.get_last_reply_time() < right.second.get_last_reply_time();
        }));
  }
  UdpSidePort::Handlers handlers{[this, source](ByteView input) {
                                   record_activity();
                                   send_to_service(input, source);
                                 },
                                 [this, source] { side_ports_.erase(SocketAddress(source)); }};
  side_ports_
      .try_emplace(source, service_, inspector_.get_session(), addresses_, std::move(handlers))
      .first->second.send_reply(reply);
}

void UdpFlow::check_idle_timeout() {
  const Duration timeout = service_.settings.udp_flow_timeout;
  if (inspector_.get_held_frame_count() > 0) return idle_timer_.start(timeout);
  const Duration idle_time = get_current_time() - last_activity_time_;
  if (idle_time >= timeout) return abort_session();
  idle_timer_.start(timeout - idle_time);
}

}  // namespace tocsin

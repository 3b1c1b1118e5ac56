#include "guard/proxy/udp_side_port.h"

#include "platform/clock.h"

namespace tocsin {

UdpSidePort::UdpSidePort(ServiceContext& service, const LoggedSession& flow,
                         const DatagramAddresses& addresses, Handlers handlers)
    : ClientSession(service, flow.listener_index, unmap_address(addresses.peer)),
      client_(unmap_address(addresses.peer)),
      handlers_(std::move(handlers)),
      public_socket_(service.resources.loop, [this](EventLoop::Readiness) { receive_input(); }) {
  if (service.settings.count_listeners() < kMaxListenerCount)
    inspector_.get_session().opening_flow = copy_opening_flow(flow);
  std::ignore =
      to_socket_address(get_listener().listen)
          .and_then([&](const SocketAddress& listen) {
            return open_datagram_socket(
                {unmap_address(addresses.local.is_unspecified() ? listen.address()
                                                                : addresses.local),
                 0});
          })
          .and_then([this](FileDescriptor socket) {
            return public_socket_.open(std::move(socket), EventLoop::Trigger::WhileReadable);
          });
}

void UdpSidePort::send_reply(ByteView reply) {
  last_reply_time_ = get_current_time();
  if (public_socket_.is_open() && send_datagram(public_socket_.get_descriptor(), reply, client_)) {
    service_.counters.output_bytes += reply.size();
  } else {
    ++service_.counters.dropped_datagram_count;
  }
}

void UdpSidePort::receive_input() {
  const std::span<char> buffer = service_.resources.transfer_buffer;
  SocketAddress source;
  const SocketResult<std::size_t> length =
      receive_datagram(public_socket_.get_descriptor(), buffer, source);
  if (!length) return;
  service_.count_overflows(public_socket_.get_descriptor(), overflow_count_);
  if (source != client_) {
    ++service_.counters.denied_count;
    return;
  }
  inspector_.add_input({buffer.data(), *length}, get_current_time());
  update_wait();
}

void UdpSidePort::resume_transfer() {
  inspector_.release_frames(get_current_time());
  update_wait();
}

// Further input waits in the kernel while a datagram is held.
void UdpSidePort::update_wait() {
  if (public_socket_.is_open()) public_socket_.set_enabled(inspector_.get_held_frame_count() == 0);
  set_wait_reason(get_inspector_wait_reason());
}

}  // namespace tocsin

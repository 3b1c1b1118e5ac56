#pragma once

#include <functional>

#include "guard/proxy/client_session.h"
#include "platform/datagram_batch.h"

namespace tocsin {

// Mirrors a port, other than the private one, from which the service has answered a UDP client, as
// in TFTP. The client sees a new public port, and what it sends there is a session of its own.
// A replay sends the latest datagrams of the flow first, to find the port.
class UdpSidePort final : public ClientSession {
 public:
  struct Handlers {
    std::function<void(ByteView)> send_to_service;
    std::function<void()> destroy_port;
  };

  UdpSidePort(ServiceContext& service, const LoggedSession& flow,
              const DatagramAddresses& addresses, Handlers handlers);

  // A reply that cannot be sent counts as dropped.
  void send_reply(ByteView reply);
  [[nodiscard]] TimePoint get_last_reply_time() const { return last_reply_time_; }

 private:
  void resume_transfer() override;
  void abort_session() override { handlers_.destroy_port(); }
  void send_to_backend(ByteView input) override { handlers_.send_to_service(input); }

  void receive_input();
  void update_wait();

  SocketAddress client_;
  Handlers handlers_;
  EventLoop::Watch public_socket_;
  TimePoint last_reply_time_;
  std::uint32_t overflow_count_ = 0;  // Of public_socket_, as already counted.
};

}  // namespace tocsin

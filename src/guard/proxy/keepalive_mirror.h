#pragma once

#include "guard/proxy/stream_socket.h"
#include "guard/service_context.h"

namespace tocsin {

// Makes a service's TCP keepalive test its client, although the probes end at the guard.
//
// If the service probes its connection, the guard probes the client four times as often. While the
// client does not answer, the guard's socket does not answer the service. The service's own probe
// interval, probe count and user timeout, which the guard cannot read, then decide.
class KeepaliveMirror {
 public:
  // The references must outlive this object. on_timeout runs when the service has given the client
  // up, and may destroy this object.
  KeepaliveMirror(ServiceContext& service, const StreamSocket& client, const StreamSocket& backend,
                  std::function<void()> on_timeout);

  // Call it for each new connection of `backend`.
  void start_mirroring(const SocketAddress& backend_address);
  // Call it when input has arrived from the client.
  void record_client_input() { set_client_silent(false); }

 private:
  enum class State : std::uint8_t { AwaitingKeepalive, ClientAnswers, ClientSilent };

  void check_connection();
  void set_client_silent(bool is_silent);

  ServiceContext& service_;
  const StreamSocket& client_;
  const StreamSocket& backend_;
  std::function<void()> on_timeout_;
  SocketAddress backend_address_;
  EventLoop::Timer timer_;
  std::chrono::seconds interval_{};  // Of timer_.
  State state_ = State::AwaitingKeepalive;
};

}  // namespace tocsin

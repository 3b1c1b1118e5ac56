#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>

#include "guard/service_context.h"

namespace tocsin {

// Delays new connections from attackers' subnets while a flood congests the host, before they cost
// a TLS handshake, a worker or a login. FloodControl sets how many may be open.
class AdmissionQueue {
 public:
  // Starts a connection, and calls end_connection with `admission_id` when that has ended.
  using Handler =
      std::function<void(FileDescriptor client, const SocketAddress&, std::uint64_t admission_id)>;

  // A connection is shed after this wait, or when the queue has a quarter of the session limit.
  static constexpr Duration kMaxWait = std::chrono::seconds(3);

  AdmissionQueue(ServiceContext& service, Handler start_connection);

  void add_client(FileDescriptor client, const SocketAddress& peer);
  void end_connection(std::uint64_t admission_id);

 private:
  struct WaitingClient {
    FileDescriptor socket;
    SocketAddress peer;
    TimePoint accept_time;
  };

  void admit_clients();
  void shed_client(std::deque<WaitingClient>& queue);

  ServiceContext& service_;
  Handler start_connection_;
  EventLoop::Timer timer_;
  // For ClientClass::AttackerSubnet, which goes first, and ClientClass::Attacker.
  std::array<std::deque<WaitingClient>, 2> queues_;
  std::map<std::uint64_t, TimePoint> admission_times_;  // Of the connections in the window.
  std::uint64_t last_admission_id_ = 0;
  asio::ip::address last_client_;  // A sample of those in queues_.
  // These pass a full window, so idle connections cannot keep it closed.
  TokenBucket<16, 50> minimum_budget_;
};

}  // namespace tocsin
